//go:build integration

package tests

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

const (
	mountNamespaceVariable = "TESSALY_TEST_MOUNT_NAMESPACE"
	// smallDiskWriteRate is an eighth of the reserve per second. A store reads its free space once a second.
	smallDiskWriteRate = 25 << 20
)

// enterMountNamespace reports whether the process has a private mount namespace. If not, it repeats the test in one that has.
func enterMountNamespace(t *testing.T) bool {
	if os.Getenv(mountNamespaceVariable) != "" {
		return true
	}
	acquireClusterSlot(t)
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), mountNamespaceVariable+"=1", runCommandVariable+"=")
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	return false
}

// mountSmallDisk restarts a node with its data on a tmpfs.
func (c *testCluster) mountSmallDisk(name, diskSize string) {
	t := c.t
	require.NoError(t, c.StopNodes(name))
	directory := c.getNode(name).DataDirectory
	require.NoError(t, os.Rename(directory, directory+".original"))
	require.NoError(t, os.Mkdir(directory, 0o700))
	require.NoError(t, unix.Mount("tmpfs", directory, "tmpfs", 0, "mode=700,size="+diskSize))
	t.Cleanup(func() {
		require.NoError(t, c.KillNodes(name))
		require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH))
	})
	require.NoError(t, os.CopyFS(directory, os.DirFS(directory+".original")))
	c.startNodes(name)
}

// runOnSmallDisks gives each store a tmpfs.
func runOnSmallDisks(t *testing.T, diskSize, memtableSize string, hasVault bool, scenario func(*restoreCluster)) {
	if !enterMountNamespace(t) {
		return
	}
	c := startClusterWithVault(t, devcluster.Options{DisableVault: !hasVault, ConfigOverrides: map[string]any{
		"store.minimum_free_space": "200MiB", "store.memtable_size": memtableSize, "raft.retained_log_size": "16MiB", "raft.segment_size": "4MiB",
	}})
	for _, name := range c.listGateways() {
		c.mountSmallDisk(name, diskSize)
		c.waitUntilHealthy()
	}
	scenario(&restoreCluster{testCluster: c})
}

// fillDisks creates accounts with random names and 12 KiB documents until a whole batch is refused, and returns them in that order.
func (c *testCluster) fillDisks() (names []string) {
	const documentBytes, batchLength = 12 << 10, 64
	service, limiter := tessalyv1.NewRegistryServiceClient(c.dialGateway("a1")), rate.NewLimiter(smallDiskWriteRate, documentBytes*batchLength)
	for {
		require.NoError(c.t, limiter.WaitN(c.ctx, documentBytes*batchLength))
		request := new(tessalyv1.BatchWriteRequest)
		for range batchLength {
			request.Operations = append(request.Operations, &tessalyv1.Operation{Kind: &tessalyv1.Operation_CreateAccount{
				CreateAccount: &tessalyv1.CreateAccountRequest{Name: fmt.Sprintf("apps/%x", rand.Text()[:12]), Document: generateDocument(documentBytes)},
			}})
		}
		response, _ := service.BatchWrite(c.ctx, request) // A failed call has no results.
		refusedCount := 0
		for index, result := range response.GetResults() {
			if result.GetError() == nil {
				names = append(names, request.GetOperations()[index].GetCreateAccount().GetName())
			} else if strings.Contains(result.GetError().GetMessage(), "minimum_free_space") {
				refusedCount++
			}
		}
		if refusedCount == batchLength {
			return names
		}
	}
}

// The small memtable gives more than 100 flushes, from which on Pebble's compactions would copy the documents.
func TestFullDisksKeepServingAndDeletesFreeThem(t *testing.T) {
	runOnSmallDisks(t, "768m", "5MiB", false, func(c *restoreCluster) {
		kept, revoked := c.createAccountWithToken(ledgerAccount), c.commitWrite(client.IssueToken{Account: ledgerAccount})
		names := c.fillDisks()
		// Every blob file keeps six sevenths of its documents.
		c.writeInBulk(len(names)/7, func(index int) client.Operation { return client.DeleteAccount{Name: names[7*index]} })
		for _, name := range c.listGateways() {
			c.waitUntil(func() error {
				if freeBytes := c.readMetric(name, "tessaly_store_free_bytes"); freeBytes < 210<<20 {
					// A store whose compaction has just returned it above the minimum reclaims only once it is low again.
					if freeBytes >= 200<<20 {
						_, _ = c.operator.Write(c.ctx, client.IssueToken{Account: ledgerAccount, Document: generateDocument(64 << 10)}) // The others may be low.
					}
					return fmt.Errorf("node=%s has free_bytes=%.0f, expected the space of the deleted documents", name, freeBytes)
				}
				return nil
			})
		}
		c.commitWrite(client.RevokeToken{TokenID: revoked.TokenID})
		c.requireInvalid(revoked.Token, client.InvalidRevoked)
		c.requireValid(kept.Token)
		c.waitUntil(func() error {
			_, err := c.operator.Write(c.ctx, client.IssueToken{Account: ledgerAccount})
			return err
		})
	})
}

func TestVaultOutageStopsNoWriteOnSmallDisks(t *testing.T) {
	runOnSmallDisks(t, "640m", "16MiB", true, func(c *restoreCluster) {
		const documentBytes = 1 << 20
		c.commitWrite(client.CreateAccount{Name: ledgerAccount})
		require.NoError(t, c.KillNodes(c.listVaultNodes()...))
		limiter := rate.NewLimiter(smallDiskWriteRate, documentBytes)
		for range 600 {
			require.NoError(t, limiter.WaitN(c.ctx, documentBytes))
			c.commitWrite(client.UpdateAccount{Name: ledgerAccount, Document: new(generateDocument(documentBytes))})
		}
	})
}
