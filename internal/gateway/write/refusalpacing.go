package write

import (
	"context"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/apierror"
)

const (
	// A refused write has been read and decoded, so callers that repeat it at once would use up the CPUs. Beyond promptRefusalsPerSecond,
	// the refusal of a unary call therefore takes until pacedRefusalLatency after its arrival.
	promptRefusalsPerSecond = 200
	pacedRefusalLatency     = time.Second
)

// paceRefusal leaves the caller at least half of its remaining time, so that it learns the outcome.
func (c *writeCall) paceRefusal(ctx context.Context, results []*tessalyv1.WriteResult, err error) {
	admission, reason := &c.writer.admission, apierror.ReasonOf(err)
	if len(results) > 0 {
		reason = results[0].GetError().GetReason()
	}
	if reason != tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED || c.class != admission.Writes || admission.promptRefusals.Allow() {
		return
	}
	delay := pacedRefusalLatency - time.Since(c.arrival.monotonicTime)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		delay = min(delay, time.Until(deadline)/2)
	}
	wakeup.Sleep(ctx, delay)
}
