package revocations

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history"
)

// versionScan yields the versions of one row, oldest first. A row can have more than fit in memory.
type versionScan = iter.Seq2[*history.Version, error]

// trustedRecord is an account or a token with every archived write, except those of a suspect principal.
type trustedRecord struct {
	// skipReason is skipCreatedInInterval, skipDeleted or reviewReason.
	skipReason string
	// reviewReason is skipUnknownWriter, skipLostWrite or empty. A later write does not clear it, because it may keep some fields.
	reviewReason string
	// writtenRevision is that of the newest trusted write other than the first and those of restores.
	writtenRevision uint64
	// firstSequence is that of the first write, or zero before it.
	firstSequence uint64
	// document is the newest version that a trusted write stored, or nil. Only applyWithDocument sets it.
	document *history.Version
	// isStored reports whether the record exists with the suspect writes and the rollbacks too.
	isStored bool
}

// applyVersion adds the next version of the record's row, in which isStored says whether it holds this record. It reports
// whether that is a write whose fields count.
func (r *trustedRecord) applyVersion(version *history.Version, revision uint64, isStored bool, origin versionOrigin) bool {
	isUpdate := version.Operation == logentry.OperationType_OPERATION_TYPE_UPDATE_ACCOUNT || version.Operation == logentry.OperationType_OPERATION_TYPE_UPDATE_TOKEN
	if r.firstSequence == 0 && origin == originSuspect && isUpdate {
		origin = originUnknown // The record's creation lies in a gap.
	}
	if isStored && origin == originUnknown {
		r.reviewReason = skipUnknownWriter
	} else if isStored && origin == originRollback && revision < r.writtenRevision {
		// A restore after the recovery has nothing to revert, so the history cannot show that the lost write is unwanted.
		r.reviewReason = cmp.Or(r.reviewReason, skipLostWrite)
	}
	r.skipReason = cmp.Or(r.skipReason, r.reviewReason)
	wasStored := r.isStored
	switch r.isStored = isStored; {
	case r.firstSequence == 0:
		if isStored {
			r.firstSequence = version.Sequence
		}
		if isStored && origin == originSuspect {
			r.skipReason = skipCreatedInInterval
		}
	case origin == originSuspect || origin == originRollback || r.skipReason == skipCreatedInInterval:
	case isStored:
		if r.skipReason = r.reviewReason; version.Operation != logentry.OperationType_OPERATION_TYPE_RESTORE {
			r.writtenRevision = revision
		}
		return true
	// The sweep only follows a token's expiry or its account's deletion, which are judged by themselves.
	case wasStored && version.Operation != logentry.OperationType_OPERATION_TYPE_SWEEP:
		r.skipReason = skipDeleted
	}
	return false
}

// maxBufferedDocuments is the number of versions up to which a documentCursor needs no coroutine, whose new stack costs as much as
// the scan.
const maxBufferedDocuments = 32

// documentCursor reads the versions of a document in step with those of its record. The caller must call stop.
type documentCursor struct {
	versions      versionScan
	pull          func() (*history.Version, error, bool)
	stopPull      func()
	current, next *history.Version
	isStarted     bool
	err           error
}

func (c *documentCursor) start() {
	var buffered []*history.Version
	for version, err := range c.versions {
		if buffered = append(buffered, version); err != nil || len(buffered) > maxBufferedDocuments {
			c.pull, c.stopPull = iter.Pull2(c.versions)
			return
		}
	}
	c.pull = func() (version *history.Version, _ error, hasMore bool) {
		if hasMore = len(buffered) > 0; hasMore {
			version, buffered = buffered[0], buffered[1:]
		}
		return version, nil, hasMore
	}
}

func (c *documentCursor) stop() {
	if c.stopPull != nil {
		c.stopPull()
	}
}

// advanceTo returns the newest version at or before sequence, or nil. The scan starts with the first call, so
// it includes every entry that the record's scan does.
func (c *documentCursor) advanceTo(sequence uint64) *history.Version {
	if !c.isStarted {
		c.start()
	}
	for !c.isStarted || c.next != nil && c.next.Sequence <= sequence {
		c.current, c.isStarted = c.next, true
		c.next, c.err, _ = c.pull()
	}
	return c.current
}

// applyWithDocument is applyVersion that also updates document, and reports whether the write stored one.
func (r *trustedRecord) applyWithDocument(
	version *history.Version, revision uint64, isStored bool, origin versionOrigin, documents *documentCursor,
) (isTrusted, hasDocument bool) {
	document := documents.advanceTo(version.Sequence)
	isTrusted, hasDocument = r.applyVersion(version, revision, isStored, origin), document != nil && document.Sequence == version.Sequence
	if isTrusted && hasDocument || version.Sequence == r.firstSequence {
		r.document = document
	}
	return isTrusted, hasDocument
}

// replayToken applies a token's versions.
func replayToken(versions, documentVersions versionScan, classifyVersion originClassifier) (*trustedRecord, error) {
	record, documents := new(trustedRecord), &documentCursor{versions: documentVersions}
	defer documents.stop()
	for version, err := range versions {
		if err != nil {
			return nil, err
		}
		var row logentry.TokenRow
		if err := row.UnmarshalVT(version.Value); err != nil {
			return nil, fmt.Errorf("decode token: key=%x: %w", version.Key, err)
		}
		origin, err := classifyVersion(version)
		if err != nil {
			return nil, err
		}
		record.applyWithDocument(version, row.GetRevision(), !version.Deleted, origin, documents)
	}
	return record, documents.err
}

// trustedAccount is one UID of a name.
type trustedAccount struct {
	trustedRecord
	uid uint64
	// lastSequence is that of the newest version that holds this account.
	lastSequence uint64
	// successor is the account that a trusted write created together with its deletion of this one, or nil.
	successor *trustedAccount
}

// trustedFields is the content of a trustedAccount.
type trustedFields struct {
	trustedRecord
	// row has the trusted scopes and disabled flag, and lastRow is the newest version.
	row, lastRow *logentry.AccountRow
}

// replayFields reads the versions of the account's name again, through lastSequence.
func (a *trustedAccount) replayFields(versions, documentVersions versionScan, classifyVersion originClassifier) (*trustedFields, error) {
	fields, documents := new(trustedFields), &documentCursor{versions: documentVersions}
	defer documents.stop()
	err := visitAccountRows(versions, classifyVersion, func(version *history.Version, row *logentry.AccountRow, origin versionOrigin) {
		if version.Sequence > a.lastSequence {
			return
		}
		isStored := !version.Deleted && row.GetUid() == a.uid
		if isTrusted, hasDocument := fields.applyWithDocument(version, row.GetRevision(), isStored, origin, documents); isTrusted {
			fields.applyFields(fields.lastRow, row, version.Operation == logentry.OperationType_OPERATION_TYPE_UPDATE_ACCOUNT && !hasDocument)
		} else if isStored && fields.row == nil {
			fields.row = proto.CloneOf(row)
		}
		if isStored {
			fields.lastRow = row
		}
	})
	return fields, cmp.Or(err, documents.err)
}

func visitAccountRows(versions versionScan, classifyVersion originClassifier, visit func(*history.Version, *logentry.AccountRow, versionOrigin)) error {
	for version, err := range versions {
		if err != nil {
			return err
		}
		row := new(logentry.AccountRow)
		if err := row.UnmarshalVT(version.Value); err != nil {
			return fmt.Errorf("decode account=%q: %w", version.Name, err)
		}
		origin, err := classifyVersion(version)
		if err != nil {
			return err
		}
		visit(version, row, origin)
	}
	return nil
}

// applyFields takes from a trusted write only what it changed, because its row also repeats the suspect's earlier changes.
// A field that the write may have set to its previous value counts as far as it withdraws access.
func (a *trustedFields) applyFields(before, after *logentry.AccountRow, setsAccess bool) {
	hasNewScopes, hasNewFlag := !slices.Equal(after.GetScopes(), before.GetScopes()), after.GetDisabled() != before.GetDisabled()
	isRedundant := setsAccess && !hasNewScopes && !hasNewFlag
	if hasNewScopes || isRedundant {
		a.row.Scopes = slices.DeleteFunc(slices.Clone(after.GetScopes()), func(scope string) bool {
			return slices.Contains(before.GetScopes(), scope) && !slices.Contains(a.row.GetScopes(), scope)
		})
	}
	if hasNewFlag || isRedundant && after.GetDisabled() {
		a.row.Disabled = after.GetDisabled()
	}
}

// replayAccounts returns the accounts that a name has had, oldest first.
func replayAccounts(versions versionScan, classifyVersion originClassifier) (accounts []*trustedAccount, err error) {
	var current *trustedAccount
	byUID := map[uint64]*trustedAccount{}
	err = visitAccountRows(versions, classifyVersion, func(version *history.Version, row *logentry.AccountRow, origin versionOrigin) {
		previous, isReplaced := current, current != nil && current.isStored && row.GetUid() != current.uid
		if current != nil && (version.Deleted || row.GetUid() != current.uid) {
			current.applyVersion(version, 0, false, origin)
		}
		if version.Deleted {
			return
		}
		if current = byUID[row.GetUid()]; current == nil {
			current = &trustedAccount{uid: row.GetUid()}
			accounts, byUID[row.GetUid()] = append(accounts, current), current
		}
		current.applyVersion(version, row.GetRevision(), true, origin)
		if current.lastSequence = version.Sequence; isReplaced && previous.skipReason == skipDeleted {
			previous.successor = current
		}
	})
	return accounts, err
}

// selectRevokedAccount returns the last account from before a revocation, or nil. One that only the suspect has deleted precedes
// those that it created, and one that a restore or a recovery has brought back precedes all.
func selectRevokedAccount(accounts []*trustedAccount, revocation *history.Version) (selected *trustedAccount) {
	for _, account := range accounts {
		isSelectedLive := selected != nil && selected.isStored && selected.skipReason != skipCreatedInInterval
		if account.firstSequence <= revocation.Sequence && !isSelectedLive &&
			(selected == nil || selected.skipReason != selected.reviewReason || account.skipReason != skipCreatedInInterval) {
			selected = account
		}
	}
	return selected
}
