package simulation

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/simulation/sandbox"
	"github.com/tessaly/registry/internal/devtools/verify/history"
	"github.com/tessaly/registry/internal/node"
	"github.com/tessaly/registry/internal/provision"
)

// gracefulStopTimeout is the time between SIGTERM and SIGKILL.
const gracefulStopTimeout = 3 * time.Second

var zones = []string{"a", "b", "c"}

// server is one machine of the cluster.
type server struct {
	*sandbox.Machine
	config.Node
	// requestStop is SIGTERM for the current process, and exited is closed when that process has returned.
	requestStop context.CancelFunc
	exited      chan struct{}
	// isSuperseded lets the current process exit, because its store has started on another machine.
	isSuperseded bool
	// restartsIfSuperseded lets the store restart once, as under a supervisor, after a peer has named a later incarnation.
	restartsIfSuperseded bool
	// hasLoggedNoSeal is set when a witness limit prevents a seal.
	hasLoggedNoSeal bool
	// configFile is set for the second machine of a node.
	configFile string
}

func (s *server) isStore() bool   { return s.HasRole(config.RoleStore) }
func (s *server) isGateway() bool { return s.HasRole(config.RoleGateway) }
func (s *server) String() string  { return s.Name }

// createServers chooses the layout and the settings of the cluster, and writes its certificates and configurations.
func (r *run) createServers() error {
	both, store, gateway := []string{config.RoleGateway, config.RoleStore}, []string{config.RoleStore}, []string{config.RoleGateway}
	template := chooseSettings()
	if slices.Contains(r.options.Faults, slowSnapshotFault) {
		template.Raft.RetainedLogSize, template.Raft.SnapshotRate, template.Store.FlushInterval.Duration = 64*config.KiB, 64*config.KiB, time.Second
	}
	if r.hasSlowElections {
		template.Raft.ElectionTimeout.Duration = slowElectionTimeout
	}
	addServer := func(zone string, roles []string) {
		added := &server{Node: template}
		added.Name, added.Zone, added.Roles = fmt.Sprint(zone, len(r.selectZone(zone))+1), zone, roles
		added.Machine = sandbox.NewMachine(filepath.Join(r.options.Directory, added.Name))
		added.DataDirectory, added.RuntimeDirectory = added.Disk.DataDirectory, added.Disk.RuntimeDirectory
		added.Listen = buildAddresses(added.Machine)
		r.servers = append(r.servers, added)
	}
	drainsTwoZones := slices.Contains(r.options.Faults, drainPowerLossFault) || slices.Contains(r.options.Faults, drainedMachinesFault)
	for _, zone := range zones {
		// Only a gateway without a store outlives the history that an older disk replaces.
		if hasChance(60) && !slices.Contains(r.options.Faults, trustDiskFault) && !drainsTwoZones {
			addServer(zone, both)
		} else {
			addServer(zone, store)
			addServer(zone, gateway)
		}
		for range r.maxVotersPerZone - 1 {
			addServer(zone, store)
		}
	}
	if hasChance(30) || slices.ContainsFunc(r.options.Faults, func(name string) bool { return slices.Contains(spareStoreFaults, name) }) {
		spareZones := shuffle(zones)
		addServer(spareZones[0], store)
		if drainsTwoZones || len(r.options.Faults) == 0 && hasChance(30) {
			addServer(spareZones[1], store)
		}
	}

	zoneLatency := pick([]time.Duration{200 * time.Microsecond, time.Millisecond, time.Millisecond, 3 * time.Millisecond})
	var nodes []config.Node
	for _, source := range r.servers {
		nodes = append(nodes, source.Node)
		for _, destination := range r.servers {
			if source.Zone != destination.Zone {
				source.GetLink(destination.Machine).Latency = zoneLatency
			}
		}
		r.logger.Info("created a server", "node", source.Name, "roles", source.Roles, "address", source.Address)
	}
	r.logger.Info("chose the settings", "zone_latency", zoneLatency, "leases", template.Lease.Enabled, "raft", template.Raft,
		"flush_interval", template.Store.FlushInterval, "replace_store_after", template.Placement.ReplaceStoreAfter)
	_, err := provision.InitializeCluster(r.directory, provision.Cluster{Nodes: nodes})
	return err
}

func buildAddresses(machine *sandbox.Machine) config.Addresses {
	host := machine.Address.String()
	return config.Addresses{NodeAddress: host + ":7402", GRPCAddress: host + ":7400", HTTPAddress: host + ":7401"}
}

// chooseSettings returns the defaults, but with sizes at which a short run truncates logs and sends snapshots.
func chooseSettings() config.Node {
	settings := config.DefaultNode()
	settings.Testing.FaultInjection = true
	// The machines share the kernel of the simulation, but not its clocks.
	settings.Gateway.TrustSameHostCallers = true
	settings.Raft.SegmentSize = 64 * config.KiB
	if hasChance(50) {
		settings.Raft.RetainedLogSize = pick([]config.ByteSize{64 * config.KiB, 512 * config.KiB})
	}
	settings.Store.BlockCacheSize, settings.Store.MemtableSize = 4*config.MiB, 256*config.KiB
	settings.Store.FlushInterval.Duration = pick([]time.Duration{time.Second, 3 * time.Second, 30 * time.Second})
	settings.Placement.ReplaceStoreAfter.Duration = pick([]time.Duration{time.Second, 5 * time.Minute})
	settings.Lease.Enabled = !hasChance(40)
	return settings
}

// startServers starts a process on each of the servers that has none. A process that exits unasked fails the run.
func (r *run) startServers(servers ...*server) {
	for _, started := range servers {
		if started.HasProcess() {
			continue
		}
		ctx, requestStop := context.WithCancel(context.Background())
		exited := make(chan struct{})
		started.requestStop, started.exited = requestStop, exited
		started.Start(func() {
			defer close(exited)
			configuration, err := config.LoadNode(cmp.Or(started.configFile, r.directory.NodeConfigFile(started.Name)))
			if err == nil {
				err = node.Run(ctx, configuration, slog.New(sealLogHandler{r.logger.Handler(), started}))
			}
			if ctx.Err() == nil && started.restartsIfSuperseded && !started.isSuperseded && strings.Contains(fmt.Sprint(err), "newer than this process") {
				started.restartsIfSuperseded = false
				err = node.Run(ctx, configuration, slog.New(sealLogHandler{r.logger.Handler(), started}))
			}
			if ctx.Err() == nil && !started.isSuperseded {
				now := r.getTrueTime()
				r.exits = append(r.exits, &history.Event{
					Kind: history.InspectNode, Node: started.Name, Start: now, End: now, Outcome: history.Rejected, Detail: fmt.Sprint("exited: ", err),
				})
			}
		})
	}
}

func (s *server) stop() { s.stopWithin(gracefulStopTimeout) }

// stopWithin sends SIGTERM, and SIGKILL if the process does not exit.
func (s *server) stopWithin(timeout time.Duration) {
	if s.IsRunning() {
		s.requestStop()
		select {
		case <-s.exited:
		case <-time.After(timeout):
		}
	}
	s.Kill()
}

func listOtherZones(excluded ...string) []string {
	return filter(zones, func(zone string) bool { return !slices.Contains(excluded, zone) })
}

func (r *run) selectZone(zone string) []*server {
	return filter(r.servers, func(candidate *server) bool { return candidate.Zone == zone })
}

func (r *run) selectStores(zone string) []*server {
	return filter(r.selectZone(zone), (*server).isStore)
}

func (r *run) selectOthers(excluded []*server) []*server {
	return filter(r.servers, func(candidate *server) bool { return !slices.Contains(excluded, candidate) })
}

func listNames(servers []*server) (names []string) {
	for _, named := range servers {
		names = append(names, named.Name)
	}
	return names
}

// The sandbox seeds the global source of math/rand.

func hasChance(percent int) bool { return rand.IntN(100) < percent }

func pick[Element any](elements []Element) Element { return elements[rand.IntN(len(elements))] }

func shuffle[Element any](elements []Element) []Element {
	shuffled := slices.Clone(elements)
	rand.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	return shuffled
}

func filter[Element any](elements []Element, isKept func(Element) bool) []Element {
	return slices.DeleteFunc(slices.Clone(elements), func(element Element) bool { return !isKept(element) })
}

func drawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + rand.N(maximum-minimum)
}
