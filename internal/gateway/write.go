package gateway

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/topology"
)

// writeOne runs one operation and turns its rejection into an error.
func (g *Gateway) writeOne(ctx context.Context, principal *nodepb.Principal, arrival writeArrival, operation *tessalyv1.Operation) (*tessalyv1.WriteResult, error) {
	return selectOnlyResult(g.write(ctx, principal, arrival, registry.GetRequestID(operation), []*tessalyv1.Operation{operation}))
}

func selectOnlyResult(results []*tessalyv1.WriteResult, err error) (*tessalyv1.WriteResult, error) {
	if err != nil {
		return nil, err
	}
	if err := apierror.FromProto(results[0].GetError()); err != nil {
		return nil, err
	}
	return results[0], nil
}

// write validates the operations, sends each shard its part, and returns one result for each operation.
// An error other than UNAVAILABLE means that nothing has changed.
func (g *Gateway) write(
	ctx context.Context, principal *nodepb.Principal, arrival writeArrival, requestID string, operations []*tessalyv1.Operation,
) (results []*tessalyv1.WriteResult, err error) {
	finished := make(chan struct{})
	started := &writeCall{
		writeSender: writeSender{gateway: g, principal: principal, arrival: arrival}, ctx: ctx, requestID: requestID, operations: operations, mayWait: true,
		done: func(received []*tessalyv1.WriteResult, failure error) {
			results, err = received, failure
			close(finished)
		},
	}
	started.run()
	<-finished
	return results, err
}

// errMustWait is the result of a step that has done nothing, because it would have had to wait.
var errMustWait = errors.New("the step must wait")

// writeCall takes one request through writeSteps and sends it. It needs a goroutine of its own only from the first step
// that waits, and none while its shards commit it. See journal/write-wake-ups.md.
type writeCall struct {
	writeSender
	ctx        context.Context
	requestID  string
	operations []*tessalyv1.Operation
	// mayWait is false while the call runs on a goroutine that serves others.
	mayWait bool
	// done receives what Gateway.write returns, soon after the end of ctx at the latest. It must not block.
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
	(*writeCall).classifyRequest, (*writeCall).admitRequest, (*writeCall).resolveReferences, (*writeCall).prepareParts,
	(*writeCall).checkLifetimes, (*writeCall).checkPrefixRequestID, (*writeCall).chargeRevocations,
	(*writeCall).checkRotatedSecrets, (*writeCall).revokeNativeTokensOfTombstones,
}

func (c *writeCall) run() {
	for ; c.nextStep < len(writeSteps); c.nextStep++ {
		if err := c.runStep(); errors.Is(err, errMustWait) {
			c.mayWait = true
			c.gateway.writeWorkers.start(c.run)
			return
		} else if err != nil && apierror.ReasonOf(err) == tessalyv1.ErrorReason_ERROR_REASON_REQUEST_ID_REUSED {
			// A shard gives this as the result of each operation too.
			c.finish(buildFailedResults(err, len(c.operations)), nil)
			return
		} else if err != nil {
			c.finish(nil, err)
			return
		}
	}
	if c.operations[0].GetRevokePrefix() != nil {
		c.reserved.releaseCPU()
		c.gateway.writeWorkers.start(c.revokePrefix)
		return
	}
	c.send(c.ctx, c.requestID, c.fingerprint, c.parts, len(c.operations), func(results []*tessalyv1.WriteResult) {
		for index, operation := range c.operations {
			c.gateway.metrics.countOperation(operation, results[index])
			if c.prepared[index].Secret != "" || c.filledRotations[operation.GetRotateToken()] {
				attachSecret(results[index], c.prepared[index])
			}
		}
		c.gateway.metrics.denials.recordResults(c.principal.GetName(), results)
		aliases := c.listRevokedAliases(results)
		if len(aliases) == 0 && len(c.withdrawnAccounts) == 0 {
			c.finish(results, nil)
			return
		}
		c.reserved.releaseCPU()
		c.gateway.writeWorkers.start(func() {
			var err error
			if c.revokeNativeTokensOfAliases(aliases); len(c.withdrawnAccounts) > 0 {
				err = c.completeWithdrawals()
			}
			c.finish(results, err)
		})
	})
}

// runStep gives up the request's share of the CPUs if the step waits for a stalled shard. See waitingWrites.
func (c *writeCall) runStep() error {
	if c.mayWait && c.reserved != nil {
		defer time.AfterFunc(stallDuration, c.reserved.releaseCPU).Stop()
	}
	return writeSteps[c.nextStep](c)
}

func (c *writeCall) finish(results []*tessalyv1.WriteResult, err error) {
	if c.reserved != nil {
		c.reserved.release()
	}
	c.withholdReuseRejections(results)
	c.done(results, c.reportSecrets(results, err))
}

func (c *writeCall) classifyRequest() (err error) {
	if err := registry.ValidateRequestID(c.requestID); err != nil {
		return err
	}
	if err := requestid.CheckTag(c.requestID, c.operations...); err != nil {
		return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT, "%v", err)
	}
	// No program must come to rely on a field that another gateway would ignore.
	if slices.ContainsFunc(c.operations, registry.ReliesOnPresenceField) {
		if err := topology.RequireUpgraded(c.gateway.options.Topology.Get()); err != nil {
			return err
		}
	}
	if err := c.gateway.checkConnectionAge(c.ctx, c.arrival); err != nil {
		return err
	}
	// The gateway repeats a write after a change of leader, so every write needs a request ID.
	if c.requestID == "" {
		c.requestID = requestid.Generate()
	} else {
		c.hasSuppliedID, c.hasChosenID = true, !requestid.IsGeneratedFor(c.requestID, c.operations...)
		if !c.hasChosenID {
			c.tokenGenerationTime = requestid.GetTime(c.requestID)
			if err := requestid.CheckCredential(c.requestID, c.principal.GetName(), c.operations...); err != nil {
				return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "%v", err)
			}
		} else if requestid.IsGeneratedForOthers(c.requestID, c.operations...) {
			return registry.NewRequestIDReusedError(c.requestID)
		}
	}
	if c.class, c.size, err = c.gateway.admission.classifyWrite(c.principal, c.operations); err != nil {
		c.gateway.metrics.denials.recordDenials(c.principal.GetName(), len(c.operations), err.Error())
	}
	return err
}

func (c *writeCall) admitRequest() (err error) {
	if c.mayWait {
		c.reserved, err = c.gateway.admission.admit(c.ctx, c.class, c.principal, c.size)
	} else {
		c.reserved, err = c.gateway.admission.tryAdmit(c.ctx, c.class, c.principal, c.size)
	}
	return err
}

// resolveReferences completes the operations that name a secret or omit a lifetime.
func (c *writeCall) resolveReferences() error {
	g, revocations, rotations := c.gateway, listSecretRevocations(c.operations), listRotationsWithoutLifetime(c.operations)
	if !c.mayWait && len(revocations)+len(rotations) > 0 {
		return errMustWait
	}
	c.secrets = revocations
	unresolved, err := g.resolveSecrets(c.ctx, revocations)
	if err == nil {
		err = c.checkNativeTokenOrder()
	}
	if err != nil {
		return err
	}
	if len(unresolved) < len(revocations) {
		c.matchEarlierResolution()
	}
	if len(unresolved) > 0 {
		if err := c.validateBeforeTombstones(unresolved); err != nil {
			return err
		}
		if err := c.settleSecrets(unresolved); err != nil {
			return err
		}
	}
	c.fingerprint, c.unresolvedSecrets = registry.ComputeFingerprint(c.operations), encodeUnresolvedSecrets(revocations)
	return c.fillRotationLifetimes(rotations)
}

// validateCopies runs prepareParts and checkLifetimes for a step that precedes them and has an effect. It leaves the operations unprepared.
func (c *writeCall) validateCopies() error {
	copies := proto.CloneOf(&tessalyv1.BatchWriteRequest{Operations: c.operations}).GetOperations()
	for _, rotation := range listRotationsWithoutLifetime(copies) {
		// It will get an allowed lifetime, which the default one may not be.
		rotation.Ttl = durationpb.New(time.Second)
	}
	prepared, err := c.prepareOperations(copies, c.gateway.readWriteTime())
	if err != nil {
		return err
	}
	parts, err := c.split(copies, prepared)
	if err != nil {
		return err
	}
	return c.checkLifetimesOf(copies, parts)
}

func (c *writeCall) prepareParts() (err error) {
	if c.isLarge() && !c.mayWait {
		return errMustWait
	}
	if c.prepared, err = c.prepareOperations(c.operations, c.gateway.readWriteTime()); err == nil {
		c.parts, err = c.split(c.operations, c.prepared)
	}
	return err
}

// chargeRevocations charges nothing twice.
func (c *writeCall) chargeRevocations() error {
	if !c.isCharged {
		requestID := c.requestID
		if len(encodeUnresolvedSecrets(c.secrets)) > 0 {
			// Each attempt searches the index and writes ahead of the request, so none is free, unless an upgrade makes all of them fail.
			requestID = requestid.Generate()
		}
		c.isCharged, c.unpaid = true, c.gateway.revocations.chargeCredit(c.ctx, c.principal, requestID, c.operations)
	}
	charge := c.unpaid
	if charge.count == 0 {
		return nil
	} else if !c.mayWait {
		return errMustWait
	}
	c.unpaid = revocationCharge{}
	return c.gateway.revocations.chargeWithoutCredit(c.ctx, c.principal, charge)
}

// writeSender sends the operations of one admitted request to their shards.
type writeSender struct {
	gateway   *Gateway
	principal *nodepb.Principal
	arrival   writeArrival
	class     requestClass
	// size is that of the request.
	size     int
	reserved *reservation
	// unresolvedSecrets is that field of nodepb.WriteRequest.
	unresolvedSecrets []byte
	// withdrawnAccounts collects withdrawn_account and earlier_withdrawal_time of the results of all sends.
	withdrawnAccounts map[string]int64
	// withdrawalHash covers the commit times of those results.
	withdrawalHash uint64
	// tokenGenerationTime and attemptNonce are those of nodepb.WriteRequest.
	tokenGenerationTime int64
	// hasChosenID is false if the gateway or the Go client generated the request ID for this request.
	hasChosenID  bool
	attemptNonce uint64
}

func (s *writeSender) split(operations []*tessalyv1.Operation, prepared []registry.Prepared) ([]*writePart, error) {
	parts, err := s.gateway.splitByShard(operations, prepared)
	if err != nil {
		return nil, err
	}
	return parts, s.arrival.checkAttemptTime(parts)
}

// send passes to done one result for each of the operations that were split into parts. It does not wait.
func (s *writeSender) send(ctx context.Context, requestID string, fingerprint uint64, parts []*writePart, operationCount int, done func([]*tessalyv1.WriteResult)) {
	sent := &sentWrite{sender: s, requestID: requestID, fingerprint: fingerprint, parts: parts, operationCount: operationCount, done: done}
	sent.runningCount.Store(int32(len(parts)) + 1)
	for _, part := range parts {
		sent.forwardPart(ctx, part)
	}
	sent.finishPart()
}

// sentWrite collects the results of a request's parts.
type sentWrite struct {
	sender         *writeSender
	requestID      string
	fingerprint    uint64
	parts          []*writePart
	operationCount int
	done           func([]*tessalyv1.WriteResult)
	// runningCount counts the parts without results, and the call of send.
	runningCount atomic.Int32
}

func (w *sentWrite) finishPart() {
	if w.runningCount.Add(-1) > 0 {
		return
	}
	results := make([]*tessalyv1.WriteResult, w.operationCount)
	for _, part := range w.parts {
		for partIndex, index := range part.indexes {
			results[index] = mergeResults(results[index], part.results[partIndex])
		}
	}
	w.sender.takeWithdrawnAccounts(results)
	w.done(results)
}

// sendIdempotent sends operations whose repeat changes nothing, so that no shard has to remember the request.
func (s *writeSender) sendIdempotent(ctx context.Context, operations []*tessalyv1.Operation, prepared []registry.Prepared) ([]*tessalyv1.WriteResult, error) {
	parts, err := s.split(operations, prepared)
	if err != nil {
		return nil, err
	}
	results := make(chan []*tessalyv1.WriteResult, 1)
	s.send(ctx, "", 0, parts, len(operations), func(received []*tessalyv1.WriteResult) { results <- received })
	return <-results, nil
}

// classifyWrite returns the arguments of admit. It denies a caller that can write nothing without asking a shard.
func (a *admission) classifyWrite(principal *nodepb.Principal, operations []*tessalyv1.Operation) (class requestClass, size int, err error) {
	isRevocation := true
	for _, operation := range operations {
		size += operation.SizeVT()
		isRevocation = isRevocation && registry.IsRevocation(operation)
	}
	access := registry.NewAccess(principal)
	switch mayRevoke := access.AllowsAny(registry.PermissionRevoke); {
	case isRevocation && mayRevoke:
		return a.revocations, size, nil
	case mayRevoke || access.AllowsAny(registry.PermissionWrite):
		return a.writes, size, nil
	case isRevocation:
		return requestClass{}, 0, access.RequireAny(registry.PermissionRevoke)
	default:
		return requestClass{}, 0, access.RequireAny(registry.PermissionWrite)
	}
}

// isLarge reports whether the request's documents may take milliseconds to compress. A revocation never waits for that.
func (s *writeSender) isLarge() bool {
	return s.size >= minLargeRequestBytes && s.class != s.gateway.admission.revocations
}

// iterateForCompression yields the indexes of the request's operations. A large request releases its CPU slot after each chunk.
func (s *writeSender) iterateForCompression(count int) iter.Seq[int] {
	return func(yield func(int) bool) {
		share, isLarge := &s.gateway.admission.largeRequests, s.isLarge()
		if isLarge {
			share.Acquire()
			defer share.Release()
		}
		chunkLength := max(count*minLargeRequestBytes/max(s.size, 1), 1)
		for index := 0; index < count && yield(index); index++ {
			if isLarge && (index+1)%chunkLength == 0 {
				share.Release()
				share.Acquire()
			}
		}
	}
}

func (s *writeSender) prepareOperations(operations []*tessalyv1.Operation, now time.Time) ([]registry.Prepared, error) {
	prepared := make([]registry.Prepared, len(operations))
	for index := range s.iterateForCompression(len(operations)) {
		var err error
		if prepared[index], err = registry.PrepareOperation(operations[index], now); err != nil {
			return nil, addOperationIndex(err, index, len(operations))
		}
	}
	return prepared, nil
}

func addOperationIndex(err error, index, operationCount int) error {
	if operationCount == 1 {
		return err
	}
	return apierror.New(apierror.ReasonOf(err), "operations[%d]: %v", index, err)
}

func (c *writeCall) checkLifetimes() error { return c.checkLifetimesOf(c.operations, c.parts) }

func (c *writeCall) checkLifetimesOf(operations []*tessalyv1.Operation, parts []*writePart) error {
	now, maxLifetime := c.gateway.readWriteTime(), c.gateway.options.Topology.GetMaxTokenLifetime()
	for index, operation := range operations {
		if err := registry.CheckNewLifetime(operation, now, maxLifetime); err != nil {
			return c.rejectUnlessRepeat(addOperationIndex(err, index, len(operations)), parts)
		}
	}
	return nil
}

// writePart is the operations of one request that go to one shard.
type writePart struct {
	shard      *shard
	operations []*tessalyv1.Operation
	// indexes holds each operation's index in the request.
	indexes []int
	results []*tessalyv1.WriteResult
}

func (g *Gateway) splitByShard(operations []*tessalyv1.Operation, prepared []registry.Prepared) ([]*writePart, error) {
	var parts []*writePart
	partsByShard := make(map[*shard]*writePart)
	for index, operation := range operations {
		owner, err := g.findShard(prepared[index].Slot)
		if err != nil {
			return nil, err
		}
		targets := []*shard{owner}
		if prepared[index].AllShards {
			targets = g.getShards()
		}
		for _, target := range targets {
			part := partsByShard[target]
			if part == nil {
				part = &writePart{shard: target}
				partsByShard[target], parts = part, append(parts, part)
			}
			part.operations, part.indexes = append(part.operations, operation), append(part.indexes, index)
		}
	}
	return parts, nil
}

// mergeResults combines two shards' results of one operation. It is committed at the later time if both
// committed it, and rejected if both rejected it. Otherwise the caller must repeat it.
func mergeResults(merged, next *tessalyv1.WriteResult) *tessalyv1.WriteResult {
	switch {
	case merged == nil:
		return next
	case merged.GetError().GetReason() != next.GetError().GetReason():
		return &tessalyv1.WriteResult{Error: &tessalyv1.Error{
			Reason:  tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
			Message: "the operation may have reached only some shards; repeat it",
		}}
	case next.GetCommitTime().AsTime().After(merged.GetCommitTime().AsTime()):
		return next
	default:
		return merged
	}
}

// attachSecret adds a secret that this attempt generated, unless an earlier attempt issued the token.
func attachSecret(result *tessalyv1.WriteResult, prepared registry.Prepared) {
	switch {
	case result.GetError() != nil:
	case result.GetTokenId() == prepared.TokenID:
		result.Token = prepared.Secret
	default:
		result.Error = &tessalyv1.Error{
			Reason: tessalyv1.ErrorReason_ERROR_REASON_SECRET_NOT_RECOVERABLE,
			Message: fmt.Sprintf("an earlier attempt with this request_id issued token_id=%s, whose secret is not stored; revoke it and issue another",
				result.GetTokenId()),
		}
	}
}

// runInParallel calls run for every item and waits. The first item uses the calling goroutine.
func runInParallel[Item any](items []Item, run func(Item)) {
	if len(items) <= 1 {
		for _, item := range items {
			run(item)
		}
		return
	}
	var group sync.WaitGroup
	for _, item := range items[1:] {
		group.Go(func() { run(item) })
	}
	run(items[0])
	group.Wait()
}
