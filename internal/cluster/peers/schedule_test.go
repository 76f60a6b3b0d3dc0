package peers

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/nodepb"
)

func TestProbeSchedule(t *testing.T) {
	current := &nodepb.Topology{
		Nodes:  []*nodepb.Node{{Name: "own", StoreId: 1}, {Name: "fellow", StoreId: 2}, {Name: "other", StoreId: 3}, {Name: "gateway"}},
		Shards: []*nodepb.GroupPlacement{{StoreIds: []uint64{1, 2}}, {StoreIds: []uint64{2, 3}}},
	}
	large := proto.CloneOf(current)
	for len(large.Nodes) < 100 {
		large.Nodes = append(large.Nodes, &nodepb.Node{Name: fmt.Sprint("gateway", len(large.Nodes))})
	}
	for name, test := range map[string]struct {
		schedule *schedule
		peer     string
		expected time.Duration
	}{
		"small cluster":                  {planSchedule(current, "own", 100), "other", minProbeInterval},
		"small cluster before bootstrap": {planSchedule(nil, "own", 1), "other", minBootstrapProbeInterval},
		"large cluster before bootstrap": {planSchedule(nil, "own", 100), "other", 3 * time.Second},
		"large cluster, no shared group": {planSchedule(large, "own", 3), "other", 3 * time.Second},
		"large cluster, shared group":    {planSchedule(large, "own", 3), "fellow", minProbeInterval},
		"a gateway has no fellows":       {planSchedule(large, "gateway", 3), "fellow", 3 * time.Second},
	} {
		require.Equal(t, test.expected, test.schedule.getInterval(test.peer), name)
	}
}
