package tests

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestIdleConnectionsLeaveHalfOfALowLimitOnOpenFiles(t *testing.T) {
	const fileLimit, connectionCount = 1024, 600
	c := startClusterWithVault(t, devcluster.Options{ShardCount: 1})
	launcher := filepath.Join(t.TempDir(), "tessaly")
	require.NoError(t, os.WriteFile(launcher, fmt.Appendf(nil, "#!/bin/sh\nulimit -n %d && exec '%s' \"$@\"\n", fileLimit, c.Manifest().Binary), 0o700))
	live, vault := c.getNode("a1"), c.ListNodes(devcluster.RoleVault)[0]
	require.NoError(t, c.StopNodes(live.Name, vault.Name))
	require.NoError(t, c.SetBinary(launcher))
	c.startNodes(live.Name, vault.Name)
	require.NoError(t, c.WaitUntilReady(c.ctx, live.Name, vault.Name))

	for name, address := range map[string]string{"gRPC": live.GRPCAddress, "node": live.NodeAddress, "vault gRPC": vault.GRPCAddress, "vault HTTP": vault.HTTPAddress} {
		var closedCount atomic.Int64
		for range connectionCount {
			connection, err := net.Dial("tcp", address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = connection.Close() })
			go func() {
				_, _ = connection.Read(make([]byte, 1)) // The server sends nothing.
				closedCount.Add(1)
			}()
		}
		// After 10 s the handshakes time out.
		for start := time.Now(); connectionCount-closedCount.Load() > fileLimit/2 && time.Since(start) < 8*time.Second; {
			time.Sleep(10 * time.Millisecond)
		}
		assert.LessOrEqual(t, connectionCount-closedCount.Load(), int64(fileLimit/2), "listener=%s", name)
	}
	require.True(t, c.checkUntilAnswered(c.openGatewayClient(live.Name), c.createAccountWithToken(ledgerAccount).Token).Valid)
}
