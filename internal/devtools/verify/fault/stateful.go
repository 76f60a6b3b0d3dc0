package fault

import (
	"context"
	"errors"
	"fmt"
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
	err := i.killNodes(names...)
	for _, name := range names {
		err = errors.Join(err, i.Cluster.ClearRuntimeDirectory(name), i.startNodes(name))
	}
	return err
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
	injected.Target, injected.StartClockOffset, injected.zones, injected.hold = fmt.Sprint(name, " by ", offset), offset, []string{zone}, maximumHold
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

// saveDisk copies a store's disk, and waits until the store has rejoined.
func (i *Injector) saveDisk(ctx context.Context, name string) error {
	if err := errors.Join(i.killNodes(name), i.Cluster.SaveData(name), i.startNodes(name)); err != nil {
		return err
	}
	return i.awaitRecovery(ctx)
}

// startFromSavedDisk starts a stopped store on its saved disk, with or without a reboot.
func (i *Injector) startFromSavedDisk(name string) error {
	err := i.Cluster.RestoreData(name)
	if i.hasChance(50) {
		err = errors.Join(err, i.Cluster.ClearRuntimeDirectory(name))
	}
	return errors.Join(err, i.startNodes(name))
}

// rollBackDisk restarts a store on an older copy of its disk.
func (i *Injector) rollBackDisk(ctx context.Context, zone string, injected *injection) error {
	name := i.pickStore(zone, injected)
	if err := i.saveDisk(ctx, name); err != nil {
		return err
	}
	wakeup.Sleep(ctx, divergenceTime)
	return errors.Join(i.killNodes(name), i.startFromSavedDisk(name))
}

// rollBackMajority leaves a majority of stores that lacks acknowledged writes. Two stores commit while the third
// is cut off. Then one of the two goes down, the other returns on an older disk, and the third rejoins.
// The two running stores must refuse everything until the one that is down returns.
func (i *Injector) rollBackMajority(ctx context.Context, zone string, injected *injection) error {
	others := listOtherZones(zone)
	older, down, isolated := i.pickStore(zone, injected), i.listNodes(devcluster.RoleStore, others[0])[0], i.listNodes(devcluster.RoleStore, others[1])[0]
	injected.Target, injected.zones, injected.hold = older+" while "+down+" is down", devcluster.Zones, maximumHold
	if err := i.saveDisk(ctx, older); err != nil {
		return err
	}
	if err := i.Cluster.Isolate(isolated); err != nil {
		return err
	}
	// The probe commits a write on every shard, so the isolated store is behind on all of them.
	if i.recordWait(ctx, history.AwaitAvailability, func(ctx context.Context) error { return i.Load.WaitUntilServing(ctx, []string{isolated}) }) != nil {
		return errStalled
	}
	wakeup.Sleep(ctx, divergenceTime)
	injected.Minority = []string{older, isolated}
	return errors.Join(i.killNodes(older, down), i.startFromSavedDisk(older), i.Cluster.Heal())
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
