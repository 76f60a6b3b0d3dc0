package recovery

import (
	"slices"

	"github.com/tessaly/registry/internal/cluster/placement"
	"github.com/tessaly/registry/internal/core/apierror"
)

// requireWitnesses refuses a new epoch of the groups if the seal of one of their replicas names a store that has not answered.
// That store would not learn of the epoch, and could still confirm the seal.
func (m *Manager) requireWitnesses(answers inventory, groups []uint32) error {
	var absentIDs []uint64
	for _, answer := range answers {
		for _, group := range groups {
			if storeID := answer.Replicas[group].GetSealWitnessId(); storeID != 0 && answers.findStore(storeID) == nil && !slices.Contains(absentIDs, storeID) {
				absentIDs = append(absentIDs, storeID)
			}
		}
	}
	if len(absentIDs) == 0 {
		return nil
	}
	return apierror.New(reasonPrecondition, "the unreachable stores %v hold seals, with which a copy of a disk could resume the abandoned history; "+
		"reconnect them, or make sure that their processes have ended and set witness_stopped (--witness-stopped)", placement.NameStores(m.options.Topology, absentIDs))
}
