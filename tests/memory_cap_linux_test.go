//go:build !race

// The race detector alone maps more than the cap.

package tests

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/provision"
)

// leaveWritesUncommitted sends count documents of 1 MiB while the other stores are paused.
func (l *memoryLoad) leaveWritesUncommitted(count int) {
	require.NoError(l.t, errors.Join(l.PauseNode("b1"), l.PauseNode("c1")))
	ctx, cancel := context.WithTimeout(l.ctx, time.Second)
	defer cancel()
	service, request := tessalyv1.NewRegistryServiceClient(l.dialWithoutReading()), &tessalyv1.IssueTokenRequest{Account: "absent", Document: generateDocument(1 << 20)}
	l.runCalls(count, func() string {
		_, err := service.IssueToken(ctx, request)
		return fmt.Sprint(err)
	})
	require.NoError(l.t, errors.Join(l.ResumeNode("b1"), l.ResumeNode("c1")))
}

// Unlike TestOneCallerCannotExhaustTheMemoryOfCalls, this fills several budgets at once.
func TestOneCallerCannotExceedTheMemoryCapOfAGateway(t *testing.T) {
	t.Parallel()
	for _, capBytes := range []int{gatewayMemoryCap, gatewayMemoryCap * 3 / 4} {
		t.Run(fmt.Sprint(capBytes>>20, " MiB"), func(t *testing.T) { fillBudgetsUnderCap(t, capBytes) })
	}
}

func fillBudgetsUnderCap(t *testing.T, capBytes int) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	c.commitWrite(client.CreateAccount{Name: "random", Document: generateDocument(1 << 20)})
	require.NoError(t, c.StopNodes("a1"))
	// The process has its own log, because a crash in the cluster's logs fails the test.
	log, err := os.Create(filepath.Join(t.TempDir(), "a1.log"))
	require.NoError(t, err)
	command := exec.CommandContext(c.ctx, "sh", "-c", fmt.Sprintf(`ulimit -d %d && exec "$0" "$@"`, capBytes>>10),
		c.Manifest().Binary, "serve", "--config", provision.Directory(c.Directory()).NodeConfigFile("a1"))
	command.Env, command.Stderr = append(os.Environ(), "GOMAXPROCS=4"), log
	exited, err := devcluster.StartChild(command, false)
	require.NoError(t, errors.Join(err, log.Close()))
	t.Cleanup(func() { _, _ = command.Process.Kill(), <-exited }) // It may have crashed.
	connection := c.dialGateway("a1")
	c.waitUntil(func() error {
		_, err := tessalyv1.NewRegistryServiceClient(connection).GetAccount(c.ctx, &tessalyv1.GetAccountRequest{Name: "random"})
		return err
	})

	load := &memoryLoad{testCluster: c, tlsConfig: c.loadTLSConfig(c.issueClientCertificate("greedy", "tessaly:read", "tessaly:write"))}
	var calls sync.WaitGroup
	calls.Go(func() { load.leaveRequestsIncomplete(100) })
	calls.Go(func() { load.sendHTTP2(600, "/v1/accounts/random") })
	calls.Go(func() {
		load.leaveResponsesUnread(2000, tessalyv1.RegistryService_GetAccount_FullMethodName, &tessalyv1.GetAccountRequest{Name: "random"})
	})
	calls.Wait()
	load.leaveWritesUncommitted(400)
	isOutOfMemory := checkLogMatches(log.Name(), "out of memory|cannot allocate memory") == nil
	require.False(t, isOutOfMemory, "the gateway ran out of memory")
}

// Each connection sends PING frames without reading, until the gateway has stopped reading too.
func TestOutputQueuesAreChargedToABudget(t *testing.T) {
	const connectionCount, maxUnchargedBytes = 96, 128 << 10
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	admin := c.createAccountWithToken("admin/checker", "tessaly:check")
	c.requireValid(admin.Token)
	// A store that becomes the leader allocates a row cache.
	c.pinLeader("admin/checker", "b1")
	var ping bytes.Buffer
	require.NoError(t, http2.NewFramer(&ping, nil).WritePing(false, [8]byte{}))
	pings := bytes.Repeat(ping.Bytes(), 1<<12)
	measureUnchargedBytes := func() int {
		return c.readLiveHeapBytes("a1") - int(c.readMetric("a1", "tessaly_public_call_bytes")+c.readMetric("a1", anonymousBytesMetric))
	}

	// The nodes open their connections to each other during the first second.
	c.waitUntilHealthy()
	before := measureUnchargedBytes()
	var writeCount, closedCount atomic.Int64
	for range connectionCount {
		// The call makes the connection an authenticated one.
		connection := c.startBlockedCalls(c.getNode("a1").GRPCAddress, 1, make([]byte, 5),
			":method", "POST", ":path", healthpb.Health_Check_FullMethodName, "content-type", "application/grpc", "authorization", "Bearer "+admin.Token)
		go func() {
			defer closedCount.Add(1)
			for _, err := connection.Write(pings); err == nil; _, err = connection.Write(pings) {
				writeCount.Add(1)
			}
		}()
	}
	// While the gateway still parses frames, their garbage counts as live. It can do so after the writes have blocked.
	c.waitUntil(func() error {
		previousCount := writeCount.Load()
		time.Sleep(time.Second)
		if addedCount := writeCount.Load() - previousCount; addedCount > 0 {
			return fmt.Errorf("write_count=%d in 1 s, expected that the gateway stops reading", addedCount)
		}
		actual := (measureUnchargedBytes() - before) / connectionCount
		t.Logf("uncharged_bytes=%d", actual)
		require.Zero(t, closedCount.Load(), "closed connections")
		return expectTrue(actual < maxUnchargedBytes, "uncharged_bytes=%d per connection, expected less than %d", actual, maxUnchargedBytes)
	})
}
