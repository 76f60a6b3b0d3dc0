package cli

import (
	"context"
	"fmt"
	"io"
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
	"github.com/tessaly/registry/internal/pki"
)

// mockRestoreCopy answers after delay, or never if it has no plan.
type mockRestoreCopy struct {
	vaultv1.UnimplementedRestoreServiceServer
	plan  *vaultv1.RestorePlan
	delay time.Duration
}

func (c *mockRestoreCopy) PlanRestore(ctx context.Context, _ *vaultv1.PlanRestoreRequest) (*vaultv1.RestorePlan, error) {
	if time.Sleep(c.delay); c.plan == nil {
		<-ctx.Done()
	}
	return c.plan, ctx.Err()
}

func (c *mockRestoreCopy) ApproveRestore(ctx context.Context, _ *vaultv1.ApproveRestoreRequest) (*vaultv1.ApproveRestoreResponse, error) {
	_, err := c.PlanRestore(ctx, nil)
	return new(vaultv1.ApproveRestoreResponse), err
}

func startRestoreCopies(t *testing.T, timeout time.Duration, copies ...*mockRestoreCopy) *restoreSession {
	vault := &vaultClient{role: pki.RoleVaultOperator}
	for index, mock := range copies {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := grpc.NewServer()
		vaultv1.RegisterRestoreServiceServer(server, mock)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		connection, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
		require.NoError(t, err)
		vault.copies = append(vault.copies, &vaultCopy{name: fmt.Sprint(index), connections: []*grpc.ClientConn{connection}})
	}
	t.Cleanup(func() { require.NoError(t, vault.Close()) })
	return &restoreSession{app: &application{timeout: timeout, stderr: io.Discard}, vault: vault}
}

func TestBestPlanWinsOverStalledAndIncompleteCopies(t *testing.T) {
	const timeout = 20 * time.Millisecond
	stalled, stale := new(mockRestoreCopy), &mockRestoreCopy{plan: &vaultv1.RestorePlan{StaleSince: timestamppb.Now()}}
	incomplete := &mockRestoreCopy{plan: &vaultv1.RestorePlan{HistoryIncomplete: true}}
	slow := &mockRestoreCopy{plan: new(vaultv1.RestorePlan), delay: 10 * timeout}
	for expectedName, copies := range map[string][]*mockRestoreCopy{"2": {stalled, incomplete, slow}, "0": {slow, incomplete, stalled}, "1": {stale, incomplete, stale}} {
		_, source, err := startRestoreCopies(t, timeout, copies...).findBestPlan(t.Context(), vaultv1.RestoreServiceClient.PlanRestore, new(vaultv1.PlanRestoreRequest))
		require.NoError(t, err)
		require.Equal(t, expectedName, source.copies[0].name)
	}
}

func TestStalePlanThatOmitsTheFewestWritesWins(t *testing.T) {
	var copies []*mockRestoreCopy
	for _, seconds := range []int64{10, 30, 20} {
		copies = append(copies, &mockRestoreCopy{plan: &vaultv1.RestorePlan{StaleSince: &timestamppb.Timestamp{Seconds: seconds}}})
	}
	_, source, err := startRestoreCopies(t, time.Minute, copies...).findBestPlan(t.Context(), vaultv1.RestoreServiceClient.PlanRestore, new(vaultv1.PlanRestoreRequest))
	require.NoError(t, err)
	require.Equal(t, "1", source.copies[0].name)
}

func TestApprovalWithAPlanOutlastsTheTimeoutButNotAStalledCopy(t *testing.T) {
	const timeout = 20 * time.Millisecond
	session := startRestoreCopies(t, timeout, new(mockRestoreCopy), &mockRestoreCopy{plan: new(vaultv1.RestorePlan), delay: 10 * timeout})
	results := session.sendApproval(t.Context(), &vaultv1.ApproveRestoreRequest{
		Specification: &tessalyv1.RestoreSpecification{BlockedPrincipals: []string{"client:thief"}},
	})
	require.Equal(t, codes.DeadlineExceeded, status.Code(results[0].err))
	require.Equal(t, exitUnavailable, getExitCode(results[0].err))
	require.NoError(t, results[1].err)
}
