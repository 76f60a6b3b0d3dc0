package write

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

// completionTimeout is the time after which no write that was authorized before it can be evaluated.
const completionTimeout = registry.AuthorizationLifetime + clock.MaxSkew

// takeWithdrawnAccounts moves those fields out of results, because they are not for callers.
func (s *writeSender) takeWithdrawnAccounts(results []*tessalyv1.WriteResult) {
	for _, result := range results {
		account, earlierTime := result.GetWithdrawnAccount(), result.GetEarlierWithdrawalTime()
		if account == "" {
			continue
		}
		if otherTime, found := s.withdrawnAccounts[account]; found && otherTime != earlierTime {
			earlierTime = 0
		} else if s.withdrawnAccounts == nil {
			s.withdrawnAccounts = map[string]int64{}
		}
		s.withdrawnAccounts[account], s.withdrawalHash = earlierTime, hashCommitTime(s.withdrawalHash, result)
		result.WithdrawnAccount, result.EarlierWithdrawalTime = nil, nil
	}
}

func hashCommitTime(previousHash uint64, result *tessalyv1.WriteResult) uint64 {
	return xxhash.Sum64String(fmt.Sprint(previousHash, result.GetCommitTime().AsTime().UnixNano()))
}

// completeWithdrawals is completeRevocation for withdrawnAccounts.
func (c *writeCall) completeWithdrawals() error {
	accounts := slices.Sorted(maps.Keys(c.withdrawnAccounts))
	var requests []*nodepb.CompleteRevocationRequest
	for _, target := range c.writer.getShards() {
		requests = append(requests, &nodepb.CompleteRevocationRequest{
			Shard: target.number, Accounts: accounts, EarlierWithdrawalTimes: c.withdrawnAccounts, CommitHash: c.withdrawalHash,
		})
	}
	return c.completeRevocation(requests)
}

// completeRevocation returns nil once no leader evaluates a write whose admin token was checked before the request committed.
// If a leader does not answer, that is when the deadlines of such writes have passed.
func (c *writeCall) completeRevocation(requests []*nodepb.CompleteRevocationRequest) error {
	ctx, cancel := context.WithTimeout(c.ctx, completionTimeout)
	defer cancel()
	var group errgroup.Group
	for _, request := range requests {
		group.Go(func() error {
			return c.writer.options.Leaders.CallLeader(ctx, request.GetShard(), func(ctx context.Context, client nodepb.ShardServiceClient) error {
				_, err := client.CompleteRevocation(ctx, request)
				return err
			})
		})
	}
	if group.Wait() == nil {
		return nil
	}
	if <-ctx.Done(); c.ctx.Err() != nil {
		return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
			"the request has committed, but a shard may still run earlier writes of the admin tokens that it affects; repeat it with a timeout above %s", completionTimeout)
	}
	// The deadlines are longer by the span of the clocks. Without an agreed time, another gateway may know a wider one.
	if times := c.writer.majorityTime; times.Read().GetWidth() > 0 || !times.IsAgreed() {
		return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
			"the request has committed, but a shard that does not answer may still run earlier writes of the admin tokens that it affects, because the clocks differ or three zones have not compared them")
	}
	return nil
}
