package gateway

import (
	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/topology"
)

// buildGateway returns a gateway with one shard, which does not run.
func buildGateway() *Gateway {
	clocks := new(clock.Clock)
	g := New(Options{Clock: clocks, MajorityTime: clock.NewMajority(clocks), Topology: topology.NewCache()})
	g.shards.Store(&[]*shard{newShard(0, &g.prober)})
	return g
}
