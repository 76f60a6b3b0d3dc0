package registry_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/registry/registrytest"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

const (
	jobOpening   = tessalyv1.RestoreState_RESTORE_STATE_OPENING
	jobOpen      = tessalyv1.RestoreState_RESTORE_STATE_OPEN
	jobApplying  = tessalyv1.RestoreState_RESTORE_STATE_APPLYING
	jobFinished  = tessalyv1.RestoreState_RESTORE_STATE_FINISHED
	jobCancelled = tessalyv1.RestoreState_RESTORE_STATE_CANCELLED
)

// commitRestoreCall commits an outcome. A rejection must have no mutation.
func (f *fixture) commitRestoreCall(outcome registry.RestoreOutcome, err error) *nodepb.RestoreJobsResponse {
	require.NoError(f.t, err)
	if outcome.Response.GetError() != nil {
		require.Empty(f.t, outcome.Mutations)
	}
	f.Commit(outcome.Mutations)
	return outcome.Response
}

func (f *fixture) openJob(principal *nodepb.Principal, jobID string, keyRange *tessalyv1.KeyRange, blocked ...string) *nodepb.RestoreJobsResponse {
	specification := &tessalyv1.RestoreSpecification{Range: keyRange, TargetTime: timestamppb.New(startTime), BlockedPrincipals: blocked}
	return f.commitRestoreCall(registry.OpenRestoreJob(f, f.GetEnvironment(), &nodepb.OpenRestoreJobRequest{Principal: principal, JobId: jobID, Specification: specification}))
}

// applySteps commits a batch, and checks that it writes no revocation, marker, request result or watermark.
func (f *fixture) applySteps(jobID string, steps ...*nodepb.RestoreStep) *nodepb.RestoreJobsResponse {
	request := &nodepb.ApplyRestoreStepsRequest{JobId: jobID, Steps: steps}
	require.NoError(f.t, registry.ValidateRestoreSteps(request, 1))
	outcome, err := registry.ApplyRestoreSteps(f, f.GetEnvironment(), request)
	for _, mutation := range outcome.Mutations {
		kind := logentry.KindOf(mutation.GetKey())
		require.True(f.t, kind.IsRestorable() || kind == logentry.KindDeletedAccount || kind == logentry.KindRecreatedAccount || kind == logentry.KindFormerAdmin || kind == logentry.KindRestoreJob || kind == logentry.KindFencedWrite ||
			kind == logentry.KindRuleList || f.deletesNameClaim(mutation), "kind=%#x", kind)
	}
	return f.commitRestoreCall(outcome, err)
}

// deletesNameClaim reports whether mutation deletes the claim of a rule's name, which is a request row with only a commit time.
func (f *fixture) deletesNameClaim(mutation *logentry.Mutation) bool {
	if logentry.KindOf(mutation.GetKey()) != logentry.KindRequest || mutation.GetType() != logentry.MutationType_MUTATION_TYPE_DELETE {
		return false
	}
	row := new(logentry.RequestRow)
	require.NoError(f.t, row.UnmarshalVT(f.Rows[string(mutation.GetKey())]))
	return proto.Equal(row, &logentry.RequestRow{CommitTime: row.GetCommitTime()})
}

func (f *fixture) finishJob(jobID string) *nodepb.RestoreJobsResponse {
	return f.commitRestoreCall(registry.FinishRestoreJob(f, f.GetEnvironment(), &nodepb.FinishRestoreJobRequest{JobId: jobID}))
}

func (f *fixture) cancelJob(jobID string) *nodepb.RestoreJobsResponse {
	return f.commitRestoreCall(registry.CancelRestoreJob(f, f.GetEnvironment(), &nodepb.CancelRestoreJobRequest{JobId: jobID, Reason: "wrong range"}))
}

func (f *fixture) getJobs(jobID string) []*logentry.RestoreJobRow {
	return f.commitRestoreCall(registry.GetRestoreJobs(f, f.GetEnvironment(), &nodepb.GetRestoreJobsRequest{JobId: jobID})).GetJobs()
}

func (f *fixture) computeSteps(target registrytest.Rows) []*nodepb.RestoreStep {
	return registrytest.ComputeRestoreSteps(f.t, target, f.Rows, registry.NameRange{})
}

// completeJob sends each step twice in a batch of its own, finishes the job and returns its report.
func (f *fixture) completeJob(jobID string, target registrytest.Rows) *tessalyv1.RestoreReport {
	for _, step := range f.computeSteps(target) {
		require.Nil(f.t, f.applySteps(jobID, step).GetError())
		require.Nil(f.t, f.applySteps(jobID, step).GetError())
	}
	return f.finishJob(jobID).GetJobs()[0].GetReport()
}

func requireReport(t *testing.T, expected, actual *tessalyv1.RestoreReport) {
	t.Helper()
	expected.RestoredBytes = actual.GetRestoredBytes()
	require.True(t, proto.Equal(expected, actual), "expected %v, actual %v", expected, actual)
}

func TestOpenRestoreJob(t *testing.T) {
	f := newFixture(t)
	payments := &tessalyv1.KeyRange{Prefix: "pay/"}
	require.Equal(t, permissionDenied, f.openJob(admin, "first", payments).GetError().GetReason())
	require.Equal(t, invalidArgument, f.openJob(operator, "first job", payments).GetError().GetReason())
	require.Contains(t, f.openJob(operator, "first", payments, "automation").GetError().GetMessage(), "expected operator:NAME")
	require.Contains(t, f.openJob(operator, "first", payments, "token:abc").GetError().GetMessage(), "malformed token ID")

	fenceSequence := f.openJob(operator, "first", payments).GetJobs()[0].GetFenceSequence()
	require.Equal(t, f.Sequence, fenceSequence)
	require.Equal(t, fenceSequence, f.openJob(operator, "first", payments).GetJobs()[0].GetFenceSequence())
	require.Equal(t, alreadyExists, f.openJob(operator, "first", nil).GetError().GetReason())
	require.Contains(t, f.openJob(operator, "second", &tessalyv1.KeyRange{End: "pay/a"}).GetError().GetMessage(), "overlaps")
	for index := 1; index < registry.MaxOpenRestoreJobs; index++ {
		require.Nil(t, f.openJob(operator, fmt.Sprint("job-", index), &tessalyv1.KeyRange{Prefix: fmt.Sprint(index, "/")}).GetError())
	}
	require.Len(t, f.getJobs(""), registry.MaxOpenRestoreJobs)
	require.Contains(t, f.openJob(operator, "second", &tessalyv1.KeyRange{Prefix: "z"}).GetError().GetMessage(), "which is the limit")

	f = newFixture(t)
	f.Now = startTime.Add(-time.Second)
	require.Contains(t, f.openJob(operator, "first", payments).GetError().GetMessage(), "is in the future")
}

func TestClosedJobAcceptsNothing(t *testing.T) {
	f := newFixture(t)
	require.Empty(t, f.getJobs("delayed"))
	require.Equal(t, notFound, f.applySteps("delayed").GetError().GetReason())
	require.Nil(t, f.cancelJob("delayed").GetError())
	require.Contains(t, f.openJob(operator, "delayed", nil).GetError().GetMessage(), "was cancelled: wrong range")

	require.Nil(t, f.openJob(operator, "cancelled", nil).GetError())
	require.Equal(t, jobCancelled, f.cancelJob("cancelled").GetJobs()[0].GetState())
	require.Equal(t, failedPrecondition, f.applySteps("cancelled").GetError().GetReason())
	require.Equal(t, failedPrecondition, f.finishJob("cancelled").GetError().GetReason())

	require.Nil(t, f.openJob(operator, "finished", nil).GetError())
	require.Nil(t, f.finishJob("finished").GetError())
	require.Nil(t, f.finishJob("finished").GetError())
	require.Equal(t, jobFinished, f.cancelJob("finished").GetJobs()[0].GetState())
	require.Equal(t, failedPrecondition, f.applySteps("finished").GetError().GetReason())
	require.Empty(t, f.getJobs(""))
}

func TestBlockedPrincipalCannotWriteInsideTheRange(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("pay/a"))
	id, blockedOperator := f.issue("pay/a", time.Hour), &nodepb.Principal{Name: "operator:blocked", Operator: true}
	f.openJob(operator, "job", &tessalyv1.KeyRange{Prefix: "pay/"}, admin.GetName(), blockedOperator.GetName())
	for _, operation := range []*tessalyv1.Operation{
		createAccount("pay/b"), setDisabled("pay/a", true), deleteAccount("pay/a"), revokeAccount("pay/a"), revokeAccountTokens("pay/a"),
		issueToken("pay/a", ""), rotateToken(id, ""), setTokenDocument(id, "d"), deleteToken(id), revokeToken(id),
	} {
		f.requireOutcome(permissionDenied, admin, operation)
	}
	f.requireOutcome(permissionDenied, blockedOperator, revokePrefix("p"))
	f.requireOutcome(committed, blockedOperator, revokePrefix("q"))
	f.requireOutcome(committed, admin, createAccount("other"))
	f.cancelJob("job")
	f.requireOutcome(committed, admin, deleteToken(id))
}

func TestRestoreAfterTheSweepKeepsRevocations(t *testing.T) {
	f := newFixture(t)
	f.sweep()
	f.write(createAccount("a", "read"), setAccountDocument("a", "policy"), createAccount("b"))
	kept, revokedBefore, revokedDuring := f.issue("a", longLifetime), f.issue("a", longLifetime), f.issue("a", longLifetime)
	expired, ofRevokedAccount := f.issue("a", time.Hour), f.issue("b", longLifetime)
	f.write(setTokenDocument(kept, "metadata"))
	target, original := maps.Clone(f.Rows), f.getAccount("a")

	f.write(deleteAccount("a"), deleteAccount("b"), createAccount("a"), revokeToken(expired))
	intruder := f.issue("a", longLifetime)
	f.advanceTime(25 * time.Hour)
	f.sweep()
	require.Nil(t, f.getToken(kept))
	f.write(revokeToken(revokedBefore), revokeAccount("b"))
	f.openJob(operator, "job", nil)
	f.write(revokeToken(revokedDuring))
	requireReport(t, &tessalyv1.RestoreReport{AccountsRecreated: 2, AccountsRemoved: 1, TokensRecreated: 4, TokensRemoved: 1, TokensSkipped: 1}, f.completeJob("job", target))

	for id, expected := range map[string]tessalyv1.RecordState{
		kept: stateActive, revokedBefore: stateRevoked, revokedDuring: stateRevoked, ofRevokedAccount: stateRevoked, expired: stateAbsent, intruder: stateAbsent,
	} {
		require.Equal(t, expected, f.getToken(id).GetState(), id)
	}
	require.Equal(t, "metadata", string(f.getToken(kept).GetDocument()))
	restored := f.getAccount("a")
	require.Greater(t, restored.GetRevision(), original.GetRevision())
	original.Revision, original.UpdateTime = restored.GetRevision(), restored.GetUpdateTime()
	require.True(t, proto.Equal(original, restored), "expected %v, actual %v", original, restored)
}

func TestReportListsKeptWritesAndConflicts(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("deleted"), createAccount("merged", "read"), createAccount("replaced"))
	deleted, updated := f.issue("merged", time.Hour), f.issue("merged", 2*time.Hour)
	f.issueWithDocuments("replaced", 2, time.Hour)
	target := maps.Clone(f.Rows)
	f.write(setScopes("merged", "read", "write"), setDisabled("deleted", true), deleteAccount("replaced"), setAccountDocument("merged", "damaged"))
	later := f.issue("merged", time.Hour)
	f.advanceTime(time.Second)

	f.openJob(operator, "job", nil)
	f.write(deleteAccount("deleted"), createAccount("replaced"), issueToken("replaced", ""), createAccount("new"), issueToken("merged", ""),
		setAccountDocument("merged", "client"), deleteToken(deleted), setTokenDocument(updated, "client"), setTokenDocument(later, "client"))
	requireReport(t, &tessalyv1.RestoreReport{
		AccountsReverted: 1, ConflictCount: 1, Conflicts: []string{"replaced"}, KeptWriteCount: 5,
		KeptWrites: []*tessalyv1.KeptWrite{
			{Account: "deleted", Field: "deleted"},
			{Account: "merged", TokenId: later, Field: "token"},
			{Account: "merged", Field: "document"},
			{Account: "merged", TokenId: deleted, Field: "deleted"},
			{Account: "merged", TokenId: updated, Field: "document"},
		},
	}, f.completeJob("job", target))
	require.Equal(t, []string{"read"}, f.getAccount("merged").GetScopes())
	require.Equal(t, "client", string(f.getAccount("merged").GetDocument()))
}

func TestAccountReplacedBetweenBatchesGetsNoRestoredToken(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	first, second := f.issue("a", time.Hour), f.issue("a", 2*time.Hour)
	target := maps.Clone(f.Rows)
	f.write(deleteToken(first), deleteToken(second), deleteAccount("a"))
	f.openJob(operator, "job", nil)
	steps := f.computeSteps(target)
	f.applySteps("job", steps[0])
	uid := f.write(deleteAccount("a"), createAccount("a")).GetAccountUid()
	f.applySteps("job", steps[1])
	requireReport(t, &tessalyv1.RestoreReport{AccountsRecreated: 1, ConflictCount: 1, Conflicts: []string{"a"}}, f.applySteps("job", steps...).GetJobs()[0].GetReport())
	require.Equal(t, uid, f.getAccount("a").GetUid())
	require.Zero(t, f.Rows.Count(logentry.KindToken))
}

func TestConflictBetweenBatchesKeepsEarlierTokenRemovals(t *testing.T) {
	f := newFixture(t)
	target := maps.Clone(f.Rows)
	uid := f.write(createAccount("a")).GetAccountUid()
	removedID, keptID := f.issue("a", time.Hour), f.issue("a", 2*time.Hour)
	f.openJob(operator, "job", nil)
	steps := f.computeSteps(target)
	require.Nil(t, f.applySteps("job", steps[0]).GetError())
	f.write(setAccountDocument("a", "client"))
	requireReport(t, &tessalyv1.RestoreReport{TokensRemoved: 1, ConflictCount: 1, Conflicts: []string{"a"}}, f.applySteps("job", steps...).GetJobs()[0].GetReport())
	require.Equal(t, uid, f.getAccount("a").GetUid())
	require.Equal(t, stateAbsent, f.getToken(removedID).GetState())
	require.Equal(t, stateActive, f.getToken(keptID).GetState())
}

func TestSweepPausesInsideTheRangeAndSparesARestoredAccount(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	id := f.issue("a", longLifetime)
	target := maps.Clone(f.Rows)
	f.write(deleteAccount("a"))
	f.openJob(operator, "job", nil)
	steps := f.computeSteps(target)
	require.Len(t, steps, 1)
	f.advanceTime(48 * time.Hour)
	f.sweep()
	require.Equal(t, stateAccountDeleted, f.getToken(id).GetState())

	f.applySteps("job", steps...)
	f.finishJob("job")
	f.advanceTime(25 * time.Hour)
	f.sweep()
	require.Zero(t, f.Rows.Count(logentry.KindDeletedAccount))
	require.Equal(t, stateActive, f.getToken(id).GetState())
}

func TestTokensOfAnAccountThatWasDeletedAtTheTargetTimeAreRestored(t *testing.T) {
	for _, isNameReused := range []bool{false, true} {
		f := newFixture(t)
		f.write(createAccount("a"))
		updated, deleted := f.issue("a", longLifetime), f.issue("a", longLifetime)
		f.write(setTokenDocument(updated, "target"), deleteAccount("a"))
		target := maps.Clone(f.Rows)
		f.write(setTokenDocument(updated, "later"), deleteToken(deleted))
		for index := range 2 {
			jobID := fmt.Sprint("job-", index)
			f.openJob(operator, jobID, nil)
			if isNameReused && index == 1 {
				f.write(createAccount("a"))
			}
			require.Nil(t, f.applySteps(jobID, f.computeSteps(target)...).GetError())
			f.finishJob(jobID)
			require.Equal(t, stateAccountDeleted, f.getToken(deleted).GetState())
			require.Equal(t, "target", string(f.getToken(updated).GetDocument()))

			// The second job starts after the sweep has removed both tokens.
			f.advanceTime(25 * time.Hour)
			f.sweep()
			require.Zero(t, f.Rows.Count(logentry.KindToken)+f.Rows.Count(logentry.KindTokenDocument))
		}
		require.Equal(t, isNameReused, f.getAccount("a") != nil)
	}
}

func TestSweepContinuesOutsideTheRangeOfAnOpenJob(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"inside/a", "outside/a"} {
		f.write(createAccount(name))
		f.issue(name, longLifetime)
		f.write(deleteAccount(name))
	}
	f.openJob(operator, "job", &tessalyv1.KeyRange{End: "outside/"})
	f.advanceTime(48 * time.Hour)
	f.sweep()
	require.Equal(t, 1, f.Rows.Count(logentry.KindToken))

	f.finishJob("job")
	f.advanceTime(25 * time.Hour)
	f.sweep()
	require.Zero(t, f.Rows.Count(logentry.KindToken)+f.Rows.Count(logentry.KindDeletedAccount))
}

func TestTokenAtTheWatermarkIsNotRecreatedBeforeItsMarkerIsSwept(t *testing.T) {
	f := newFixture(t)
	f.sweep()
	f.write(createAccount("a"))
	id := f.issue("a", time.Hour)
	target := maps.Clone(f.Rows)
	f.write(deleteToken(id))
	f.advanceTime(3 * time.Hour)
	f.stepSweep()
	require.Equal(t, 1, f.Rows.Count(logentry.KindTokenMarker))
	f.openJob(operator, "job", nil)
	requireReport(t, &tessalyv1.RestoreReport{TokensSkipped: 1}, f.completeJob("job", target))
}

func TestStepsCannotReachBeyondTheJob(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"), createAccount("b"))
	id := f.issue("a", time.Hour)
	target := maps.Clone(f.Rows)
	f.write(deleteToken(id), deleteAccount("a"), deleteAccount("b"))
	f.openJob(operator, "job", &tessalyv1.KeyRange{Prefix: "a"})
	steps := f.computeSteps(target)
	require.Contains(t, f.applySteps("job", steps...).GetError().GetMessage(), `account="b" is outside`)

	escaping := proto.CloneOf(steps[1])
	escaping.GetRestoreToken().GetRow().CreatedSequence = f.Sequence
	require.Contains(t, f.applySteps("job", steps[0], escaping).GetError().GetMessage(), "created_sequence")

	unissued := proto.CloneOf(steps[1])
	unissued.GetRestoreToken().GetTokenId()[token.IDSize-1]++
	requireReport(t, &tessalyv1.RestoreReport{AccountsRecreated: 1, TokensSkipped: 1}, f.applySteps("job", steps[0], unissued).GetJobs()[0].GetReport())
}

func TestValidateRestoreSteps(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"), issueToken("a", ""))
	valid := registrytest.ComputeRestoreSteps(t, f.Rows, registrytest.Rows{}, registry.NameRange{})
	type request = nodepb.ApplyRestoreStepsRequest
	for expected, corrupt := range map[string]func(*request){
		"count=1002":             func(r *request) { r.Steps = slices.Repeat(r.Steps, 501) },
		"at most 4194304":        func(r *request) { r.Steps[0].GetRestoreAccount().Document = make([]byte, registry.MaxRestoreBatchSize) },
		"belongs to shard":       func(r *request) { r.Shard++ },
		"does not follow":        func(r *request) { slices.Reverse(r.Steps) },
		"account name":           func(r *request) { r.Steps[0].Account = "a\x00" },
		"is not a UID":           func(r *request) { r.Steps[0].TargetUid ^= 1 << 63 },
		"row has uid":            func(r *request) { r.Steps[0].GetRestoreAccount().Row = nil },
		"account's previous":     func(r *request) { r.Steps[1].TargetUid ^= 2 },
		"row are required":       func(r *request) { r.Steps[1].GetRestoreToken().Row = nil },
		"expected 22 bytes":      func(r *request) { r.Steps[1].GetRestoreToken().TokenId = []byte{1} },
		"not a stored document":  func(r *request) { r.Steps[1].GetRestoreToken().Document = []byte("plain") },
		`account="a": no action`: func(r *request) { r.Steps[1].Action = nil },
	} {
		corrupted := proto.CloneOf(&request{JobId: "job", Shard: token.SlotOf("a").Shard(4), Steps: valid})
		require.NoError(t, registry.ValidateRestoreSteps(corrupted, 4))
		corrupt(corrupted)
		require.ErrorContains(t, registry.ValidateRestoreSteps(corrupted, 4), expected)
	}
}

func TestSummaryIsFinishedOnlyWhenEveryShardIs(t *testing.T) {
	buildJob := func(state tessalyv1.RestoreState, fenceTime int64) *logentry.RestoreJobRow {
		return &logentry.RestoreJobRow{JobId: "job", State: state, FenceTime: fenceTime, Report: &tessalyv1.RestoreReport{TokensRemoved: 2}}
	}
	for expected, jobs := range map[tessalyv1.RestoreState][]*logentry.RestoreJobRow{
		jobOpening:   {nil, buildJob(jobOpen, 5)},
		jobOpen:      {buildJob(jobOpen, 6), buildJob(jobOpen, 5)},
		jobApplying:  {buildJob(jobFinished, 5), buildJob(jobOpen, 6)},
		jobFinished:  {buildJob(jobFinished, 5), buildJob(jobFinished, 6)},
		jobCancelled: {buildJob(jobFinished, 5), buildJob(jobCancelled, 0)},
	} {
		status := registry.SummarizeRestoreJobs(jobs)
		require.Equal(t, expected, status.GetState())
		require.Equal(t, "job", status.GetJobId())
		require.Equal(t, int64(5), status.GetOpenTime().AsTime().UnixNano())
		require.Equal(t, jobs[0].GetReport().GetTokensRemoved()+2, status.GetReport().GetTokensRemoved())
		require.Equal(t, expected == jobFinished || expected == jobCancelled, status.GetCloseTime() != nil)
	}
}
