package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster/linkproxy"
)

// Each gateway seems silent, because its handshakes outlast the silence timeout. Abandoning all of them would take 35 s.
func TestDistantClientStopsAbandoningHealthyGateways(t *testing.T) {
	cluster, proxy := startMockCluster(t, "a"), linkproxy.New()
	defer proxy.Close()
	cluster.setReplies(&tessalyv1.Account{})
	direction := linkproxy.Direction{Source: "client", Destination: "gateway"}
	proxy.SetCondition(direction, linkproxy.Condition{Delay: 300 * time.Millisecond})
	distant := cluster.openClient(t, func(options *client.Options) {
		options.Endpoints = slices.Repeat(options.Endpoints, 64)
		for index := range options.Endpoints {
			var err error
			options.Endpoints[index].Address, err = proxy.Listen(direction, options.Endpoints[index].Address)
			require.NoError(t, err)
		}
	})
	_, err := distant.GetAccount(t.Context(), "account")
	require.NoError(t, err)
}
