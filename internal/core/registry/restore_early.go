package registry

import (
	"bytes"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

// A job's steps are in name order, so on a low disk those that need space could wait forever for later ones that free it. An
// early pass therefore applies, ahead of the cursor, the first steps of each account for as long as they need no space. Each
// such account has a cursor of its own, so every step still applies once and in its account's order. See
// journal/bug-restore-waited-for-its-own-space.md.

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

// applyEarlySteps applies one account's steps up to the first that needs space. They must follow the job's cursor.
func (a *stepApplier) applyEarlySteps(steps []*nodepb.RestoreStep) {
	name := steps[0].GetAccount()
	progress := a.getEarlyProgress(name)
	if steps = dropEarlySteps(steps, progress); len(steps) == 0 || progress.GetHasEnded() || a.isSkippedAtCursor(name) {
		return
	}
	if index := slices.IndexFunc(steps, a.needsSpace); index >= 0 {
		steps, progress.HasEnded = steps[:index], true
	}
	if len(steps) > 0 {
		progress.Step, progress.IsSkipped = encodeStepPosition(steps[len(steps)-1]), a.applyAccountSteps(steps)
		progress.HasEnded = progress.GetHasEnded() || progress.GetIsSkipped()
	}
	a.job.HasEarlySteps = true
	a.putRow(buildEarlyProgressKey(a.fence, name), progress)
}

// needsSpace compares a step's document with the one that it replaces.
func (a *stepApplier) needsSpace(step *nodepb.RestoreStep) bool {
	name, account, restoration := step.GetAccount(), step.GetRestoreAccount(), step.GetRestoreToken()
	addedBytes := len(account.GetDocument()) + len(restoration.GetDocument()) - MaxSmallStepBytes
	if addedBytes <= 0 {
		return false
	}
	key := logentry.OwnerKey(logentry.KindAccountDocument, name, a.getAccountRow(name).GetUid())
	if restoration != nil {
		key = logentry.TokenKey(logentry.KindTokenDocument, name, restoration.GetAccountUid(), token.ID(restoration.GetTokenId()))
	}
	replaced, _ := a.getValue(key)
	return addedBytes > len(replaced)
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
