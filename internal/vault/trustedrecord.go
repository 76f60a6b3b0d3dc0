package vault

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history"
)

// trustedRecord is an account or a token with every archived write, except those of a suspect principal.
type trustedRecord struct {
	// skipReason is skipCreatedInInterval, skipDeleted or empty.
	skipReason string
	// sequences holds the first write and every later one that is not suspect, in ascending order.
	sequences []uint64
	// isStored reports whether the record exists with the suspect writes too.
	isStored bool
}

// applyVersion adds the next version of the record's row, in which isStored says whether it holds this record. It reports
// whether that is a write whose fields count.
func (r *trustedRecord) applyVersion(version *history.Version, isStored, isSuspect bool) bool {
	wasStored := r.isStored
	switch r.isStored = isStored; {
	case len(r.sequences) == 0:
		if isStored {
			r.sequences = append(r.sequences, version.Sequence)
		}
		if isStored && isSuspect {
			r.skipReason = skipCreatedInInterval
		}
	case isSuspect || r.skipReason == skipCreatedInInterval:
	case isStored:
		r.skipReason, r.sequences = "", append(r.sequences, version.Sequence)
		return true
	// The sweep only follows a token's expiry or its account's deletion, which are judged by themselves.
	case wasStored && version.Operation != logentry.OperationType_OPERATION_TYPE_SWEEP:
		r.skipReason = skipDeleted
	}
	return false
}

// findDocument returns the newest of a document's versions that a trusted write stored, or nil.
func (r *trustedRecord) findDocument(versions []*history.Version) *history.Version {
	for index, version := range versions {
		_, isTrusted := slices.BinarySearch(r.sequences, version.Sequence)
		isRepeated := version.FromImage && index+1 < len(versions) && version.GetDigest() == versions[index+1].GetDigest()
		if version.Sequence <= r.sequences[0] || isTrusted && !isRepeated {
			return version
		}
	}
	return nil
}

// trustedAccount is one UID of a name.
type trustedAccount struct {
	trustedRecord
	// row is the first version until applyUpdates has run, and lastRow the newest.
	row, lastRow *logentry.AccountRow
	// successor is the account that a trusted write created together with its deletion of this one, or nil.
	successor *trustedAccount
	updates   []accountUpdate
}

// accountUpdate is a trusted write, with the row before and after it.
type accountUpdate struct {
	version       *history.Version
	before, after *logentry.AccountRow
}

// applyUpdates gives row its trusted scopes and disabled flag. documents holds the versions of the account's document.
func (a *trustedAccount) applyUpdates(documents []*history.Version) {
	hasDocument := map[uint64]bool{}
	for _, document := range documents {
		hasDocument[document.Sequence] = true
	}
	for _, update := range a.updates {
		setsAccess := update.version.Operation == logentry.OperationType_OPERATION_TYPE_UPDATE_ACCOUNT && !hasDocument[update.version.Sequence]
		a.applyFields(update.before, update.after, setsAccess)
	}
}

// applyFields takes from a trusted write only what it changed, because its row also repeats the suspect's earlier changes.
// A field that the write may have set to its previous value counts as far as it withdraws access.
func (a *trustedAccount) applyFields(before, after *logentry.AccountRow, setsAccess bool) {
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

// replayAccounts returns the accounts that a name has had, oldest first. versions are newest first.
func replayAccounts(versions []*history.Version, isSuspect func(*history.Version) bool) ([]*trustedAccount, error) {
	var accounts []*trustedAccount
	var current *trustedAccount
	byUID := map[uint64]*trustedAccount{}
	for _, version := range slices.Backward(versions) {
		row := new(logentry.AccountRow)
		if err := row.UnmarshalVT(version.Value); err != nil {
			return nil, fmt.Errorf("decode account=%q: %w", version.Name, err)
		}
		previous, isReplaced := current, current != nil && current.isStored && row.GetUid() != current.row.GetUid()
		if current != nil && (version.Deleted || row.GetUid() != current.row.GetUid()) {
			current.applyVersion(version, false, isSuspect(version))
		}
		if version.Deleted {
			continue
		}
		if current = byUID[row.GetUid()]; current == nil {
			current = &trustedAccount{row: proto.CloneOf(row)}
			accounts, byUID[row.GetUid()] = append(accounts, current), current
		}
		if current.applyVersion(version, true, isSuspect(version)) {
			current.updates = append(current.updates, accountUpdate{version, current.lastRow, row})
		}
		if current.lastRow = row; isReplaced && previous.skipReason == skipDeleted {
			previous.successor = current
		}
	}
	return accounts, nil
}

// selectRevokedAccount returns the last account from before a revocation, or nil. One that only the suspect has deleted precedes
// those that it created, and one that a restore has brought back precedes all.
func selectRevokedAccount(accounts []*trustedAccount, revocation *history.Version) (selected *trustedAccount) {
	for _, account := range accounts {
		isSelectedLive := selected != nil && selected.isStored && selected.skipReason == ""
		if account.sequences[0] <= revocation.Sequence && !isSelectedLive &&
			(selected == nil || selected.skipReason != "" || account.skipReason != skipCreatedInInterval) {
			selected = account
		}
	}
	return selected
}
