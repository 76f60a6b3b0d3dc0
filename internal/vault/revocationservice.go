package vault

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/revocations"
)

func (a *auditService) ListRevocations(ctx context.Context, request *vaultv1.ListRevocationsRequest) (*vaultv1.RevocationPage, error) {
	_, shardCount := a.server.archive.GetIdentity()
	switch {
	case shardCount == 0:
		return nil, status.Error(codes.Unavailable, "the node has archived nothing yet")
	case request.GetShard() >= shardCount:
		return nil, status.Errorf(codes.InvalidArgument, "shard=%d, expected less than %d", request.GetShard(), shardCount)
	case request.GetPrincipal() == "" || !request.GetStartTime().IsValid() || !request.GetEndTime().IsValid():
		return nil, status.Error(codes.InvalidArgument, "principal, start_time and end_time are required")
	case request.GetEndTime().AsTime().Before(request.GetStartTime().AsTime()):
		return nil, status.Errorf(codes.InvalidArgument, "end_time=%s precedes start_time=%s", request.GetEndTime().AsTime(), request.GetStartTime().AsTime())
	}
	if err := validatePrincipalFilter(request.GetPrincipal()); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return callShardOwner(ctx, a.server, request.GetShard(), func(shard *history.Shard) (*vaultv1.RevocationPage, error) {
		page, err := revocations.ListPage(ctx, shard, request)
		if errors.Is(err, revocations.ErrInvalidPageToken) {
			return nil, status.Error(codes.InvalidArgument, err.Error())
		} else if err != nil {
			return nil, fmt.Errorf("list revocations: shard=%d: %w", request.GetShard(), err)
		}
		page.ShardCount, page.AppliesDescendantPrincipals = shardCount, true
		return page, nil
	}, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.RevocationPage, error) {
		return vaultv1.NewAuditServiceClient(connection).ListRevocations(ctx, request)
	})
}
