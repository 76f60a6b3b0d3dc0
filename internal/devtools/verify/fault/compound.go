package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

// The faults of this file span several zones. With more than one voter per zone, the cluster must serve through them.

// demotionTime is how long after the loss of a zone six voters survive that of a further store.
const demotionTime = 10 * time.Second

// awaitRunningGateways waits until every gateway that runs has committed a write on every shard.
func (i *Injector) awaitRunningGateways(ctx context.Context) error {
	return i.requireStep(ctx, history.AwaitAvailability, func(ctx context.Context) error {
		return i.Load.WaitUntilServing(ctx, slices.DeleteFunc(i.listNodes(devcluster.RoleGateway, ""), i.isRunning))
	})
}

// bootNodes starts stopped nodes without their proof that the disk is current.
func (i *Injector) bootNodes(names ...string) (err error) {
	for _, name := range names {
		err = errors.Join(err, i.Cluster.ClearRuntimeDirectory(name), i.startNodes(name))
	}
	return err
}

// pickStoreOutside chooses a store of another zone, and describes a fault of both.
func (i *Injector) pickStoreOutside(zone string, injected *injection) string {
	name := pick(i, i.listNodes(devcluster.RoleStore, pick(i, listOtherZones(zone))))
	injected.Target, injected.zones = zone+" and "+name, devcluster.Zones
	return name
}

func (i *Injector) killTwoStores(ctx context.Context, zone string, injected *injection) error {
	first := i.pickStore(zone, injected)
	second := i.pickStoreOutside(zone, injected)
	injected.Target = first + " and " + second
	return errors.Join(i.killNodes(first, second), i.awaitRunningGateways(ctx))
}

// killZoneAndStores crashes and boots two stores in turn while a zone is down. Nine voters lose the first together with the zone.
func (i *Injector) killZoneAndStores(ctx context.Context, zone string, injected *injection) error {
	if err := i.killZone(ctx, zone, injected); err != nil {
		return err
	}
	if i.Cluster.Manifest().FirstVotersPerZone == 2 {
		wakeup.Sleep(ctx, demotionTime)
	}
	for range 2 {
		name := i.pickStoreOutside(zone, injected)
		if err := errors.Join(i.killNodes(name), i.awaitRunningGateways(ctx), i.bootNodes(name)); err != nil {
			return err
		}
		if err := i.requireStep(ctx, history.AwaitAvailability, i.waitUntilStoreMayFail); err != nil {
			return err
		}
	}
	return nil
}

// rebootAfterDemotion kills a store, which leaves five of six voters. Two other stores, a zone or all stores then lose power and boot.
func (i *Injector) rebootAfterDemotion(ctx context.Context, zone string, injected *injection) error {
	dead := i.pickStore(zone, injected)
	listOthers := func(zone string) []string {
		return slices.DeleteFunc(i.listNodes(devcluster.RoleStore, zone), func(name string) bool { return name == dead })
	}
	others := listOthers("")
	i.random.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
	failed := pick(i, [][]string{others[:2], listOthers(pick(i, devcluster.Zones)), others})
	injected.Target, injected.zones = dead+" and then "+strings.Join(failed, ","), devcluster.Zones
	if err := i.killNodes(dead); err != nil {
		return err
	}
	wakeup.Sleep(ctx, demotionTime)
	err := i.killNodes(failed...)
	if len(failed) < len(others) {
		err = errors.Join(err, i.awaitRunningGateways(ctx))
	}
	if err = errors.Join(err, i.bootNodes(failed...)); err != nil {
		return err
	}
	return errors.Join(i.awaitRunningGateways(ctx), i.requireStep(ctx, history.AwaitAvailability, i.waitUntilStoreMayFail))
}

func (i *Injector) waitUntilStoreMayFail(ctx context.Context) error {
	return pollUntilSuccess(ctx, func(ctx context.Context) error {
		var status struct {
			FaultTolerance struct {
				StoreCount int `json:"store_count"`
			} `json:"fault_tolerance"`
		}
		if err := i.runCommand(ctx, &status, "cluster", "status"); err != nil || status.FaultTolerance.StoreCount > 0 {
			return err
		}
		return errors.New("fault_tolerance.store_count=0, expected at least 1")
	})
}

// rebootAllButOneStore cuts the power of every store. One stays dead.
func (i *Injector) rebootAllButOneStore(ctx context.Context, zone string, injected *injection) error {
	dead, stores := i.pickStore(zone, injected), i.listNodes(devcluster.RoleStore, "")
	injected.zones = devcluster.Zones
	err := i.killNodes(stores...)
	return errors.Join(err, i.bootNodes(slices.DeleteFunc(stores, func(name string) bool { return name == dead })...), i.awaitRunningGateways(ctx))
}

// rebootZoneBesideLostDisk erases a store's disk while another zone has no power.
func (i *Injector) rebootZoneBesideLostDisk(ctx context.Context, zone string, injected *injection) error {
	erased, stores := i.pickStoreOutside(zone, injected), i.listNodes(devcluster.RoleStore, zone)
	err := i.killNodes(stores...)
	wakeup.Sleep(ctx, i.pickDuration(0, demotionTime))
	return errors.Join(err, i.killNodes(erased), i.Cluster.WipeData(erased), i.bootNodes(append(stores, erased)...), i.awaitRunningGateways(ctx))
}

// changeVotersPerZone starts a change of the setting, which is reverted when the fault is removed.
func (i *Injector) changeVotersPerZone(ctx context.Context, zone string, injected *injection) error {
	counts := slices.DeleteFunc([]int{1, 2, 3}, func(count int) bool {
		return count == i.Cluster.Manifest().FirstVotersPerZone || count > len(i.listNodes(devcluster.RoleStore, zone))
	})
	injected.Target, injected.undo = fmt.Sprint(pick(i, counts)), i.restoreVotersPerZone
	return i.repeatCommand(ctx, "cluster", "set-voters-per-zone", injected.Target, "--detach")
}

func (i *Injector) restoreVotersPerZone(ctx context.Context) error {
	return i.repeatCommand(ctx, "cluster", "set-voters-per-zone", fmt.Sprint(i.Cluster.Manifest().FirstVotersPerZone))
}
