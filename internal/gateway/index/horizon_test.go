package index

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/core/validity"
)

// timedIndex is an index with one account, and a clock that advances its horizon.
type timedIndex struct {
	*Index
	t        require.TestingT
	now      time.Time
	sequence uint64
}

var horizonStartTime = time.Unix(1_800_000_000, 0)

func newTimedIndex(t require.TestingT, now time.Time) *timedIndex {
	x := &timedIndex{Index: New(token.MaxShardCount), t: t, now: now, sequence: 1}
	x.StartHorizon(now.UnixNano(), x.sequence)
	applyPut(t, x.Index, logentry.NameKey(logentry.KindAccount, "a"), &logentry.AccountRow{Uid: 1, CreatedSequence: 1})
	return x
}

func buildExpiringID(number int, expireTime time.Time) token.ID {
	id := buildRandomID(number)
	binary.BigEndian.PutUint32(id[:], uint32(token.ExpiryAt(expireTime)))
	return id
}

func (x *timedIndex) putToken(id token.ID, createdSequence uint64) {
	row := &logentry.TokenRow{CreatedSequence: createdSequence, Scopes: []string{fmt.Sprint(createdSequence % 100)}}
	applyPut(x.t, x.Index, logentry.TokenKey(logentry.KindToken, "a", 1, id), row)
}

func (x *timedIndex) issue(lifetime time.Duration) token.ID {
	x.sequence++
	id := buildExpiringID(int(x.sequence), x.now.Add(lifetime))
	x.putToken(id, x.sequence)
	return id
}

func (x *timedIndex) revoke(id token.ID) {
	x.sequence++
	row := &logentry.RevocationRow{Sequence: x.sequence, CommitTime: x.now.UnixNano()}
	applyPut(x.t, x.Index, logentry.IDKey(logentry.KindTokenRevocation, id), row)
}

func (x *timedIndex) advanceTime(duration time.Duration) {
	x.now = x.now.Add(duration)
	x.AdvanceHorizon(x.now.UnixNano(), duration, x.sequence)
	for x.EvictExpired() {
	}
}

// check returns the name of the result, or of the reason of an invalid one.
func (x *timedIndex) check(id token.ID) string {
	var record Record
	x.Lookup(&id, &record, new(Storage))
	result, reason := validity.Decide(&record.Facts, x.now.UnixNano())
	if result == tessalyv1.CheckResult_CHECK_RESULT_INVALID {
		return reason.String()[len("INVALID_REASON_"):]
	}
	return result.String()[len("CHECK_RESULT_"):]
}

func TestMemoryLevelsOffUnderChurn(t *testing.T) {
	x := newTimedIndex(t, horizonStartTime)
	defer x.Free()
	const rate, lifetime = 200, 5 * time.Minute
	longLived, peakBytes := x.issue(90*24*time.Hour), map[bool]int{}
	for second := range 1200 {
		for number := range rate {
			if id := x.issue(lifetime); number%2 == 0 {
				x.revoke(id)
			}
		}
		x.advanceTime(time.Second)
		statistics := x.ComputeStatistics()
		require.LessOrEqual(t, statistics.TokenCount, rate*int((lifetime+2*time.Minute).Seconds()))
		peakBytes[second >= 600] = max(peakBytes[second >= 600], statistics.Bytes)
	}
	require.InEpsilon(t, peakBytes[false], peakBytes[true], 0.1)
	x.advanceTime(lifetime + 2*time.Minute)
	require.Equal(t, "VALID", x.check(longLived))
	require.Equal(t, []int{1, 1}, []int{x.tokenCount, x.profiles.chains.count})
	require.Equal(t, len(x.tokens.partitions), x.tokens.blockCount, "the blocks are back in the pool")
}

// The tags wrap around every 24 days, and one value of them is reserved.
func TestEvictionIsNeitherEarlyNorLate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		wrapTime := time.Unix(860<<16*periodSeconds, 0)
		x := newTimedIndex(t, wrapTime.Add(-time.Duration(rapid.IntRange(0, 600).Draw(t, "seconds_to_wrap"))*time.Second))
		defer x.Free()
		const day = 24 * time.Hour
		durations := rapid.SampledFrom([]time.Duration{time.Second, 29 * time.Second, 2 * time.Minute, 11 * day, 13 * day, 65536 * periodSeconds * time.Second})
		lifetimes := map[token.ID]time.Duration{}
		for range 30 {
			lifetime := durations.Draw(t, "lifetime")
			lifetimes[x.issue(lifetime)] = lifetime
			x.advanceTime(min(durations.Draw(t, "step"), 11*day))
			for id, lifetime := range lifetimes {
				var record Record
				x.Lookup(&id, &record, new(Storage))
				if age := x.now.Sub(id.Expiry().Time()); age < horizonLag {
					require.True(t, record.Facts.Exists && !record.Facts.MayLackRows, "age=%s", age)
				} else if age >= horizonLag+2*periodSeconds*time.Second && lifetime < 12*day {
					require.False(t, record.Facts.Exists, "age=%s", age)
				}
			}
		}
	})
}

func TestEvictedTokensAreUnavailableAfterABackwardStep(t *testing.T) {
	x := newTimedIndex(t, horizonStartTime)
	defer x.Free()
	evicted, restored, later := x.issue(time.Minute), x.issue(time.Minute), x.issue(time.Hour)
	restoredSequence := x.sequence - 1
	x.revoke(restored)
	x.advanceTime(3 * time.Minute)
	require.Equal(t, []string{"EXPIRED", "EXPIRED", "VALID"}, []string{x.check(evicted), x.check(restored), x.check(later)})
	require.False(t, x.LacksUnexpiredTokens(x.now.UnixNano()))

	x.now = horizonStartTime.Add(-time.Hour)
	x.putToken(restored, restoredSequence)
	issued, revoked := x.issue(10*time.Minute), x.issue(10*time.Minute)
	x.revoke(revoked)
	x.advanceTime(5 * time.Minute)
	require.Equal(t, []string{"UNAVAILABLE", "UNAVAILABLE", "VALID"}, []string{x.check(evicted), x.check(restored), x.check(later)})
	require.Equal(t, []string{"VALID", "REVOKED"}, []string{x.check(issued), x.check(revoked)}, "new tokens work")
	require.True(t, x.LacksUnexpiredTokens(x.now.UnixNano()))
	require.False(t, x.HasStartedAhead(x.now.UnixNano()))
}

func TestForwardStepEvictsNothingForMinutes(t *testing.T) {
	x := newTimedIndex(t, horizonStartTime)
	defer x.Free()
	id := x.issue(7*time.Minute + time.Second)
	x.now = x.now.AddDate(1, 0, 0)
	x.advanceTime(7 * time.Minute)
	x.now = x.now.AddDate(-1, 0, 0)
	require.Equal(t, "VALID", x.check(id))
}

func TestSnapshotSkipsExpiredRows(t *testing.T) {
	x := newTimedIndex(t, horizonStartTime)
	defer x.Free()
	expired, unexpired := buildExpiringID(1, x.now.Add(-2*time.Minute)), buildExpiringID(2, x.now.Add(time.Second))
	for _, id := range []token.ID{expired, unexpired} {
		var change Change
		require.NoError(t, change.DecodeRow(logentry.TokenKey(logentry.KindToken, "a", 1, id), []byte{}))
		x.ApplySnapshotRow(&change)
	}
	x.FinishSnapshot()
	require.Equal(t, 1, x.tokenCount)
	require.False(t, x.HasStartedAhead(x.now.UnixNano()))
	require.True(t, x.HasStartedAhead(x.now.Add(-3*time.Minute).UnixNano()))
	x.advanceTime(2 * time.Minute)
	require.Zero(t, x.tokenCount)
}

func TestTokenFromTheLogShowsAStartUnderFastClocks(t *testing.T) {
	x := newTimedIndex(t, horizonStartTime.AddDate(1, 0, 0))
	defer x.Free()
	x.putToken(buildExpiringID(1, horizonStartTime.Add(time.Hour)), 1)
	x.advanceTime(time.Minute)
	require.Zero(t, x.tokenCount)
	require.True(t, x.HasStartedAhead(horizonStartTime.UnixNano()))
}

// Another gateway had evicted the token when it was revoked by its SHA-256, so only the wildcard ID was revoked.
func TestTokenWithARevokedDigestIsNotValidAfterABackwardStep(t *testing.T) {
	x := newTimedIndex(t, horizonStartTime)
	defer x.Free()
	revoked, other := x.issue(time.Minute), x.issue(time.Minute)
	x.now = x.now.Add(5 * time.Minute)
	x.revoke(revoked.Digest().BuildWildcardID())
	x.now = horizonStartTime
	require.Equal(t, []string{"UNAVAILABLE", "VALID"}, []string{x.check(revoked), x.check(other)})
	require.Equal(t, []token.ID{revoked}, searchDigests(x.Index, []token.Digest{revoked.Digest()}))
	x.advanceTime(7 * time.Minute)
	for _, partition := range x.tokens.partitions {
		require.Zero(t, partition.count)
	}
}

func TestHashDependsOnEveryByteAndTheLength(t *testing.T) {
	h, hashes := newHasher(), map[uint64]bool{}
	for length := range 50 {
		for position := range length + 1 {
			data := make([]byte, length+1)
			data[position] = 1
			hash := h.hashBytes(data[:length])
			require.False(t, hashes[hash], "length=%d position=%d", length, position)
			hashes[hash] = true
		}
	}
}
