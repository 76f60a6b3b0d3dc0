package recovery

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

// earlierReleasePeer is a store of release 31139cc, and the stream that it returns.
type earlierReleasePeer struct {
	nodepb.RecoveryPeerServiceClient
	grpc.ClientStream
}

func (p earlierReleasePeer) ReadSharedRevocations(context.Context, *nodepb.ReadSharedRevocationsRequest, ...grpc.CallOption) (grpc.ServerStreamingClient[logentry.Row], error) {
	return p, nil
}

func (earlierReleasePeer) Recv() (*logentry.Row, error) {
	return nil, status.Error(codes.Unimplemented, "unknown method")
}

func TestStoreThatCannotSendSharedRevocationsFailsTheMerge(t *testing.T) {
	m := newTestManager(t, nil)
	m.dialPeer = func(string) (nodepb.RecoveryPeerServiceClient, error) { return earlierReleasePeer{}, nil }
	require.ErrorIs(t, m.mergeSharedRevocations(t.Context(), inventory{{Node: &nodepb.Node{Name: "a1", StoreId: 1}}}, nil), errEarlierRelease)
}
