package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

// divergenceTime is how long a cluster takes writes that a saved disk lacks.
const divergenceTime = 1500 * time.Millisecond

var startClockOffsets = []time.Duration{-10 * time.Minute, -5 * time.Second, 5 * time.Second, 10 * time.Minute}

// rebootNodes kills one store or all of them, and removes their proof that the disk is current.
func (i *Injector) rebootNodes(_ context.Context, zone string, injected *injection) error {
	names := []string{i.pickStore(zone, injected)}
	if i.hasChance(40) {
		names, injected.zones = i.listNodes(devcluster.RoleStore, ""), devcluster.Zones
	}
	injected.Target = strings.Join(names, ",")
	return errors.Join(i.killNodes(names...), i.bootNodes(names...))
}

// eraseDisk restarts a store with an empty disk. It joins as a new store, so every group changes its members.
func (i *Injector) eraseDisk(_ context.Context, zone string, injected *injection) error {
	name := i.pickStore(zone, injected)
	return errors.Join(i.killNodes(name), i.Cluster.WipeData(name), i.startNodes(name))
}

// eraseVaultDisk restarts one copy with an empty disk. It must pull its history from the stores and other copies.
func (i *Injector) eraseVaultDisk(_ context.Context, zone string, injected *injection) error {
	name := i.listNodes(devcluster.RoleVault, zone)[0]
	injected.Target, injected.ErasedCopy = name, zone
	return errors.Join(i.killNodes(name), i.Cluster.WipeData(name), i.startNodes(name))
}

// replaceZoneDisks destroys every disk of a zone. Its nodes return empty when the fault is removed.
func (i *Injector) replaceZoneDisks(ctx context.Context, zone string, injected *injection) error {
	injected.ErasedCopy = zone
	err := i.killZone(ctx, zone, injected)
	for _, node := range i.Cluster.Manifest().Nodes {
		if node.Zone == zone {
			err = errors.Join(err, i.Cluster.WipeData(node.Name), i.Cluster.ClearRuntimeDirectory(node.Name))
		}
	}
	return err
}

// startWithWrongClock restarts a node with a wrong clock. Half of the time another zone is down, so that the two running
// zones contradict each other. The node returns with the right clock when the fault is removed.
func (i *Injector) startWithWrongClock(_ context.Context, zone string, injected *injection) error {
	name, offset := pick(i, i.listNodes(devcluster.RoleGateway, zone)), pick(i, startClockOffsets)
	injected.Target, injected.StartClockOffset, injected.zones, injected.duration = fmt.Sprint(name, " by ", offset), offset, []string{zone}, maximumDuration
	restart := func(offset time.Duration) error {
		return errors.Join(i.killNodes(name), i.Cluster.SetStartClockOffset(name, offset), i.startNodes(name))
	}
	injected.undo = func(context.Context) error { return restart(0) }
	if i.hasChance(50) {
		return restart(offset)
	}
	down := pick(i, listOtherZones(zone))
	injected.Target, injected.zones = injected.Target+" while "+down+" is down", []string{zone, down}
	return errors.Join(i.killNodes(i.listNodes(devcluster.RoleGateway, down)...), restart(offset))
}

// saveDisks copies the stores' disks, and waits until the stores have rejoined.
func (i *Injector) saveDisks(ctx context.Context, names ...string) error {
	err := i.killNodes(names...)
	for _, name := range names {
		err = errors.Join(err, i.Cluster.SaveData(name), i.startNodes(name))
	}
	if err != nil {
		return err
	}
	return i.awaitRecovery(ctx)
}

// startFromSavedDisks starts stopped stores on their saved disks, each with or without a reboot.
func (i *Injector) startFromSavedDisks(names ...string) (err error) {
	for _, name := range names {
		if err = errors.Join(err, i.Cluster.RestoreData(name)); i.hasChance(50) {
			err = errors.Join(err, i.Cluster.ClearRuntimeDirectory(name))
		}
	}
	return errors.Join(err, i.startNodes(names...))
}

// rollBackDisk restarts a store on an older copy of its disk.
func (i *Injector) rollBackDisk(ctx context.Context, zone string, injected *injection) error {
	name := i.pickStore(zone, injected)
	if err := i.saveDisks(ctx, name); err != nil {
		return err
	}
	wakeup.Sleep(ctx, divergenceTime)
	return errors.Join(i.killNodes(name), i.startFromSavedDisks(name))
}

// rollBackMajority leaves a majority of stores that lacks acknowledged writes. The stores of two zones commit while those of the
// third are cut off. Then one of the two zones goes down, the other returns on older disks, and the third rejoins.
// The running stores must refuse everything until the zone that is down returns.
func (i *Injector) rollBackMajority(ctx context.Context, zone string, injected *injection) error {
	others := listOtherZones(zone)
	older, down := i.listNodes(devcluster.RoleStore, zone), i.listNodes(devcluster.RoleStore, others[0])
	isolated := i.listNodes(devcluster.RoleStore, others[1])
	injected.Target, injected.zones, injected.duration = zone+" while "+others[0]+" is down", devcluster.Zones, maximumDuration
	if err := i.saveDisks(ctx, older...); err != nil {
		return err
	}
	for _, name := range isolated {
		if err := i.Cluster.Isolate(name); err != nil {
			return err
		}
	}
	// The probe commits a write on every shard, so the isolated stores are behind on all of them.
	if i.recordWait(ctx, history.AwaitAvailability, func(ctx context.Context) error { return i.Load.WaitUntilServing(ctx, isolated) }) != nil {
		return errStalled
	}
	wakeup.Sleep(ctx, divergenceTime)
	injected.Minority = slices.Concat(older, isolated)
	return errors.Join(i.killNodes(slices.Concat(older, down)...), i.startFromSavedDisks(older...), i.Cluster.Heal())
}

// drainStore moves a store's replicas to the other stores of its zone, and back when the fault is removed.
func (i *Injector) drainStore(ctx context.Context, zone string, injected *injection) error {
	name := i.pickStore(zone, injected)
	injected.undo = func(ctx context.Context) error {
		return changeMembership(ctx, i, name, clusterService.DrainNode, &tessalyv1.DrainNodeRequest{Name: name, Cancel: true})
	}
	return changeMembership(ctx, i, name, clusterService.DrainNode, &tessalyv1.DrainNodeRequest{Name: name})
}

// removeNode drains and removes a node, which keeps running and being asked. When the fault is removed, the node
// restarts with an empty disk and is added again.
func (i *Injector) removeNode(ctx context.Context, zone string, injected *injection) error {
	name, member := i.pickStore(zone, injected), i.listNodes(devcluster.RoleStore, listOtherZones(zone)[0])[0]
	injected.undo = func(ctx context.Context) error {
		return errors.Join(i.killNodes(name), i.Cluster.WipeData(name), i.startNodes(name),
			changeMembership(ctx, i, member, clusterService.AddNode, &tessalyv1.AddNodeRequest{Name: name}))
	}
	if err := changeMembership(ctx, i, member, clusterService.DrainNode, &tessalyv1.DrainNodeRequest{Name: name}); err != nil {
		return err
	}
	return changeMembership(ctx, i, member, clusterService.RemoveNode, &tessalyv1.RemoveNodeRequest{Name: name})
}

type clusterService = tessalyv1.ClusterServiceClient

// changeMembership repeats a call to one node until it succeeds.
func changeMembership[Request any](
	ctx context.Context, i *Injector, name string,
	method func(clusterService, context.Context, Request, ...grpc.CallOption) (*tessalyv1.ChangeMembershipResponse, error), request Request,
) error {
	return pollUntilSuccess(ctx, func(ctx context.Context) error {
		return i.callCluster(name, func(service clusterService) error {
			_, err := method(service, ctx, request)
			return err
		})
	})
}
