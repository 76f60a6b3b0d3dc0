package tokenfile

import (
	"testing"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

func TestSilentZoneCostsOneAttempt(t *testing.T) {
	var gateways []*tessalyv1.Endpoint
	for _, address := range []string{"a1", "a2", "a3", "a4", "b1", "b2", "c1", "c2"} {
		gateways = append(gateways, &tessalyv1.Endpoint{Zone: address[:1], HttpAddress: address})
	}
	for range 20 {
		addresses := orderAddresses(append(gateways, &tessalyv1.Endpoint{Zone: "a"}), "a")
		require.Len(t, addresses, len(gateways))
		require.Equal(t, "a", addresses[0][:1])
		require.ElementsMatch(t, []string{"b", "c"}, []string{addresses[1][:1], addresses[2][:1]})
	}
}
