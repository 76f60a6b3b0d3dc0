package gateway

import (
	"context"
	"fmt"
	"sync"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/apierror"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/registry"
	"github.com/tessaly/registry/internal/requestid"
)

// writeOne runs one operation and turns its rejection into an error.
func (g *Gateway) writeOne(ctx context.Context, principal *nodepb.Principal, arrival writeArrival, operation *tessalyv1.Operation) (*tessalyv1.WriteResult, error) {
	results, err := g.write(ctx, principal, arrival, registry.GetRequestID(operation), []*tessalyv1.Operation{operation})
	if err != nil {
		return nil, err
	}
	if err := apierror.FromProto(results[0].GetError()); err != nil {
		return nil, err
	}
	return results[0], nil
}

// write validates the operations, sends each shard its part, and returns one result for each operation.
// An error means that nothing was sent, except perhaps the tombstones of secrets.
func (g *Gateway) write(
	ctx context.Context, principal *nodepb.Principal, arrival writeArrival, requestID string, operations []*tessalyv1.Operation,
) ([]*tessalyv1.WriteResult, error) {
	if err := registry.ValidateRequestID(requestID); err != nil {
		return nil, err
	}
	if err := g.checkConnectionAge(ctx, arrival); err != nil {
		return nil, err
	}
	class, size, err := g.admission.classifyWrite(principal, operations)
	if err != nil {
		g.metrics.denials.recordDenials(principal.GetName(), len(operations), err.Error())
		return nil, err
	}
	reserved, err := g.admission.admit(ctx, class, principal, size)
	if err != nil {
		return nil, err
	}
	defer reserved.release()

	// The gateway repeats a write after a change of leader, so every write needs a request ID.
	if requestID == "" {
		requestID = requestid.Generate()
	}
	sender := &writeSender{gateway: g, principal: principal, arrival: arrival, class: class, size: size}
	secrets, err := g.resolveSecrets(ctx, operations)
	if err != nil {
		return nil, err
	}
	if len(secrets) > 0 {
		// A tombstone is a revocation, so it must follow the charge.
		if err := g.revocations.chargeRevocations(ctx, principal, operations); err != nil {
			return nil, err
		}
		if err := g.settleSecrets(ctx, sender, secrets); err != nil {
			return nil, err
		}
	}
	fingerprint := registry.ComputeFingerprint(operations)
	if err := g.fillRotationLifetimes(ctx, principal, operations); err != nil {
		return nil, err
	}
	prepared, err := prepareOperations(operations, g.readWriteTime())
	if err != nil {
		return nil, err
	}
	parts, err := sender.split(operations, prepared)
	if err == nil && len(secrets) == 0 {
		err = g.revocations.chargeRevocations(ctx, principal, operations)
	}
	if err != nil {
		return nil, err
	}
	results := sender.send(ctx, requestID, fingerprint, parts, len(operations))
	for index, operation := range operations {
		g.metrics.countOperation(operation, results[index])
		attachSecret(results[index], prepared[index])
	}
	g.metrics.denials.recordResults(principal.GetName(), results)
	return results, nil
}

// writeSender sends the operations of one admitted request to their shards.
type writeSender struct {
	gateway   *Gateway
	principal *nodepb.Principal
	arrival   writeArrival
	class     requestClass
	// size is that of the request.
	size int
}

func (s *writeSender) split(operations []*tessalyv1.Operation, prepared []registry.Prepared) ([]*writePart, error) {
	parts, err := s.gateway.splitByShard(operations, prepared)
	if err != nil {
		return nil, err
	}
	return parts, s.arrival.checkAttemptTime(parts)
}

// send returns one result for each of the operations that were split into parts.
func (s *writeSender) send(ctx context.Context, requestID string, fingerprint uint64, parts []*writePart, operationCount int) []*tessalyv1.WriteResult {
	g := s.gateway
	runInParallel(parts, func(part *writePart) {
		var share backlogShare
		if s.class == g.admission.writes {
			share = backlogShare{byteCount: int64(s.size+requestOverhead) * int64(len(part.operations)) / int64(operationCount), isSingle: operationCount == 1}
		}
		part.results = g.forwardWrite(ctx, part.shard, share, &nodepb.WriteRequest{
			Shard:        part.shard.number,
			Principal:    s.principal,
			RequestId:    requestID,
			Fingerprint:  fingerprint,
			Operations:   part.operations,
			ArrivalTime:  s.arrival.computeTime(part.shard.number),
			FirstAttempt: true,
			IndexUsage:   part.shard.measureIndexUsage(),
		})
	})

	results := make([]*tessalyv1.WriteResult, operationCount)
	for _, part := range parts {
		for partIndex, index := range part.indexes {
			results[index] = mergeResults(results[index], part.results[partIndex])
		}
	}
	return results
}

// sendIdempotent sends operations whose repeat changes nothing, so that no shard has to remember the request.
func (s *writeSender) sendIdempotent(ctx context.Context, operations []*tessalyv1.Operation, prepared []registry.Prepared) ([]*tessalyv1.WriteResult, error) {
	parts, err := s.split(operations, prepared)
	if err != nil {
		return nil, err
	}
	return s.send(ctx, "", 0, parts, len(operations)), nil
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

func prepareOperations(operations []*tessalyv1.Operation, now time.Time) ([]registry.Prepared, error) {
	prepared := make([]registry.Prepared, len(operations))
	for index, operation := range operations {
		var err error
		if prepared[index], err = registry.PrepareOperation(operation, now); err != nil {
			if len(operations) > 1 {
				err = apierror.New(apierror.ReasonOf(err), "operations[%d]: %v", index, err)
			}
			return nil, err
		}
	}
	return prepared, nil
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

// forwardWrite returns one result for each operation, also if the call fails.
func (g *Gateway) forwardWrite(ctx context.Context, target *shard, share backlogShare, request *nodepb.WriteRequest) []*tessalyv1.WriteResult {
	if err := g.admission.enterBacklog(target, share); err != nil {
		g.metrics.refusedByBacklog.Inc()
		return buildFailedResults(err, len(request.GetOperations()))
	}
	start := time.Now()
	var results []*tessalyv1.WriteResult
	err := g.callLeaderRoute(ctx, target, func(ctx context.Context, leader *route) (err error) {
		request.ObservedCommitTime = g.observedCommitTime.Load()
		results, err = leader.write(ctx, request)
		request.FirstAttempt = false
		return err
	})
	latency := time.Since(start)
	g.admission.leaveBacklog(target, share, err == nil, latency)
	g.metrics.writeDuration.Observe(latency.Seconds())
	if err == nil && len(results) != len(request.GetOperations()) {
		err = apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
			"shard %d returned %d results, expected %d", target.number, len(results), len(request.GetOperations()))
	}
	if err != nil {
		return buildFailedResults(err, len(request.GetOperations()))
	}
	now := g.readWriteTime().UnixNano()
	for _, result := range results {
		g.observeCommitTime(target.number, result.GetCommitTime().AsTime().UnixNano(), now)
	}
	return results
}

func buildFailedResults(err error, count int) []*tessalyv1.WriteResult {
	results, failure := make([]*tessalyv1.WriteResult, count), apierror.ToProto(err)
	for index := range results {
		results[index] = &tessalyv1.WriteResult{Error: failure}
	}
	return results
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
	case prepared.Secret == "" || result.GetError() != nil:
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
