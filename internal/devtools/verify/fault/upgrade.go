package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

// startNodes starts each stopped node among names, with the old binary if a rolling upgrade has not reached its zone.
func (i *Injector) startNodes(names ...string) (err error) {
	for _, node := range i.Cluster.Manifest().Nodes {
		if !slices.Contains(names, node.Name) {
			continue
		}
		if binary, isUpgrade := i.binaries[node.Zone]; isUpgrade {
			err = errors.Join(err, i.Cluster.SetBinary(binary))
		}
		err = errors.Join(err, i.Cluster.StartNode(node.Name))
	}
	return err
}

// RunUpgrade divides duration into four runs, and between them restarts one zone at a time with the current executable.
func (i *Injector) RunUpgrade(ctx context.Context, duration time.Duration) error {
	i.binaries = map[string]string{}
	for _, zone := range devcluster.Zones {
		i.binaries[zone] = i.Cluster.Manifest().Binary
	}
	phase := duration / time.Duration(len(devcluster.Zones)+1)
	for _, zone := range devcluster.Zones {
		if err := i.Run(ctx, phase); err != nil {
			return err
		}
		if err := i.upgradeZone(ctx, zone); errors.Is(err, errStalled) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return i.Run(ctx, phase)
}

func (i *Injector) upgradeZone(ctx context.Context, zone string) error {
	if err := i.awaitRecovery(ctx); err != nil {
		return err
	}
	event := &history.Event{Kind: history.InjectFault, Start: i.Recorder.Now(), Fault: &history.Fault{Name: history.UpgradeFault, Target: zone}}
	fmt.Fprintf(i.Progress, "%s upgrade %s\n", event.Start, zone)
	names := slices.Concat(i.listNodes(devcluster.RoleGateway, zone), i.listNodes(devcluster.RoleVault, zone))
	i.binaries[zone] = ""
	err := errors.Join(i.InspectNodes(), i.Cluster.StopNodes(names...), i.startNodes(names...))
	if i.Recorder.Add(event); err != nil {
		return err
	}
	return i.awaitRecovery(ctx)
}
