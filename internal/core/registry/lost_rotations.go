package registry

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/core/validity"
	"github.com/tessaly/registry/internal/nodepb"
)

// A rotation is atomic, so an abandoned replica that sends its revocation sends the replacement too. A vault copy cannot: its
// key could then create a token with the scopes of any other. See journal/bug-rejected-rotation-revoked-its-token.md.

// ListLostRotations returns the rotations of an abandoned replica that one of the row's recoveries may have lost. After several
// rotations in a row, each token has the last as its replacement. It omits those whose replacement is revoked or deleted.
func ListLostRotations(abandoned Reader, row *logentry.RecoveryRow) (rotations []*nodepb.LostRotation, err error) {
	f := rotationFinder{transaction: transaction{reader: abandoned}, recovery: row, unpaired: map[string]map[uint64][]*tokenRecord{}}
	var rotatedIDs []token.ID
	replacements := map[token.ID]*tokenRecord{}
	f.scanRows(logentry.SingletonKey(logentry.KindTokenRevocation), logentry.SingletonKey(logentry.KindTokenRevocation+1), func(key, value []byte) bool {
		var revocation logentry.RevocationRow
		if f.decodeRow(key, value, &revocation) && mayAnyHaveLost(row, revocation.GetSequence()) {
			id := f.parseKey(key).TokenID
			if replacement := f.takeReplacement(id, revocation.GetSequence()); replacement != nil {
				rotatedIDs, replacements[id] = append(rotatedIDs, id), replacement
			}
		}
		return f.err == nil
	})
	for _, id := range rotatedIDs {
		last := replacements[id]
		for replacements[last.id] != nil {
			last = replacements[last.id]
		}
		if !f.isIDRevoked(last.id) {
			rotations = append(rotations, &nodepb.LostRotation{
				TokenId: id.String(), NewTokenId: last.id.String(), CreatedSequence: last.row.GetCreatedSequence(), CreateTime: last.row.GetCreateTime(),
			})
		}
	}
	return rotations, f.err
}

// rotationFinder recognizes a rotation by its rows: one entry has revoked a token, and given its account an equal one.
type rotationFinder struct {
	transaction
	recovery *logentry.RecoveryRow
	// unpaired holds the tokens that may be lost and are no replacement yet, by owner key and created sequence.
	unpaired map[string]map[uint64][]*tokenRecord
}

// takeReplacement returns nil if the entry at sequence has not replaced the token.
func (f *rotationFinder) takeReplacement(id token.ID, sequence uint64) *tokenRecord {
	old := f.getTokenRecord(id)
	if old == nil || old.row.GetCreatedSequence() >= sequence {
		return nil
	}
	owner := string(logentry.OwnerKey(logentry.KindToken, old.account, old.uid))
	if f.unpaired[owner] == nil {
		f.unpaired[owner] = map[uint64][]*tokenRecord{}
		f.scanAccountTokens(old.account, old.uid, func(record *tokenRecord) bool {
			if created := record.row.GetCreatedSequence(); mayAnyHaveLost(f.recovery, created) {
				f.unpaired[owner][created] = append(f.unpaired[owner][created], record)
			}
			return true
		})
	}
	candidates := f.unpaired[owner][sequence]
	index := slices.IndexFunc(candidates, func(candidate *tokenRecord) bool { return f.isCopyOf(candidate, old) })
	if index < 0 {
		return nil
	}
	replacement := candidates[index]
	f.unpaired[owner][sequence] = slices.Delete(candidates, index, index+1)
	return replacement
}

// isCopyOf ignores a document that has been updated since.
func (f *rotationFinder) isCopyOf(candidate, old *tokenRecord) bool {
	document, _ := f.getValue(candidate.buildKey(logentry.KindTokenDocument))
	document = bytes.Clone(document)
	oldDocument, _ := f.getValue(old.buildKey(logentry.KindTokenDocument))
	return slices.Equal(candidate.row.GetScopes(), old.row.GetScopes()) && slices.Equal(candidate.row.GetAudiences(), old.row.GetAudiences()) &&
		candidate.row.GetRevocationsPerMinute() == old.row.GetRevocationsPerMinute() && candidate.row.GetWriteBytesPerMinute() == old.row.GetWriteBytesPerMinute() &&
		(candidate.row.GetRevision() != candidate.row.GetCreatedSequence() || bytes.Equal(document, oldDocument))
}

// reapplyRotation does nothing unless the shard has the token, no write has revoked or deleted it, no restore covers the rotation,
// and the replacement is unknown. That keeps its sequence, so every later revocation of a name covers it. It reports whether
// it has applied the rotation. The old token's revocation also arrives as a row of its own.
func (r *restorer) reapplyRotation(rotation *nodepb.LostRotation, recovery *logentry.RecoveryRow) (bool, error) {
	oldID, oldErr := ParseTokenID("token_id", rotation.GetTokenId())
	id, err := ParseTokenID("new_token_id", rotation.GetNewTokenId())
	if err := cmp.Or(oldErr, err); err != nil {
		return false, err
	}
	old := r.getTokenRecord(oldID)
	if old == nil || id.Slot() != oldID.Slot() || id.Expiry() <= r.getWatermark() || r.getMarker(id) != nil || r.isDigestRevoked(id, old.account) {
		return false, nil
	}
	// The token may have expired since its rotation. A disable applies to the replacement too, and can be undone.
	facts := r.collectTokenFacts(r.collectOwnerFacts(old.account, old.uid, r.getAccountRow(old.account)), old)
	if facts.Account.Disabled = false; validity.FindInvalidReason(facts, 0) != tessalyv1.InvalidReason_INVALID_REASON_UNSPECIFIED {
		return false, nil
	}
	firstMutation, row := len(r.mutations), old.row
	row.Imported, row.CreatedSequence = false, min(rotation.GetCreatedSequence(), recovery.GetStartSequence())
	row.Revision, row.CreateTime = r.Sequence, rotation.GetCreateTime()
	if r.isRemovedByRestore(old.account, row) {
		return false, nil
	}
	r.putRow(logentry.IDKey(logentry.KindTokenRevocation, oldID), &logentry.RevocationRow{Sequence: row.GetCreatedSequence(), Reapplied: true})
	replacement := &tokenRecord{id: id, account: old.account, uid: old.uid}
	r.putRow(replacement.buildKey(logentry.KindToken), row)
	r.putRow(logentry.IDKey(logentry.KindTokenMarker, id), &logentry.TokenMarkerRow{Account: old.account, AccountUid: old.uid})
	if document, _ := r.getValue(old.buildKey(logentry.KindTokenDocument)); len(document) > 0 {
		r.putValue(replacement.buildKey(logentry.KindTokenDocument), document)
	}
	r.recordOperation(old.account, firstMutation)
	return true, nil
}

// isRemovedByRestore reports whether an open or finished job would remove the account's token, had the shard not lost it.
func (r *restorer) isRemovedByRestore(account string, row *logentry.TokenRow) (isRemoved bool) {
	coversToken := func(job *logentry.RestoreJobRow) bool {
		names, err := ResolveKeyRange(job.GetSpecification().GetRange())
		return err == nil && names.Contains(account) && isWriteRevertedBy(job, row.GetCreatedSequence(), row.GetCreateTime())
	}
	// The scan may omit a job that has just been opened.
	if fence := r.findFence(account); fence != nil && coversToken(r.getJob(fence.GetJobId())) {
		return true
	}
	r.scanRows(logentry.SingletonKey(logentry.KindRestoreJob), logentry.SingletonKey(logentry.KindRestoreJob+1), func(key, value []byte) bool {
		job := new(logentry.RestoreJobRow)
		isRemoved = r.decodeRow(key, value, job) && coversToken(job)
		return !isRemoved
	})
	return isRemoved
}

// isWriteRevertedBy reports whether a write lies between the target time and the fence of a job that is not cancelled.
func isWriteRevertedBy(job *logentry.RestoreJobRow, sequence uint64, commitTime int64) bool {
	return job.GetState() != tessalyv1.RestoreState_RESTORE_STATE_CANCELLED && sequence < job.GetFenceSequence() &&
		job.GetSpecification().GetTargetTime().AsTime().Before(time.Unix(0, commitTime))
}

// mayRevertLostWrites reports whether isRemovedByRestore still needs the job. An abandoned replica can return at any time.
func (t *transaction) mayRevertLostWrites(job *logentry.RestoreJobRow) bool {
	return slices.ContainsFunc(ListRecoveries(t.getRecovery()), func(recovery *logentry.RecoveryRow) bool {
		return isWriteRevertedBy(job, recovery.GetStartSequence(), max(recovery.GetMissingUntil(), recovery.GetStartTime()))
	})
}

// repeatLostRotation answers the rotation of a token whose revocation a recent recovery had lost. That may be this request's
// first attempt, whose stored result is lost too, so a rejection could be wrong. isAnswered is false for any other token.
func (e *evaluator) repeatLostRotation(old *tokenRecord, newIDText string) (committed effect, isAnswered bool, err error) {
	var revocation logentry.RevocationRow
	e.getRow(logentry.IDKey(logentry.KindTokenRevocation, old.id), &revocation)
	if !revocation.GetReapplied() || e.CommitTime > e.getRecovery().GetMissingUntil()+int64(RequestRetention) {
		return effect{}, false, nil
	}
	id, err := ParseTokenID("new_token_id", newIDText)
	if err != nil {
		return effect{}, true, err
	}
	replacement := e.getTokenRecord(id)
	if replacement == nil || replacement.uid != old.uid || replacement.row.GetCreatedSequence() != revocation.GetSequence() {
		return effect{}, true, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
			"token_id=%s is revoked by a write that a recovery had lost, which may be an earlier attempt of this rotation; issue a new token", old.id)
	}
	replacement.row.Revision = e.Sequence
	e.putRow(replacement.buildKey(logentry.KindToken), replacement.row).ValidityUnchanged = true
	return effect{operationType: logentry.OperationType_OPERATION_TYPE_ROTATE_TOKEN, name: old.account, uid: old.uid, hasRevision: true}, true, nil
}
