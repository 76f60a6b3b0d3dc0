package gateway

import (
	"context"
	"iter"
	"slices"
	"unsafe"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/core/validity"
	"github.com/tessaly/registry/internal/gateway/barrier"
	"github.com/tessaly/registry/internal/gateway/index"
	"github.com/tessaly/registry/internal/lastuse"
	"github.com/tessaly/registry/internal/transport/grpcserver"
)

// check is the one path by which every protocol, and caller authentication, learns whether a token is
// valid. It implements freshness.Query. One value can be reused for the checks of a batch.
type check struct {
	gateway *Gateway
	// access limits the accounts that the result may describe. Nil allows all.
	access   *registry.Access
	arrival  freshness.Instant
	sendTime int64
	// arrivalTime is arrival by the majority's clocks.
	arrivalTime clock.Interval

	id    token.ID
	shard *shard
	// awaitsAlias is set if tryNow has no proof of freshness for the secret's alias. id is then the digest ID.
	awaitsAlias bool

	response *tessalyv1.CheckResponse
	limits   registry.RateLimits
	// storage backs the account names and lists of the responses, which are valid until the next begin.
	storage   index.Storage
	useCursor lastuse.Cursor
	// onResult receives a check that had to wait. It is called under the shard's lock and must not block.
	onResult func(*check)
}

// begin prepares the check for tokens that were received before arrival. sendTime is the caller's, or zero.
func (c *check) begin(gateway *Gateway, access *registry.Access, arrival freshness.Instant, sendTime int64) {
	c.gateway, c.access, c.arrival, c.sendTime = gateway, access, arrival, sendTime
	c.arrivalTime = gateway.options.MajorityTime.CorrectForExpiry(arrival.Wall, arrival.Monotonic)
	if gateway.options.TrustOwnClock && sendTime == 0 {
		c.sendTime = c.arrival.Wall
	}
	c.awaitsAlias = false
	c.storage.Reset()
}

// tryNow fills response and returns true if the token can be answered without waiting. Otherwise the
// response is meaningless, and the caller continues with submit.
func (c *check) tryNow(tokenString string, response *tessalyv1.CheckResponse) bool {
	c.response, c.awaitsAlias = response, false
	if !token.HasNativePrefix(tokenString) {
		return c.tryImportedNow(tokenString)
	}
	id, err := token.Parse(tokenString)
	if err != nil {
		c.setResult(tessalyv1.CheckResult_CHECK_RESULT_INVALID, tessalyv1.InvalidReason_INVALID_REASON_MALFORMED)
		return true
	}
	return c.tryID(id)
}

// tryID is tryNow for a token's ID.
func (c *check) tryID(id token.ID) bool {
	var err error
	c.id = id
	if c.shard, err = c.gateway.findShard(c.id.Slot()); err != nil {
		c.setResult(tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE, 0)
		return true
	}
	return c.shard.tryAnswer(c.arrival, c.sendTime, c)
}

// submit continues a copy of the check for which tryNow returned false.
func (c *check) submit(onResult func(*check)) {
	waiting := *c
	waiting.response, waiting.storage, waiting.onResult = new(tessalyv1.CheckResponse), index.Storage{}, onResult
	c.gateway.metrics.waitingChecks.Inc()
	if c.awaitsAlias {
		waiting.submitAlias()
	} else {
		c.shard.submit(waiting.findWaitingPrincipal(), c.arrival, c.sendTime, &waiting)
	}
}

// Read implements freshness.Query.
func (c *check) Read() freshness.Dependencies {
	var record index.Record
	dependencies := c.shard.index.Lookup(&c.id, &record, &c.storage)
	c.decide(&record, c.response)
	c.limits = record.Limits
	if c.response.GetResult() != tessalyv1.CheckResult_CHECK_RESULT_VALID {
		return dependencies
	}
	c.gateway.uses.RecordAt(&c.useCursor, &c.id, c.arrivalTime.Earliest)
	// Without an access, the token is the caller's own, and the response is not sent.
	if c.access != nil {
		text := c.id.EncodeText()
		c.response.TokenId = c.storage.CopyText(text[:])
	}
	return dependencies
}

// decide fills response from a record, whose storage it then shares.
func (c *check) decide(record *index.Record, response *tessalyv1.CheckResponse) {
	account := unsafe.String(unsafe.SliceData(record.AccountName), len(record.AccountName))
	now := c.shard.boundTimeLocked(c.arrivalTime)
	result, reason := validity.DecideBetween(&record.Facts, now.Earliest, now.Latest)
	if record.Facts.Exists && c.access != nil && !c.access.Allows(registry.PermissionCheck, account) {
		result, reason = tessalyv1.CheckResult_CHECK_RESULT_INVALID, tessalyv1.InvalidReason_INVALID_REASON_OUTSIDE_CALLER_PREFIX
	}
	var quarantined *bool
	if !c.gateway.hasCurrentHistoryLocked(c.shard) {
		result, reason = tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE, 0
	} else if result == tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE && record.Facts.PrecedesQuarantine() {
		quarantined = new(true)
	}
	*response = tessalyv1.CheckResponse{Result: result, InvalidReason: reason, Quarantined: quarantined}
	if result == tessalyv1.CheckResult_CHECK_RESULT_VALID {
		response.Account, response.AccountUid = account, record.AccountUID
		response.Scopes = validity.ComputeEffectiveScopes(record.AccountScopes, record.TokenScopes)
		response.Audiences, response.ExpireTimeUnixSeconds = record.Audiences, int64(record.Facts.Expiry)
	}
}

// isContradicted reports whether an observer knows of committed writes that the index of the check's shard lacks.
func (c *check) isContradicted() bool {
	return c.gateway.options.Topology.IsContradicted(c.shard.number)
}

// IsAffectedBy implements freshness.Query. An update replaces the whole account row, so the response after several
// changes is that after one of them.
func (c *check) IsAffectedBy(change *index.Change) bool {
	var record index.Record
	// A copy uses the unused part of the storage.
	if c.shard.index.Lookup(&c.id, &record, new(c.storage)); !change.Project(&record) {
		return true
	}
	var projected tessalyv1.CheckResponse
	c.decide(&record, &projected)
	return projected.GetResult() != c.response.GetResult() || projected.GetInvalidReason() != c.response.GetInvalidReason() ||
		!slices.Equal(projected.GetScopes(), c.response.GetScopes())
}

// ListSubkeys implements freshness.SubkeyQuery.
func (c *check) ListSubkeys(key freshness.Key) iter.Seq[freshness.Key] {
	var record index.Record
	c.shard.index.Lookup(&c.id, &record, new(index.Storage))
	return c.shard.index.ListSubkeys(key, record.AccountName)
}

// Answer implements freshness.Query.
func (c *check) Answer(uint64) { c.onResult(c) }

// Refuse implements freshness.Query.
func (c *check) Refuse() {
	c.setResult(tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE, 0)
	if c.shard.outage.isDown.Load() {
		c.response.DownShard = &c.shard.number
	}
	c.onResult(c)
}

func (c *check) setResult(result tessalyv1.CheckResult, reason tessalyv1.InvalidReason) {
	*c.response = tessalyv1.CheckResponse{Result: result, InvalidReason: reason}
}

// allocateCheck makes one allocation for a check and its result.
func allocateCheck() *check {
	storage := new(struct {
		check    check
		response tessalyv1.CheckResponse
	})
	storage.check.response = &storage.response
	return &storage.check
}

// runCheck checks one token and waits for the result. It fails if the result is unavailable.
func (g *Gateway) runCheck(ctx context.Context, access *registry.Access, tokenString string, arrival freshness.Instant, sendTime int64) (*check, error) {
	if _, err := g.awaitRound(ctx, arrival, sendTime); err != nil {
		return nil, err
	}
	attempt := allocateCheck()
	attempt.begin(g, access, arrival, sendTime)
	if !attempt.tryNow(tokenString, attempt.response) {
		var err error
		if attempt, err = attempt.wait(ctx); err != nil {
			return nil, err
		}
	}
	if attempt.response.GetResult() == tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE {
		return nil, errNotFresh
	}
	return attempt, nil
}

// awaitRound is prober.park for a caller that blocks, unless a lease may spare it the wait. It fails only if ctx ends.
func (g *Gateway) awaitRound(ctx context.Context, arrival freshness.Instant, sendTime int64) (round barrier.Round, err error) {
	if g.prober.mayUseLease(arrival, sendTime) {
		return round, nil
	}
	rounds := make(chan barrier.Round, 1)
	if !g.prober.park(arrival, 1, barrier.WaiterFunc(func(ended barrier.Round) { rounds <- ended })) {
		return round, nil
	}
	grpcserver.ReleaseReader(ctx)
	select {
	case round = <-rounds:
		return round, nil
	case <-ctx.Done():
		return round, errNotFresh
	}
}

// wait is submit for a caller that blocks. It fails only if ctx ends.
func (c *check) wait(ctx context.Context) (finished *check, err error) {
	results := make(chan *check, 1)
	c.submit(func(result *check) { results <- result })
	grpcserver.ReleaseReader(ctx)
	select {
	case finished = <-results:
		return finished, nil
	case <-ctx.Done():
		return nil, errNotFresh
	}
}
