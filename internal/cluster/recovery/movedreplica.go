package recovery

import (
	"context"
	"fmt"

	"github.com/tessaly/registry/internal/cluster/placement"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store"
)

// CheckReplicaRedundant is the hook of the same name in placement.Options. It asks the reachable ones of storeIDs in turn.
func (m *Manager) CheckReplicaRedundant(ctx context.Context, group uint32, storeIDs []uint64) error {
	return m.options.Store.CheckReplicaRedundant(group-store.GetGroup(0), func(own *nodepb.ComparedReplica) (comparison *nodepb.ReplicaComparison, err error) {
		names := placement.NameStores(m.options.Topology, storeIDs)
		err = fmt.Errorf("none of the stores %v is reachable", names)
		for _, name := range names {
			if m.options.Monitor.GetPeer(name).Report == nil {
				continue
			}
			if comparison, err = m.compareReplica(ctx, name, own); err == nil {
				break
			}
		}
		return comparison, err
	})
}

func (m *Manager) compareReplica(ctx context.Context, name string, own *nodepb.ComparedReplica) (*nodepb.ReplicaComparison, error) {
	client, err := m.dialPeer(name)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*peerTimeout)
	defer cancel()
	response, err := client.CompareHistory(ctx, &nodepb.CompareHistoryRequest{Replica: own})
	return response.GetReplica(), err
}
