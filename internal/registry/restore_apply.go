package registry

import (
	"bytes"
	"cmp"
	"slices"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/token"
)

// The values of tessalyv1.KeptWrite.Field.
const (
	keptScopes   = "scopes"
	keptDisabled = "disabled"
	keptDocument = "document"
	keptDeletion = "deleted"
	keptToken    = "token"
)

// stepApplier merges one batch into the live rows. It writes only account, token and document rows, the
// schedule of the sweep, and the job. It never reads or writes a revocation: restored rows keep their
// creation sequence, so the validity rule applies every revocation to them, whenever it was committed.
type stepApplier struct {
	*restorer
	job       *logentry.RestoreJobRow
	report    *tessalyv1.RestoreReport
	fence     *logentry.RestoreFence
	watermark token.Expiry

	// name is the current account. live is its row and written its write after the fence, or nil.
	name    string
	live    *logentry.AccountRow
	written *logentry.FencedWriteRow
	// scheduledUID is the last deleted UID whose sweep this batch has scheduled.
	scheduledUID uint64
}

// ApplyRestoreSteps evaluates a batch that passed ValidateRestoreSteps. The outcome aliases its documents.
func ApplyRestoreSteps(reader Reader, environment Environment, request *nodepb.ApplyRestoreStepsRequest) (RestoreOutcome, error) {
	r := newRestorer(reader, environment)
	job, fence, rejection := r.findOpenJob(request.GetJobId())
	if rejection != nil {
		return r.buildOutcome(rejection, job)
	}
	steps := request.GetSteps()
	for _, step := range steps {
		if err := checkStepAgainstFence(step, fence); err != nil {
			return r.buildOutcome(err, job)
		}
	}
	for len(steps) > 0 && !isAfterCursor(steps[0], job) {
		steps = steps[1:]
	}
	r.reserveMutations(len(steps))
	if job.GetReport() == nil {
		job.Report = new(tessalyv1.RestoreReport)
	}
	applier := &stepApplier{restorer: r, job: job, report: job.GetReport(), fence: fence, watermark: r.getWatermark()}
	for len(steps) > 0 {
		count := 1
		for count < len(steps) && steps[count].GetAccount() == steps[0].GetAccount() {
			count++
		}
		applier.applyAccountSteps(steps[:count])
		steps = steps[count:]
	}
	job.State = tessalyv1.RestoreState_RESTORE_STATE_APPLYING
	r.putJob(job)
	return r.buildOutcome(nil, job)
}

func isAfterCursor(step *nodepb.RestoreStep, job *logentry.RestoreJobRow) bool {
	return cmp.Or(cmp.Compare(step.GetAccount(), job.GetCursorAccount()), bytes.Compare(encodeStepPosition(step), job.GetCursorStep())) > 0
}

// applyAccountSteps applies the batch's steps of one account, and moves the cursor past them.
func (a *stepApplier) applyAccountSteps(steps []*nodepb.RestoreStep) {
	a.name = steps[0].GetAccount()
	a.live, a.written = a.getAccountRow(a.name), a.getFencedWrite(a.fence, a.name)
	a.scheduledUID = 0
	wasSkipped := a.job.GetCursorAccountSkipped() && a.job.GetCursorAccount() == a.name
	a.job.CursorAccount, a.job.CursorStep = a.name, encodeStepPosition(steps[len(steps)-1])
	if a.job.CursorAccountSkipped = wasSkipped || a.skipIfReplaced(steps[0].GetTargetUid()); a.job.GetCursorAccountSkipped() {
		return
	}
	firstMutation := len(a.mutations)
	for _, step := range steps {
		switch {
		case step.GetRemoveToken() != nil:
			a.removeToken(step.GetRemoveToken())
		case step.GetRestoreAccount() != nil:
			a.restoreAccount(step.GetRestoreAccount())
		default:
			a.restoreToken(step.GetTargetUid(), step.GetRestoreToken())
		}
	}
	for _, mutation := range a.mutations[firstMutation:] {
		a.report.RestoredBytes += uint64(len(mutation.GetKey()) + len(mutation.GetValue()))
	}
	if count := len(a.mutations) - firstMutation; count > 0 {
		a.operations = append(a.operations, &logentry.OperationRecord{Type: logentry.OperationType_OPERATION_TYPE_RESTORE, Name: a.name, MutationCount: uint32(count)})
	}
}

// skipIfReplaced reports whether the whole account must be left, because the name was written after the
// fence and does not have the target UID. It adds the reason to the report.
func (a *stepApplier) skipIfReplaced(targetUID uint64) bool {
	if a.written == nil || a.live.GetUid() == targetUID {
		return false
	}
	switch wasTarget := a.written.GetPreviousUid() == targetUID; {
	case wasTarget && targetUID == 0:
		// The account was created after the fence, so it is no difference of this job, but the tokens of the
		// name's earlier UIDs can be. restoreAccount leaves it.
		return false
	case wasTarget && a.live == nil:
		a.reportKeptWrite("", keptDeletion)
	default:
		a.report.ConflictCount++
		a.report.Conflicts = appendEntries(a.report.GetConflicts(), a.name)
	}
	return true
}

func (a *stepApplier) reportKeptWrite(tokenID, field string) {
	a.report.KeptWriteCount++
	a.report.KeptWrites = appendEntries(a.report.GetKeptWrites(), &tessalyv1.KeptWrite{Account: a.name, TokenId: tokenID, Field: field})
}

func (a *stepApplier) removeToken(action *nodepb.TokenRemoval) {
	id, uid := token.ID(action.GetTokenId()), action.GetAccountUid()
	var row logentry.TokenRow
	switch found := a.getRow(logentry.TokenKey(logentry.KindToken, a.name, uid, id), &row); {
	case !found || row.GetCreatedSequence() > a.fence.GetSequence():
	case row.GetRevision() > a.fence.GetSequence():
		a.reportKeptWrite(id.String(), keptToken)
	default:
		a.deleteTokenRows(a.name, uid, id)
		a.report.TokensRemoved++
	}
}

func (a *stepApplier) restoreAccount(action *nodepb.AccountRestoration) {
	target := action.GetRow()
	if a.live.GetUid() == target.GetUid() {
		if target != nil {
			a.revertAccount(action)
		}
		return
	}
	if a.written != nil {
		// The account was created after the fence.
		return
	}
	if a.live != nil {
		a.scheduleSweep(a.CommitTime, a.name, a.live.GetUid())
		a.report.AccountsRemoved++
	}
	if target == nil {
		a.live = nil
		a.deleteRow(logentry.NameKey(logentry.KindAccount, a.name))
		return
	}
	a.live = &logentry.AccountRow{
		Uid: target.GetUid(), Scopes: target.GetScopes(), Disabled: target.GetDisabled(),
		CreatedSequence: target.GetCreatedSequence(), CreateTime: target.GetCreateTime(),
	}
	a.putAccount(action.Document)
	a.report.AccountsRecreated++
}

// revertAccount restores each field of the live UID that no client has written after the fence.
func (a *stepApplier) revertAccount(action *nodepb.AccountRestoration) {
	// mergeField reports whether a field is restored.
	mergeField := func(field string, differs, isWritten bool) bool {
		if differs && isWritten {
			a.reportKeptWrite("", field)
		}
		return differs && !isWritten
	}
	target, isValidityUnchanged := action.GetRow(), true
	if mergeField(keptScopes, !slices.Equal(a.live.GetScopes(), target.GetScopes()), a.written.GetScopes()) {
		a.live.Scopes, isValidityUnchanged = target.GetScopes(), false
	}
	if mergeField(keptDisabled, a.live.GetDisabled() != target.GetDisabled(), a.written.GetDisabled()) {
		a.live.Disabled, isValidityUnchanged = target.GetDisabled(), false
	}
	var document []byte
	if mergeField(keptDocument, action.Document != nil, a.written.GetDocument()) {
		document = action.Document
	}
	if document != nil || !isValidityUnchanged {
		a.putAccount(document).ValidityUnchanged = isValidityUnchanged
		a.report.AccountsReverted++
	}
}

// putAccount writes the live row with a new revision, and the document unless it is nil.
func (a *stepApplier) putAccount(document []byte) *logentry.Mutation {
	a.live.Revision, a.live.UpdateTime = a.Sequence, a.CommitTime
	if document != nil {
		a.replaceDocument(logentry.OwnerKey(logentry.KindAccountDocument, a.name, a.live.GetUid()), document)
	}
	return a.putRow(logentry.NameKey(logentry.KindAccount, a.name), a.live)
}

func (a *stepApplier) restoreToken(targetUID uint64, action *nodepb.TokenRestoration) {
	uid := action.GetAccountUid()
	record := &tokenRecord{id: token.ID(action.GetTokenId()), account: a.name, uid: uid, row: new(logentry.TokenRow)}
	key := record.buildKey(logentry.KindToken)
	// At or below the watermark the token's revocation may be gone. The token's account must be live
	// exactly if it was at the target time, or the token would grant what neither state does.
	if record.id.Expiry() <= a.watermark || (a.live.GetUid() == uid) != (targetUID == uid) {
		a.report.TokensSkipped++
		return
	}
	switch found := a.getRow(key, record.row); {
	case !found:
		a.recreateToken(record, action)
	case action.Document == nil:
	case record.row.GetRevision() > a.fence.GetSequence():
		a.reportKeptWrite(record.id.String(), keptDocument)
	default:
		a.replaceTokenDocument(record, action.GetDocument(), a.Sequence)
		a.report.TokensReverted++
	}
}

func (a *stepApplier) recreateToken(record *tokenRecord, action *nodepb.TokenRestoration) {
	key := record.buildKey(logentry.KindToken)
	if _, isDeleted := a.getValue(logentry.FencedWriteKey(a.fence.GetSequence(), key)); isDeleted {
		a.reportKeptWrite(record.id.String(), keptDeletion)
		return
	}
	// Live state that lacks the issuance, as after a forced recovery, may lack a revocation too.
	if marker := a.getMarker(record.id); marker.GetAccount() != record.account || marker.GetAccountUid() != record.uid {
		a.report.TokensSkipped++
		return
	}
	target := action.GetRow()
	a.putRow(key, &logentry.TokenRow{
		Scopes: target.GetScopes(), Audiences: target.GetAudiences(), RevocationsPerMinute: target.GetRevocationsPerMinute(),
		CreatedSequence: target.GetCreatedSequence(), CreateTime: target.GetCreateTime(), Revision: a.Sequence,
	})
	if len(action.GetDocument()) > 0 {
		a.putValue(record.buildKey(logentry.KindTokenDocument), action.GetDocument())
	}
	if record.uid != a.live.GetUid() && record.uid != a.scheduledUID {
		// The sweep may have finished with this deleted account already.
		a.scheduleSweep(a.CommitTime, a.name, record.uid)
		a.scheduledUID = record.uid
	}
	a.report.TokensRecreated++
}
