package write

import (
	"context"
	"errors"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/gateway/admit"
)

// writeCall takes one request through writeSteps and sends it. It needs a goroutine of its own only from the first step
// that waits, and none while its shards commit it. See journal/write-wake-ups.md.
type writeCall struct {
	writeSender
	ctx        context.Context
	requestID  string
	operations []*tessalyv1.Operation
	// ownedDocument is nil unless only operations refers to it. prepareParts then reuses its memory.
	ownedDocument []byte
	// mayWait is false while the call runs on a goroutine that serves others.
	mayWait bool
	// done receives what Request.WriteBatch returns, soon after the end of ctx at the latest. It must not block.
	done func([]*tessalyv1.WriteResult, error)

	// The steps before nextStep have set the remaining fields.
	nextStep    int
	fingerprint uint64
	prepared    []registry.Prepared
	parts       []*writePart
	// isCharged is set once the revocations have been charged, except for unpaid.
	isCharged bool
	unpaid    revocationCharge
	// hasSuppliedID is false if the gateway generated the request ID.
	hasSuppliedID bool
	// resolutionErr is set if matchEarlierResolution may have missed an earlier attempt.
	resolutionErr error
	// filledRotations has the rotations whose caller named no lifetime, and so expects a secret.
	filledRotations map[*tessalyv1.RotateTokenRequest]bool
	secrets         []*secretRevocation
}

var writeSteps = [...]func(*writeCall) error{
	// Validate the request as it arrived.
	(*writeCall).confirmIneligibleRequest, (*writeCall).classifyRequest, (*writeCall).rejectRuleCreations, (*writeCall).admitRequest,
	// Resolve it to parts for the shards, and check what depends on those.
	(*writeCall).resolveReferences, (*writeCall).prepareParts, (*writeCall).checkLifetimes, (*writeCall).checkPrefixRequestID,
	// Commit what must precede the parts.
	(*writeCall).chargeRevocations, (*writeCall).checkRotatedSecrets, (*writeCall).revokeNativeTokensOfTombstones,
}

func (c *writeCall) run() {
	for ; c.nextStep < len(writeSteps); c.nextStep++ {
		if err := c.runStep(); errors.Is(err, admit.ErrMustWait) {
			c.mayWait = true
			c.writer.workers.start(c.run)
			return
		} else if err != nil {
			c.reject(err)
			return
		}
	}
	c.commit()
}

// runStep gives up the request's share of the CPUs if the step waits for a stalled shard. See waitingWrites.
func (c *writeCall) runStep() error {
	if c.mayWait && c.reserved != nil {
		defer time.AfterFunc(stallDuration, c.reserved.ReleaseCPU).Stop()
	}
	return writeSteps[c.nextStep](c)
}

func (c *writeCall) finish(results []*tessalyv1.WriteResult, err error) {
	c.releaseAdmission(err)
	c.withholdReuseRejections(results)
	c.done(results, c.reportSecrets(results, err))
}
