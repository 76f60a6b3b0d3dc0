package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tessaly/registry/internal/devtools/devcluster"
)

const (
	// partitionDuration outlasts a lease, so that the refusal of checks with a send time is observed.
	partitionDuration = 1500 * time.Millisecond
	// longOutage outlasts the 30 s after which the vault must report a gap.
	longOutage = 35 * time.Second
)

// clockSteps range from just over the tolerated skew to well over a lease, a stale read's bound and the vault's deadline.
var clockSteps = []time.Duration{150 * time.Millisecond, 600 * time.Millisecond, 3 * time.Second, 40 * time.Second}

// pickStore chooses a store of zone as the target of a fault.
func (i *Injector) pickStore(zone string, injected *injection) string {
	injected.Target, injected.zones = pick(i, i.listNodes(devcluster.RoleStore, zone)), []string{zone}
	return injected.Target
}

// isRunning reports whether no earlier fault of the episode has stopped or paused the node.
func (i *Injector) isRunning(name string) bool {
	node, err := i.Cluster.GetNode(name)
	return err == nil && node.PID != 0 && !node.Paused
}

// killNodes inspects the nodes first, because a kill would hide an earlier crash.
func (i *Injector) killNodes(names ...string) error {
	return errors.Join(i.InspectNodes(), i.Cluster.KillNodes(names...))
}

func (i *Injector) pauseNodes(names ...string) (err error) {
	for _, name := range names {
		if i.isRunning(name) {
			err = errors.Join(err, i.Cluster.PauseNode(name))
		}
	}
	return err
}

func (i *Injector) killNode(_ context.Context, zone string, injected *injection) error {
	return i.killNodes(i.pickStore(zone, injected))
}

func (i *Injector) stopNode(_ context.Context, zone string, injected *injection) error {
	if name := i.pickStore(zone, injected); i.isRunning(name) {
		return i.Cluster.StopNodes(name)
	}
	return nil
}

func (i *Injector) pauseNode(_ context.Context, zone string, injected *injection) error {
	return i.pauseNodes(i.pickStore(zone, injected))
}

func (i *Injector) killAllNodes(_ context.Context, _ string, injected *injection) error {
	injected.zones = devcluster.Zones
	return i.killNodes(devcluster.ListNames(i.Cluster.Manifest().Nodes)...)
}

func (i *Injector) killZone(_ context.Context, zone string, injected *injection) error {
	injected.Target, injected.zones = zone, []string{zone}
	return i.killNodes(slices.Concat(i.listNodes(devcluster.RoleGateway, zone), i.listNodes(devcluster.RoleVault, zone))...)
}

// isolateZone cuts off a zone or one of its nodes.
func (i *Injector) isolateZone(_ context.Context, zone string, injected *injection) error {
	injected.Minority, injected.duration = []string{i.pickStore(zone, injected)}, partitionDuration
	if i.hasChance(60) {
		injected.Target, injected.Minority = zone, i.listNodes(devcluster.RoleGateway, zone)
	}
	return i.Cluster.Isolate(injected.Target)
}

// cutOneWay withholds what a zone sends, or what it receives. Either way it completes no quorum round.
func (i *Injector) cutOneWay(_ context.Context, zone string, injected *injection) (err error) {
	isOutbound := i.hasChance(50)
	injected.Target, injected.zones = map[bool]string{true: "from ", false: "to "}[isOutbound]+zone, []string{zone}
	injected.Minority, injected.duration = i.listNodes(devcluster.RoleGateway, zone), partitionDuration
	for _, other := range listOtherZones(zone) {
		if isOutbound {
			err = errors.Join(err, i.Cluster.CutOneWay(zone, other))
		} else {
			err = errors.Join(err, i.Cluster.CutOneWay(other, zone))
		}
	}
	return err
}

// cutZonePair cuts one or both directions between two zones. The third zone reaches both, and must keep serving.
func (i *Injector) cutZonePair(_ context.Context, zone string, injected *injection) error {
	other := pick(i, listOtherZones(zone))
	injected.Target, injected.zones = zone+" to "+other, []string{zone}
	injected.excluded = i.listNodes(devcluster.RoleGateway, other)
	if i.hasChance(50) {
		return i.Cluster.CutOneWay(zone, other)
	}
	injected.Target += " and back"
	return errors.Join(i.Cluster.CutOneWay(zone, other), i.Cluster.CutOneWay(other, zone))
}

func listOtherZones(zone string) []string {
	return slices.DeleteFunc(slices.Clone(devcluster.Zones), func(candidate string) bool { return candidate == zone })
}

func (i *Injector) delayZone(_ context.Context, zone string, injected *injection) error {
	delay := i.pickDuration(10*time.Millisecond, 400*time.Millisecond)
	injected.Target, injected.zones = fmt.Sprint(zone, " by ", delay), []string{zone}
	return i.Cluster.SetNetworkDelay(zone, delay)
}

// interruptVault kills, pauses or cuts off one copy or all of them. Every gateway must keep serving.
func (i *Injector) interruptVault(_ context.Context, zone string, injected *injection) error {
	target, names := "vault", i.listNodes(devcluster.RoleVault, "")
	if i.hasChance(40) {
		names = i.listNodes(devcluster.RoleVault, zone)
		target = names[0]
	}
	method, isLong := pick(i, []string{"kill", "pause", "isolate", "isolate"}), i.hasChance(40)
	if injected.Target = method + " " + target; isLong && method == "isolate" && i.remaining > longOutage {
		injected.duration = longOutage
	}
	switch method {
	case "kill":
		return i.killNodes(names...)
	case "pause":
		return i.pauseNodes(names...)
	default:
		return i.Cluster.Isolate(target)
	}
}

// stepClock steps the wall clock of one node or of a zone's live nodes.
func (i *Injector) stepClock(ctx context.Context, zone string, injected *injection) error {
	names := []string{i.pickStore(zone, injected)}
	if i.hasChance(50) {
		names = i.listNodes(devcluster.RoleStore, zone)
	}
	if injected.ClockOffset, injected.IsOneZone = pick(i, clockSteps), true; i.hasChance(50) {
		injected.ClockOffset = -injected.ClockOffset
	}
	injected.Target = fmt.Sprint(strings.Join(names, ","), " by ", injected.ClockOffset)
	return i.applySetting(ctx, names, i.Cluster.SetClockOffset, injected.ClockOffset, injected)
}

// slowDisk delays a store's fsync or its application of entries. The longest delays are stalls.
func (i *Injector) slowDisk(ctx context.Context, zone string, injected *injection) error {
	name := i.pickStore(zone, injected)
	step, setDelay, delay := "fsync", i.Cluster.SetSyncDelay, pick(i, []time.Duration{20 * time.Millisecond, 300 * time.Millisecond, 5 * time.Second})
	if i.hasChance(30) {
		step, setDelay, delay = "apply", i.Cluster.SetApplyDelay, i.pickDuration(time.Millisecond, 100*time.Millisecond)
	}
	injected.Target = fmt.Sprint(name, " ", step, " by ", delay)
	return i.applySetting(ctx, []string{name}, setDelay, delay, injected)
}

// applySetting sets a duration on the running nodes among names, until the fault is removed.
func (i *Injector) applySetting(
	ctx context.Context, names []string, set func(context.Context, string, time.Duration) error, value time.Duration, injected *injection,
) error {
	names = slices.DeleteFunc(names, func(name string) bool { return !i.isRunning(name) })
	setAll := func(ctx context.Context, value time.Duration) (err error) {
		for _, name := range names {
			err = errors.Join(err, pollUntilSuccess(ctx, func(ctx context.Context) error { return set(ctx, name, value) }))
		}
		return err
	}
	injected.undo = func(ctx context.Context) error { return setAll(ctx, 0) }
	return setAll(ctx, value)
}
