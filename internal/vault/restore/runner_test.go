package restore

import (
	"context"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/registry/registrytest"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/vault/history"
)

// mockJobLeader has one job, which is fenced at the archive's head, on shard 0 of two.
type mockJobLeader struct {
	*mockLeader
	job *logentry.RestoreJobRow
	// rejections are the responses to the first batches.
	rejections  []*tessalyv1.Error
	revocations []*logentry.Row

	mutex           sync.Mutex
	cancelledShards []uint32
	// fenceCodes has the status of FenceAdminTokens by shard.
	fenceCodes [2]codes.Code
}

func newMockJobLeader(shard *history.Shard, target time.Time, rows registrytest.Rows) *mockJobLeader {
	return &mockJobLeader{mockLeader: &mockLeader{rows: rows, streamErr: io.EOF}, job: &logentry.RestoreJobRow{
		JobId: "job", Specification: &tessalyv1.RestoreSpecification{TargetTime: timestamppb.New(target)}, State: tessalyv1.RestoreState_RESTORE_STATE_OPEN,
		FenceSequence: shard.GetHead().GetSequence(), FenceTime: shard.GetHead().GetCommitTime(),
	}}
}

func (l *mockJobLeader) buildResponse(rejection *tessalyv1.Error) (*nodepb.RestoreJobsResponse, error) {
	return &nodepb.RestoreJobsResponse{Error: rejection, Jobs: []*logentry.RestoreJobRow{proto.CloneOf(l.job)}}, nil
}

func (l *mockJobLeader) GetRestoreJobs(context.Context, *nodepb.GetRestoreJobsRequest, ...grpc.CallOption) (*nodepb.RestoreJobsResponse, error) {
	if l.job.GetState() == tessalyv1.RestoreState_RESTORE_STATE_UNSPECIFIED {
		return new(nodepb.RestoreJobsResponse), nil
	}
	return l.buildResponse(nil)
}

func (l *mockJobLeader) ApplyRestoreSteps(_ context.Context, request *nodepb.ApplyRestoreStepsRequest, _ ...grpc.CallOption) (*nodepb.RestoreJobsResponse, error) {
	if len(l.rejections) > 0 {
		rejection := l.rejections[0]
		l.rejections = l.rejections[1:]
		return l.buildResponse(rejection)
	}
	l.steps = append(l.steps, request.GetSteps()...)
	return l.buildResponse(nil)
}

func (l *mockJobLeader) ApplyLostRevocations(_ context.Context, request *nodepb.ApplyLostRevocationsRequest, _ ...grpc.CallOption) (*nodepb.RestoreJobsResponse, error) {
	if len(l.steps) == 0 {
		l.revocations = append(l.revocations, request.GetRevocations()...)
	}
	return l.buildResponse(nil)
}

func (l *mockJobLeader) FenceAdminTokens(_ context.Context, request *nodepb.GetRestoreJobsRequest, _ ...grpc.CallOption) (*nodepb.RestoreJobsResponse, error) {
	return new(nodepb.RestoreJobsResponse), status.Error(l.fenceCodes[request.GetShard()], "injected")
}

func (l *mockJobLeader) FinishRestoreJob(context.Context, *nodepb.FinishRestoreJobRequest, ...grpc.CallOption) (*nodepb.RestoreJobsResponse, error) {
	l.job.State = tessalyv1.RestoreState_RESTORE_STATE_FINISHED
	return l.buildResponse(nil)
}

func (l *mockJobLeader) CancelRestoreJob(_ context.Context, request *nodepb.CancelRestoreJobRequest, _ ...grpc.CallOption) (*nodepb.RestoreJobsResponse, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.job.State, l.job.CancelReason = tessalyv1.RestoreState_RESTORE_STATE_CANCELLED, request.GetReason()
	l.cancelledShards = append(l.cancelledShards, request.GetShard())
	return l.buildResponse(nil)
}

func (l *mockJobLeader) newRunner(shard *history.Shard) *runner {
	options := Options{FindLeader: func(uint32) (Leader, bool) { return Leader{Client: l}, true }, CopyCount: 1}
	return &runner{
		manager: &Manager{options: options, transferSlots: semaphore.NewWeighted(1)}, shard: shard, logger: slog.New(slog.DiscardHandler),
		approval: &vaultv1.RestoreApproval{JobId: "job", Specification: l.job.GetSpecification(), FenceSequences: []uint64{l.job.GetFenceSequence(), 1}},
	}
}

// runJob returns when the job is closed, or after a timeout.
func (l *mockJobLeader) runJob(t *testing.T, shard *history.Shard) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	l.newRunner(shard).run(ctx, func(error) {})
}

func TestInvalidRecordFailsTheJobOnEveryShard(t *testing.T) {
	uid := token.BuildUID(token.SlotOf("a"), 1<<20)
	account, err := (&logentry.AccountRow{Uid: uid}).MarshalVT()
	require.NoError(t, err)
	accountKey, documentKey := string(logentry.NameKey(logentry.KindAccount, "a")), string(logentry.OwnerKey(logentry.KindAccountDocument, "a", uid))
	for expected, target := range map[string]registrytest.Rows{
		`account="a": document: stored_size=2 format=99`: {accountKey: account, documentKey: {99, 0}},
		`decode archived row of account="a"`:             {accountKey: {0xff}},
	} {
		shard, targetTime := archiveStates(t, target, registrytest.Rows{})
		leader := newMockJobLeader(shard, targetTime, nil)
		leader.runJob(t, shard)
		require.Contains(t, leader.job.GetCancelReason(), expected)
		require.ElementsMatch(t, []uint32{0, 1}, leader.cancelledShards)
	}
}

func TestJobThatAShardHasLostIsCancelledOnTheOthers(t *testing.T) {
	shard, targetTime := archiveStates(t, registrytest.Rows{}, registrytest.Rows{})
	leader := newMockJobLeader(shard, targetTime, nil)
	leader.job.State = tessalyv1.RestoreState_RESTORE_STATE_UNSPECIFIED
	leader.runJob(t, shard)
	require.Contains(t, leader.job.GetCancelReason(), "has lost the job")
	require.ElementsMatch(t, []uint32{0, 1}, leader.cancelledShards)
}

func TestShardThatChangedAnAdminAccountFinishesOnlyAfterFencingEveryShard(t *testing.T) {
	for code, expected := range map[codes.Code]bool{codes.OK: true, codes.DeadlineExceeded: false} {
		shard, targetTime := archiveStates(t, registrytest.Rows{}, registrytest.Rows{})
		leader := newMockJobLeader(shard, targetTime, nil)
		leader.job.ChangedAdminAccount, leader.fenceCodes[1] = true, code
		isClosed, err := leader.newRunner(shard).attempt(t.Context())
		require.Equal(t, expected, isClosed, "code=%s error=%v", code, err)
	}
}

// A store of an earlier release rejects valid batches until it is upgraded.
func TestOnlyAFailedPreconditionOfTheStoreFailsTheJob(t *testing.T) {
	for reason, expected := range map[tessalyv1.ErrorReason]tessalyv1.RestoreState{
		tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT:    tessalyv1.RestoreState_RESTORE_STATE_FINISHED,
		tessalyv1.ErrorReason_ERROR_REASON_FAILED_PRECONDITION: tessalyv1.RestoreState_RESTORE_STATE_CANCELLED,
	} {
		shard, targetTime := archiveStates(t, generateRows(t, rand.New(rand.NewPCG(1, 0))), registrytest.Rows{})
		leader := newMockJobLeader(shard, targetTime, nil)
		leader.rejections = []*tessalyv1.Error{{Reason: reason, Message: "rejected"}}
		leader.runJob(t, shard)
		require.Equal(t, expected, leader.job.GetState())
	}
}

// A cluster that lost its newest entries reuses their sequences, and ingest may not have noticed yet.
func TestClusterOfAnotherHistoryIsRefused(t *testing.T) {
	for _, isMarked := range []bool{false, true} {
		shard, targetTime := archiveStates(t, generateRows(t, rand.New(rand.NewPCG(1, 0))), registrytest.Rows{}, registrytest.Rows{})
		leader := newMockJobLeader(shard, targetTime, nil)
		if require.NoError(t, shard.SetHeadForked(t.Context(), isMarked)); !isMarked {
			leader.job.FenceSequence, leader.job.FenceTime = 2, targetTime.Add(time.Hour).UnixNano()
		}
		_, err := leader.newRunner(shard).attempt(t.Context())
		require.ErrorIs(t, err, errUnservable)
		require.ErrorIs(t, err, history.ErrFork)
		require.Empty(t, leader.steps)
	}
}

// The cluster is in an epoch that the vault has not reached, and has kept a random part of the revocations.
func TestLostRevocationsAreSentBeforeAnyStep(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	target := generateRows(t, random)
	archived, live, expected := maps.Clone(target), registrytest.Rows{}, registrytest.Rows{}
	encodeRevocation := func(sequence uint64) []byte {
		value, err := (&logentry.RevocationRow{Sequence: sequence}).MarshalVT()
		require.NoError(t, err)
		return value
	}
	var keys [][]byte
	for _, name := range slices.Sorted(maps.Keys(testTokenIDs)) {
		for _, kind := range []logentry.Kind{logentry.KindPrefixRevocation, logentry.KindAccountRevocation, logentry.KindAccountTokensRevocation} {
			keys = append(keys, logentry.NameKey(kind, name))
		}
	}
	for range 3 * registry.MaxRestoreBatchSteps {
		_, id := token.Generate(0, token.ExpiryAt(time.Now().Add(time.Duration(1+random.IntN(9))*time.Hour)))
		keys = append(keys, logentry.IDKey(logentry.KindTokenRevocation, id))
	}
	older := maps.Clone(target)
	for _, key := range keys {
		archived[string(key)], older[string(key)] = encodeRevocation(2), encodeRevocation(1)
		switch choice := random.IntN(4); {
		case choice == 0:
			live[string(key)] = encodeRevocation(2)
		case choice == 1 && logentry.KindOf(key) != logentry.KindTokenRevocation:
			live[string(key)] = encodeRevocation(1)
			fallthrough
		default:
			expected[string(key)] = encodeRevocation(2)
		}
	}
	// The last state stands for an earlier recovery, which the vault has followed.
	shard, targetTime := archiveStates(t, target, archived, older)
	leader := newMockJobLeader(shard, targetTime, live)
	leader.job.FenceSequence, leader.job.FenceTime = 1<<32, targetTime.Add(time.Hour).UnixNano()
	leader.runJob(t, shard)

	actual := registrytest.Rows{}
	for _, row := range leader.revocations {
		actual[string(row.GetKey())] = row.GetValue()
	}
	require.Equal(t, expected, actual)
	require.NotEmpty(t, leader.steps)
	require.Equal(t, tessalyv1.RestoreState_RESTORE_STATE_FINISHED, leader.job.GetState())
}
