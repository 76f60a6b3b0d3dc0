package registry

import (
	"fmt"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/nodepb"
)

// A write takes effect once because its last attempt is evaluated while the shard remembers the request ID, or not
// at all. The retention is the sum of the three intervals that can separate that attempt from the first one.
const (
	// RetryWindow is how long after its first attempt a caller may repeat a write.
	RetryWindow = 10 * time.Minute
	// MaxWriteDelay bounds an attempt's time from the caller to a gateway, and again from there to its evaluation.
	MaxWriteDelay = time.Minute
	// MaxConnectionDelay bounds the first of those times for an attempt without an attempt time. A gateway's timeouts close
	// a connection before a network path or a TCP proxy has held its input for that long.
	MaxConnectionDelay = 5 * time.Minute
	// RequestRetention is the least time for which a request ID is remembered.
	RequestRetention = RetryWindow + MaxConnectionDelay + MaxWriteDelay
)

// CheckWriteDelay returns an error if a write took more than MaxWriteDelay from startTime to endTime, both in
// Unix nanoseconds. A zero startTime means that the sender gave none.
func CheckWriteDelay(startTime, endTime int64) error {
	if startTime == 0 || startTime >= endTime-int64(MaxWriteDelay) {
		return nil
	}
	return fmt.Errorf("delay=%s, expected at most %s", time.Unix(0, endTime).Sub(time.Unix(0, startTime)).Round(time.Millisecond), MaxWriteDelay)
}

// CheckAttemptTime refuses a call that left its caller too long before its arrival. A zero attemptTime means that the caller gave none.
func CheckAttemptTime(attemptTime, arrivalTime int64) error {
	if err := CheckWriteDelay(attemptTime, arrivalTime); err != nil {
		return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_ATTEMPT_EXPIRED,
			"the write has attempt_time_unix_nanos=%d and %v; if the caller's clock is slow, repeat the write without an attempt time", attemptTime, err)
	}
	return nil
}

// MaxKnownCommitAge bounds how far a shard has advanced beyond what a gateway knew of it when a write arrived. It is below
// RequestRetention, and above the lag of any gateway that is of use.
const MaxKnownCommitAge = 5 * time.Minute

// CheckArrival returns an error if the shard may have forgotten another attempt of the request by commitTime. The arrival time alone
// misses an attempt that was held for as long as the clocks have stepped back. Commit times never step back.
func CheckArrival(request *nodepb.WriteRequest, commitTime int64) error {
	if known := request.GetKnownCommitTime(); known != 0 && time.Duration(commitTime-known) > MaxKnownCommitAge {
		return fmt.Errorf("known_commit_time is %s old, expected at most %s", time.Duration(commitTime-known).Round(time.Second), MaxKnownCommitAge)
	}
	return CheckWriteDelay(request.GetArrivalTime(), commitTime)
}
