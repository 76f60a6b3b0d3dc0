package write

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/gateway/admit"
	"github.com/tessaly/registry/internal/nodepb"
)

// A provisional authorization is dated before the write's arrival, at a time sample, so any proof since then serves it and the write
// waits for none. To a leader it looks like a write that was delayed: a fence refuses it if the token has been withdrawn since. Only
// the success of a single operation is reported on that basis. See journal/provisional-authorization.md.

// maxSampleAge leaves half of registry.MaxAuthenticationAge for the way to the leader.
const maxSampleAge = registry.MaxAuthenticationAge / 2

// FencedCaller is a Caller that loses access only by writes that are fenced at every leader before they are acknowledged.
type FencedCaller interface {
	// TryAuthenticateSince is TryAuthenticate that may miss the writes which were committed after since.
	TryAuthenticateSince(since freshness.Instant) *nodepb.Principal
}

// timeSample is a reading of all clocks. Subtracting an age from the current time would be wrong after a pause that stops some of them.
type timeSample struct {
	authorization authorization
	instant       freshness.Instant
}

// isRecent also consults the caller's clock, which has not stopped with those of this machine.
func (s *timeSample) isRecent(arrival writeArrival) bool {
	return s != nil && time.Since(s.authorization.monotonicStartTime) < maxSampleAge &&
		arrival.attemptTime < s.authorization.startTime+int64(maxSampleAge+clock.MaxSkew)
}

// timeSamples has the samples of the last two ticks. One is nil if its tick allowed no provisional authorization.
type timeSamples struct{ older, newer atomic.Pointer[timeSample] }

func (w *Writer) recordTimeSample() {
	w.samples.older.Store(w.samples.newer.Swap(w.takeTimeSample()))
}

// takeTimeSample returns nil while the clocks could prolong a deadline.
func (w *Writer) takeTimeSample() *timeSample {
	now := w.majorityTime.Read()
	if now.GetWidth() > 0 {
		return nil
	}
	return &timeSample{
		authorization: authorization{startTime: now.Latest, monotonicStartTime: time.Now(), isProvisional: true},
		instant:       freshness.Instant{Monotonic: w.options.Clock.Monotonic(), Wall: w.options.Clock.UnixNano()},
	}
}

// tryAuthorize returns false if the authentication must wait.
func (r *Request) tryAuthorize(ctx context.Context) bool {
	fenced, isFenced := r.caller.(FencedCaller)
	if sample := r.writer.samples.older.Load(); isFenced && sample.isRecent(r.arrival) {
		r.authorization = sample.authorization
		if r.principal = fenced.TryAuthenticateSince(sample.instant); r.principal != nil && mayWrite(r.principal) {
			return true
		}
	}
	r.authorization = authorization{startTime: r.arrival.latestClockTime, monotonicStartTime: r.arrival.monotonicTime}
	r.principal = r.caller.TryAuthenticate(ctx)
	return r.principal != nil
}

func mayWrite(principal *nodepb.Principal) bool {
	access := registry.NewAccess(principal)
	return access.AllowsAny(registry.PermissionWrite) || access.AllowsAny(registry.PermissionRevoke)
}

// confirmAuthorization replaces a provisional authorization with a fresh one.
func (r *Request) confirmAuthorization(ctx context.Context) error {
	if !r.isProvisional {
		return nil
	}
	renewed, err := r.renewAuthorization(ctx)
	if err == nil {
		r.authorization = renewed
	}
	return err
}

// prepareToWait must precede a step's first read or write of a shard.
func (c *writeCall) prepareToWait() error {
	if !c.mayWait {
		return admit.ErrMustWait
	}
	return c.confirmAuthorization(c.ctx)
}

// confirmIneligibleRequest confirms the authorization of a request that may need several entries, and of a revocation
// that the provisional principal would not be charged for.
func (c *writeCall) confirmIneligibleRequest() error {
	if first := c.operations[0]; c.isProvisional && (len(c.operations) > 1 || first.GetRevokePrefix() != nil ||
		registry.IsRevocation(first) && !new(registry.NewAccess(c.principal)).AllowsAny(registry.PermissionRevoke)) {
		return c.prepareToWait()
	}
	return nil
}

// reject ends the call with a step's error, which a withdrawn token must not get.
func (c *writeCall) reject(err error) {
	switch reason := apierror.ReasonOf(err); {
	case !c.isProvisional || reason == tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED:
	case !c.mayWait:
		c.mayWait = true
		c.writer.workers.start(func() { c.reject(err) })
		return
	case reason != tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE && reason != tessalyv1.ErrorReason_ERROR_REASON_UNAUTHENTICATED:
		err = cmp.Or(c.confirmAuthorization(c.ctx), err)
	}
	if apierror.ReasonOf(err) == tessalyv1.ErrorReason_ERROR_REASON_REQUEST_ID_REUSED {
		// A shard gives this as the result of each operation too.
		c.finish(buildFailedResults(err, len(c.operations)), nil)
	} else {
		c.finish(nil, err)
	}
}
