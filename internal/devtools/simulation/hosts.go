package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/simulation/sandbox"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

// The faults of this file move a store between machines, or replicas between stores.

const (
	firstHostFault      = "first-host"
	drainPowerLossFault = "drain-power-loss"
	// slowSnapshotFault, if it is named, also selects settings and data with which a snapshot outlasts the retained log.
	slowSnapshotFault = "slow-snapshot"
)

// spareStoreFaults need a zone with two stores.
var spareStoreFaults = []string{"drain", "rejoin", trustDuringMoveFault, firstHostFault, drainPowerLossFault, drainedMachinesFault}

// writeLargeDocuments makes a snapshot last seconds at the rate of slowSnapshotFault.
func writeLargeDocuments(ctx context.Context, profile client.Options) error {
	operator, err := client.New(profile)
	if err != nil {
		return err
	}
	for index := 0; index < 12 && err == nil; index++ {
		document := make([]byte, 64<<10)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(document) // It never fails.
		_, err = operator.Write(ctx, client.CreateAccount{Name: fmt.Sprint("documents/", index), Document: document})
	}
	return errors.Join(err, operator.Close())
}

// createSecondMachine returns a machine with a copy of the store's disk and configuration. No other fault affects it.
func (r *run) createSecondMachine(first *server) *server {
	name := fmt.Sprint(first.Name, "-", rand.Uint32())
	second := &server{Node: first.Node, Machine: sandbox.NewMachine(filepath.Join(r.options.Directory, name))}
	second.Disk.CopyFrom(first.Disk)
	second.configFile = filepath.Join(r.options.Directory, name, "node.toml")
	settings, err := config.LoadNode(r.directory.NodeConfigFile(first.Name))
	if err == nil {
		settings.DataDirectory, settings.RuntimeDirectory = second.Disk.DataDirectory, second.Disk.RuntimeDirectory
		settings.Advertise, settings.Listen = first.Listen, buildAddresses(second.Machine)
		err = config.Write(second.configFile, settings)
	}
	if err != nil {
		panic(err)
	}
	return second
}

// setRoutes makes the sources reach destination at the address of original, or original again if that is nil.
func setRoutes(sources []*server, original *server, destination *sandbox.Machine) {
	for _, source := range sources {
		source.SetRoute(original.Machine, destination)
		source.ResetConnections(100)
	}
}

// waitUntilAllVote reports whether every zone has verified voters within commandTimeout.
func (r *run) waitUntilAllVote() bool {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	return r.waitUntilVoting(ctx, zones, nil) == nil
}

// startOnSecondHost cuts a store off and starts it elsewhere. The first process, whose disk hangs, then reaches only an
// isolated zone. The two look like a majority.
func (r *run) startOnSecondHost(target *server) func() {
	first := pick(r.selectStores(target.Zone))
	// The second machine's links would bypass a partition.
	if !first.IsRunning() || slices.ContainsFunc(r.listServerLinks(first), (*sandbox.Link).IsCut) || !r.claimDiskLoss() {
		return doNothing
	}
	isolated := r.selectZone(pick(listOtherZones(first.Zone)))
	others := r.selectOthers(append([]*server{first}, isolated...))
	reachIsolated, reachOthers := cutLinks(listLinksBetween([]*server{first}, isolated)), cutLinks(listLinksBetween([]*server{first}, others))
	first.Disk.SyncLatency, first.isSuperseded = time.Hour, true
	second := r.createSecondMachine(first)
	setRoutes(slices.Concat(isolated, others), first, second.Machine)
	r.startServers(second)
	time.Sleep(outageTime)
	heal := cutLinks(listLinksBetween(isolated, append(others, second)))
	time.Sleep(outageTime)
	reachIsolated()
	setRoutes(isolated, first, nil)
	time.Sleep(outageTime)

	first.CutPower()
	second.CutPower()
	first.Disk.SyncLatency, first.isSuperseded = sandbox.DefaultSyncLatency, false
	first.Disk.CopyFrom(second.Disk)
	setRoutes(others, first, nil)
	return combine(heal, reachOthers, func() { r.startServers(first) })
}

// drainVoters drains the first shard's voter in each of the zones that has a second store. It returns as soon as they have
// deleted their replicas, or after twice commandTimeout. A repair cancels the drains.
func (r *run) drainVoters(zones []string) []*server {
	listDrained := func() (drained []*server) {
		for _, replica := range r.listReplicas()[1] {
			if slices.Contains(zones, replica.store.Zone) && slices.Contains(r.selectReplaceableStores(), replica.store) {
				drained = append(drained, replica.store)
			}
		}
		return drained
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*commandTimeout)
	defer cancel()
	drained := listDrained()
	for _, store := range drained {
		_ = r.runCommand(ctx, "cluster", "drain-node", store.Name, "--detach", "--endpoint", store.Listen.GRPCAddress) // Other faults may prevent it.
		r.repairs = append(r.repairs, func() { r.startDrainCommand(store, "--cancel") })
	}
	for ctx.Err() == nil && slices.ContainsFunc(listDrained(), func(store *server) bool { return slices.Contains(drained, store) }) {
		time.Sleep(pollInterval)
	}
	return drained
}

// returnToFirstHost moves a store to another host, where a new voter cannot reach it, and later back to the disk and the
// high-water mark of its first host.
func (r *run) returnToFirstHost(*server) func() {
	candidates := r.selectReplaceableStores()
	if len(candidates) == 0 || r.maxVotersPerZone > 1 || !r.claimDiskLoss() {
		return doNothing
	}
	zone, moved := pick(candidates).Zone, pick(filter(r.selectOthers(candidates), (*server).isStore))
	for _, drained := range r.drainVoters([]string{zone}) {
		r.startDrainCommand(drained, "--cancel")
	}
	replicas := slices.Concat(r.listReplicas()...)
	joining := filter(r.selectStores(zone), func(store *server) bool {
		return !slices.ContainsFunc(replicas, func(replica replicaStatus) bool { return replica.store == store })
	})
	heal := cutLinks(listLinksBetween([]*server{moved}, joining))
	moved.Kill()
	moveBack := combine(moved.Kill, moved.Disk.TakeSnapshot(), moved.Disk.DetachRuntimeDirectory(), heal)
	r.startServers(moved)
	if r.waitUntilAllVote() {
		if drained := r.drainVoters([]string{zone}); r.waitUntilAllVote() {
			restart := r.takeDown(drained, (*server).Kill)
			return combine(restart, r.hideWritesWith([]*server{moved}, append([]string{zone}, listOtherZones(zone, moved.Zone)...), moveBack))
		}
	}
	return heal
}

// bootReplacedMachine replaces a store's machine, and starts the old one again while the cluster must recover.
func (r *run) bootReplacedMachine(target *server) func() {
	replaced := pick(r.selectStores(target.Zone))
	if r.hasLostDisk {
		return doNothing
	}
	old := r.createSecondMachine(replaced)
	if r.eraseDisk(replaced)(); !r.hasErasedDisk {
		return doNothing
	}
	r.afterRepairs = append(r.afterRepairs, func() {
		if !r.waitForRecovery() {
			return
		}
		r.startServers(old)
		defer old.Kill()
		r.recordWait(history.AwaitRecovery, recoveryBound, func(ctx context.Context) error { return r.requireUnchangedStore(ctx, replaced) })
	})
	return doNothing
}

// requireUnchangedStore fails if the store has to be admitted again within outageTime.
func (r *run) requireUnchangedStore(ctx context.Context, store *server) error {
	for deadline := time.Now().Add(outageTime); time.Now().Before(deadline); time.Sleep(pollInterval) {
		status, _ := tessalyv1.NewClusterServiceClient(r.connections[store]).GetNodeStatus(ctx, new(tessalyv1.GetNodeStatusRequest))
		if problems := fmt.Sprint(status.GetProblems()); strings.Contains(problems, "data directory") && len(status.GetStore().GetReplicas()) > 0 {
			return fmt.Errorf("node=%s has been evicted: %s", store, problems)
		}
	}
	return nil
}

// cutPowerAfterDrains reboots every machine as soon as the old voters have deleted their replicas. The gateways are down,
// because a later write would store the commit index of the change.
func (r *run) cutPowerAfterDrains(*server) func() {
	if len(r.selectReplaceableStores()) == 0 || r.findLeader(0) == nil {
		return doNothing
	}
	r.takeDown(filter(r.servers, func(candidate *server) bool { return !candidate.isStore() }), (*server).Kill)
	// Slow copies let one change replace several voters.
	links := listLinksBetween(r.selectReplaceableStores(), r.servers)
	defer addLatency(links, 60*time.Millisecond)()
	r.drainVoters(zones)
	return r.reboot(r.servers)
}

// loseDrainedMachines reboots every machine as soon as the new voters of a drain have applied the change, and so before an idle
// entry stores its commit index. It reports whether they serve without the drained machines.
func (r *run) loseDrainedMachines() bool {
	if !r.restoreAllVoters() {
		return false
	}
	drained := filter(r.listVoters(), func(voter *server) bool { return len(r.selectStores(voter.Zone)) > 1 })
	r.takeDown(filter(r.servers, func(candidate *server) bool { return !candidate.isStore() }), (*server).Kill)
	// Slow copies let one change replace several voters.
	removeLatency := addLatency(listLinksBetween(r.selectReplaceableStores(), r.servers), 60*time.Millisecond)
	for _, store := range drained {
		r.startCommand("cluster", "drain-node", store.Name, "--detach", "--endpoint", store.Listen.GRPCAddress)
	}
	// The status does not show a joint configuration, but a leader that has applied one has logged its end.
	hasMoved := r.recordWait(history.AwaitRecovery, recoveryBound, func(ctx context.Context) error {
		return errors.Join(pollUntilSuccess(ctx, func() error { return r.requireVotersWithout(drained) }), r.waitUntilReplicated(ctx))
	})
	time.Sleep(pollInterval) // Each voter syncs its record of the change.
	r.reboot(r.servers)
	removeLatency()
	defer r.startServers(drained...)
	r.startServers(r.selectOthers(drained)...)
	return hasMoved && r.requireService()
}

// requireVotersWithout fails unless each group has a leader whose voters include no drained store.
func (r *run) requireVotersWithout(drained []*server) error {
	for group, replicas := range r.listReplicas() {
		if !slices.ContainsFunc(replicas, func(replica replicaStatus) bool {
			return replica.Leading && !slices.ContainsFunc(drained, func(store *server) bool { return slices.Contains(replica.Voters, store.Name) })
		}) {
			return fmt.Errorf("group=%d has replicas=%v, expected voters without %v", group, replicas, drained)
		}
	}
	return nil
}
