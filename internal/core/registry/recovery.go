package registry

import (
	"github.com/tessaly/registry/internal/core/logentry"
)

// GetQuarantinedThrough returns the highest created sequence of a token that Decide must refuse, or zero if the
// shard has had no recovery or an operator has accepted its loss.
func GetQuarantinedThrough(recovery *logentry.RecoveryRow) uint64 {
	if recovery.GetAcceptedBy() != "" {
		return 0
	}
	return recovery.GetStartSequence()
}

// InheritQuarantine widens the interval of a new recovery by that of the previous one, unless that was accepted.
func InheritQuarantine(next, previous *logentry.RecoveryRow) {
	if GetQuarantinedThrough(previous) != 0 {
		next.MissingSince = min(next.GetMissingSince(), previous.GetMissingSince())
		next.MayLackVaultRevocations = next.GetMayLackVaultRevocations() || previous.GetMayLackVaultRevocations()
	}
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

// AcceptLoss ends the quarantine of the given epoch in the name of a non-empty principal, and returns the resulting
// row. The outcome is empty if the shard is in another epoch, whose interval the principal has not seen, or is not
// quarantined. It is also empty if the shard may lack the vault's revocations, unless withoutVault is set.
func AcceptLoss(reader Reader, epoch uint64, principal string, withoutVault bool) (Outcome, *logentry.RecoveryRow, error) {
	t := transaction{reader: reader}
	row := t.getRecovery()
	if row.GetEpoch() != epoch || GetQuarantinedThrough(row) == 0 || row.GetMayLackVaultRevocations() && !withoutVault {
		return Outcome{}, row, t.err
	}
	row.AcceptedBy = principal
	t.putRow(logentry.SingletonKey(logentry.KindRecovery), row)
	operations := []*logentry.OperationRecord{{Type: logentry.OperationType_OPERATION_TYPE_ACCEPT_LOSS, MutationCount: 1}}
	return Outcome{Mutations: t.mutations, Operations: operations}, row, t.err
}
