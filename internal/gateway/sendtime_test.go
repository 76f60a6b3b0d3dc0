package gateway

import (
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/clock"
)

func TestSendTimeCountsOnlyFromAnotherKernel(t *testing.T) {
	const otherID, localAddress, otherAddress = "3f2b8c1e-5d47-4a90-b6e3-0c9a7d1f4e28", "192.0.2.1", "192.0.2.2"
	ownID := clock.GetBootID()
	for name, test := range map[string]struct {
		address   string
		bootIDs   []string
		isCounted bool
	}{
		"another machine":            {otherAddress, []string{otherID}, ownID != ""},
		"a container on the host":    {otherAddress, []string{ownID}, false},
		"the own ID in upper case":   {otherAddress, []string{strings.ToUpper(ownID)}, false},
		"no boot ID":                 {otherAddress, nil, false},
		"an unexpanded variable":     {otherAddress, []string{"$boot_id"}, false},
		"an end user's ID as well":   {otherAddress, []string{otherID, ownID}, false},
		"loopback":                   {"127.0.0.2", []string{otherID}, false},
		"the listener's own address": {localAddress, []string{otherID}, false},
	} {
		t.Run(name, func(t *testing.T) {
			ctx := peer.NewContext(t.Context(), &peer.Peer{
				Addr: &net.TCPAddr{IP: net.ParseIP(test.address)}, LocalAddr: &net.TCPAddr{IP: net.ParseIP(localAddress)},
			})
			identified, err := new(Gateway).identifyGRPCCaller(metadata.NewIncomingContext(ctx, metadata.MD{tessalyv1.BootIDMetadataKey: test.bootIDs}))
			require.NoError(t, err)
			require.Equal(t, test.isCounted, identified.filterSendTime(1) != 0)
		})
	}
}
