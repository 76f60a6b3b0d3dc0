package registry

import (
	"encoding/binary"
	"slices"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
)

// A job has steps only for what changed before its fence, so no step may ever see a later write. Such a write is therefore
// pending until a step resolves it, and the end of the job reports the remaining ones as kept. Their count has a row of its own, so
// that end reads at most MaxReportEntries of them. See journal/bug-kept-writes-without-a-step.md.

// pendingWriteFormatLevel is the level from which every leader resolves pending writes.
const pendingWriteFormatLevel = 6

// buildPendingCountKey returns the key of the count, which is also the prefix of the pending writes' keys.
func buildPendingCountKey(fence *logentry.RestoreFence) []byte {
	return logentry.FencedWriteKey(fence.GetSequence(), logentry.SingletonKey(logentry.KindRestoreFences))
}

// buildPendingWriteKey takes an empty tokenID for a write to the account itself.
func buildPendingWriteKey(fence *logentry.RestoreFence, name, tokenID, field string) []byte {
	return append(buildPendingCountKey(fence), name+"\x00"+tokenID+"\x00"+field...)
}

func (t *transaction) getPendingCount(fence *logentry.RestoreFence) uint64 {
	value, _ := t.getValue(buildPendingCountKey(fence))
	count, _ := binary.Uvarint(value)
	return count
}

// addPendingWrite counts each field once.
func (t *transaction) addPendingWrite(fence *logentry.RestoreFence, name, tokenID, field string) {
	key := buildPendingWriteKey(fence, name, tokenID, field)
	if _, found := t.getValue(key); found {
		return
	}
	// A count shows that the level was reached.
	count := t.getPendingCount(fence)
	if count == 0 {
		if level, _ := t.getValue(logentry.SingletonKey(logentry.KindFormatLevel)); logentry.DecodeFormatLevel(level) < pendingWriteFormatLevel {
			return
		}
	}
	t.putRow(key, &tessalyv1.KeptWrite{Account: name, TokenId: tokenID, Field: field})
	t.putValue(buildPendingCountKey(fence), binary.AppendUvarint(nil, count+1))
}

func (t *transaction) removePendingWrites(fence *logentry.RestoreFence, name, tokenID string, fields ...string) {
	for _, field := range fields {
		key := buildPendingWriteKey(fence, name, tokenID, field)
		if _, found := t.getValue(key); found {
			t.deleteRow(key)
			t.putValue(buildPendingCountKey(fence), binary.AppendUvarint(nil, t.getPendingCount(fence)-1))
		}
	}
}

// addPendingAccountWrites ignores an account that was created after the fence.
func (t *transaction) addPendingAccountWrites(name string, row *logentry.AccountRow, changed writtenFields) {
	fence := t.findFence(name)
	if fence == nil || row.GetCreatedSequence() > fence.GetSequence() {
		return
	}
	if changed.scopes {
		t.addPendingWrite(fence, name, "", keptScopes)
	}
	if changed.disabled {
		t.addPendingWrite(fence, name, "", keptDisabled)
	}
	if changed.document {
		t.addPendingWrite(fence, name, "", keptDocument)
	}
}

// addPendingAccountDeletion replaces the pending writes to the account's fields.
func (t *transaction) addPendingAccountDeletion(name string, row *logentry.AccountRow) {
	if fence := t.findFence(name); fence != nil && row.GetCreatedSequence() <= fence.GetSequence() {
		t.removePendingWrites(fence, name, "", keptScopes, keptDisabled, keptDocument)
		t.addPendingWrite(fence, name, "", keptDeletion)
	}
}

// addPendingTokenWrite takes keptDocument or keptDeletion, and ignores a token that was created after the fence.
func (t *transaction) addPendingTokenWrite(record *tokenRecord, field string) {
	fence := t.findFence(record.account)
	if fence == nil || t.isCreatedAfterFence(fence, record.row) {
		return
	}
	if field == keptDeletion {
		t.removePendingWrites(fence, record.account, record.id.String(), keptDocument)
	}
	t.addPendingWrite(fence, record.account, record.id.String(), field)
}

// resolvePendingWrites removes those of the current account that a step has reported, or that make no difference from the target time.
func (a *stepApplier) resolvePendingWrites(tokenID string, fields ...string) {
	if a.hasPendingWrites {
		a.removePendingWrites(a.fence, a.name, tokenID, fields...)
	}
}

// reportPendingWrites adds the pending writes to the report of a job that ends. It lists no field twice.
func (r *restorer) reportPendingWrites(job *logentry.RestoreJobRow, fence *logentry.RestoreFence) {
	count := r.getPendingCount(fence)
	if count == 0 {
		return
	}
	report, prefix := getReport(job), buildPendingCountKey(fence)
	reported := report.GetKeptWrites()
	r.scanRows(append(slices.Clone(prefix), 0), logentry.PrefixEnd(prefix), func(key, _ []byte) bool {
		// The scan can have rows that a proposed entry deletes.
		if write := new(tessalyv1.KeptWrite); r.getRow(key, write) {
			if slices.ContainsFunc(reported, func(other *tessalyv1.KeptWrite) bool {
				return other.GetAccount() == write.GetAccount() && other.GetTokenId() == write.GetTokenId() && other.GetField() == write.GetField()
			}) {
				count--
			} else {
				report.KeptWrites = appendEntries(report.GetKeptWrites(), write)
			}
		}
		return len(report.GetKeptWrites()) < MaxReportEntries
	})
	report.KeptWriteCount += count
}
