package write

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

// A prefix revocation is a sequence of attempts, each of which every shard commits at most once. An attempt is split if several
// calls have committed its parts, because it then spares the tokens issued between them. The next attempt follows exactly if it is
// split, so all calls of a request stop at the same one, and a late part finds its stored result.
// See journal/prefix-revocation-attempts.md.

const (
	maxPrefixAttempts = 32
	// minAttemptBackoff is added to an attempt's duration in the bound of a random delay.
	minAttemptBackoff = 10 * time.Millisecond
)

// prefixAttempt has the committed parts of one attempt, by shard.
type prefixAttempt []*tessalyv1.WriteResult

// findFirstAndLast returns the parts with the lowest and the highest commit time, and the time between those.
func (a prefixAttempt) findFirstAndLast() (first, last *tessalyv1.WriteResult, spread time.Duration) {
	compareTimes := func(left, right *tessalyv1.WriteResult) int {
		return left.GetCommitTime().AsTime().Compare(right.GetCommitTime().AsTime())
	}
	first, last = slices.MinFunc(a, compareTimes), slices.MaxFunc(a, compareTimes)
	return first, last, last.GetCommitTime().AsTime().Sub(first.GetCommitTime().AsTime())
}

// isSplit depends only on stored results. The parts from before an upgrade have no nonce, so only their pauses show that no
// token was issued between them.
func (a prefixAttempt) isSplit() bool {
	nonce := a[0].GetAttemptNonce()
	_, _, spread := a.findFirstAndLast()
	return slices.ContainsFunc(a, func(part *tessalyv1.WriteResult) bool { return part.GetAttemptNonce() != nonce }) ||
		nonce == 0 && spread > registry.MaxIssuancePause-2*clock.MaxSkew
}

// followsAttempt is false if a is from an earlier use of the request ID, whose results of previous have expired.
func (a prefixAttempt) followsAttempt(previous prefixAttempt) bool {
	return slices.EqualFunc(a, previous, func(part, previousPart *tessalyv1.WriteResult) bool {
		return part.GetCommitTime().AsTime().After(previousPart.GetCommitTime().AsTime())
	})
}

// buildResult reports the last commit time if the pauses have lasted until then, and otherwise the first. Every earlier token is covered.
func (a prefixAttempt) buildResult() *tessalyv1.WriteResult {
	first, reported, spread := a.findFirstAndLast()
	if spread > registry.MaxIssuancePause {
		reported = first
	}
	result := &tessalyv1.WriteResult{CommitTime: reported.GetCommitTime()}
	if !slices.ContainsFunc(a, func(part *tessalyv1.WriteResult) bool { return !part.GetMatchedNothing() }) {
		result.MatchedNothing = new(true)
	}
	return result
}

// revokePrefix sends the prepared request and finishes the call.
func (c *writeCall) revokePrefix() {
	var results []*tessalyv1.WriteResult
	var completionErr error
	if attempts, err := c.runPrefixAttempts(); err != nil {
		results = buildFailedResults(err, 1)
	} else {
		results = []*tessalyv1.WriteResult{attempts[len(attempts)-1].buildResult()}
		completionErr = c.completePrefixAttempts(attempts, results[0])
	}
	c.writer.metrics.countOperation(c.operations[0], results[0])
	c.writer.recordDeniedResults(c.principal.GetName(), results)
	c.finish(results, completionErr)
}

// runPrefixAttempts returns the request's attempts, of which only the last is the result.
func (c *writeCall) runPrefixAttempts() (attempts []prefixAttempt, err error) {
	c.attemptNonce = max(rand.Uint64(), 1)
	isOwnPart := func(part *tessalyv1.WriteResult) bool { return part.GetAttemptNonce() == c.attemptNonce }
	for index := range maxPrefixAttempts {
		startTime := time.Now()
		attempt, err := c.sendPrefixAttempt(index)
		if err != nil && index > 0 {
			return nil, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "the revocation has taken effect in part; repeat it: %v", err)
		} else if err != nil {
			return nil, err
		}
		isStale := index > 0 && !attempt.followsAttempt(attempts[index-1])
		if attempts = append(attempts, attempt); !isStale && !attempt.isSplit() {
			return attempts, nil
		}
		// Concurrent calls would otherwise split one attempt after another. The next one fails if ctx has ended.
		if index > 0 && slices.ContainsFunc(attempt, isOwnPart) {
			wakeup.Sleep(c.ctx, rand.N(time.Duration(index)*(time.Since(startTime)+minAttemptBackoff)))
		}
	}
	return nil, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
		"each of the %d attempts of request_id=%q was interrupted; repeat the revocation with another request_id", len(attempts), c.requestID)
}

// sendPrefixAttempt commits the parts of an attempt that no earlier call has committed.
func (c *writeCall) sendPrefixAttempt(index int) (prefixAttempt, error) {
	requestID := c.requestID
	if index > 0 {
		// No caller's ID contains a space.
		requestID = fmt.Sprintf("%s attempt %d", requestID, index)
	}
	merged := make(chan *tessalyv1.WriteResult, 1)
	c.send(c.ctx, requestID, c.fingerprint, c.parts, 1, func(results []*tessalyv1.WriteResult) { merged <- results[0] })
	if err := apierror.FromProto((<-merged).GetError()); err != nil {
		return nil, err
	}
	attempt := make(prefixAttempt, len(c.parts))
	for _, part := range c.parts {
		attempt[part.shard.number] = part.results[0]
	}
	return attempt, nil
}

// completePrefixAttempts is completeRevocation that also ends the pause of every part at the commit time of result.
func (c *writeCall) completePrefixAttempts(attempts []prefixAttempt, result *tessalyv1.WriteResult) error {
	var requests []*nodepb.CompleteRevocationRequest
	for _, attempt := range attempts {
		for number, part := range attempt {
			requests = append(requests, &nodepb.CompleteRevocationRequest{
				Shard: uint32(number), Prefix: c.operations[0].GetRevokePrefix().GetPrefix(), CommitHash: hashCommitTime(0, result),
				ShardCommitTime: part.GetCommitTime().AsTime().UnixNano(), ReportedCommitTime: result.GetCommitTime().AsTime().UnixNano(),
			})
		}
	}
	return c.completeRevocation(requests)
}
