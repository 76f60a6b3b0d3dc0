package gateway

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

const (
	// completionTimeout is the time after which no write that was authorized before it can be evaluated.
	completionTimeout = registry.AuthorizationLifetime + clock.MaxSkew
	// maxUnheldCommitSpread replaces registry.MaxIssuanceHold while some store holds no issuances.
	maxUnheldCommitSpread = time.Second
)

// correctInterruptedResult gives a prefix revocation that has outlasted a shard's hold the time of its first shard, which spares the
// tokens from after that. It depends only on the stored results, so every repeat agrees. A gateway of an earlier release would not.
func correctInterruptedResult(merged *tessalyv1.WriteResult, parts []*writePart, formatLevel uint32) *tessalyv1.WriteResult {
	if slices.ContainsFunc(parts, func(part *writePart) bool { return !part.results[0].GetMatchedNothing() }) {
		for _, part := range parts {
			part.results[0].MatchedNothing = nil
		}
	}
	maxSpread := registry.MaxIssuanceHold
	if formatLevel < logentry.PrefixTimeFormatLevel {
		return merged
	} else if formatLevel < logentry.IssuanceHoldFormatLevel {
		maxSpread = maxUnheldCommitSpread
	}
	first := slices.MinFunc(parts, func(left, right *writePart) int {
		return left.results[0].GetCommitTime().AsTime().Compare(right.results[0].GetCommitTime().AsTime())
	}).results[0]
	if merged.GetError() == nil && merged.GetCommitTime().AsTime().Sub(first.GetCommitTime().AsTime()) > maxSpread {
		return first
	}
	return merged
}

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

// needsCompletion reports whether the request has committed something that every shard must learn before the caller does.
func (c *writeCall) needsCompletion(results []*tessalyv1.WriteResult) bool {
	return len(c.withdrawnAccounts) > 0 || c.operations[0].GetRevokePrefix() != nil && results[0].GetError() == nil
}

// completeRevocation returns nil once no leader evaluates a write whose admin token was checked before the request committed.
// If a leader does not answer, that is when the deadlines of such writes have passed. It also ends a prefix revocation's holds.
func (c *writeCall) completeRevocation(results []*tessalyv1.WriteResult) error {
	ctx, cancel := context.WithTimeout(c.ctx, completionTimeout)
	defer cancel()
	accounts := slices.Sorted(maps.Keys(c.withdrawnAccounts))
	var group errgroup.Group
	for _, target := range c.gateway.getShards() {
		request := &nodepb.CompleteRevocationRequest{
			Shard: target.number, Accounts: accounts, EarlierWithdrawalTimes: c.withdrawnAccounts,
			Prefix: c.operations[0].GetRevokePrefix().GetPrefix(), CommitHash: c.withdrawalHash,
		}
		if request.GetPrefix() != "" {
			request.CommitHash = hashCommitTime(0, results[0])
			request.ShardCommitTime = c.parts[target.number].results[0].GetCommitTime().AsTime().UnixNano()
			request.ReportedCommitTime = results[0].GetCommitTime().AsTime().UnixNano()
		}
		group.Go(func() error {
			return c.gateway.callLeader(ctx, target, func(ctx context.Context, client nodepb.ShardServiceClient) error {
				// A store that is not upgraded yet can do nothing about it.
				if _, err := client.CompleteRevocation(ctx, request); status.Code(err) != codes.Unimplemented {
					return err
				}
				return nil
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
	if times := c.gateway.majorityTime; times.Read().GetWidth() > 0 || !times.IsAgreed() {
		return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
			"the request has committed, but a shard that does not answer may still run earlier writes of the admin tokens that it affects, because the clocks differ or three zones have not compared them")
	}
	return nil
}
