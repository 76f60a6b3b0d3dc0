package barrier

import (
	"slices"
	"time"
)

const (
	// A round that some shards have completed waits for the others for maxShardDelay, plus the spacing after which the next
	// round may replace a slow store. That may double under load.
	maxShardDelay = 500 * time.Microsecond
	// maxAwaitedLag is how far the rounds of one set of voters may lag behind those of another before nothing waits for them.
	// So a shard without a quorum delays no other shard's checks.
	maxAwaitedLag = 10 * time.Millisecond
)

// Voter is a store to which rounds are sent.
type Voter interface {
	// GetAnsweredTime returns the send time of the last round that the store has answered.
	GetAnsweredTime() time.Duration
}

// Progress has the send times of the newest rounds that a majority of every awaited shard, and of any shard, has answered.
type Progress struct{ AllShardsTime, AnyShardTime time.Duration }

// ComputeProgress takes the voters of each shard, and no empty set.
func ComputeProgress[V Voter](voterSets [][]V) (progress Progress) {
	majorityTimes := make([]time.Duration, 0, 128)
	for _, voters := range voterSets {
		majorityTime := computeMajorityTime(voters)
		majorityTimes, progress.AnyShardTime = append(majorityTimes, majorityTime), max(progress.AnyShardTime, majorityTime)
	}
	progress.AllShardsTime = progress.AnyShardTime
	for _, majorityTime := range majorityTimes {
		if majorityTime >= progress.AnyShardTime-maxAwaitedLag {
			progress.AllShardsTime = min(progress.AllShardsTime, majorityTime)
		}
	}
	return progress
}

// ObserveProgress completes the rounds of all shards now, and those of any shard after a delay. Resuming a request
// before its own shard's majority has answered would only move it to the shard's lock.
func (b *Barrier) ObserveProgress(progress Progress) {
	if b.complete(progress.AllShardsTime); progress.AnyShardTime > b.GetCompletedTime() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.anyShardTime = max(b.anyShardTime, progress.AnyShardTime)
		b.scheduleCompletionLocked()
	}
}

func (b *Barrier) scheduleCompletionLocked() {
	if b.delayedTime == 0 && b.anyShardTime > b.GetCompletedTime() && b.sender != nil {
		b.delayedTime = b.anyShardTime
		b.completionTimer.Schedule(maxShardDelay + b.spacing)
	}
}

func (b *Barrier) completeDelayedRound() {
	b.mutex.Lock()
	delayedTime := b.delayedTime
	b.mutex.Unlock()
	b.complete(delayedTime)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.delayedTime = 0
	b.scheduleCompletionLocked()
}

// computeMajorityTime returns the send time of the last round that a majority of the voters has answered.
func computeMajorityTime[V Voter](voters []V) time.Duration {
	times := make([]time.Duration, 0, 16)
	for _, voter := range voters {
		times = append(times, voter.GetAnsweredTime())
	}
	slices.Sort(times)
	return times[(len(times)-1)/2]
}
