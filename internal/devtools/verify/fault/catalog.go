package fault

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// class limits how a fault is combined with others.
type class int

const (
	// classTransient faults combine freely.
	classTransient class = iota
	// classStateful faults change a disk or the membership. An episode has at most one, and starts healthy.
	classStateful
	// classExclusive faults are whole scenarios, and are combined with nothing.
	classExclusive
)

const (
	fullDisk = "full-disk"
	// drain and rejoin need a second store in the zone.
	drain  = "drain"
	rejoin = "rejoin"
	// olderMajority needs a shard's voters to be the cluster's only stores.
	olderMajority = "older-majority"
	// These lose a quorum of every shard, so they need the same.
	trustDisk         = "trust-disk"
	forceRecovery     = "force-recovery"
	forceWithoutVault = "force-without-vault"
)

type definition struct {
	name  string
	class class
	// needsRunningNodes marks a fault that is set by a call to the node.
	needsRunningNodes bool
	// needsMoreVoters marks a fault for clusters with more than one voter per zone.
	needsMoreVoters bool
	// inject fills in its injection as it proceeds, so that a partial fault is removed too.
	inject func(i *Injector, ctx context.Context, zone string, injected *injection) error
}

// getOrder puts the faults that need a running cluster before those that stop parts of it.
func (d definition) getOrder() int {
	switch {
	case d.class != classTransient:
		return 0
	case d.needsRunningNodes:
		return 1
	default:
		return 2
	}
}

var definitions = []definition{
	{name: "kill", inject: (*Injector).killNode},
	{name: "kill-all", inject: (*Injector).killAllNodes},
	{name: "restart", inject: (*Injector).stopNode},
	{name: "pause", inject: (*Injector).pauseNode},
	{name: "zone-loss", inject: (*Injector).killZone},
	{name: "partition", inject: (*Injector).isolateZone},
	{name: "one-way", inject: (*Injector).cutOneWay},
	{name: "partial-partition", inject: (*Injector).cutZonePair},
	{name: "delay", inject: (*Injector).delayZone},
	{name: "vault-outage", inject: (*Injector).interruptVault},
	{name: "clock", needsRunningNodes: true, inject: (*Injector).stepClock},
	{name: "slow-disk", needsRunningNodes: true, inject: (*Injector).slowDisk},
	{name: "reboot", class: classStateful, inject: (*Injector).rebootNodes},
	{name: "empty-disk", class: classStateful, inject: (*Injector).eraseDisk},
	{name: "older-disk", class: classStateful, inject: (*Injector).rollBackDisk},
	{name: "vault-empty-disk", class: classStateful, inject: (*Injector).eraseVaultDisk},
	{name: "replace-disks", class: classStateful, inject: (*Injector).replaceZoneDisks},
	{name: "wrong-clock-start", class: classStateful, inject: (*Injector).startWithWrongClock},
	{name: drain, class: classStateful, inject: (*Injector).drainStore},
	{name: rejoin, class: classStateful, inject: (*Injector).removeNode},
	{name: "set-voters", class: classStateful, needsMoreVoters: true, inject: (*Injector).changeVotersPerZone},
	{name: "two-machines", class: classExclusive, needsMoreVoters: true, inject: (*Injector).killTwoStores},
	{name: "zone-and-machine", class: classExclusive, needsMoreVoters: true, inject: (*Injector).killZoneAndStores},
	{name: "five-voters", class: classExclusive, needsMoreVoters: true, inject: (*Injector).rebootAfterDemotion},
	{name: "dead-machine", class: classExclusive, needsMoreVoters: true, inject: (*Injector).rebootAllButOneStore},
	{name: "zone-and-disk", class: classExclusive, needsMoreVoters: true, inject: (*Injector).rebootZoneBesideLostDisk},
	{name: olderMajority, class: classExclusive, inject: (*Injector).rollBackMajority},
	{name: trustDisk, class: classExclusive, inject: (*Injector).trustDisk},
	{name: forceRecovery, class: classExclusive, inject: (*Injector).forceRecovery},
	{name: forceWithoutVault, class: classExclusive, inject: (*Injector).forceRecovery},
	{name: "rebuild", class: classExclusive, inject: (*Injector).rebuildCluster},
	{name: fullDisk, class: classExclusive, inject: (*Injector).fillDisk},
}

func findDefinition(name string) definition {
	return definitions[slices.IndexFunc(definitions, func(candidate definition) bool { return candidate.name == name })]
}

// ListNames returns the name of every fault.
func ListNames() (names []string) {
	for _, fault := range definitions {
		names = append(names, fault.name)
	}
	return names
}

// describeUnmetRequirement returns "" if the fault suits the cluster.
func (d definition) describeUnmetRequirement(nodesPerZone, votersPerZone int) string {
	switch {
	case nodesPerZone <= 1 && (d.name == drain || d.name == rejoin):
		return "more than one node per zone"
	case nodesPerZone > votersPerZone && slices.Contains([]string{olderMajority, trustDisk, forceRecovery, forceWithoutVault}, d.name):
		return "every store to be a voter"
	case votersPerZone <= 1 && d.needsMoreVoters:
		return "more than one voter per zone"
	default:
		return ""
	}
}

// ParseNames expands a list of faults for a cluster with nodesPerZone stores and votersPerZone voters in each zone. "default"
// is every fault that suits the cluster and needs no privilege, "all" adds full-disk, and "none" is no fault.
func ParseNames(list []string, nodesPerZone, votersPerZone int) (names []string, err error) {
	for _, name := range list {
		switch {
		case name == "none":
		case name == "default" || name == "all":
			names = append(names, slices.DeleteFunc(ListNames(), func(candidate string) bool {
				return findDefinition(candidate).describeUnmetRequirement(nodesPerZone, votersPerZone) != "" || candidate == fullDisk && name == "default"
			})...)
		case slices.Contains(ListNames(), name):
			if requirement := findDefinition(name).describeUnmetRequirement(nodesPerZone, votersPerZone); requirement != "" {
				return nil, fmt.Errorf("fault=%s does not suit nodes_per_zone=%d voters_per_zone=%d: it needs %s", name, nodesPerZone, votersPerZone, requirement)
			}
			names = append(names, name)
		default:
			return nil, fmt.Errorf("fault=%q, expected default, all, none or one of %s", name, strings.Join(ListNames(), ", "))
		}
	}
	slices.Sort(names)
	if names = slices.Compact(names); slices.Contains(names, fullDisk) {
		err = probeMountPermission()
	}
	return names, err
}
