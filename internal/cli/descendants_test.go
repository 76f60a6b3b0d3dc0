package cli

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/client"
)

// mockGapCopy has a gap in every interval of its only shard.
type mockGapCopy struct {
	vaultv1.UnimplementedEventServiceServer
}

func (mockGapCopy) GetEventHorizon(context.Context, *vaultv1.GetEventHorizonRequest) (*vaultv1.EventHorizon, error) {
	return &vaultv1.EventHorizon{ShardCount: 1, Time: timestamppb.Now()}, nil
}

func (mockGapCopy) ListEvents(_ context.Context, request *vaultv1.ListEventsRequest) (*vaultv1.EventPage, error) {
	return &vaultv1.EventPage{ThroughTime: request.GetEndTime(), Gap: &vaultv1.Gap{Permanent: true, Reason: vaultv1.GapReason_GAP_REASON_EXPIRED}}, nil
}

func TestBlockOfAnOperatorIsRefusedWithAnIncompleteHistory(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	vaultv1.RegisterEventServiceServer(server, mockGapCopy{})
	vaultv1.RegisterAuditServiceServer(server, new(mockAuditService))
	vaultv1.RegisterRestoreServiceServer(server, &mockRestoreCopy{plan: &vaultv1.RestorePlan{HistoryIncomplete: true}})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	connection, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	session := &restoreSession{
		app:   &application{timeout: time.Minute, stdin: strings.NewReader(""), stderr: new(strings.Builder)},
		vault: &vaultClient{copies: []*vaultCopy{{name: "a", connections: []*grpc.ClientConn{connection}}}},
	}
	restore := client.Restore{TargetTime: time.Unix(1, 0), BlockedPrincipals: []string{"operator:thief"}}
	err = session.completeBlocks(t.Context(), "", &restore)
	require.ErrorIs(t, err, errIncompleteBlock)
	require.ErrorContains(t, err, "shard=0 has a gap")
	require.ErrorIs(t, session.runRestore(t.Context(), restore), errIncompleteBlock)

	restore.BlockedPrincipals = []string{"client:thief"}
	require.NoError(t, session.completeBlocks(t.Context(), "", &restore))
}
