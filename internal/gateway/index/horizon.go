package index

import (
	"math"
	"time"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
)

const (
	// horizonLag is the least time for which an entry outlasts its expiry. It covers every check that is in progress.
	horizonLag = 30 * time.Second
	// The horizon gains at most 1/catchUpDivisor on the monotonic clock, so clocks that jump ahead evict nothing for eight minutes.
	catchUpDivisor = 16
	// periodSeconds is the resolution of the horizon and of an entry's expiry.
	periodSeconds = 32
	// maxTagDistance, which is 12 days, bounds the periods from the horizon to a tag. A later expiry gets noTag.
	maxTagDistance = math.MaxInt16 - 1
	// noTag leaves an entry to the stores' sweep.
	noTag = 0
)

// period is a Unix time in units of periodSeconds.
type period uint32

// computePeriod returns the first period that is not before expiry.
func computePeriod(expiry token.Expiry) period {
	return period((uint64(expiry) + periodSeconds - 1) / periodSeconds)
}

// computeReachedPeriod returns the last period that is not after a time.
func computeReachedPeriod(unixNano int64) period {
	return period(max(unixNano, 0) / int64(periodSeconds*time.Second))
}

func (p period) getExpiry() token.Expiry {
	return token.Expiry(min(uint64(p)*periodSeconds, math.MaxUint32))
}

// horizon is the time through which an index evicts expired tokens and their revocations, an hour before the stores' sweep
// deletes their rows. It never decreases. Should the clocks step back, the index knows which tokens it can no longer judge.
// The zero value evicts nothing. See journal/expiry-horizon.md.
type horizon struct {
	// unixNano is the exact horizon, and period the last one that it has reached.
	unixNano int64
	period   period
	// startPeriod is the one that StartHorizon took from the clocks, without a bound by the monotonic clock.
	startPeriod period
	// evictedThrough bounds the expiries of the evicted entries, and assumedThrough those of them at or below startPeriod.
	evictedThrough, assumedThrough token.Expiry
	// lateThrough bounds the expiries at or below startPeriod that were added after the start. The next period evicts those entries.
	lateThrough token.Expiry
	// latestWildcardTime bounds the commit times of the wildcard IDs that the table has had.
	latestWildcardTime token.Expiry
	// sequence is at least the index's when period last increased. No entry of a token that was created later has been evicted.
	sequence uint64
}

// assignTag returns the low bits of the period at which a new entry is evicted. That is after the current one, so the
// tokens that are issued after a backward step of the clocks stay.
func (h *horizon) assignTag(expiry token.Expiry) uint16 {
	if computePeriod(expiry) <= h.startPeriod {
		h.lateThrough = max(h.lateThrough, expiry)
	}
	evictionPeriod := max(computePeriod(expiry), h.period+1)
	if evictionPeriod-h.period > maxTagDistance {
		return noTag
	}
	return max(uint16(evictionPeriod), noTag+1)
}

// decodeTag returns the period of a tag. If the horizon has passed it by over 12 days, the result is too late, never too early.
func (h *horizon) decodeTag(tag uint16) period {
	return h.period + period(int16(tag-uint16(h.period)))
}

func (h *horizon) recordEviction(evicted period) {
	if h.evictedThrough = max(h.evictedThrough, evicted.getExpiry()); evicted <= h.startPeriod {
		h.assumedThrough = max(h.assumedThrough, evicted.getExpiry())
	}
}

// StartHorizon raises the horizon for the time now, in Unix nanoseconds, by any amount. It is for an index that does not serve yet,
// and that has or will get the state at sequence.
func (x *Index) StartHorizon(now int64, sequence uint64) {
	x.raiseHorizon(now-int64(horizonLag), sequence)
	x.tokens.horizon.startPeriod = x.tokens.horizon.period
}

// ComputeStartHorizon returns the expiry through which an index needs no rows after StartHorizon with the time now.
func ComputeStartHorizon(now int64) token.Expiry {
	return computeReachedPeriod(now - int64(horizonLag)).getExpiry()
}

// RecordOmittedRows tells a new index that its snapshot lacks some rows through ComputeStartHorizon.
func (x *Index) RecordOmittedRows() { x.tokens.horizon.recordEviction(x.tokens.horizon.startPeriod) }

// AdvanceHorizon moves the horizon toward the time now. elapsed is the monotonic time since the last call, and sequence the
// index's. EvictExpired then removes the entries.
func (x *Index) AdvanceHorizon(now int64, elapsed time.Duration, sequence uint64) {
	x.raiseHorizon(min(now-int64(horizonLag), x.tokens.horizon.unixNano+int64(elapsed+elapsed/catchUpDivisor)), sequence)
}

func (x *Index) raiseHorizon(unixNano int64, sequence uint64) {
	h := &x.tokens.horizon
	h.unixNano = max(h.unixNano, unixNano)
	if reached := computeReachedPeriod(h.unixNano); reached > h.period {
		h.period, h.sequence, h.assumedThrough = reached, sequence, max(h.assumedThrough, h.lateThrough)
	}
}

// LacksUnexpiredTokens reports whether an evicted token may be unexpired at the time now, because the clocks have stepped back.
func (x *Index) LacksUnexpiredTokens(now int64) bool {
	return now < x.tokens.horizon.evictedThrough.Time().UnixNano()
}

// HasStartedAhead is LacksUnexpiredTokens for the tokens that were evicted only on the word of StartHorizon. The clocks were
// then probably ahead, by any amount, so the caller should replace the index.
func (x *Index) HasStartedAhead(now int64) bool {
	return now < x.tokens.horizon.assumedThrough.Time().UnixNano()
}

// skipIfExpired reports whether a snapshot's row is one that the index would evict at once.
func (x *Index) skipIfExpired(change *Change) bool {
	if change.key.Kind != logentry.KindToken && change.key.Kind != logentry.KindTokenRevocation {
		return false
	}
	h, evictionPeriod := &x.tokens.horizon, computePeriod(change.getExpiry())
	if h.period == 0 || evictionPeriod > h.period {
		return false
	}
	h.recordEviction(evictionPeriod)
	return true
}

// getExpiry returns the time after which no check needs the row of a token or of an ID's revocation.
func (c *Change) getExpiry() token.Expiry {
	if c.key.Kind == logentry.KindTokenRevocation && c.key.TokenID.IsWildcardID() {
		return token.ExpiryAt(time.Unix(0, c.commitTime))
	}
	return c.key.TokenID.Expiry()
}

// applyWildcard keeps a wildcard ID until the horizon passes its commit time. The gateway that revoked it searched its own index
// for the tokens with that digest, and missed any that it had evicted. After a backward step of the clocks, an index with an
// earlier horizon must not report those as valid.
func (x *Index) applyWildcard(change *Change) {
	// e4225d2 recorded no commit time, and evicted nothing.
	if change.commitTime == 0 {
		return
	}
	// A repeat has a later time.
	x.tokens.clearFlag(change.key.TokenID, flagRevoked)
	x.tokens.setFlag(change.key.TokenID, flagRevoked, change.getExpiry())
	x.tokens.horizon.latestWildcardTime = max(x.tokens.horizon.latestWildcardTime, change.getExpiry())
}

// mayLackRows returns validity.TokenFacts.MayLackRows for an ID and its entry, which may be nil.
func (x *Index) mayLackRows(id *token.ID, entry *tokenEntry) bool {
	h, exists := &x.tokens.horizon, entry != nil && entry.flags&flagExists != 0
	// A restore can put a token's row again after its revocation was evicted.
	if id.Expiry() <= h.evictedThrough && (!exists || entry.createdSequence() <= h.sequence) {
		return true
	}
	if id.Expiry() > h.latestWildcardTime || !exists {
		return false
	}
	key, hash := x.tokens.encodeID(new(id.Digest().BuildWildcardID()))
	return x.tokens.find(&key, hash) != nil
}
