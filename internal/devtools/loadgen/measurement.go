package loadgen

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	// maxExampleCount bounds the examples kept of wrong answers, and separately of failures.
	maxExampleCount       = 10
	failureSamplingPeriod = 1000
)

// Interval holds the measurements of the requests that were scheduled in one period. Latencies start
// at the scheduled send time.
type Interval struct {
	// CheckLatency has one sample per check. A failed check counts as at least RequestTimeout, so that
	// a quick refusal cannot improve a percentile.
	CheckLatency Histogram `json:"check_latency"`
	// WriteLatency has one sample per write, revocations included, up to its last attempt.
	WriteLatency  Histogram `json:"write_latency"`
	RevokeLatency Histogram `json:"revoke_latency"`
	// SchedulingLag is the part of each check's latency that passed before its checker received it.
	SchedulingLag Histogram `json:"scheduling_lag"`
	// SendLag adds the time in the queue of a Pool, which includes the wait for an idle connection.
	SendLag Histogram `json:"send_lag"`
	// ReadLag is the time from the arrival of an answer in its socket to the read, for a sample of an event loop's checks.
	ReadLag Histogram `json:"read_lag"`

	FailedCheckCount int64 `json:"failed_check_count"`
	// FailedWriteCount counts the writes that were refused or not acknowledged within RequestTimeout.
	FailedWriteCount int64 `json:"failed_write_count"`
	// FailedRevocationCount is a part of FailedWriteCount.
	FailedRevocationCount int64 `json:"failed_revocation_count"`
	// The timed-out requests are the failures that took RequestTimeout or longer. The others were refused.
	TimedOutCheckCount int64 `json:"timed_out_check_count"`
	TimedOutWriteCount int64 `json:"timed_out_write_count"`
	WrongCount         int64 `json:"wrong_count"`
	InvalidCount       int64 `json:"invalid_count"`
	// RecentCount counts the checks of a token that was written in the last 100 ms.
	RecentCount int64 `json:"recent_count"`

	// LastAnswerTime is the latest scheduled time of a check that got a valid or invalid answer, and
	// FirstFailureTime the earliest time at which a failure arrived. Both are offsets from the start of
	// the load, or zero.
	LastAnswerTime   time.Duration `json:"-"`
	FirstFailureTime time.Duration `json:"-"`
}

// Merge adds the measurements of other.
func (i *Interval) Merge(other *Interval) {
	i.CheckLatency.Merge(other.CheckLatency)
	i.WriteLatency.Merge(other.WriteLatency)
	i.RevokeLatency.Merge(other.RevokeLatency)
	i.SchedulingLag.Merge(other.SchedulingLag)
	i.SendLag.Merge(other.SendLag)
	i.ReadLag.Merge(other.ReadLag)
	i.FailedCheckCount += other.FailedCheckCount
	i.FailedWriteCount += other.FailedWriteCount
	i.FailedRevocationCount += other.FailedRevocationCount
	i.TimedOutCheckCount += other.TimedOutCheckCount
	i.TimedOutWriteCount += other.TimedOutWriteCount
	i.WrongCount += other.WrongCount
	i.InvalidCount += other.InvalidCount
	i.RecentCount += other.RecentCount
	i.LastAnswerTime = max(i.LastAnswerTime, other.LastAnswerTime)
	i.recordFailureTime(other.FirstFailureTime)
}

func (i *Interval) recordFailureTime(failureTime time.Duration) {
	if failureTime != 0 && (i.FirstFailureTime == 0 || failureTime < i.FirstFailureTime) {
		i.FirstFailureTime = failureTime
	}
}

// Series has one Interval per second.
type Series []*Interval

func (s *Series) getOrAppend(second int) *Interval {
	for len(*s) <= second {
		*s = append(*s, &Interval{})
	}
	return (*s)[second]
}

// Merge adds other, second by second.
func (s *Series) Merge(other Series) {
	for second, interval := range other {
		s.getOrAppend(second).Merge(interval)
	}
}

// Slice returns the seconds from start to end, both rounded down. Seconds that the series lacks are
// empty, so that a stall at its end lowers a rate. The intervals are shared with s.
func (s Series) Slice(start, end time.Duration) Series {
	var slice Series
	for second := int(start / time.Second); second < int(end/time.Second); second++ {
		if second < len(s) {
			slice = append(slice, s[second])
		} else {
			slice = append(slice, &Interval{})
		}
	}
	return slice
}

// Sum returns the merged measurements of all seconds.
func (s Series) Sum() *Interval {
	sum := &Interval{}
	for _, interval := range s {
		sum.Merge(interval)
	}
	return sum
}

// Result is what a load measured.
type Result struct {
	// SeriesByCaller is indexed like the callers passed to Start.
	SeriesByCaller []Series
	// WrongExamples and FailureExamples name tokens by ID only.
	WrongExamples   []string
	FailureExamples []string
}

// Series returns the merged series of all callers.
func (r *Result) Series() Series {
	var merged Series
	for _, series := range r.SeriesByCaller {
		merged.Merge(series)
	}
	return merged
}

// recorder is one shard of the measurements. Each sender has its own, so the mutex is shared only by
// the goroutines that complete that sender's requests.
type recorder struct {
	mutex           sync.Mutex
	series          Series
	wrongExamples   []string
	failureExamples []string
	failureCount    int
}

// lockInterval returns the interval of a scheduled time. The caller unlocks the mutex.
func (r *recorder) lockInterval(scheduled time.Duration) *Interval {
	r.mutex.Lock()
	return r.series.getOrAppend(int(scheduled / time.Second))
}

// addFailureExample requires the mutex. It examines few failures, because an outage produces millions.
func (r *recorder) addFailureExample(requestKind string, failure error) {
	r.failureCount++
	if r.failureCount <= maxExampleCount || r.failureCount%failureSamplingPeriod == 0 {
		r.failureExamples = AppendExamples(r.failureExamples, requestKind+": "+failure.Error())
	}
}

// addWrongExample requires the mutex.
func (r *recorder) addWrongExample(scheduled time.Duration, violation error) {
	r.wrongExamples = AppendExamples(r.wrongExamples, fmt.Sprintf("at %s: %v", scheduled.Round(time.Microsecond), violation))
}

func (r *recorder) addTo(result *Result, callerIndex int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	result.SeriesByCaller[callerIndex].Merge(r.series)
	result.WrongExamples = AppendExamples(result.WrongExamples, r.wrongExamples...)
	result.FailureExamples = AppendExamples(result.FailureExamples, r.failureExamples...)
}

// AppendExamples appends the additions that are not yet present, up to a fixed total.
func AppendExamples(examples []string, additions ...string) []string {
	for _, addition := range additions {
		if len(examples) < maxExampleCount && !slices.Contains(examples, addition) {
			examples = append(examples, addition)
		}
	}
	return examples
}
