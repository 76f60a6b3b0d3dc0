package barrier

import (
	"slices"
	"time"
)

// maxAwaitedLag is how far the majority of one set of voters may lag behind that of another before rounds complete without it.
// It bounds the delay that a slow shard adds to the checks of the others. A shard without a quorum adds none.
const maxAwaitedLag = 500 * time.Microsecond

// Voter is a store to which rounds are sent.
type Voter interface {
	// GetAnsweredTime returns the send time of the last round that the store has answered.
	GetAnsweredTime() time.Duration
}

// ComputeCompletedTime returns the argument for Barrier.Complete. voterSets has the voters of each shard, and no empty set.
func ComputeCompletedTime[V Voter](voterSets [][]V) time.Duration {
	majorityTimes, newest := make([]time.Duration, 0, 128), time.Duration(0)
	for _, voters := range voterSets {
		majorityTime := computeMajorityTime(voters)
		majorityTimes, newest = append(majorityTimes, majorityTime), max(newest, majorityTime)
	}
	completed := newest
	for _, majorityTime := range majorityTimes {
		if majorityTime >= newest-maxAwaitedLag {
			completed = min(completed, majorityTime)
		}
	}
	return completed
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
