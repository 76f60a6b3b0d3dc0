package registry

import (
	"slices"

	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
)

func getFenceRange(fence *logentry.RestoreFence) NameRange {
	return NameRange{Start: string(fence.GetStart()), End: string(fence.GetEnd())}
}

// getFences returns the fences of the open restore jobs.
func (t *transaction) getFences() []*logentry.RestoreFence {
	t.loadFences()
	return t.fences
}

// getBlocks returns the former fences of the finished jobs that still block principals.
func (t *transaction) getBlocks() []*logentry.RestoreFence {
	t.loadFences()
	return t.restoreBlocks
}

// loadFences reads the row of the fences once.
func (t *transaction) loadFences() {
	if !t.areFencesLoaded {
		key := logentry.SingletonKey(logentry.KindRestoreFences)
		if value, found := t.getValue(key); found {
			var row logentry.RestoreFencesRow
			t.decodeRow(key, value, &row)
			t.fences, t.restoreBlocks = row.GetFences(), row.GetBlocks()
		}
		t.areFencesLoaded = true
	}
}

func (t *transaction) replaceFences(fences, blocks []*logentry.RestoreFence) {
	t.fences, t.restoreBlocks = fences, blocks
	if key := logentry.SingletonKey(logentry.KindRestoreFences); len(fences)+len(blocks) == 0 {
		t.deleteRow(key)
	} else {
		t.putRow(key, &logentry.RestoreFencesRow{Fences: fences, Blocks: blocks})
	}
}

// findFence returns the fence whose range holds the name, or nil.
func (t *transaction) findFence(name string) *logentry.RestoreFence {
	for _, fence := range t.getFences() {
		if getFenceRange(fence).Contains(name) {
			return fence
		}
	}
	return nil
}

// checkNotBlocked refuses a principal that a restore job blocks at name.
func (e *evaluator) checkNotBlocked(name string) error {
	return e.checkRangeNotBlocked(func(blocked NameRange) bool { return blocked.Contains(name) })
}

// checkRangeNotBlocked refuses a principal that a restore job blocks in a range that isAffected selects.
func (e *evaluator) checkRangeNotBlocked(isAffected func(blocked NameRange) bool) error {
	for _, fences := range [...][]*logentry.RestoreFence{e.getFences(), e.getBlocks()} {
		for _, fence := range fences {
			if slices.Contains(fence.GetBlockedPrincipals(), e.access.principalName) && isAffected(getFenceRange(fence)) {
				return apierror.New(reasonPermissionDenied, "principal=%q is blocked by restore job=%s", e.access.principalName, fence.GetJobId())
			}
		}
	}
	return nil
}

// writtenFields lists the fields of an account that one operation writes.
type writtenFields struct {
	scopes, disabled, document bool
	// disabledValue is the value that is written if disabled is set.
	disabledValue bool
}

// recordFencedWrite protects a write to a name from the open restore job that covers it, if any.
// previousUID is the name's UID before the write, or zero.
func (e *evaluator) recordFencedWrite(name string, previousUID uint64, fields writtenFields) {
	fence := e.findFence(name)
	if fence == nil {
		return
	}
	row := e.getFencedWrite(fence, name)
	if row == nil {
		row = &logentry.FencedWriteRow{PreviousUid: previousUID}
	} else if fields == (writtenFields{}) {
		return
	}
	if fields.scopes {
		row.UngrantedScopes = e.listUngrantedScopes(e.loadAccount(name).row.GetScopes(), row)
	}
	row.Scopes, row.Disabled, row.Document = row.GetScopes() || fields.scopes, row.GetDisabled() || fields.disabled, row.GetDocument() || fields.document
	if e.access.isOperator {
		row.ScopesByOperator, row.DisabledByOperator = row.GetScopesByOperator() || fields.scopes, row.GetDisabledByOperator() || fields.disabled
	}
	if fields.disabled {
		row.HasDisable = row.GetHasDisable() || fields.disabledValue
		row.EnabledByOperator = !fields.disabledValue && (e.access.isOperator || row.GetEnabledByOperator())
	}
	e.putRow(buildFencedAccountKey(fence, name), row)
}

// maxListedIssuances bounds the IDs of a logentry.FencedIssuanceRow, which each issuance rewrites.
const maxListedIssuances = 16

// recordFencedIssuance lets a job report the tokens of a UID that it removes. An issuance protects only its token:
// otherwise ordinary issuers would keep every damaged name from being restored.
func (t *transaction) recordFencedIssuance(record *tokenRecord) {
	fence := t.findFence(record.account)
	if fence == nil {
		return
	}
	key, row := buildFencedIssuanceKey(fence, record.account, record.uid), new(logentry.FencedIssuanceRow)
	t.getRow(key, row)
	if row.TokenCount++; len(row.GetTokenIds()) < maxListedIssuances {
		row.TokenIds = append(row.TokenIds, record.id[:])
	}
	t.putRow(key, row)
}

func buildFencedIssuanceKey(fence *logentry.RestoreFence, name string, uid uint64) []byte {
	return logentry.FencedWriteKey(fence.GetSequence(), logentry.OwnerKey(logentry.KindToken, name, uid))
}

// isCreatedAfterFence judges an imported token by its commit time, because all of them have validity.ImportedSequence. A shard's
// commit times increase strictly.
func (t *transaction) isCreatedAfterFence(fence *logentry.RestoreFence, row *logentry.TokenRow) bool {
	return row.GetCreatedSequence() > fence.GetSequence() || row.GetImported() && row.GetCreateTime() > t.getJob(fence.GetJobId()).GetFenceTime()
}

// recordFencedRotation lets the step that removes a token from before the fence find its last replacement. It returns the
// replacement's TokenRow.FencedOriginalId.
func (t *transaction) recordFencedRotation(old *tokenRecord, replacementID token.ID) []byte {
	fence := t.findFence(old.account)
	if fence == nil {
		return nil
	}
	originalID := old.id
	if t.isCreatedAfterFence(fence, old.row) {
		earlierID := t.getFencedRotation(fence, old, old.id).GetOriginalId()
		if len(earlierID) != token.IDSize {
			return nil
		}
		originalID = token.ID(earlierID)
	}
	t.putRow(buildFencedRotationKey(fence, old, originalID), &logentry.FencedRotationRow{ReplacementId: replacementID[:]})
	t.putRow(buildFencedRotationKey(fence, old, replacementID), &logentry.FencedRotationRow{OriginalId: originalID[:]})
	return originalID[:]
}

// getFencedRotation returns the row of an ID with the account and UID of owner. It is empty if there is none.
func (t *transaction) getFencedRotation(fence *logentry.RestoreFence, owner *tokenRecord, id token.ID) *logentry.FencedRotationRow {
	row := new(logentry.FencedRotationRow)
	t.getRow(buildFencedRotationKey(fence, owner, id), row)
	return row
}

func buildFencedRotationKey(fence *logentry.RestoreFence, owner *tokenRecord, id token.ID) []byte {
	return logentry.FencedWriteKey(fence.GetSequence(), logentry.TokenKey(logentry.KindTokenDocument, owner.account, owner.uid, id))
}

// getFencedWrite returns what was written to a name after the fence, or nil.
func (t *transaction) getFencedWrite(fence *logentry.RestoreFence, name string) *logentry.FencedWriteRow {
	row := new(logentry.FencedWriteRow)
	if !t.getRow(buildFencedAccountKey(fence, name), row) {
		return nil
	}
	return row
}

func buildFencedAccountKey(fence *logentry.RestoreFence, name string) []byte {
	return logentry.FencedWriteKey(fence.GetSequence(), logentry.NameKey(logentry.KindAccount, name))
}

// recordFencedDeletion keeps a restore from recreating a token. The other writes to a token need no
// record, because its row's revision shows them.
func (t *transaction) recordFencedDeletion(record *tokenRecord) {
	if fence := t.findFence(record.account); fence != nil {
		t.putValue(logentry.FencedWriteKey(fence.GetSequence(), record.buildKey(logentry.KindToken)), nil)
	}
}
