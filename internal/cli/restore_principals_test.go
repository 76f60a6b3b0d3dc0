package cli

import (
	"context"
	"encoding/json"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/pki"
)

// mockAuditService has a history with a gap, and a write of client:known only.
type mockAuditService struct {
	vaultv1.UnimplementedAuditServiceServer
}

func (*mockAuditService) GetTimeline(_ context.Context, request *vaultv1.GetTimelineRequest) (*vaultv1.Timeline, error) {
	switch request.GetPrincipal() {
	case "client:known":
		return &vaultv1.Timeline{HasGap: true, Series: []*vaultv1.TimelineSeries{{}}}, nil
	case "client:failing":
		return nil, status.Error(codes.Internal, "segment is unreadable")
	default:
		return &vaultv1.Timeline{HasGap: true}, nil
	}
}

func reviewWithGap(t *testing.T, plan *vaultv1.RestorePlan, specification *tessalyv1.RestoreSpecification) (*restorePlanOutput, error) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	vaultv1.RegisterRestoreServiceServer(server, &mockRestoreCopy{plan: plan})
	vaultv1.RegisterEventServiceServer(server, new(mockEventService))
	vaultv1.RegisterAuditServiceServer(server, new(mockAuditService))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	connection, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	vault := &vaultClient{role: pki.RoleVaultOperator, copies: []*vaultCopy{{name: "a", connections: []*grpc.ClientConn{connection}}}}
	session := &restoreSession{app: &application{timeout: time.Minute, stderr: new(strings.Builder)}, vault: vault}
	_, output, err := session.reviewRestore(t.Context(), &vaultv1.PlanRestoreRequest{Specification: specification})
	return output, err
}

func TestCompletePlanRefusesAnUnknownPrincipalDespiteAnEarlierGap(t *testing.T) {
	for principal, expected := range map[string]string{"client:absent": "nothing matched principal=client:absent", "client:failing": "segment is unreadable"} {
		_, err := reviewWithGap(t, new(vaultv1.RestorePlan), &tessalyv1.RestoreSpecification{BlockedPrincipals: []string{"client:known", principal}})
		require.ErrorContains(t, err, expected)
		_, err = reviewWithGap(t, new(vaultv1.RestorePlan), &tessalyv1.RestoreSpecification{ChangedByPrincipal: "client:known," + principal})
		require.ErrorContains(t, err, expected)
	}
	_, err := reviewWithGap(t, new(vaultv1.RestorePlan), &tessalyv1.RestoreSpecification{BlockedPrincipals: []string{"client:known"}})
	require.NoError(t, err)
}

func TestIncompletePlanListsItsUnknownPrincipals(t *testing.T) {
	for _, plan := range []*vaultv1.RestorePlan{{HistoryIncomplete: true}, {StaleSince: timestamppb.Now()}} {
		output, err := reviewWithGap(t, plan, &tessalyv1.RestoreSpecification{BlockedPrincipals: []string{"client:known", "client:absent"}})
		require.NoError(t, err)
		encoded, err := json.Marshal(output)
		require.NoError(t, err)
		require.Contains(t, string(encoded), `"unknown_principals":["client:absent"]`)
		var text strings.Builder
		output.printText(&text)
		require.Contains(t, text.String(), "neither a write nor a token of client:absent;")
	}
}
