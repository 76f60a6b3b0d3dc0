package client_test

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"
)

// runInVirtualTime runs test in a synctest bubble, with in-memory gateways in zones "a" and "b". Only the delays that
// test sets take time, so the latencies that the client observes do not depend on the machine. t must not be parallel.
func runInVirtualTime(t *testing.T, test func(t *testing.T, cluster *mockCluster)) {
	// Pooled objects hold channels, which must not enter or leave a bubble. Two collections empty every sync.Pool.
	clearPools := func() { runtime.GC(); runtime.GC() }
	clearPools()
	defer clearPools()
	synctest.Test(t, func(t *testing.T) {
		// Time stops after the last cleanup, so the gateways' delays must end before that.
		t.Cleanup(func() { time.Sleep(testTimeout) })
		listeners := make(map[string]*bufconn.Listener)
		cluster := startMockGateways(t, []string{"a", "b"}, func() (net.Listener, string) {
			address := fmt.Sprintf("127.0.0.1:%d", len(listeners)+1)
			listeners[address] = bufconn.Listen(64 << 10)
			return listeners[address], address
		})
		cluster.connect = func(ctx context.Context, address string) (net.Conn, error) {
			return listeners[address].DialContext(ctx)
		}
		test(t, cluster)
	})
}
