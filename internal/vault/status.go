package vault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/ingest"
)

const (
	// openGapThreshold is the lag or silence from which a shard reports a gap without an end.
	openGapThreshold = 10 * time.Second
	// nodeStatusTimeout is how long a status waits for another node of the copy.
	nodeStatusTimeout = 3 * time.Second
	maxCommitTimeLead = time.Second
	// branchReadTimeout bounds a status's reads for the abandoned branches of all shards. The results are cached.
	branchReadTimeout = time.Second
)

func (v *vaultService) GetStatus(ctx context.Context, request *vaultv1.GetStatusRequest) (*vaultv1.GetStatusResponse, error) {
	s := v.server
	results := callCopy(ctx, s, func() (*vaultv1.GetStatusResponse, error) { return s.describeNode(ctx), nil },
		func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.GetStatusResponse, error) {
			ctx, cancel := context.WithTimeout(ctx, nodeStatusTimeout)
			defer cancel()
			return vaultv1.NewVaultServiceClient(connection).GetStatus(ctx, request)
		})
	total := &vaultv1.GetStatusResponse{Copy: s.config.GetSelf().Zone, ClusterId: s.credentials.Identity().ClusterID}
	for _, result := range results {
		if result.err != nil {
			total.Alarms = append(total.Alarms, &vaultv1.Alarm{Type: vaultv1.AlarmType_ALARM_TYPE_NODE_UNREACHABLE, Node: result.node, Message: result.err.Error()})
		}
		total.ShardCount = max(total.GetShardCount(), result.value.GetShardCount())
		total.Shards, total.Gaps = append(total.Shards, result.value.GetShards()...), append(total.Gaps, result.value.GetGaps()...)
		total.Alarms = append(total.Alarms, result.value.GetAlarms()...)
	}
	// The first shard stands for all while their number is unknown.
	for shard := range max(total.GetShardCount(), 1) {
		owner := s.config.FindOwner(total.GetCopy(), shard).Name
		index := slices.IndexFunc(results, func(result nodeResult[*vaultv1.GetStatusResponse]) bool { return result.node == owner })
		if index >= 0 && !slices.ContainsFunc(total.GetShards(), func(status *vaultv1.ShardStatus) bool { return status.GetShard() == shard }) {
			gap := &vaultv1.Gap{Shard: shard, Reason: vaultv1.GapReason_GAP_REASON_FEED_BEHIND, FirstSequence: 1}
			if results[index].err != nil {
				gap.Reason = vaultv1.GapReason_GAP_REASON_NODE_UNREACHABLE
			}
			total.Gaps = append(total.Gaps, gap)
		}
	}
	summarizeShards(total, s.clock.Now())
	return total, nil
}

// summarizeShards sorts the parts of a status, and sets the fields that need every shard.
func summarizeShards(status *vaultv1.GetStatusResponse, now time.Time) {
	slices.SortFunc(status.GetShards(), func(left, right *vaultv1.ShardStatus) int { return cmp.Compare(left.GetShard(), right.GetShard()) })
	slices.SortFunc(status.GetGaps(), func(left, right *vaultv1.Gap) int {
		return cmp.Or(cmp.Compare(left.GetShard(), right.GetShard()), cmp.Compare(left.GetFirstSequence(), right.GetFirstSequence()))
	})
	status.UnverifiedIntervals = mergeUnverifiedIntervals(status.GetShards())
	if status.GetShardCount() == 0 || len(status.GetShards()) < int(status.GetShardCount()) {
		return
	}
	through, intervals := int64(math.MaxInt64), status.GetShards()[0].GetRestorableIntervals()
	for _, shard := range status.GetShards() {
		through, intervals = min(through, shard.GetArchivedThrough().AsTime().UnixNano()), intersectIntervals(intervals, shard.GetRestorableIntervals())
	}
	if status.RestorableIntervals, status.ArchivedThrough = intervals, convertTime(through); through > 0 {
		status.Lag = durationpb.New(max(now.Sub(time.Unix(0, through)), 0))
	}
}

// describeNode returns the shard count and this node's shards, gaps and alarms.
func (s *Server) describeNode(ctx context.Context) *vaultv1.GetStatusResponse {
	ctx, cancel := context.WithTimeout(ctx, branchReadTimeout)
	defer cancel()
	status := new(vaultv1.GetStatusResponse)
	_, status.ShardCount = s.archive.GetIdentity()
	shards, discoveryErr := s.ingester.GetStatus()
	if discoveryErr != nil {
		status.Alarms = []*vaultv1.Alarm{{Type: classifyProblem(ingest.Problem{Task: ingest.TaskFollow, Err: discoveryErr}), Node: s.config.Name, Message: discoveryErr.Error()}}
	}
	for _, shard := range shards {
		// ResolveTime repeats a failed read, and refuses the interval's times if that fails too.
		branches, err := shard.Shard.ListAbandonedBranches(ctx)
		if err != nil {
			s.logger.Debug("the status may lack an abandoned branch", "error", err)
		}
		status.Shards = append(status.Shards, s.describeShard(shard, branches))
		status.Gaps = append(append(status.Gaps, s.listShardGaps(shard)...), describeGaps(shard.Shard.GetNumber(), branches)...)
		status.Alarms = append(status.Alarms, s.listShardAlarms(shard)...)
	}
	status.Alarms = append(status.Alarms, s.listFillAlarms()...)
	return status
}

func (s *Server) describeShard(status ingest.ShardStatus, abandonedBranches []history.Gap) *vaultv1.ShardStatus {
	head, state := status.Shard.GetHead(), status.Shard.GetState()
	described := &vaultv1.ShardStatus{
		Shard: status.Shard.GetNumber(), Node: s.config.Name, Source: status.Source,
		ArchivedSequence: head.GetSequence(), ArchivedThrough: convertTime(head.GetCommitTime()), Hash: head.GetHash(),
		Epoch: uint32(1 + len(state.GetEpochs())), Retention: durationpb.New(time.Duration(state.GetRetention())), LegalHolds: listLegalHolds(state),
		FutureEntryCount: state.GetFlags().GetFutureCount(), LateEntryCount: state.GetFlags().GetLateCount(),
		RemainingManifests: status.Shard.CountRemainingManifests(),
	}
	described.RestorableIntervals = convertIntervals(clipIntervals(status.Shard.ListIntervals(), abandonedBranches))
	described.UnverifiedIntervals = convertIntervals(status.Shard.ListUnverifiedIntervals())
	reliable := []*vaultv1.Interval{{}}
	for _, mismatch := range status.Shard.ListClockMismatches() {
		reliable[len(reliable)-1].End = convertTime(mismatch.GetStartTime())
		reliable = append(reliable, &vaultv1.Interval{Start: convertTime(mismatch.GetEndTime())})
	}
	reliable[len(reliable)-1].End = convertTime(math.MaxInt64)
	described.RestorableIntervals = intersectIntervals(described.GetRestorableIntervals(), reliable)
	return described
}

func (s *Server) listShardGaps(status ingest.ShardStatus) []*vaultv1.Gap {
	number, head := status.Shard.GetNumber(), status.Shard.GetHead()
	gaps := describeGaps(number, status.Shard.ListGaps())
	for _, extent := range status.Shard.ListUnbasedExtents() {
		if extent.GetLast().GetSequence() > extent.GetAfter().GetSequence() {
			gap := describeGaps(number, []history.Gap{{After: extent.GetAfter(), Last: extent.GetLast()}})[0]
			gap.Reason = vaultv1.GapReason_GAP_REASON_IMAGE_MISSING
			// At the head, the gap grows until an image arrives.
			isGrowing := extent.GetLast().GetSequence() >= head.GetSequence() && !status.Shard.IsRestorable(extent.GetLast().GetSequence())
			gap.Permanent = !isGrowing && !status.Shard.MayRecoverImage(extent) && slices.ContainsFunc(gaps, func(before *vaultv1.Gap) bool {
				return before.GetPermanent() && before.GetLastSequence() == extent.GetAfter().GetSequence()
			})
			gaps = append(gaps, gap)
		}
	}
	for _, damage := range status.Shard.ListReadDamage() {
		if damage.Entries != nil {
			gaps = append(gaps, describeGaps(number, []history.Gap{*damage.Entries})...)
		}
	}
	for _, mismatch := range status.Shard.ListClockMismatches() {
		gaps = append(gaps, &vaultv1.Gap{
			Shard: number, Reason: vaultv1.GapReason_GAP_REASON_CLOCK_MISMATCH, Permanent: true,
			FirstSequence: mismatch.GetFirstSequence(), LastSequence: mismatch.GetLastSequence(),
			Start: convertTime(mismatch.GetStartTime()), End: convertTime(mismatch.GetEndTime()),
		})
	}
	// Silence is measured on the monotonic clock, so forged commit times cannot hide a stopped feed. A shard without
	// any entry, as on an empty disk, has commit time zero, and so has a gap at once.
	if status.Silence > openGapThreshold || s.clock.Now().Sub(time.Unix(0, head.GetCommitTime())) > openGapThreshold {
		gaps = append(gaps, &vaultv1.Gap{
			Shard: number, Reason: vaultv1.GapReason_GAP_REASON_FEED_BEHIND, FirstSequence: head.GetSequence() + 1, Start: convertTime(head.GetCommitTime()),
		})
	}
	return gaps
}

func describeGaps(shard uint32, gaps []history.Gap) []*vaultv1.Gap {
	described := make([]*vaultv1.Gap, len(gaps))
	for index, gap := range gaps {
		described[index] = &vaultv1.Gap{
			Shard: shard, Reason: vaultv1.GapReason_GAP_REASON_ENTRIES_MISSING, Permanent: gap.Permanent,
			FirstSequence: gap.After.GetSequence() + 1, LastSequence: gap.Last.GetSequence(),
			Start: convertTime(gap.After.GetCommitTime()), End: convertTime(gap.Last.GetCommitTime()),
		}
		if gap.EpochBoundary {
			described[index].Reason = vaultv1.GapReason_GAP_REASON_EPOCH_BOUNDARY
		}
	}
	return described
}

func (s *Server) listShardAlarms(status ingest.ShardStatus) (alarms []*vaultv1.Alarm) {
	raise := func(alarmType vaultv1.AlarmType, format string, args ...any) {
		alarms = append(alarms, &vaultv1.Alarm{Type: alarmType, Node: s.config.Name, Shard: new(status.Shard.GetNumber()), Message: fmt.Sprintf(format, args...)})
	}
	for _, problem := range status.Problems {
		raise(classifyProblem(problem), "%s: %v", problem.Task, problem.Err)
	}
	for _, damage := range status.Shard.ListReadDamage() {
		raise(vaultv1.AlarmType_ALARM_TYPE_DAMAGE, "%v", damage)
	}
	if status.Shard.IsClockUnconfirmed() {
		raise(vaultv1.AlarmType_ALARM_TYPE_CLOCK_UNCONFIRMED, "the clock has jumped, so expiry is suspended; check it and run 'tessaly vault clock confirm'")
	}
	if lead := time.Unix(0, status.Shard.GetHead().GetCommitTime()).Sub(s.clock.Now()); lead > maxCommitTimeLead {
		raise(vaultv1.AlarmType_ALARM_TYPE_COMMIT_TIME_AHEAD, "the newest commit time is %s ahead of the vault's clock", lead.Round(time.Second))
	}
	if epoch := status.Shard.GetState().GetPendingEpoch(); epoch != nil {
		raise(vaultv1.AlarmType_ALARM_TYPE_EPOCH_PENDING, "the epoch that operator=%s opened is waiting for its first image", epoch.GetOperator())
	}
	return alarms
}

func classifyProblem(problem ingest.Problem) vaultv1.AlarmType {
	switch {
	case errors.Is(problem.Err, history.ErrFork):
		return vaultv1.AlarmType_ALARM_TYPE_FORK
	case errors.Is(problem.Err, history.ErrForeignObject):
		return vaultv1.AlarmType_ALARM_TYPE_FOREIGN_OBJECT
	case errors.Is(problem.Err, history.ErrDiskFull) || errors.Is(problem.Err, syscall.ENOSPC):
		return vaultv1.AlarmType_ALARM_TYPE_DISK_FULL
	case problem.Task == ingest.TaskFollow:
		return vaultv1.AlarmType_ALARM_TYPE_INGEST_FAILING
	default:
		return vaultv1.AlarmType_ALARM_TYPE_MAINTENANCE_FAILING
	}
}

// convertTime maps zero, the commit time of an empty history, to nil.
func convertTime(unixNano int64) *timestamppb.Timestamp {
	if unixNano == 0 {
		return nil
	}
	return timestamppb.New(time.Unix(0, unixNano))
}
