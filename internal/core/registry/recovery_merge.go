package registry

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

// maxVaultCopies bounds the names in a recovery row.
const maxVaultCopies = 64

// MergeRevocations evaluates revocations of earlier epochs, from the vault copy copyName or, if that is empty, from a
// store's abandoned replica. It returns the resulting recovery row, and changes nothing if that has another epoch than
// the request. See MayCopyMerge for when a copy is heard.
func MergeRevocations(reader Reader, environment Environment, request *nodepb.MergeRevocationsRequest, copyName string) (Outcome, *logentry.RecoveryRow, error) {
	r := newRestorer(reader, environment)
	row := r.getRecovery()
	if row.GetEpoch() == 0 || row.GetEpoch() != request.GetEpoch() {
		return Outcome{NeedsNoEntry: true}, row, r.err
	}
	revocations, err := decodeLostRevocations(request.GetRevocations())
	if err != nil {
		return Outcome{}, nil, err
	}
	if !MayCopyMerge(row, copyName) {
		return Outcome{NeedsNoEntry: true}, row, r.requireNoneMissing(revocations, row, copyName)
	}
	if r.revokeWildcardMatches(NameRange{}) {
		return Outcome{Mutations: r.mutations, Operations: r.operations, NeedsRepeat: true}, row, r.err
	}
	previous := proto.CloneOf(row)
	r.recordCommittedEnds(row, request.GetCommittedEnds())
	for _, revocation := range revocations {
		// An earlier release may have started the epoch below the sequences of an abandoned one.
		if revocation.sequence = min(revocation.sequence, row.GetStartSequence()); r.applyLostRow(revocation) && !r.isDeletedIssuance(revocation) {
			row.Trusted = false
		}
	}
	if request.GetComplete() && copyName == "" {
		confirmVoter(row, request.GetStoreId(), request.GetReplicaEnd())
	} else if request.GetComplete() {
		if err := recordMergedCopy(row, copyName, request); err != nil {
			return Outcome{}, nil, err
		}
	}
	if !proto.Equal(row, previous) {
		r.putRow(logentry.SingletonKey(logentry.KindRecovery), row)
	}
	return Outcome{Mutations: r.mutations, Operations: r.operations, NeedsNoEntry: len(r.mutations) == 0}, row, r.err
}

// isDeletedIssuance reports whether a row of SendRevokedIssuances names a token that the shard has issued and deleted. Its ID is
// revoked only because its created sequence is unknown, which is no evidence of a lost write.
func (r *restorer) isDeletedIssuance(row lostRevocation) bool {
	return row.key.Kind == logentry.KindTokenMarker && r.getMarker(row.key.TokenID).GetAccount() != "" && r.getTokenRecord(row.key.TokenID) == nil
}

// requireNoneMissing fails if a copy that has been heard has a further revocation, as it does if an older copy of its disk
// has sent the report. The caller discards the mutations.
func (r *restorer) requireNoneMissing(revocations []lostRevocation, row *logentry.RecoveryRow, copyName string) error {
	for _, revocation := range revocations {
		// The bound of a revocation that a rollback has lost rises as later records are removed.
		isDecisive := revocation.key.Kind == logentry.KindTokenRevocation || findEarlierSource(row, revocation) != nil
		if isDecisive && r.applyLostRow(revocation) && r.err == nil {
			return newPreconditionError("epoch=%d lacks a revocation of copy=%s, which has already sent its report; see 'Contradicted history' in the runbook", row.GetEpoch(), copyName)
		}
	}
	return r.err
}

// MayCopyMerge reports whether the row's epoch still takes revocations from a copy. A copy is heard once, so that its key
// cannot revoke at any later time. A replacement's report does not count, because the former storage may return.
func MayCopyMerge(row *logentry.RecoveryRow, copyName string) bool {
	return !slices.Contains(row.GetMergedCopies(), copyName) || slices.Contains(row.GetReplacedCopies(), copyName)
}

// confirmVoter records whether a store's replica of an earlier epoch contradicts the disks that an operator has trusted.
func confirmVoter(row *logentry.RecoveryRow, storeID uint64, replica *logentry.HistoryEnd) {
	isAncestor := slices.ContainsFunc(ListRecoveries(row), func(recovery *logentry.RecoveryRow) bool { return recovery.GetEpoch() == replica.GetEpoch() })
	for _, recovery := range ListRecoveries(row) {
		switch sourceEpoch := recovery.GetSourceEnd().GetEpoch(); {
		case replica == nil || len(recovery.GetUnconfirmedVoters()) == 0 || replica.GetEpoch() < sourceEpoch || replica.GetEpoch() > sourceEpoch && isAncestor:
		case IncludesHistory(row, replica):
			recovery.UnconfirmedVoters = slices.DeleteFunc(recovery.GetUnconfirmedVoters(), func(voter uint64) bool { return voter == storeID })
		default:
			row.Trusted = false
		}
	}
	endConfirmedQuarantine(row)
}

func recordMergedCopy(row *logentry.RecoveryRow, copyName string, request *nodepb.MergeRevocationsRequest) error {
	vaultCopies := request.GetVaultCopies()
	row.VaultCopies = slices.Compact(slices.Sorted(slices.Values(slices.Concat(row.GetVaultCopies(), vaultCopies, []string{copyName}))))
	if count := len(row.GetVaultCopies()); count > maxVaultCopies {
		return newArgumentError("vault_copies: count=%d, expected at most %d", count, maxVaultCopies)
	}
	for _, name := range vaultCopies {
		if err := validateText("vault_copies", name, MaxPrincipalLength, labelAlphabet); err != nil {
			return err
		}
	}
	row.MergedCopies = slices.Compact(slices.Sorted(slices.Values(append(row.GetMergedCopies(), copyName))))
	if row.ReplacedCopies = slices.DeleteFunc(row.GetReplacedCopies(), func(name string) bool { return name == copyName }); request.GetHasReplacedStorage() {
		row.ReplacedCopies = slices.Sorted(slices.Values(append(row.GetReplacedCopies(), copyName)))
	}
	row.MayLackVaultRevocations = !HasVaultTakenPart(row) && !HasEveryCopyMerged(row)
	return nil
}
