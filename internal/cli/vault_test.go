package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/devtools/loopback/loopbacktest"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/pki/pkitest"
	"github.com/tessaly/registry/internal/vault/history/historytest"
	"github.com/tessaly/registry/internal/vault/ingest/feedtest"
	"github.com/tessaly/registry/internal/vault/setup"
)

// vaultFixture is a one-node vault, created by the command line, with two mock stores that have one entry.
type vaultFixture struct {
	*testing.T
	directory    setup.Directory
	certificates *pkitest.Cluster
}

func newVaultFixture(t *testing.T) *vaultFixture {
	storeListener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	live, err := pki.NewAuthority(historytest.ClusterID, pki.DomainLive)
	require.NoError(t, err)
	liveCAFile := filepath.Join(t.TempDir(), "ca.crt")
	require.NoError(t, live.WriteCertificate(liveCAFile))

	f := &vaultFixture{T: t, directory: setup.Directory(t.TempDir()), certificates: &pkitest.Cluster{ID: historytest.ClusterID, Live: live}}
	initialize := fmt.Sprintf("init --dir %s --cluster-id %s --live-ca %s --store a=%s --node", f.directory, historytest.ClusterID, liveCAFile, storeListener.Addr())
	f.run(exitUsage, "%s name=vault-a,zone=a", initialize)
	f.run(exitSuccess, "%s name=vault-a,zone=a,host=127.0.0.1,port=%d", initialize, loopbacktest.ReservePorts(t, 2))
	node, err := setup.LoadConfig(f.directory.NodeConfigFile("vault-a"))
	require.NoError(t, err)
	node.FlushInterval.Duration, node.MinimumFreeSpace = 10*time.Millisecond, 0
	require.NoError(t, config.Write(f.directory.NodeConfigFile("vault-a"), node))

	f.certificates.Vault, err = pki.LoadAuthority(f.directory.CAFile(), f.directory.CAKeyFile())
	require.NoError(t, err)
	cluster := feedtest.NewCluster(1)
	cluster.Addresses["a"] = storeListener.Addr().String()
	cluster.UseLog(0, func(log *historytest.Log) { log.Add(&logentry.Entry{CommitTime: time.Now().UnixNano()}) })
	secondListener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	cluster.Addresses["b"] = secondListener.Addr().String()
	for name, listener := range map[string]net.Listener{"a": storeListener, "b": secondListener} {
		cluster.Serve(t, f.certificates.IssueCredentials(t, pki.Identity{Role: pki.RoleNode, Name: name}), listener)
	}
	return f
}

// execute runs a vault subcommand with the node's configuration and the operator's profile.
func (f *vaultFixture) execute(ctx context.Context, commandLine string) (exitCode int, stdout string) {
	var output bytes.Buffer
	args := []string{"vault", "--config", f.directory.NodeConfigFile("vault-a"), "--vault-config", f.directory.ProfileFile()}
	return Run(ctx, append(args, strings.Fields(commandLine)...), strings.NewReader(""), &output, io.Discard), output.String()
}

func (f *vaultFixture) run(expectedCode int, format string, args ...any) (document map[string]any) {
	f.Helper()
	exitCode, stdout := f.execute(f.Context(), fmt.Sprintf(format+" --json", args...))
	require.Equal(f, expectedCode, exitCode, stdout)
	require.NoError(f, json.Unmarshal([]byte(stdout), &document))
	return document
}

// serve returns once the node has archived the entry.
func (f *vaultFixture) serve() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan int, 1)
	go func() {
		exitCode, _ := f.execute(ctx, "serve")
		done <- exitCode
	}()
	stop = sync.OnceFunc(func() {
		cancel()
		require.Equal(f, exitSuccess, <-done)
	})
	f.Cleanup(stop)
	require.Eventually(f, func() bool {
		_, stdout := f.execute(ctx, "status")
		return strings.Contains(stdout, "restorable:")
	}, time.Minute, 20*time.Millisecond)
	return stop
}

func TestVaultStatusShowsTheGapOfANodeWithAnExpiredCertificate(t *testing.T) {
	t.Parallel()
	f := newVaultFixture(t)
	f.serve()
	node, err := setup.LoadConfig(f.directory.NodeConfigFile("vault-a"))
	require.NoError(t, err)
	shortLived, err := f.certificates.Vault.Issue(pki.Request{Identity: pki.Identity{Role: pki.RoleVaultNode, Name: "vault-a", Copy: "a"}, Lifetime: 8 * time.Second})
	require.NoError(t, err)
	require.NoError(t, shortLived.WriteFiles(node.TLS.CertificateFile, node.TLS.KeyFile))
	require.Eventually(t, func() bool {
		exitCode, stdout := f.execute(t.Context(), "status")
		return exitCode == exitDenied && strings.Contains(stdout, "feed_behind")
	}, time.Minute, 100*time.Millisecond)
	status := f.run(exitDenied, "status")
	require.Contains(t, status["error"], "certificate has expired")
	require.Len(t, status["gaps"], 1)
	f.run(exitDenied, "hold add case-1")
}

func TestVaultStatusAndPolicyCommands(t *testing.T) {
	f := newVaultFixture(t)
	f.run(exitUnavailable, "status")
	f.serve()
	status := f.run(exitSuccess, "status")
	require.IsType(t, "", status["archived_through"])
	require.IsType(t, 0.0, status["lag_seconds"])
	require.IsType(t, []any{}, status["gaps"])

	f.run(exitUsage, "status --copy b")
	f.run(exitUsage, "retention extend --days 30")
	f.run(exitSuccess, "retention extend --days 30 --yes")
	f.run(exitFailure, "retention extend --days 29 --yes")
	f.run(exitSuccess, "hold add first")
	f.run(exitSuccess, "hold add second")
	f.run(exitSuccess, "hold release first --yes")
	f.run(exitSuccess, "clock confirm --yes")
	f.run(exitUsage, "epoch open --shard 1 --yes")
	shard := f.run(exitSuccess, "status")["shards"].([]any)[0].(map[string]any)
	require.EqualValues(t, 30, shard["retention_days"])
	require.Equal(t, []any{"second"}, shard["legal_holds"])

	profile, err := config.LoadProfile(f.directory.ProfileFile())
	require.NoError(t, err)
	f.run(exitSuccess, "certificate issue second --yes --dir %s --certificate-file %s --key-file %s", f.directory, profile.CertificateFile, profile.KeyFile)
	f.run(exitSuccess, "status")
	files := f.certificates.IssueFiles(t, pki.Identity{Role: pki.RoleOperator, Name: "live"})
	profile.CertificateFile, profile.KeyFile = files.CertificateFile, files.KeyFile
	require.NoError(t, config.Write(f.directory.ProfileFile(), profile))
	f.run(exitDenied, "status")
}

func TestVaultCertificateIssueKeepsExistingKeys(t *testing.T) {
	f := newVaultFixture(t)
	const commandLine = "certificate issue second --dir %s --certificate-file %s --key-file %s"
	node, err := setup.LoadConfig(f.directory.NodeConfigFile("vault-a"))
	require.NoError(t, err)
	newFile := filepath.Join(t.TempDir(), "second")
	f.run(exitUsage, commandLine, f.directory, newFile, node.KeysFile)
	f.run(exitUsage, commandLine+" --yes", f.directory, newFile, f.directory.CAKeyFile())
	f.run(exitUsage, commandLine+" --yes", f.directory, f.directory.CAKeyFile(), newFile)
	f.run(exitUsage, commandLine+" --yes", f.directory, f.directory.CAFile(), newFile)
	f.run(exitUsage, commandLine+" --yes", f.directory, newFile, newFile)
	f.run(exitSuccess, commandLine, f.directory, newFile+".crt", newFile+".key")
	f.run(exitSuccess, "key export %s", newFile+".json")
}

func TestVaultVerifyFailsForACopyWithoutHistory(t *testing.T) {
	f := newVaultFixture(t)
	node, err := setup.LoadConfig(f.directory.NodeConfigFile("vault-a"))
	require.NoError(t, err)
	node.Stores = map[string]string{"a": fmt.Sprintf("127.0.0.1:%d", loopbacktest.ReservePorts(t, 1))}
	require.NoError(t, config.Write(f.directory.NodeConfigFile("vault-a"), node))
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() { f.execute(t.Context(), "serve") })
	var exitCode int
	require.Eventually(t, func() bool {
		var stdout string
		exitCode, stdout = f.execute(t.Context(), "verify --json")
		return exitCode == exitSuccess || strings.Contains(stdout, "has no history")
	}, time.Minute, 20*time.Millisecond)
	require.Equal(t, exitFailure, exitCode)
}

func TestVaultVerifyAndKeyCommands(t *testing.T) {
	f := newVaultFixture(t)
	f.serve()()
	escrowFile := filepath.Join(t.TempDir(), "escrow.json")
	exported := f.run(exitSuccess, "key export %s", escrowFile)
	f.run(exitFailure, "key export %s", escrowFile)
	require.NotEqual(t, exported["signing_key_id"], f.run(exitSuccess, "key rotate")["signing_key_id"])
	require.Equal(t, true, f.run(exitSuccess, "verify --offline")["intact"])

	f.serve()
	f.run(exitSuccess, "verify")
	segments, err := filepath.Glob(filepath.Join(f.directory.NodeDirectory("vault-a"), "data", "objects", "*", "segments", "*", "*"))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(segments[0], 600))
	require.Equal(t, false, f.run(exitFailure, "verify --offline")["intact"])
	f.run(exitFailure, "verify")
	// The copy is damaged until it has fetched the segment's entries from the store again.
	require.Eventually(t, func() bool {
		exitCode, _ := f.execute(t.Context(), "verify")
		return exitCode == exitSuccess
	}, time.Minute, 20*time.Millisecond)
}
