package vault

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/events"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/restore"
)

// issuanceTimeout bounds the call to another node, which may itself wait for a leader and for its archive.
const issuanceTimeout = 15 * time.Second

func (e *eventService) FindIssuance(ctx context.Context, request *vaultv1.FindIssuanceRequest) (*vaultv1.Issuance, error) {
	shardCount, err := e.server.requireShardCount()
	if err != nil {
		return nil, err
	}
	id, err := token.ParseID(request.GetTokenId())
	if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "token_id: %v", err)
	}
	return callShardOwner(ctx, e.server, id.Slot().Shard(shardCount), func(shard *history.Shard) (*vaultv1.Issuance, error) {
		return restore.FindLeaderFunc(e.server.findLeader).FindIssuance(ctx, shard, id)
	}, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.Issuance, error) {
		return vaultv1.NewEventServiceClient(connection).FindIssuance(ctx, request)
	})
}

// findIssuance is a restore.FindIssuanceFunc. Unlike callShardOwner, it also asks another node during a forwarded call.
func (s *Server) findIssuance(ctx context.Context, id token.ID) (*vaultv1.Issuance, error) {
	_, shardCount := s.archive.GetIdentity()
	number := id.Slot().Shard(shardCount)
	if owner := s.config.FindOwner(s.config.GetSelf().Zone, number); owner.Name != s.config.Name {
		ctx, cancel := context.WithTimeout(ctx, issuanceTimeout)
		defer cancel()
		return vaultv1.NewEventServiceClient(s.connections[owner.Name]).FindIssuance(ctx, &vaultv1.FindIssuanceRequest{TokenId: id.String()})
	}
	shard, err := s.archive.GetShard(number)
	if err != nil {
		return nil, err
	}
	return restore.FindLeaderFunc(s.findLeader).FindIssuance(ctx, shard, id)
}

func (e *eventService) ListDerivedIssuances(ctx context.Context, request *vaultv1.ListDerivedIssuancesRequest) (*vaultv1.IssuancePage, error) {
	shardCount, err := e.server.requireShardCount()
	if err != nil {
		return nil, err
	} else if err := validateIssuanceRequest(request, shardCount); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return callShardOwner(ctx, e.server, request.GetShard(), func(shard *history.Shard) (*vaultv1.IssuancePage, error) {
		waitForCommitTime(ctx, shard, request.GetEndTime())
		page, err := events.ListDerivedIssuances(ctx, shard, request)
		if err != nil {
			return nil, status.Errorf(codes.Unavailable, "list issuances: shard=%d: %v", request.GetShard(), err)
		}
		return page, nil
	}, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.IssuancePage, error) {
		return vaultv1.NewEventServiceClient(connection).ListDerivedIssuances(ctx, request)
	})
}

func validateIssuanceRequest(request *vaultv1.ListDerivedIssuancesRequest, shardCount uint32) error {
	err := validateEventRequest(&vaultv1.ListEventsRequest{Shard: request.GetShard(), StartTime: request.GetStartTime(), EndTime: request.GetEndTime()}, shardCount)
	for index, idText := range request.GetReplacedTokenIds() {
		if _, idErr := token.ParseID(idText); idErr != nil {
			return fmt.Errorf("replaced_token_ids[%d]: %w", index, idErr)
		}
	}
	for _, name := range request.GetParentAccounts() {
		err = cmp.Or(err, registry.ValidateName(name))
	}
	return err
}
