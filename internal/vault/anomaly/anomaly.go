// Package anomaly finds the bursts of writes in a timeline, and the time to restore to. It is a heuristic: its
// result is a suggestion for an operator.
package anomaly

import (
	"cmp"
	"slices"
	"time"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
)

// OtherPrincipals names the sum of the series beyond a timeline's limit. It is no principal, so it is never anomalous.
const OtherPrincipals = "(others)"

// A bucket is anomalous if its count is at least burstFactor times the baseline, plus minimumExcess.
const (
	burstFactor   = 4
	minimumExcess = 10
)

// minBaselineBucketCount is the shortest window whose lower quartile is not its minimum. A shorter one has no baseline.
const minBaselineBucketCount = 5

// creationWeight is the weight of an operation that destroys nothing.
const creationWeight = 1

// weights ranks operations by how much a restore can repair. The sweep and restores are never anomalous.
var weights = map[string]uint64{
	"delete_account": 1000, "update_account": 100, "delete_token": 100, "update_token": 100,
	"revoke_account": 10, "revoke_account_tokens": 10, "revoke_prefix": 10, "revoke_token": 10, "rotate_token": 10,
	"create_account": creationWeight, "issue_token": creationWeight,
}

// Anomaly is one principal's burst of one operation.
type Anomaly struct {
	Principal, Operation string
	// Start is the commit time of the first write that may belong to the burst.
	Start time.Time
	// ExcessCount is the number of operations above the baseline from Start on.
	ExcessCount uint64
}

// Find returns the anomalies among the buckets from firstIndex to lastIndex, most damaging first.
func Find(series []*vaultv1.TimelineSeries, firstIndex, lastIndex uint32) []Anomaly {
	var anomalies []Anomaly
	for _, each := range series {
		if found, isAnomalous := findBurst(each, int(lastIndex-firstIndex)+1); isAnomalous && weights[each.GetOperation()] > 0 && each.GetPrincipal() != OtherPrincipals {
			anomalies = append(anomalies, found)
		}
	}
	slices.SortStableFunc(anomalies, func(left, right Anomaly) int {
		return cmp.Compare(right.ExcessCount*weights[right.Operation], left.ExcessCount*weights[left.Operation])
	})
	return anomalies
}

// SuggestTarget returns the instant before the first anomalous write of the principal of anomalies[0]. It ignores
// that principal's other bursts of creations, because an import followed by a deletion must restore the import.
func SuggestTarget(anomalies []Anomaly) time.Time {
	start := anomalies[0].Start
	for _, other := range anomalies[1:] {
		if other.Principal == anomalies[0].Principal && weights[other.Operation] > creationWeight && other.Start.Before(start) {
			start = other.Start
		}
	}
	return start.Add(-time.Nanosecond)
}

func findBurst(series *vaultv1.TimelineSeries, windowBucketCount int) (found Anomaly, isAnomalous bool) {
	buckets := series.GetBuckets()
	baseline := computeBaseline(buckets, windowBucketCount)
	first := slices.IndexFunc(buckets, func(bucket *vaultv1.TimelineBucket) bool {
		return bucket.GetOperationCount() >= burstFactor*baseline+minimumExcess
	})
	if first < 0 {
		return Anomaly{}, false
	}
	// A burst can ramp up, or begin at the very end of a bucket that still looks normal. Starting too early
	// undoes a few good writes, whereas starting too late keeps damage.
	for first > 0 && buckets[first-1].GetIndex()+1 == buckets[first].GetIndex() {
		if first--; buckets[first].GetOperationCount() <= 2*baseline {
			break
		}
	}
	found = Anomaly{Principal: series.GetPrincipal(), Operation: series.GetOperation(), Start: time.Unix(0, buckets[first].GetFirstCommitTime())}
	for _, bucket := range buckets[first:] {
		found.ExcessCount += max(bucket.GetOperationCount(), baseline) - baseline
	}
	return found, true
}

// computeBaseline returns the lower quartile of the counts, empty buckets included. Unlike the median, it stays
// at the normal rate when the incident fills most of the window.
func computeBaseline(buckets []*vaultv1.TimelineBucket, windowBucketCount int) uint64 {
	if windowBucketCount < minBaselineBucketCount {
		return 0
	}
	counts := make([]uint64, max(windowBucketCount, len(buckets)))
	for index, bucket := range buckets {
		counts[index] = bucket.GetOperationCount()
	}
	slices.Sort(counts)
	return counts[(len(counts)-1)/4]
}
