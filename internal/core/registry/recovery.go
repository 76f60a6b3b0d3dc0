package registry

import (
	"cmp"
	"slices"
	"strings"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
)

// maxEarlierRecoveries bounds logentry.RecoveryRow.EarlierRecoveries.
const maxEarlierRecoveries = 16

// GetQuarantinedThrough returns the highest created sequence of a record that validity.Decide must refuse, or zero if the
// shard has had no recovery or its quarantine has ended.
func GetQuarantinedThrough(recovery *logentry.RecoveryRow) uint64 {
	if recovery.GetAcceptedBy() != "" {
		return 0
	}
	return recovery.GetStartSequence()
}

// InheritRecovery completes the row of a new recovery with that of its source, which may be empty and of which it takes
// ownership. A quarantine that has not ended widens the new one.
func InheritRecovery(next, previous *logentry.RecoveryRow) {
	isQuarantined := GetQuarantinedThrough(previous) != 0
	if isQuarantined {
		next.MissingSince = min(next.GetMissingSince(), previous.GetMissingSince())
		next.MayLackVaultRevocations = next.GetMayLackVaultRevocations() || previous.GetMayLackVaultRevocations()
		next.VaultTookPart, next.Trusted = next.GetVaultTookPart() && HasVaultTakenPart(previous), next.GetTrusted() && previous.GetTrusted()
	}
	earlier := ListRecoveries(previous)
	droppedCount := max(len(earlier)-maxEarlierRecoveries, 0)
	for index, row := range earlier {
		if row.EarlierRecoveries, row.VaultCopies, row.MergedCopies, row.ReplacedCopies = nil, nil, nil, nil; !isQuarantined {
			row.UnconfirmedVoters = nil
		} else if index < droppedCount && len(row.GetUnconfirmedVoters()) > 0 {
			next.Trusted = false
		}
	}
	next.EarlierRecoveries = earlier[droppedCount:]
	endConfirmedQuarantine(next)
}

// ListRecoveries returns the row's earlier recoveries and the row itself, oldest first, or nil for an empty row.
func ListRecoveries(row *logentry.RecoveryRow) []*logentry.RecoveryRow {
	if row.GetEpoch() == 0 {
		return nil
	}
	return append(slices.Clip(row.GetEarlierRecoveries()), row)
}

// ListUnconfirmedVoters returns the stores that must show that they have no further writes for a trusted quarantine to end.
func ListUnconfirmedVoters(row *logentry.RecoveryRow) (storeIDs []uint64) {
	for _, recovery := range ListRecoveries(row) {
		storeIDs = append(storeIDs, recovery.GetUnconfirmedVoters()...)
	}
	return storeIDs
}

func endConfirmedQuarantine(row *logentry.RecoveryRow) {
	if row.GetTrusted() && len(ListUnconfirmedVoters(row)) == 0 {
		row.AcceptedBy = cmp.Or(row.GetAcceptedBy(), row.GetStartedBy())
	}
}

// IncludesHistory reports whether the shard is known to have every committed entry of a replica of an earlier epoch.
func IncludesHistory(row *logentry.RecoveryRow, replica *logentry.HistoryEnd) bool {
	return slices.ContainsFunc(ListRecoveries(row), func(recovery *logentry.RecoveryRow) bool {
		source := recovery.GetSourceEnd()
		if source == nil || source.GetEpoch() != replica.GetEpoch() {
			return false
		}
		// Raft's order of logs holds only within one history.
		if source.GetDivergedSequence() != 0 {
			return slices.Equal(replica.GetPosition().GetHash(), source.GetPosition().GetHash())
		}
		if replica.GetLastTerm() == 0 || source.GetLastTerm() == 0 {
			return replica.GetPosition().GetCommitTime() <= source.GetCommittedTime()
		}
		// A newer Raft log may add only entries without writes.
		return cmp.Or(cmp.Compare(replica.GetLastTerm(), source.GetLastTerm()), cmp.Compare(replica.GetLastIndex(), source.GetLastIndex())) <= 0 ||
			slices.Equal(replica.GetPosition().GetHash(), source.GetPosition().GetHash())
	})
}

// HasVaultTakenPart is the row's VaultTookPart, which an earlier release shows only through its source.
func HasVaultTakenPart(row *logentry.RecoveryRow) bool {
	return row.GetVaultTookPart() || row.GetSourceEnd() == nil && strings.HasPrefix(row.GetSource(), "vault:") && !row.GetMayLackVaultRevocations()
}

// ListPendingCopies returns those of copies that have not sent their revocations in the row's epoch.
func ListPendingCopies(row *logentry.RecoveryRow, copies []string) []string {
	return slices.DeleteFunc(slices.Clone(copies), func(name string) bool { return slices.Contains(row.GetMergedCopies(), name) })
}

// HasEveryCopyMerged reports whether the row's epoch has the revocations of the whole vault.
func HasEveryCopyMerged(row *logentry.RecoveryRow) bool {
	return len(row.GetMergedCopies()) > 0 && len(ListPendingCopies(row, row.GetVaultCopies())) == 0
}

// getRecovery returns an empty row if the shard has had no recovery.
func (t *transaction) getRecovery() *logentry.RecoveryRow {
	row := new(logentry.RecoveryRow)
	t.getRow(logentry.SingletonKey(logentry.KindRecovery), row)
	return row
}

// ReadRecovery returns the shard's latest recovery, or an empty row.
func ReadRecovery(reader Reader) (*logentry.RecoveryRow, error) {
	t := transaction{reader: reader}
	row := t.getRecovery()
	return row, t.err
}

// Acceptance is an operator's request to end a quarantine, with what the leader knows of the vault.
type Acceptance struct {
	Epoch      uint64
	CommitTime int64
	// Principal is not empty.
	Principal                         string
	WithoutVault, AllowsMissingCopies bool

	ExpectsVault    bool
	ReachableCopies []string
	// SilentCopies are the reachable ones whose node for this shard is not.
	SilentCopies []string
	// IsReachabilityKnown is false if the leader's store has not run for long enough to hear from every reachable copy.
	IsReachabilityKnown bool
}

// checkCopies fails while a copy has not sent its revocations. Each copy pulls from the stores by itself, so an approval by
// the others says nothing about an unreachable one. Only the operator may go on without it.
func (a *Acceptance) checkCopies(row *logentry.RecoveryRow) error {
	hasVault := a.ExpectsVault || len(a.ReachableCopies) > 0 || row.GetMayLackVaultRevocations() || HasVaultTakenPart(row)
	reachable := slices.DeleteFunc(ListPendingCopies(row, a.ReachableCopies), func(name string) bool { return slices.Contains(a.SilentCopies, name) })
	switch {
	case a.WithoutVault || !hasVault || len(reachable) == 0 && HasEveryCopyMerged(row):
		return nil
	case len(reachable) > 0:
		return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
			"vault copies %v have not sent their revocations yet; a copy of an earlier release must be upgraded first", reachable)
	case !HasVaultTakenPart(row) && len(row.GetMergedCopies()) == 0:
		return newPreconditionError("it may lack revocations that the vault has, and no copy has sent them; start the vault, or set without_vault if it cannot return")
	case !a.AllowsMissingCopies && len(row.GetMergedCopies()) == 0:
		return newPreconditionError("it may lack revocations that the vault has, and no copy has sent them; start the vault, or set allow_missing_copies")
	case !a.AllowsMissingCopies:
		return newPreconditionError("it may lack revocations that vault copies %v have; start them, or set allow_missing_copies", ListPendingCopies(row, row.GetVaultCopies()))
	case !a.IsReachabilityKnown:
		return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "the leader has just started, and may not have heard from every vault copy yet")
	default:
		return nil
	}
}

// AcceptLoss ends the quarantine of an epoch, and returns the resulting row. The outcome is empty if the shard is in
// another epoch, whose interval the principal has not seen, or is not quarantined.
func AcceptLoss(reader Reader, acceptance Acceptance) (Outcome, *logentry.RecoveryRow, error) {
	t := transaction{reader: reader}
	row := t.getRecovery()
	if row.GetEpoch() != acceptance.Epoch || GetQuarantinedThrough(row) == 0 {
		return Outcome{}, row, t.err
	}
	if err := cmp.Or(t.err, acceptance.checkCopies(row)); err != nil {
		return Outcome{}, nil, err
	}
	row.AcceptedBy, row.AcceptTime = acceptance.Principal, acceptance.CommitTime
	t.putRow(logentry.SingletonKey(logentry.KindRecovery), row)
	operations := []*logentry.OperationRecord{{Type: logentry.OperationType_OPERATION_TYPE_ACCEPT_LOSS, MutationCount: 1}}
	return Outcome{Mutations: t.mutations, Operations: operations}, row, t.err
}
