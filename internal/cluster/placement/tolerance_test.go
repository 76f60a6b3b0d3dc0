package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// buildClusterStatus returns a healthy cluster of one group, whose first voter leads, and its stores by name.
func buildClusterStatus(votersPerZone int) (*tessalyv1.ClusterStatus, map[string]*tessalyv1.StoreStatus) {
	status, stores := &tessalyv1.ClusterStatus{Metadata: new(tessalyv1.GroupStatus)}, map[string]*tessalyv1.StoreStatus{}
	for index, node := range buildNodes(votersPerZone, votersPerZone, votersPerZone) {
		replica := &tessalyv1.ReplicaStatus{Leading: index == 0, Term: 2, Verified: true, FirstIndex: 1900, LastIndex: 2000, CommitIndex: 2000}
		stores[node.Name] = &tessalyv1.StoreStatus{Replicas: []*tessalyv1.ReplicaStatus{replica}}
		status.Nodes = append(status.Nodes, &tessalyv1.NodeStatus{Name: node.Name, Zone: node.Zone, Store: stores[node.Name]})
		status.Metadata.Voters = append(status.Metadata.Voters, node.Name)
	}
	return status, stores
}

func TestFaultToleranceCountsOnlyConnectedVotersThatHaveCaughtUp(t *testing.T) {
	type storeMap = map[string]*tessalyv1.StoreStatus
	cutLinks := func(links map[string][]string) func(storeMap) {
		return func(stores storeMap) {
			for name, others := range links {
				stores[name].UnresponsiveStores = others
			}
		}
	}
	for name, test := range map[string]struct {
		votersPerZone int
		injectFault   func(storeMap)
		expected      *tessalyv1.FaultTolerance
	}{
		"three healthy voters":                    {1, func(storeMap) {}, &tessalyv1.FaultTolerance{StoreCount: 1, Zone: true, PowerLoss: true}},
		"needs a snapshot":                        {1, func(s storeMap) { s["c1"].Replicas[0].LastIndex = 1800 }, &tessalyv1.FaultTolerance{PowerLoss: true}},
		"lags by few entries":                     {1, func(s storeMap) { s["a1"].Replicas[0].LaggingStores = []string{"c1"} }, &tessalyv1.FaultTolerance{PowerLoss: true}},
		"cold-start wait":                         {1, func(s storeMap) { s["c1"].Replicas[0].InColdStartWait = true }, &tessalyv1.FaultTolerance{PowerLoss: true}},
		"vault outage":                            {1, func(s storeMap) { s["c1"].LacksVaultMajority = true }, &tessalyv1.FaultTolerance{StoreCount: 1, Zone: true}},
		"stalled disk":                            {1, func(s storeMap) { s["c1"].DiskStalled = true }, &tessalyv1.FaultTolerance{}},
		"link of two followers, in one direction": {1, cutLinks(map[string][]string{"b1": {"c1"}}), &tessalyv1.FaultTolerance{}},
		"one link of six voters":                  {2, cutLinks(map[string][]string{"a1": {"b1"}}), &tessalyv1.FaultTolerance{StoreCount: 1, PowerLoss: true}},
		"two zones of six voters":                 {2, cutLinks(map[string][]string{"a1": {"b1", "b2"}, "a2": {"b1", "b2"}}), &tessalyv1.FaultTolerance{}},
		"one link of nine voters":                 {3, cutLinks(map[string][]string{"a1": {"b1"}}), &tessalyv1.FaultTolerance{StoreCount: 3, Zone: true, PowerLoss: true}},
	} {
		status, stores := buildClusterStatus(test.votersPerZone)
		test.injectFault(stores)
		require.Equal(t, test.expected.String(), AssessFaultTolerance(status).String(), name)
	}
}
