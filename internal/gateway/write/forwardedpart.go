package write

import (
	"cmp"
	"container/list"
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/gateway/admit"
	"github.com/tessaly/registry/internal/gateway/routing"
	"github.com/tessaly/registry/internal/nodepb"
)

var errAttemptAbandoned = status.Error(codes.Unavailable, "the call to the leader was abandoned")

// forwardedPart is the call of one shard's leader with its part of a write. The first attempt has no goroutine if it can
// start at once. Every other attempt runs on a worker.
type forwardedPart struct {
	*writePart
	write         *sentWrite
	call          routing.Call
	share         backlogShare
	startTime     time.Time
	authorization authorization
	waiter        *list.Element

	// mutex guards the state of the attempt without a goroutine, which its reply, ctx or the route ends, whichever is first.
	mutex                                  sync.Mutex
	isAttemptEnded                         bool
	stopWatchingContext, stopWatchingRoute func() bool
	cancelCall                             func()
}

// forwardPart sets one result for each operation of part, also if the call fails, and then calls finishPart.
func (w *sentWrite) forwardPart(ctx context.Context, part *writePart) {
	s, writer := w.sender, w.sender.writer
	var share backlogShare
	if s.class == writer.admission.Writes {
		share = backlogShare{byteCount: int64(s.size+admit.RequestOverhead) * int64(len(part.operations)) / int64(w.operationCount), isSingle: s.batchShare == nil}
	}
	if err := writer.admission.enterBacklog(part.shard, share); err != nil {
		writer.metrics.refusedByBacklog.Inc()
		part.results = buildFailedResults(err, len(part.operations))
		w.finishPart()
		return
	}
	p := &forwardedPart{writePart: part, write: w, call: writer.options.Leaders.NewCall(ctx, part.shard.number), share: share, startTime: time.Now()}
	p.waiter = part.shard.backlog.waiting.addWrite(s.reserved)
	p.authorization = s.authorization
	if leader, err := p.call.FindRoute(); err != nil {
		p.finish(nil, err)
	} else if leader == nil || p.authorization.isOutdated(leader) || !p.tryStartAttempt(leader) {
		writer.workers.start(p.runAttempts)
	}
}

func (p *forwardedPart) buildRequest(leader *routing.Route) *nodepb.WriteRequest {
	s := p.write.sender
	return &nodepb.WriteRequest{
		Shard:                  p.shard.number,
		Principal:              p.authorization.principal,
		AuthorizationDeadline:  p.authorization.computeDeadline(),
		AuthorizationTerm:      leader.Term,
		IsProvisional:          p.authorization.isProvisional,
		RequestId:              p.write.requestID,
		Fingerprint:            p.write.fingerprint,
		UnresolvedSecrets:      s.unresolvedSecrets,
		Operations:             p.operations,
		RuleStep:               p.ruleStep,
		ArrivalTime:            s.arrival.computeTime(p.shard.number),
		KnownCommitTime:        s.arrival.commitTimes.getTime(p.shard.number),
		HasChosenId:            s.hasChosenID,
		ArrivalTopologyVersion: s.arrival.computeTopologyVersion(),
		TokenGenerationTime:    s.tokenGenerationTime,
		AttemptNonce:           s.attemptNonce,
		ObservedCommitTime:     s.writer.observedCommitTime.Load(),
		FirstAttempt:           !p.call.HasFailedAttempt(),
		IndexUsage:             s.writer.options.State.MeasureIndexUsage(p.shard.number),
	}
}

// tryStartAttempt returns false if it has sent nothing.
func (p *forwardedPart) tryStartAttempt(leader *routing.Route) bool {
	ctx := p.call.GetContext()
	if ctx.Err() != nil {
		return false
	}
	cancelCall := leader.TryStartWrite(ctx, p.buildRequest(leader), p.endAttempt)
	if cancelCall == nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isAttemptEnded {
		p.cancelCall = cancelCall
		p.stopWatchingContext = context.AfterFunc(ctx, func() { p.endAttempt(nil, status.FromContextError(ctx.Err()).Err()) })
		p.stopWatchingRoute = context.AfterFunc(leader.Abandoned, func() { p.endAttempt(nil, errAttemptAbandoned) })
	}
	return true
}

// endAttempt ignores every call but the first.
func (p *forwardedPart) endAttempt(results []*tessalyv1.WriteResult, err error) {
	p.mutex.Lock()
	wasEnded := p.isAttemptEnded
	p.isAttemptEnded = true
	p.mutex.Unlock()
	if wasEnded {
		return
	}
	if p.stopWatchingContext != nil {
		p.stopWatchingContext()
		p.stopWatchingRoute()
	}
	if err != nil && p.cancelCall != nil {
		p.cancelCall()
	}
	if p.authorization.isProvisional && status.Code(err) == codes.Unauthenticated {
		// The attempt has had no effect, so the next one is the first.
		p.write.sender.writer.workers.start(p.runAttempts)
	} else if isFinal, err := p.call.RecordAttempt(err); isFinal {
		p.finish(results, err)
	} else {
		p.write.sender.writer.workers.start(p.runAttempts)
	}
}

func (p *forwardedPart) runAttempts() {
	var results []*tessalyv1.WriteResult
	// rejection is set if the caller has lost its access before anything was sent.
	var rejection error
	err := p.call.Run(func(ctx context.Context, leader *routing.Route) (err error) {
		if p.authorization.isProvisional || p.authorization.isOutdated(leader) {
			renewed, err := p.write.sender.renewAuthorization(ctx)
			if err != nil {
				if !p.call.HasFailedAttempt() && status.Code(err) == codes.Unauthenticated {
					rejection = err
				}
				return err
			}
			p.authorization = renewed
		}
		results, err = leader.Write(ctx, p.buildRequest(leader))
		return err
	})
	p.finish(results, cmp.Or(rejection, err))
}

func (p *forwardedPart) finish(results []*tessalyv1.WriteResult, err error) {
	p.call.Close()
	writer, latency := p.write.sender.writer, time.Since(p.startTime)
	writer.admission.leaveBacklog(p.shard, p.share, err == nil, latency)
	p.shard.backlog.waiting.removeWrite(p.waiter, err == nil)
	writer.metrics.writeDuration.Observe(latency.Seconds())
	if err == nil && len(results) != len(p.operations) {
		err = apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "shard %d returned %d results, expected %d", p.shard.number, len(results), len(p.operations))
	}
	if err != nil {
		p.results = buildFailedResults(err, len(p.operations))
	} else {
		now := writer.readWriteTime().UnixNano()
		for _, result := range results {
			writer.observeCommitTime(p.shard.number, result.GetCommitTime().AsTime().UnixNano(), now)
		}
		p.results = results
		p.withholdUnrecordedRejections()
	}
	p.write.finishPart()
}

// withholdUnrecordedRejections makes a rejection unknown if an earlier attempt may have committed, or may still commit. Only the
// request's row excludes that, and a shard neither reads nor writes the row of a principal that has lost every permission to write.
func (p *forwardedPart) withholdUnrecordedRejections() {
	if !p.call.HasFailedAttempt() || p.operations[0].GetImportStep().GetDryRun() {
		return
	}
	if p.write.requestID != "" && mayWrite(p.authorization.principal) {
		return
	}
	for index, result := range p.results {
		if result.GetError() != nil {
			p.results[index] = &tessalyv1.WriteResult{Error: &tessalyv1.Error{
				Reason: tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, Message: "an attempt got no answer, and another was rejected: " + result.GetError().GetMessage(),
			}}
		}
	}
}

func buildFailedResults(err error, count int) []*tessalyv1.WriteResult {
	results, failure := make([]*tessalyv1.WriteResult, count), apierror.ToProto(err)
	for index := range results {
		results[index] = &tessalyv1.WriteResult{Error: failure}
	}
	return results
}
