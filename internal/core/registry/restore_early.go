package registry

import (
	"bytes"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

// A job's steps are in name order, so on a low disk those that need space could wait forever for later ones that free it. An
// early pass therefore applies, ahead of the cursor, each account's removals of tokens, and its own step if that needs no space. Each
// such account has a cursor of its own, so those steps still apply once and in their order. The pass also shrinks the documents
// of tokens, which grant nothing and so need no order. See journal/bug-restore-waited-for-its-own-space.md.

// MaxSmallStepBytes is the growth up to which a step counts as needing no space.
const MaxSmallStepBytes = 1 << 10

func buildEarlyProgressKey(fence *logentry.RestoreFence, name string) []byte {
	return logentry.FencedWriteKey(fence.GetSequence(), logentry.OwnerKey(logentry.KindAccountDocument, name, 0))
}

// getEarlyProgress returns an empty row if no early step of the account has been applied.
func (a *stepApplier) getEarlyProgress(name string) *logentry.EarlyProgressRow {
	row := new(logentry.EarlyProgressRow)
	if a.job.GetHasEarlySteps() {
		a.getRow(buildEarlyProgressKey(a.fence, name), row)
	}
	return row
}

// dropEarlySteps returns those of one account's steps that follow its progress.
func dropEarlySteps(steps []*nodepb.RestoreStep, progress *logentry.EarlyProgressRow) []*nodepb.RestoreStep {
	for len(steps) > 0 && len(progress.GetStep()) > 0 && bytes.Compare(encodeStepPosition(steps[0]), progress.GetStep()) <= 0 {
		steps = steps[1:]
	}
	return steps
}

// applyStepsAtCursor applies those of one account's steps that no early pass has, and moves the job's cursor past all of them.
func (a *stepApplier) applyStepsAtCursor(steps []*nodepb.RestoreStep) {
	name := steps[0].GetAccount()
	progress := a.getEarlyProgress(name)
	isSkipped := progress.GetIsSkipped() || a.isSkippedAtCursor(name)
	a.job.CursorAccount, a.job.CursorStep = name, encodeStepPosition(steps[len(steps)-1])
	if steps = dropEarlySteps(steps, progress); len(steps) > 0 && !isSkipped {
		isSkipped = a.applyAccountSteps(steps)
	}
	a.job.CursorAccountSkipped = isSkipped
}

func (a *stepApplier) isSkippedAtCursor(name string) bool {
	return a.job.GetCursorAccountSkipped() && a.job.GetCursorAccount() == name
}

// applyEarlySteps applies those of one account's steps that need no space. They must follow the job's cursor.
func (a *stepApplier) applyEarlySteps(steps []*nodepb.RestoreStep) {
	name := steps[0].GetAccount()
	progress := a.getEarlyProgress(name)
	if progress.GetIsSkipped() || a.isSkippedAtCursor(name) {
		return
	}
	a.job.HasEarlySteps, steps = true, dropEarlySteps(steps, progress)
	count := slices.IndexFunc(steps, func(step *nodepb.RestoreStep) bool { return step.GetRestoreToken() != nil || a.growsAccount(step) })
	if count < 0 {
		count = len(steps)
	}
	if count > 0 {
		progress.Step, progress.IsSkipped = encodeStepPosition(steps[count-1]), a.applyAccountSteps(steps[:count])
		a.putRow(buildEarlyProgressKey(a.fence, name), progress)
	}
	if count < len(steps) {
		a.shrinkTokenDocuments(steps[count:])
	}
}

// growsAccount compares the document of an account's step with the one that it replaces.
func (a *stepApplier) growsAccount(step *nodepb.RestoreStep) bool {
	addedBytes := len(step.GetRestoreAccount().GetDocument()) - MaxSmallStepBytes
	if addedBytes <= 0 {
		return false
	}
	replaced, _ := a.getValue(logentry.OwnerKey(logentry.KindAccountDocument, step.GetAccount(), a.getAccountRow(step.GetAccount()).GetUid()))
	return addedBytes > len(replaced)
}

// shrinkTokenDocuments reverts the enlarged documents among one account's steps. It leaves everything else, and its report, to
// the cursor.
func (a *stepApplier) shrinkTokenDocuments(steps []*nodepb.RestoreStep) {
	name, firstMutation := steps[0].GetAccount(), len(a.mutations)
	if a.getFencedWrite(a.fence, name) != nil && a.getAccountRow(name).GetUid() != steps[0].GetTargetUid() {
		return
	}
	for _, step := range steps {
		action := step.GetRestoreToken()
		if action == nil || action.Document == nil {
			continue
		}
		record := &tokenRecord{id: token.ID(action.GetTokenId()), account: name, uid: action.GetAccountUid(), row: new(logentry.TokenRow)}
		if record.id.Expiry() <= a.watermark || !a.getRow(record.buildKey(logentry.KindToken), record.row) || record.row.GetRevision() > a.fence.GetSequence() {
			continue
		}
		if replaced, _ := a.getValue(record.buildKey(logentry.KindTokenDocument)); len(action.GetDocument()) < len(replaced) {
			a.replaceTokenDocument(record, action.GetDocument(), a.Sequence)
			a.report.TokensReverted++
		}
	}
	a.recordRestoration(name, firstMutation)
}

// isRevertedEarly reports whether a token that was written after the fence has the document of action, as after shrinkTokenDocuments.
func (a *stepApplier) isRevertedEarly(record *tokenRecord, action *nodepb.TokenRestoration) bool {
	if !a.job.GetHasEarlySteps() {
		return false
	}
	live, _ := a.getValue(record.buildKey(logentry.KindTokenDocument))
	return bytes.Equal(live, action.GetDocument())
}

// removeObsoleteDocuments does what the sweep will, for deleted UIDs that the vault knows the job not to need.
func (a *stepApplier) removeObsoleteDocuments(documents []*nodepb.ObsoleteDocument) {
	for _, document := range documents {
		if name, firstMutation := document.GetAccount(), len(a.mutations); getFenceRange(a.fence).Contains(name) && a.getAccountRow(name).GetUid() != document.GetUid() {
			a.deleteRow(logentry.OwnerKey(logentry.KindAccountDocument, name, document.GetUid()))
			a.recordOperation(name, firstMutation)
		}
	}
}

func validateEarlyPass(pass *nodepb.EarlyPass) error {
	if count := len(pass.GetObsoleteDocuments()); count > MaxRestoreBatchSteps {
		return newArgumentError("obsolete_documents: count=%d, expected at most %d", count, MaxRestoreBatchSteps)
	}
	for _, document := range pass.GetObsoleteDocuments() {
		if err := ValidateName(document.GetAccount()); err != nil {
			return err
		}
	}
	return nil
}
