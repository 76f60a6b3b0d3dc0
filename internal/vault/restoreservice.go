package vault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/restore"
)

// approvalDirectory is a subdirectory of Config.DataDirectory.
const approvalDirectory = "approvals"

// restoreService extends this node's restore.Manager to its whole copy.
type restoreService struct {
	vaultv1.UnimplementedRestoreServiceServer
	server  *Server
	manager *restore.Manager
}

// newRestoreService loads the approvals. The caller runs the manager.
func newRestoreService(s *Server) (*restoreService, error) {
	var zones []string
	for _, member := range s.config.Nodes {
		if !slices.Contains(zones, member.Zone) {
			zones = append(zones, member.Zone)
		}
	}
	manager, err := restore.NewManager(restore.Options{
		Archive: s.archive, FindLeader: s.findLeader, FindIssuance: s.findIssuance, Directory: filepath.Join(s.config.DataDirectory, approvalDirectory),
		CopyIndex: slices.Index(zones, s.config.GetSelf().Zone), CopyCount: len(zones), CopyNames: zones, Clock: s.clock, Logger: s.logger,
	})
	return &restoreService{server: s, manager: manager}, err
}

// findLeader is a restore.FindLeaderFunc. Of two stores that claim a shard, the deposed one is behind.
func (s *Server) findLeader(shard uint32) (leader restore.Leader, found bool) {
	replicas, _ := s.stores.ListReplicas(shard)
	for _, replica := range replicas {
		if replica.GetLeading() && (!found || replica.GetApplied().GetSequence() > leader.Applied.GetSequence()) {
			connection := replica.Store.RestoreConnection
			leader, found = restore.Leader{
				Client: nodepb.NewRestoreApplyServiceClient(connection), Recovery: nodepb.NewRecoveryImportServiceClient(connection), Epoch: replica.GetEpoch(), Applied: replica.GetApplied(),
			}, true
		}
	}
	return leader, found
}

func (r *restoreService) PlanRestore(ctx context.Context, request *vaultv1.PlanRestoreRequest) (*vaultv1.RestorePlan, error) {
	return r.planOnCopy(ctx, request, nil, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.RestorePlan, error) {
		return vaultv1.NewRestoreServiceClient(connection).PlanRestore(ctx, request, grpc.MaxCallRecvMsgSize(restore.MaxPlanSize))
	})
}

// planOnCopy merges this node's plan with those that planRemotely gets from the copy's other nodes.
func (r *restoreService) planOnCopy(ctx context.Context, request *vaultv1.PlanRestoreRequest, visitDiff restore.DiffFunc,
	planRemotely func(context.Context, grpc.ClientConnInterface) (*vaultv1.RestorePlan, error),
) (*vaultv1.RestorePlan, error) {
	var parts []*vaultv1.RestorePlan
	for _, result := range callCopy(ctx, r.server, func() (*vaultv1.RestorePlan, error) {
		return runUnlessStalled(ctx, func(ctx context.Context) (*vaultv1.RestorePlan, error) {
			return r.manager.PlanRestore(ctx, request, visitDiff)
		})
	}, planRemotely) {
		if result.err != nil {
			return nil, r.describeError(ctx, request.GetSpecification(), result.err)
		}
		parts = append(parts, result.value)
	}
	return restore.MergePlans(request, parts), nil
}

// ApproveRestore approves on no node of a divided copy unless all can serve the job.
func (r *restoreService) ApproveRestore(ctx context.Context, request *vaultv1.ApproveRestoreRequest) (*vaultv1.ApproveRestoreResponse, error) {
	var err error
	if len(r.server.listCopyNodes(ctx)) > 1 && !request.GetValidateOnly() {
		validation := proto.CloneOf(request)
		validation.ValidateOnly = true
		err = r.approveOnCopy(ctx, validation)
	}
	if err == nil {
		err = r.approveOnCopy(ctx, request)
	}
	if err != nil {
		return nil, r.describeError(ctx, request.GetSpecification(), err)
	}
	return new(vaultv1.ApproveRestoreResponse), nil
}

func (r *restoreService) approveOnCopy(ctx context.Context, request *vaultv1.ApproveRestoreRequest) (err error) {
	for _, result := range callCopy(ctx, r.server, func() (*vaultv1.ApproveRestoreResponse, error) {
		return runUnlessStalled(ctx, func(ctx context.Context) (*vaultv1.ApproveRestoreResponse, error) {
			return nil, r.manager.ApproveRestore(ctx, request, r.server.getOperator(ctx))
		})
	}, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.ApproveRestoreResponse, error) {
		return vaultv1.NewRestoreServiceClient(connection).ApproveRestore(ctx, request)
	}) {
		err = cmp.Or(err, result.err)
	}
	return err
}

func (r *restoreService) GetApproval(ctx context.Context, request *vaultv1.RestoreJobRequest) (*vaultv1.GetApprovalResponse, error) {
	if err := registry.ValidateJobID(request.GetJobId()); err != nil {
		return nil, err
	}
	total := new(vaultv1.GetApprovalResponse)
	for _, result := range callCopy(ctx, r.server, func() (*vaultv1.GetApprovalResponse, error) {
		return r.manager.GetApproval(request.GetJobId()), nil
	}, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.GetApprovalResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, nodeStatusTimeout)
		defer cancel()
		return vaultv1.NewRestoreServiceClient(connection).GetApproval(ctx, request)
	}) {
		total.Approval, total.Problems = cmp.Or(total.GetApproval(), result.value.GetApproval()), append(total.Problems, result.value.GetProblems()...)
		total.UnservableShards = append(total.UnservableShards, result.value.GetUnservableShards()...)
		if result.err != nil {
			total.Problems = append(total.Problems, result.err.Error())
		}
	}
	return total, nil
}

func (r *restoreService) GetRestore(ctx context.Context, request *vaultv1.RestoreJobRequest) (*tessalyv1.RestoreStatus, error) {
	return r.manager.GetRestore(ctx, request.GetJobId())
}

func (r *restoreService) ListRestores(ctx context.Context, _ *tessalyv1.ListRestoresRequest) (*tessalyv1.ListRestoresResponse, error) {
	restores, err := r.manager.ListRestores(ctx)
	return &tessalyv1.ListRestoresResponse{Restores: restores}, err
}

func (r *restoreService) CancelRestore(ctx context.Context, request *vaultv1.RestoreJobRequest) (*tessalyv1.RestoreStatus, error) {
	return r.manager.CancelRestore(ctx, request.GetJobId(), r.server.getOperator(ctx))
}

// describeError replaces one shard's refusal of a target time with the intervals that all shards can restore.
func (r *restoreService) describeError(ctx context.Context, specification *tessalyv1.RestoreSpecification, err error) error {
	if !errors.Is(err, history.ErrNotCovered) && status.Code(err) != codes.OutOfRange {
		return err
	}
	copyStatus, err := (&vaultService{server: r.server}).GetStatus(ctx, new(vaultv1.GetStatusRequest))
	if err != nil {
		return err
	}
	var intervals []string
	for _, interval := range copyStatus.GetRestorableIntervals() {
		intervals = append(intervals, formatInterval(interval.GetStart(), interval.GetEnd()))
	}
	target, cause := specification.GetTargetTime().AsTime(), ""
	if index := slices.IndexFunc(copyStatus.GetGaps(), func(gap *vaultv1.Gap) bool {
		return gap.GetEnd() != nil && !target.Before(gap.GetStart().AsTime()) && !target.After(gap.GetEnd().AsTime())
	}); index >= 0 {
		gap := copyStatus.GetGaps()[index]
		reason := strings.ToLower(strings.TrimPrefix(gap.GetReason().String(), "GAP_REASON_"))
		cause = fmt.Sprintf(", which is in a gap with reason=%s on shard=%d from %s", reason, gap.GetShard(), formatInterval(gap.GetStart(), gap.GetEnd()))
	}
	return status.Errorf(codes.OutOfRange, "history does not cover target_time=%s%s; restorable intervals: %s",
		target.Format(time.RFC3339Nano), cause, cmp.Or(strings.Join(intervals, ", "), "none"))
}

func formatInterval(start, end *timestamppb.Timestamp) string {
	return start.AsTime().Format(time.RFC3339Nano) + " to " + end.AsTime().Format(time.RFC3339Nano)
}
