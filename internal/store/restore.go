package store

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/base/nonblocking"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store/statedb"
	"github.com/tessaly/registry/internal/store/storepb"
)

// cancellationTimeout bounds completeCancellation.
const cancellationTimeout = 5 * time.Second

// restoreControlService serves gateways, and restoreApplyService the vault. They are separate services
// so that neither authority can do the other's part. restore.proto states the contract of each method.
type (
	restoreControlService struct {
		nodepb.UnimplementedRestoreControlServiceServer
		store *Store
	}
	restoreApplyService struct {
		nodepb.UnimplementedRestoreApplyServiceServer
		store *Store
	}
)

func (s *Store) registerRestoreServices(server grpc.ServiceRegistrar) {
	nodepb.RegisterRestoreControlServiceServer(server, &restoreControlService{store: s})
	nodepb.RegisterRestoreApplyServiceServer(server, &restoreApplyService{store: s})
}

// restoreRequest is a call on a restore job.
type restoreRequest interface {
	GetShard() uint32
	GetJobId() string
	SizeVT() int
}

// operatorRequest is a restoreRequest that a gateway may send for an operator.
type operatorRequest interface {
	GetPrincipal() *nodepb.Principal
}

// restoreEvaluator is a function of package registry that evaluates one kind of call.
type restoreEvaluator[Request restoreRequest] func(registry.Reader, registry.Environment, Request) (registry.RestoreOutcome, error)

// restoreCall is one or more entries that change a restore job.
type restoreCall struct {
	store *Store
	tasks []Task
	// isServedDuringWait exempts the call from the cold-start wait.
	isServedDuringWait bool
	// response is that of the last evaluated task.
	response *nodepb.RestoreJobsResponse
}

// addRestoreTask makes a request the call's next entry. After a rejection, the later ones are not evaluated.
func addRestoreTask[Request restoreRequest](call *restoreCall, task Task, request Request, evaluate restoreEvaluator[Request]) {
	task.ByteCount += request.SizeVT()
	task.Evaluate = func(reader registry.Reader, environment registry.Environment) (registry.Outcome, error) {
		if call.response.GetError() != nil {
			return registry.Outcome{NeedsNoEntry: true}, nil
		}
		if sent, ok := any(request).(operatorRequest); ok && slices.ContainsFunc(sent.GetPrincipal().GetDenyEntries(), call.store.options.IsDenied) {
			return registry.Outcome{}, status.Errorf(codes.PermissionDenied, "the store's deny list has the certificate of principal=%q", sent.GetPrincipal().GetName())
		}
		// A rolled-back shard may have lost a job's cancellation, and a recovery would discard the call's entry.
		if err := call.store.checkColdStartEnded(request.GetShard()); err != nil && !call.isServedDuringWait {
			return registry.Outcome{}, err
		}
		outcome, err := evaluate(reader, environment, request)
		if err != nil {
			call.store.options.Logger.Error("restore call was not evaluated", "shard", request.GetShard(), "job_id", request.GetJobId(), "error", err)
			return registry.Outcome{}, status.Error(codes.Internal, err.Error())
		}
		call.response = outcome.Response
		return outcome.Outcome, nil
	}
	call.tasks = append(call.tasks, task)
}

// submit returns the response after the release of every entry, and after the end of a cancelled job's wait.
func (c *restoreCall) submit(ctx context.Context, shard uint32) (*nodepb.RestoreJobsResponse, error) {
	if _, err := c.store.Submit(ctx, shard, c.tasks...); err != nil {
		return nil, err
	}
	if jobs := c.response.GetJobs(); len(jobs) == 1 && jobs[0].GetAwaitsAuthorizedWrites() && c.response.GetError() == nil {
		return c.store.completeCancellation(ctx, &nodepb.GetRestoreJobsRequest{Shard: shard, JobId: jobs[0].GetJobId()})
	}
	return c.response, nil
}

// completeCancellation follows the release of a job's last step. Any call that reads the job runs it, so it survives a change of
// leader and the failure of the caller that cancelled.
func (s *Store) completeCancellation(ctx context.Context, request *nodepb.GetRestoreJobsRequest) (*nodepb.RestoreJobsResponse, error) {
	// A caller with a shorter timeout than the wait finds the result when it repeats its call.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cancellationTimeout)
	defer cancel()
	time.Sleep(registry.AuthorizationLifetime + clock.MaxSkew)
	return submitRestoreCall(ctx, s, buildControlTask(""), request, registry.CompleteCancellation)
}

// submitRestoreCall evaluates a request as one entry.
func submitRestoreCall[Request restoreRequest](
	ctx context.Context, s *Store, task Task, request Request, evaluate restoreEvaluator[Request],
) (*nodepb.RestoreJobsResponse, error) {
	call := &restoreCall{store: s}
	addRestoreTask(call, task, request, evaluate)
	return call.submit(ctx, request.GetShard())
}

// buildControlTask returns a task of the highest priority: a fence may block the very principal that is
// overloading the shard, and a cancellation may be meant to end the load of a restore.
func buildControlTask(principal string) Task {
	return Task{Priority: PriorityRevocation, Principal: principal}
}

func (s *restoreControlService) OpenRestoreJob(ctx context.Context, request *nodepb.OpenRestoreJobRequest) (*nodepb.RestoreJobsResponse, error) {
	task := buildControlTask(request.GetPrincipal().GetName())
	task.ObservedCommitTime = request.GetObservedCommitTime()
	return submitRestoreCall(ctx, s.store, task, request, registry.OpenRestoreJob)
}

func (s *restoreControlService) GetRestoreJobs(ctx context.Context, request *nodepb.GetRestoreJobsRequest) (*nodepb.RestoreJobsResponse, error) {
	return submitRestoreCall(ctx, s.store, buildControlTask(""), request, registry.GetRestoreJobs)
}

func (s *restoreControlService) CancelRestoreJob(ctx context.Context, request *nodepb.CancelRestoreJobRequest) (*nodepb.RestoreJobsResponse, error) {
	return submitRestoreCall(ctx, s.store, buildControlTask(""), request, addJobFences(s.store, registry.CancelRestoreJob))
}

func (s *restoreApplyService) GetRestoreJobs(ctx context.Context, request *nodepb.GetRestoreJobsRequest) (*nodepb.RestoreJobsResponse, error) {
	// A copy would otherwise repeat its whole merge into a recovered shard for as long as that waits.
	call := &restoreCall{store: s.store, isServedDuringWait: true}
	addRestoreTask(call, buildControlTask(""), request, registry.GetRestoreJobs)
	return call.submit(ctx, request.GetShard())
}

func (s *restoreApplyService) CancelRestoreJob(ctx context.Context, request *nodepb.CancelRestoreJobRequest) (*nodepb.RestoreJobsResponse, error) {
	return submitRestoreCall(ctx, s.store, buildControlTask(""), request, addJobFences(s.store, registry.CancelRestoreJob))
}

func (s *restoreApplyService) FinishRestoreJob(ctx context.Context, request *nodepb.FinishRestoreJobRequest) (*nodepb.RestoreJobsResponse, error) {
	return submitRestoreCall(ctx, s.store, buildControlTask(""), request, registry.FinishRestoreJob)
}

func (s *restoreApplyService) ApplyRestoreSteps(ctx context.Context, request *nodepb.ApplyRestoreStepsRequest) (*nodepb.RestoreJobsResponse, error) {
	shardCount := s.store.options.Topology.Get().GetShardCount()
	if shardCount == 0 {
		return nil, status.Error(codes.Unavailable, "store has no topology yet")
	}
	// These rejections depend on no row, so they need no entry.
	if err := cmp.Or(registry.ValidateRestoreSteps(request, shardCount), s.store.checkRestoreReserve(request)); err != nil {
		return &nodepb.RestoreJobsResponse{Error: apierror.ToProto(err)}, nil
	}
	// The cursor would skip the steps of a failed part, but no part commits unless all earlier ones do.
	call, pacer, diskUse := &restoreCall{store: s.store}, s.store.pacing.restore, classifyRestoreDiskUse(request)
	remainingCount := len(request.GetSteps())
	for steps := range splitForPacing(request.GetSteps(), pacer) {
		part := &nodepb.ApplyRestoreStepsRequest{Shard: request.GetShard(), JobId: request.GetJobId(), Steps: steps, EarlyPass: request.GetEarlyPass()}
		if remainingCount -= len(steps); remainingCount > 0 && part.GetEarlyPass() != nil {
			part.EarlyPass = new(nodepb.EarlyPass) // Its contents follow the last step.
		}
		addRestoreTask(call, Task{
			Priority: PriorityBackground, Principal: registry.GetRestorePrincipal(request.GetJobId()), ByteCount: len(steps) * operationOverheadBytes,
			DiskUse: diskUse, Pacer: pacer, PacedBytes: part.SizeVT() + len(steps)*stepCostBytes,
		}, part, registry.ApplyRestoreSteps)
	}
	return call.submit(ctx, request.GetShard())
}

func (s *restoreApplyService) ApplyLostRevocations(ctx context.Context, request *nodepb.ApplyLostRevocationsRequest) (*nodepb.RestoreJobsResponse, error) {
	copyName, err := s.store.identifyCopy(ctx)
	if err != nil {
		return nil, err
	}
	task, err := s.store.prepareLostRevocations(ctx, request, registry.GetRestorePrincipal(request.GetJobId()))
	if err != nil {
		return nil, err
	}
	call := &restoreCall{store: s.store}
	addRestoreTask(call, task, request, func(reader registry.Reader, environment registry.Environment, request *nodepb.ApplyLostRevocationsRequest) (registry.RestoreOutcome, error) {
		return registry.ApplyLostRevocations(reader, environment, request, copyName)
	})
	if err := s.store.submitLostRevocations(ctx, request, call.tasks[0]); err != nil {
		return nil, err
	}
	return call.response, nil
}

func (s *restoreApplyService) ReadLiveRows(request *nodepb.ReadLiveRowsRequest, stream nodepb.RestoreApplyService_ReadLiveRowsServer) error {
	kind := logentry.Kind(request.GetKind())
	if request.GetKind() > math.MaxUint8 || !kind.IsRestorable() && kind != logentry.KindSecretID && kind != logentry.KindWatermark && !slices.Contains(registry.RevocationKinds, kind) {
		return status.Errorf(codes.InvalidArgument, "kind=%#x is not restorable and not a revocation", request.GetKind())
	}
	names := registry.NameRange{Start: string(request.GetStart()), End: string(request.GetEnd())}
	if names.IsEmpty() {
		return status.Errorf(codes.InvalidArgument, "range %s is empty", names)
	}
	if request.GetMinimumSequence() == 0 {
		if err := s.store.waitForCommittedEntries(stream.Context(), request.GetShard()); err != nil {
			return err
		}
	}
	if err := s.store.waitForSequence(stream.Context(), request.GetShard(), request.GetMinimumSequence()); err != nil {
		return err
	}
	return s.store.readView(request.GetShard(), func(view *statedb.View) error {
		state, err := view.ReadAppliedState()
		if err != nil {
			return err
		}
		bound := &nodepb.ReadRequest{Shard: request.GetShard(), MinimumSequence: request.GetMinimumSequence()}
		if err := s.store.checkReadPosition(bound, state.GetPosition()); err != nil {
			return err
		}
		return streamLiveRows(view, state.GetPosition(), kind, names, stream.Send)
	})
}

// waitForCommittedEntries returns once the shard's views have every entry that has committed so far. A write is
// acknowledged before it is applied, and a plan must include it.
func (s *Store) waitForCommittedEntries(ctx context.Context, shard uint32) error {
	found, err := s.findReplica(shard)
	if err != nil {
		return err
	}
	sequence := found.getNewestState().GetPosition().GetSequence()
	if running := found.leader.Load(); running != nil {
		// A gateway store may know of a commit before the leader does.
		sequence = max(sequence, s.ReadReleasedFloor(shard, running.term))
	}
	return convertReadError(found.applier.waitUntil(ctx, func(state *storepb.AppliedState) bool { return state.GetPosition().GetSequence() >= sequence }))
}

// streamLiveRows sends the rows of one kind, with a digest in place of each document. A chunk is bounded
// by the bytes that were read for it, so a stream of digests notices a cancellation as soon as any other.
func streamLiveRows(view *statedb.View, position *logentry.Position, kind logentry.Kind, names registry.NameRange, send func(*nodepb.SnapshotChunk) error) error {
	builder, readBytes := chunkBuilder{position: position}, 0
	var sendErr error
	start, end := names.KeyBounds(kind)
	var yielder nonblocking.Yielder
	err := view.Scan(start, end, func(key, value []byte) bool {
		yielder.YieldIfDue()
		if readBytes >= chunkBytes {
			readBytes, sendErr = 0, send(builder.takeChunk())
		}
		readBytes += len(key) + len(value)
		if kind == logentry.KindAccountDocument || kind == logentry.KindTokenDocument {
			digest := logentry.ComputeDigest(value)
			value = digest[:]
		}
		builder.addRow(key, value)
		return sendErr == nil
	})
	if err := errors.Join(err, sendErr); err != nil {
		return err
	}
	return send(builder.takeChunk())
}
