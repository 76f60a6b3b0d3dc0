package cli

import (
	"context"
	"net"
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
	"github.com/tessaly/registry/client"
)

// mockRestoredCopy has one restore job, which has written the account app/restored. It records the plans that it is asked for.
type mockRestoredCopy struct {
	vaultv1.UnimplementedAuditServiceServer
	vaultv1.UnimplementedEventServiceServer
	vaultv1.UnimplementedRestoreServiceServer
	job     *tessalyv1.RestoreSpecification
	plans   chan *vaultv1.PlanRestoreRequest
	planErr error
}

func (*mockRestoredCopy) GetTimeline(context.Context, *vaultv1.GetTimelineRequest) (*vaultv1.Timeline, error) {
	return &vaultv1.Timeline{Series: []*vaultv1.TimelineSeries{{Principal: "restore:job"}}}, nil
}

func (m *mockRestoredCopy) GetApproval(context.Context, *vaultv1.RestoreJobRequest) (*vaultv1.GetApprovalResponse, error) {
	return &vaultv1.GetApprovalResponse{Approval: &vaultv1.RestoreApproval{Specification: m.job}}, nil
}

func (*mockRestoredCopy) GetEventHorizon(context.Context, *vaultv1.GetEventHorizonRequest) (*vaultv1.EventHorizon, error) {
	return &vaultv1.EventHorizon{ShardCount: 1, Time: timestamppb.New(time.Unix(1000, 0))}, nil
}

func (*mockRestoredCopy) ListEvents(_ context.Context, request *vaultv1.ListEventsRequest) (*vaultv1.EventPage, error) {
	return &vaultv1.EventPage{ThroughTime: request.GetEndTime(), Events: []*vaultv1.Event{{CommitTime: request.GetEndTime(), Account: "app/restored"}}}, nil
}

func (m *mockRestoredCopy) PlanRestore(_ context.Context, request *vaultv1.PlanRestoreRequest) (*vaultv1.RestorePlan, error) {
	m.plans <- request
	return new(vaultv1.RestorePlan), m.planErr
}

// listTimelinePlans returns the plans for a suggestion of second 100, after a restore of the prefix app/ to jobSecond.
func listTimelinePlans(t *testing.T, jobSecond int64, planErr, expectedErr error) (plans []*vaultv1.PlanRestoreRequest) {
	service := &mockRestoredCopy{planErr: planErr, plans: make(chan *vaultv1.PlanRestoreRequest, 10), job: &tessalyv1.RestoreSpecification{
		Range: &tessalyv1.KeyRange{Prefix: "app/"}, TargetTime: timestamppb.New(time.Unix(jobSecond, 0)),
	}}
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	vaultv1.RegisterRestoreServiceServer(server, service)
	vaultv1.RegisterEventServiceServer(server, service)
	vaultv1.RegisterAuditServiceServer(server, service)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	connection, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer func() { _ = connection.Close() }()
	vault := &vaultClient{copies: []*vaultCopy{{name: "a", connections: []*grpc.ClientConn{connection}}}}
	_, err = (&application{timeout: time.Minute}).findTargetBeforeUndoneWrites(t.Context(), vault, client.Restore{TargetTime: time.Unix(100, 0), ChangedBy: "client:loader"})
	require.Equal(t, expectedErr, err)
	for len(service.plans) > 0 {
		plans = append(plans, <-service.plans)
	}
	return plans
}

func TestTimelineSaysThatAnAuditorCannotPlan(t *testing.T) {
	listTimelinePlans(t, 50, status.Error(codes.PermissionDenied, "may not call"), errOperatorRequired)
}

func TestTimelinePlansOnlyWhatARestoreCanHaveUndone(t *testing.T) {
	require.Empty(t, listTimelinePlans(t, 150, nil, nil))
	plans := listTimelinePlans(t, 50, nil, nil)
	require.Len(t, plans, 1)
	require.Equal(t, "app/", plans[0].GetSpecification().GetRange().GetPrefix())
	require.Equal(t, []string{"app/restored"}, plans[0].GetAccounts())
}
