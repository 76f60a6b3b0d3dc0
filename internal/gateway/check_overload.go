package gateway

import (
	"bytes"
	"context"
	"sync"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/admission/overload"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/transport/grpcserver"
	"github.com/tessaly/registry/internal/transport/poller"
)

// checksClass labels the refused checks in the metrics.
const checksClass = "checks"

var errCheckOverload = grpcserver.PrepareError(apierror.New(tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED, "the gateway has more checks than it can serve"))

// admitChecks precedes the checks of one request or of a stream's message, whose context is ctx. It waits only if that is not
// a gRPC handler's, and returns false if the checks must be refused.
func (g *Gateway) admitChecks(ctx context.Context, checkCount int) (arrival freshness.Instant, isAdmitted bool) {
	g.metrics.checkRate.countMessage(checkCount)
	getPrincipal := func() string { return connlimit.FromContext(ctx).GetPrincipal() }
	if age, turnCheckCount, isCall := grpcserver.CountMessage(ctx, checkCount); isCall {
		message := overload.Message{Age: age, CheckCount: checkCount, TurnCheckCount: turnCheckCount}
		arrival = g.readClocks()
		isAdmitted = g.admission.shedder.Admit(arrival.Monotonic, message, getPrincipal)
	} else {
		isAdmitted = !g.admission.pacer.IsPacing() || g.admission.pacer.Wait(getPrincipal())
		arrival = g.readClocks()
	}
	if !isAdmitted {
		g.metrics.refusedChecks.Add(float64(checkCount))
		g.metrics.checks[tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE].Add(float64(checkCount))
	}
	return arrival, isAdmitted
}

// isSaturated reports whether goroutines wait for a processor, or the event loop can take no further one.
func (g *Gateway) isSaturated() bool {
	eventLoop, _ := poller.GetShared() // Without it, no input has an age.
	return g.admission.pacer.IsPacing() || eventLoop.IsSaturated()
}

// observePause keeps a pause of the process from counting as an overload, or as a silence of the stores.
func (g *Gateway) observePause(now, duration time.Duration) {
	g.admission.shedder.ObservePause(now, duration)
	g.admission.pacer.ObservePause(duration)
	for _, paused := range g.getShards() {
		paused.updateHolder(func() { paused.holder.ObservePause(now-duration, duration) })
	}
}

// admitSingleCheck is admitChecks for a request with one check.
func (g *Gateway) admitSingleCheck(ctx context.Context) (arrival freshness.Instant, err error) {
	arrival, isAdmitted := g.admitChecks(ctx, 1)
	if !isAdmitted {
		err = errCheckOverload
	}
	return arrival, err
}

// getEncodedRefusals returns the field "results" of a CheckStreamResponse that refuses the largest batch.
var getEncodedRefusals = sync.OnceValue(func() []byte {
	encoded, _ := (&tessalyv1.CheckStreamResponse{Results: []*tessalyv1.CheckResponse{unavailableResult}}).MarshalVT() // It cannot fail.
	return bytes.Repeat(encoded, maxCheckBatchSize)
})

// refuseBatch answers every check as unavailable. It encodes no result, because what a refusal costs is lost to the goodput.
func (s *checkStream) refuseBatch(request *tessalyv1.CheckStreamRequest) error {
	checkCount, refusals := len(request.GetTokens()), getEncodedRefusals()
	if checkCount == 0 {
		return nil
	}
	message := &tessalyv1.CheckStreamResponse{CheckIds: make([]uint64, checkCount)}
	for position := range message.GetCheckIds() {
		message.CheckIds[position] = request.GetFirstCheckId() + uint64(position)
	}
	message.ProtoReflect().SetUnknown(refusals[:len(refusals)/maxCheckBatchSize*checkCount])
	s.lockForSending()
	defer s.sendMutex.Unlock()
	return s.sendCountedLocked(message)
}
