package vault

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/events"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/restore"
)

const (
	// A call waits maxEventPolls times eventPollInterval for new entries. It does not ask ingest to flush early, so that
	// a consumer changes nothing in the archive.
	maxEventPolls      = 20
	eventPollInterval  = 50 * time.Millisecond
	maxFoundPrincipals = 10_000
	// maxHealthyEventLag is the age of a shard's head beyond the flush interval. An idle shard has an entry every second.
	maxHealthyEventLag = 2 * time.Second
)

type eventService struct {
	vaultv1.UnimplementedEventServiceServer
	server *Server
}

// requireShardCount fails while the node does not know the cluster.
func (s *Server) requireShardCount() (uint32, error) {
	if _, shardCount := s.archive.GetIdentity(); shardCount > 0 {
		return shardCount, nil
	}
	return 0, status.Error(codes.Unavailable, "the node has archived nothing yet")
}

func (e *eventService) GetEventHorizon(ctx context.Context, request *vaultv1.GetEventHorizonRequest) (*vaultv1.EventHorizon, error) {
	shardCount, err := e.server.requireShardCount()
	if err != nil {
		return nil, err
	}
	horizon := e.server.clock.Now().UnixNano()
	for shard := uint32(0); request.GetAsksLeaders() && shard < shardCount; shard++ {
		position, err := restore.FindLeaderFunc(e.server.findLeader).ReadPosition(ctx, shard)
		if err != nil {
			return nil, status.Errorf(codes.Unavailable, "read the position of shard=%d: %v", shard, err)
		}
		horizon = max(horizon, position.GetCommitTime())
	}
	return &vaultv1.EventHorizon{ShardCount: shardCount, Time: convertTime(horizon)}, nil
}

func (e *eventService) ListEvents(ctx context.Context, request *vaultv1.ListEventsRequest) (*vaultv1.EventPage, error) {
	shardCount, err := e.server.requireShardCount()
	if err != nil {
		return nil, err
	} else if err := validateEventRequest(request, shardCount); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return callShardOwner(ctx, e.server, request.GetShard(), func(shard *history.Shard) (*vaultv1.EventPage, error) {
		waitForCommitTime(ctx, shard, max(request.GetStartTime(), 1))
		headTime := shard.GetHead().GetCommitTime()
		isLagging := e.server.clock.Now().Sub(time.Unix(0, headTime)) > e.server.config.FlushInterval.Duration+maxHealthyEventLag
		page, err := events.ListPage(ctx, shard, request)
		if err != nil {
			return nil, status.Errorf(codes.Unavailable, "list events: shard=%d: %v", request.GetShard(), err)
		}
		page.EndsAtLaggingHead = isLagging && page.GetThroughTime() >= headTime
		return page, nil
	}, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.EventPage, error) {
		return vaultv1.NewEventServiceClient(connection).ListEvents(ctx, request, grpc.MaxCallRecvMsgSize(restore.MaxPlanSize))
	})
}

// waitForCommitTime returns once the shard has archived commitTime, or after maxEventPolls.
func waitForCommitTime(ctx context.Context, shard *history.Shard, commitTime int64) {
	for range maxEventPolls {
		if shard.GetHead().GetCommitTime() >= commitTime || !wakeup.Sleep(ctx, eventPollInterval) {
			return
		}
	}
}

func validateEventRequest(request *vaultv1.ListEventsRequest, shardCount uint32) (err error) {
	if request.GetShard() >= shardCount {
		return fmt.Errorf("shard=%d, expected less than %d", request.GetShard(), shardCount)
	} else if request.GetStartTime() < 0 || request.GetEndTime() < request.GetStartTime() {
		return fmt.Errorf("start_time=%d end_time=%d, expected 0 <= start_time <= end_time", request.GetStartTime(), request.GetEndTime())
	}
	if prefix := request.GetFilter().GetPrefix(); prefix != "" {
		err = registry.ValidatePrefixFilter(prefix)
	}
	if principal := request.GetFilter().GetPrincipal(); principal != "" {
		err = cmp.Or(err, validatePrincipalFilter(principal))
	}
	for _, principal := range request.GetFilter().GetPrincipals() {
		err = cmp.Or(err, validatePrincipalFilter(principal))
	}
	for _, operation := range request.GetFilter().GetOperations() {
		err = cmp.Or(err, validateOperationFilter(operation))
	}
	return err
}

func (e *eventService) FindPrincipalAccounts(ctx context.Context, request *vaultv1.FindPrincipalAccountsRequest) (*vaultv1.PrincipalAccounts, error) {
	if count := len(request.GetPrincipals()); count > maxFoundPrincipals {
		return nil, status.Errorf(codes.InvalidArgument, "principals: count=%d, expected at most %d", count, maxFoundPrincipals)
	}
	total := &vaultv1.PrincipalAccounts{Accounts: map[string]string{}}
	for _, result := range callCopy(ctx, e.server, func() (*vaultv1.PrincipalAccounts, error) {
		return e.findLocalAccounts(ctx, request.GetPrincipals())
	}, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.PrincipalAccounts, error) {
		return vaultv1.NewEventServiceClient(connection).FindPrincipalAccounts(ctx, request)
	}) {
		if result.err != nil {
			return nil, result.err
		}
		maps.Copy(total.GetAccounts(), result.value.GetAccounts())
	}
	return total, nil
}

func (e *eventService) findLocalAccounts(ctx context.Context, principals []string) (*vaultv1.PrincipalAccounts, error) {
	shardCount, err := e.server.requireShardCount()
	if err != nil {
		return nil, err
	}
	found := &vaultv1.PrincipalAccounts{Accounts: map[string]string{}}
	for _, principal := range principals {
		id, err := token.ParseID(strings.TrimPrefix(principal, registry.TokenPrincipalPrefix))
		if err != nil {
			continue
		}
		// Another node of the copy answers for the other shards.
		if shard, err := e.server.archive.GetShard(id.Slot().Shard(shardCount)); err == nil {
			marker, err := shard.FindMarker(ctx, id)
			if err != nil {
				return nil, err
			} else if marker.GetAccount() != "" {
				found.Accounts[principal] = marker.GetAccount()
			}
		}
	}
	return found, nil
}
