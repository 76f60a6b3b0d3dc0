package vault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// maxConfirmationSkew is how far a node's clock may be from the time that an operator confirms.
const maxConfirmationSkew = time.Minute

type vaultService struct {
	vaultv1.UnimplementedVaultServiceServer
	server *Server
}

func (v *vaultService) ExtendRetention(ctx context.Context, request *vaultv1.ExtendRetentionRequest) (*vaultv1.PolicyResponse, error) {
	return changePolicy(ctx, v.server, request, vaultv1.VaultServiceClient.ExtendRetention, nil, func(shard *history.Shard) error {
		return shard.ExtendRetention(ctx, request.GetRetention().AsDuration())
	})
}

func (v *vaultService) AddLegalHold(ctx context.Context, request *vaultv1.LegalHoldRequest) (*vaultv1.PolicyResponse, error) {
	if redactSecrets(request.GetName()) != request.GetName() {
		return nil, status.Error(codes.InvalidArgument, "the hold's name contains a token secret, which logs and the status would show; use the token's ID")
	}
	return changePolicy(ctx, v.server, request, vaultv1.VaultServiceClient.AddLegalHold, nil, func(shard *history.Shard) error {
		return shard.AddLegalHold(ctx, request.GetName())
	})
}

func (v *vaultService) ReleaseLegalHold(ctx context.Context, request *vaultv1.LegalHoldRequest) (*vaultv1.PolicyResponse, error) {
	return changePolicy(ctx, v.server, request, vaultv1.VaultServiceClient.ReleaseLegalHold, nil, func(shard *history.Shard) error {
		// An earlier release has accepted names with a secret, which the status redacts.
		for _, name := range shard.GetState().GetLegalHolds() {
			if name != request.GetName() && redactSecrets(name) == request.GetName() {
				return shard.ReleaseLegalHold(ctx, name)
			}
		}
		return shard.ReleaseLegalHold(ctx, request.GetName())
	})
}

func (v *vaultService) ConfirmClock(ctx context.Context, request *vaultv1.ConfirmClockRequest) (*vaultv1.PolicyResponse, error) {
	now, confirmed := v.server.clock.Now(), request.GetTime().AsTime()
	return changePolicy(ctx, v.server, request, vaultv1.VaultServiceClient.ConfirmClock, nil, func(shard *history.Shard) error {
		if now.Sub(confirmed).Abs() > maxConfirmationSkew {
			return fmt.Errorf("%w: the node's clock reads %s, expected %s within %s", history.ErrInvalidPolicy,
				now.UTC().Format(time.RFC3339), confirmed.Format(time.RFC3339), maxConfirmationSkew)
		}
		return shard.ConfirmClock(ctx)
	})
}

func (v *vaultService) AcceptCommitTimes(ctx context.Context, request *vaultv1.AcceptCommitTimesRequest) (*vaultv1.PolicyResponse, error) {
	return changePolicy(ctx, v.server, request, vaultv1.VaultServiceClient.AcceptCommitTimes, nil, func(shard *history.Shard) error {
		return shard.AcceptCommitTimes(ctx)
	})
}

func (v *vaultService) OpenEpoch(ctx context.Context, request *vaultv1.OpenEpochRequest) (*vaultv1.PolicyResponse, error) {
	return changePolicy(ctx, v.server, request, vaultv1.VaultServiceClient.OpenEpoch, request.GetShards(), func(shard *history.Shard) error {
		return v.server.ingester.OpenEpoch(ctx, shard, v.server.getOperator(ctx))
	})
}

// changePolicy applies change to the selected shards of the copy, or to all if none is selected.
func changePolicy[Request any](ctx context.Context, s *Server, request Request,
	forward func(vaultv1.VaultServiceClient, context.Context, Request, ...grpc.CallOption) (*vaultv1.PolicyResponse, error),
	selected []uint32, change func(*history.Shard) error,
) (*vaultv1.PolicyResponse, error) {
	total := new(vaultv1.PolicyResponse)
	for _, result := range callCopy(ctx, s, func() (*vaultv1.PolicyResponse, error) {
		response, err := s.changeLocalPolicy(selected, change)
		method, _ := grpc.Method(ctx)
		s.logger.Info("policy change", "operator", s.getOperator(ctx), "method", method, "request", redactSecrets(fmt.Sprint(request)), "error", err)
		return response, err
	}, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.PolicyResponse, error) {
		return forward(vaultv1.NewVaultServiceClient(connection), ctx, request)
	}) {
		if result.err != nil {
			return nil, result.err
		}
		total.ShardCount += result.value.GetShardCount()
	}
	return total, nil
}

func (s *Server) changeLocalPolicy(selected []uint32, change func(*history.Shard) error) (*vaultv1.PolicyResponse, error) {
	_, shardCount := s.archive.GetIdentity()
	if !s.ingester.IsInitialized() {
		return nil, status.Error(codes.Unavailable, "the node has not reached a store yet")
	} else if len(selected) > 0 && shardCount > 0 && slices.Max(selected) >= shardCount {
		return nil, status.Errorf(codes.InvalidArgument, "shard=%d, expected less than %d", slices.Max(selected), shardCount)
	}
	response := new(vaultv1.PolicyResponse)
	for _, shard := range s.archive.ListShards() {
		if len(selected) > 0 && !slices.Contains(selected, shard.GetNumber()) {
			continue
		}
		if err := change(shard); errors.Is(err, history.ErrInvalidPolicy) {
			return nil, status.Error(codes.FailedPrecondition, err.Error())
		} else if err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		}
		response.ShardCount++
	}
	return response, nil
}

// redactSecrets also drops a secret's prefix, for which scanners search logs.
func redactSecrets(text string) string {
	return strings.ReplaceAll(string(registry.RedactSecrets([]byte(text))), token.Prefix+"REDACTED", "REDACTED")
}

// listLegalHolds returns the names of the holds as operators see them.
func listLegalHolds(state *vaultpb.ShardState) (names []string) {
	for _, name := range state.GetLegalHolds() {
		names = append(names, redactSecrets(name))
	}
	return names
}
