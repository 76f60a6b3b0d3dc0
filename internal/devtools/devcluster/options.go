package devcluster

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/tessaly/registry/internal/cluster/placement"
	"github.com/tessaly/registry/internal/core/token"
)

const (
	// DefaultZoneRTT is a typical round trip between the zones of one cloud region.
	DefaultZoneRTT = 2 * time.Millisecond
	// DefaultShardCount divides evenly among one, two or four stores per zone.
	DefaultShardCount = 12
	// maxNodesPerZone bounds the proxy's listeners, whose number grows with the square of the nodes.
	maxNodesPerZone = 40
)

// Options describes a cluster for Up.
type Options struct {
	// Directory holds the cluster. It must be absent, empty, or hold a cluster already.
	Directory string
	// Binary is the tessaly executable. The default is the current one.
	Binary string
	// ConfigureWithBinary lets Binary create and configure the cluster, so that another version runs with its own
	// keys and defaults. The processes are then detached, and VaultConfigOverrides is not supported.
	ConfigureWithBinary bool
	// Detached lets the processes outlive the current process. Otherwise, on Linux, they die with it.
	Detached bool
	// Progress, unless nil, receives a line for each step.
	Progress io.Writer

	// The following are fixed when the cluster is created. Zero selects the default, or the value of
	// the existing cluster.

	// NodesPerZone counts the nodes that are both gateway and store. The default is VotersPerZone.
	NodesPerZone int
	// VotersPerZone is the cluster's first value of that setting. The default is 1.
	VotersPerZone int
	// GatewaysPerZone counts additional nodes that are only gateways.
	GatewaysPerZone int
	ShardCount      int
	// DisableVault omits the vault node of each zone.
	DisableVault bool

	// The following apply until the cluster is shut down.

	// ZoneRTT is the round trip that is added between zones. Zero adds none; see DefaultZoneRTT.
	ZoneRTT time.Duration
	// EnableLeases sets lease.enabled on every gateway and store.
	EnableLeases bool
	// ConfigOverrides sets keys in the configuration of every gateway and store. A key is a dotted
	// TOML path, such as "section.key".
	ConfigOverrides map[string]any
	// VaultConfigOverrides does the same for vault nodes.
	VaultConfigOverrides map[string]any
	// Environment lists NAME=VALUE pairs to add to each node's environment, such as GOMAXPROCS,
	// which defaults to the node's share of the cores.
	Environment []string
}

// CountNodesPerZone returns NodesPerZone or its default.
func (o *Options) CountNodesPerZone() int { return cmp.Or(o.NodesPerZone, o.VotersPerZone, 1) }

func (o *Options) validate() error {
	switch {
	case o.Directory == "":
		return fmt.Errorf("%w: directory is empty", ErrInvalidArgument)
	case o.ConfigureWithBinary && len(o.VaultConfigOverrides) > 0:
		return fmt.Errorf("%w: vault_config_overrides cannot be passed to binary=%s", ErrInvalidArgument, o.Binary)
	case o.NodesPerZone < 0 || o.NodesPerZone > maxNodesPerZone:
		return fmt.Errorf("%w: nodes_per_zone=%d, expected 1 to %d", ErrInvalidArgument, o.NodesPerZone, maxNodesPerZone)
	case o.VotersPerZone < 0 || o.VotersPerZone > placement.MaxVotersPerZone:
		return fmt.Errorf("%w: %w", ErrInvalidArgument, placement.ValidateVotersPerZone(o.VotersPerZone))
	case o.VotersPerZone > o.CountNodesPerZone():
		return fmt.Errorf("%w: nodes_per_zone=%d, expected at least voters_per_zone=%d", ErrInvalidArgument, o.NodesPerZone, o.VotersPerZone)
	case o.GatewaysPerZone < 0 || o.GatewaysPerZone > maxNodesPerZone:
		return fmt.Errorf("%w: gateways_per_zone=%d, expected 0 to %d", ErrInvalidArgument, o.GatewaysPerZone, maxNodesPerZone)
	case o.ShardCount < 0 || o.ShardCount > token.MaxShardCount:
		return fmt.Errorf("%w: shards=%d, expected 1 to %d", ErrInvalidArgument, o.ShardCount, token.MaxShardCount)
	case o.ZoneRTT < 0 || o.ZoneRTT > MaxDelay:
		return fmt.Errorf("%w: zone_rtt=%s, expected 0 to %s", ErrInvalidArgument, o.ZoneRTT, MaxDelay)
	}
	return nil
}

// checkCompatibility refuses options that contradict what was fixed when the cluster was created.
func (o *Options) checkCompatibility(c *Cluster) error {
	storeCount := len(c.ListNodes(RoleStore))
	for _, parameter := range []struct {
		name              string
		requested, actual int
	}{
		{"nodes_per_zone", o.NodesPerZone, storeCount / len(Zones)},
		{"gateways_per_zone", o.GatewaysPerZone, (len(c.ListNodes(RoleGateway)) - storeCount) / len(Zones)},
		{"shards", o.ShardCount, c.Manifest().ShardCount},
	} {
		if parameter.requested != 0 && parameter.requested != parameter.actual {
			return fmt.Errorf("%w: %s=%d, but the cluster in directory=%s was created with %d",
				ErrInvalidArgument, parameter.name, parameter.requested, c.directory, parameter.actual)
		}
	}
	if o.DisableVault && len(c.ListNodes(RoleVault)) > 0 {
		return fmt.Errorf("%w: the cluster in directory=%s was created with a vault", ErrInvalidArgument, c.directory)
	}
	return nil
}

// planNodes returns the nodes of a new cluster, without addresses.
func (c *Cluster) planNodes(options *Options) []Node {
	var nodes []Node
	addNode := func(name, zone string, roles ...Role) {
		directory := c.getNodeDirectory(name)
		nodes = append(nodes, Node{
			Name: name, Zone: zone, Roles: roles,
			DataDirectory: filepath.Join(directory, "data"), LogFile: filepath.Join(directory, logFileName),
		})
	}
	for _, zone := range Zones {
		letter := strings.TrimPrefix(zone, "zone-")
		for index := range options.CountNodesPerZone() {
			addNode(fmt.Sprintf("%s%d", letter, index+1), zone, RoleGateway, RoleStore)
		}
		for index := range options.GatewaysPerZone {
			addNode(fmt.Sprintf("gateway-%s%d", letter, index+1), zone, RoleGateway)
		}
		if !options.DisableVault {
			addNode("vault-"+letter, zone, RoleVault)
		}
	}
	return nodes
}

func (o *Options) reportProgress(format string, arguments ...any) {
	if o.Progress != nil {
		fmt.Fprintf(o.Progress, format+"\n", arguments...)
	}
}
