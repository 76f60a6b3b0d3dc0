package store

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/pacing"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

const (
	// maxPartOperations bounds the operations of one entry, and so how long a batch keeps a shard's leader
	// from a revocation. It is part of the stored format: a repeated request must split the same way.
	maxPartOperations = 256
	// minBatchOperations on one shard give a request the priority of a batch.
	minBatchOperations = 16
	// operationOverheadBytes is the approximate memory of a decoded operation and its result, apart from
	// the encoded bytes.
	operationOverheadBytes = 256
)

// buildWriteTasks divides a request into consecutive parts, each of which becomes one entry.
func (s *Store) buildWriteTasks(request *nodepb.WriteRequest) []Task {
	priority, receiveTime := selectPriority(request), s.options.Clock.Monotonic()
	// reused is the first part's rejection if another request has used the ID. That request may have had
	// fewer parts, so the later parts cannot find this out themselves.
	var reused *tessalyv1.WriteResult
	var admittedIndexBytes int64
	var pacer *pacing.Pacer
	chunks := slices.Chunk(request.GetOperations(), maxPartOperations)
	if registry.IsImport(request) {
		// An import has no request ID, so its repeat may split differently.
		priority, pacer = PriorityBackground, s.pacing.imports
		chunks = splitForPacing(request.GetOperations(), pacer)
	}
	parts := splitRequest(request, chunks)
	tasks, diskUse := make([]Task, len(parts)), classifyWriteDiskUse(request, priority)
	// The history has the caller's ID for every attempt of a prefix revocation.
	callerRequestID, _, _ := strings.Cut(request.GetRequestId(), " ")
	for index, part := range parts {
		byteCount := part.SizeVT()
		tasks[index] = Task{
			Priority:           priority,
			Principal:          request.GetPrincipal().GetName(),
			TokenGroup:         computeTokenGroup(request.GetPrincipal()),
			RequestID:          callerRequestID,
			ObservedCommitTime: request.GetObservedCommitTime(),
			ByteCount:          byteCount + len(part.GetOperations())*operationOverheadBytes,
			DiskUse:            diskUse,
			BytesPerMinute:     request.GetPrincipal().GetWriteBytesPerMinute(),
			IndexUsage:         request.GetIndexUsage(),
			Pacer:              pacer,
			PacedBytes:         byteCount + len(part.GetOperations())*stepCostBytes,
			Evaluate: func(reader registry.Reader, environment registry.Environment) (registry.Outcome, error) {
				if reused != nil {
					return registry.Outcome{Results: slices.Repeat([]*tessalyv1.WriteResult{reused}, len(part.GetOperations())), NeedsNoEntry: true}, nil
				}
				// The shard may have forgotten an earlier attempt. A gateway does not repeat a call after this code.
				if err := registry.CheckArrival(request, environment.CommitTime); err != nil {
					return registry.Outcome{}, status.Errorf(codes.DeadlineExceeded, "the write reached its gateway too long ago: %v", err)
				}
				// After a backward step of the clocks, such an arrival time would pass that check for as long as the step.
				if registry.CheckWriteDelay(environment.CommitTime+int64(environment.ClockUncertainty), request.GetArrivalTime()) != nil {
					return registry.Outcome{}, status.Errorf(codes.Unavailable, "the write has arrival_time=%d, over %s ahead of the clocks", request.GetArrivalTime(), registry.MaxWriteDelay)
				}
				// A write to a history that turns out to be abandoned would be lost.
				if err := s.checkColdStartEnded(request.GetShard()); err != nil {
					return registry.Outcome{}, err
				}
				// The token's revocation may be among the writes that the shard lacks.
				if slices.ContainsFunc(part.GetOperations(), func(operation *tessalyv1.Operation) bool { return operation.GetRotateToken() != nil }) {
					if err := s.checkHistoryComplete(request.GetShard()); err != nil {
						return registry.Outcome{}, err
					}
				}
				// A recovery may have lost another attempt that was answered, and the writes that followed it.
				if version, epoch := request.GetArrivalTopologyVersion(), s.options.Topology.GetShardEpoch(request.GetShard()); version != 0 && version < epoch {
					return registry.Outcome{}, status.Errorf(codes.DeadlineExceeded, "the write reached its gateway at topology_version=%d, before the recovery with epoch=%d", version, epoch)
				}
				// This applies to expiries, and not to the entry: one wrong clock must not dispute a commit time.
				environment.ClockUncertainty += s.options.MajorityTime.MeasureUncomparedStep()
				// The gateway checks the credential again, and repeats the call.
				if s.isAuthorizationStale(request, receiveTime) || environment.MayAdminTokenBeExpired(request.GetPrincipal().GetName()) {
					return registry.Outcome{}, status.Error(codes.Unavailable, "the gateway checked the credential too long ago, or the store's deny list has it")
				}
				environment.Quota.AdmittedIndexBytes = admittedIndexBytes
				environment.PausesIssuances = part.GetOperations()[0].GetRevokePrefix() != nil
				environment.AttemptNonce = request.GetAttemptNonce()
				outcome, err := registry.Evaluate(reader, environment, part, parts[index+1:]...)
				if errors.Is(err, registry.ErrIssuancePaused) {
					return registry.Outcome{}, status.Error(codes.Unavailable, err.Error())
				} else if err != nil {
					s.options.Logger.Error("write was not evaluated", "shard", request.GetShard(), "error", err)
					return registry.Outcome{}, status.Error(codes.Internal, err.Error())
				}
				admittedIndexBytes = outcome.AdmittedIndexBytes
				s.metrics.scopeGrants.RecordGrants(request.GetPrincipal().GetName(), outcome.GrantedScopes)
				if len(outcome.Results) > 0 && outcome.Results[0].GetError().GetReason() == tessalyv1.ErrorReason_ERROR_REASON_REQUEST_ID_REUSED {
					reused = outcome.Results[0]
				}
				return outcome, nil
			},
		}
	}
	if request.GetIsProvisional() && len(tasks) > 0 {
		guardProvisionalTask(&tasks[0])
	}
	s.pacing.paceLargeBatch(tasks, len(request.GetOperations()))
	if priority != PriorityBackground && len(request.GetOperations()) >= minBatchOperations {
		markAsBatch(tasks, request.GetFirstAttempt())
	}
	return tasks
}

// markAsBatch lowers the priority of a request's tasks. A batch of revocations is never refused for its wait.
func markAsBatch(tasks []Task, isFirstAttempt bool) {
	priority := PriorityBatch
	if tasks[0].Priority == PriorityRevocation {
		priority = PriorityRevocationBatch
	}
	for index := range tasks {
		tasks[index].Priority = priority
	}
	tasks[0].IsRefusable = isFirstAttempt && priority == PriorityBatch
}

// selectPriority puts revocations first only for a principal that may revoke. No rate limit applies to
// those of other principals, which are all rejected.
func selectPriority(request *nodepb.WriteRequest) Priority {
	if slices.ContainsFunc(request.GetOperations(), func(operation *tessalyv1.Operation) bool { return !registry.IsRevocation(operation) }) {
		return PriorityWrite
	}
	if access := registry.NewAccess(request.GetPrincipal()); !access.AllowsAny(registry.PermissionRevoke) {
		return PriorityWrite
	}
	return PriorityRevocation
}

// splitRequest gives each later part a request ID with a space, which no caller's ID contains. The parts are
// copies, because a gateway in this process changes the request for its next attempt.
func splitRequest(request *nodepb.WriteRequest, chunks iter.Seq[[]*tessalyv1.Operation]) []*nodepb.WriteRequest {
	var parts []*nodepb.WriteRequest
	for operations := range chunks {
		part := &nodepb.WriteRequest{
			Shard: request.GetShard(), Principal: request.GetPrincipal(), RequestId: request.GetRequestId(),
			Fingerprint: request.GetFingerprint(), Operations: operations, FirstAttempt: request.GetFirstAttempt(), ArrivalTime: request.GetArrivalTime(),
			HasChosenId:         request.GetHasChosenId(),
			UnresolvedSecrets:   request.GetUnresolvedSecrets(),
			TokenGenerationTime: request.GetTokenGenerationTime(),
			RuleStep:            request.GetRuleStep(),
		}
		if len(parts) > 0 && part.GetRequestId() != "" {
			part.RequestId = fmt.Sprintf("%s %d", request.GetRequestId(), len(parts))
		}
		parts = append(parts, part)
	}
	return parts
}
