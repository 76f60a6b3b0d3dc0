package benchmark

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/loadgen"
	"github.com/tessaly/registry/internal/nodepb"
)

// Fault names a failure that the benchmark injects into its own cluster. It affects the last gateway
// that receives traffic, that gateway's zone, the first store of that zone, or the whole vault. A reconnect storm affects every gateway that receives traffic.
type Fault string

// The faults.
const (
	FaultKillZone       Fault = "kill-zone"
	FaultIsolateZone    Fault = "isolate-zone"
	FaultKillGateway    Fault = "kill-gateway"
	FaultPauseGateway   Fault = "pause-gateway"
	FaultIsolateGateway Fault = "isolate-gateway"
	FaultFlapGateway    Fault = "flap-gateway"
	FaultDelayNode      Fault = "delay-node"
	FaultDelayApply     Fault = "delay-apply"
	FaultSlowDisk       Fault = "slow-disk"
	FaultIsolateVault   Fault = "isolate-vault"
	FaultReconnectStorm Fault = "reconnect-storm"
)

// Faults lists every fault.
var Faults = []Fault{
	FaultKillZone, FaultIsolateZone, FaultKillGateway, FaultPauseGateway, FaultIsolateGateway, FaultFlapGateway,
	FaultDelayNode, FaultDelayApply, FaultSlowDisk, FaultIsolateVault, FaultReconnectStorm,
}

func (f Fault) stopsNodes() bool {
	return f == FaultKillZone || f == FaultKillGateway || f == FaultPauseGateway
}

const (
	applyDelay = 2 * time.Second
	syncDelay  = 100 * time.Millisecond
	// nodeDelay is added to each round trip between the delayed node and another.
	nodeDelay = 60 * time.Millisecond
	// A flapping gateway is cut off for flapDownDuration at the start of each flapPeriod.
	flapDownDuration = time.Second
	flapPeriod       = 2 * time.Second

	// faultWindow is the period after the fault that FaultFigures describes.
	faultWindow = 10 * time.Second
	// detectionDuration is the time that the cluster gets to detect a lasting fault, before FaultFigures.OtherZones.
	detectionDuration = 2 * time.Second
)

// FaultFigures describes the requests scheduled in the 10 s after a fault, or until the end of the run.
type FaultFigures struct {
	Kind Fault `json:"kind"`
	// FailedGateways are those that cannot answer any more. A slow node fails none.
	FailedGateways []string `json:"failed_gateways"`
	// All describes all callers, those of the failed gateways included. Its WriteMax is the longest write.
	All TrafficFigures `json:"all"`
	// OtherZones describes the callers outside the fault's zone, from 2 s after the fault to the end of the measured
	// period. OtherZonesBefore describes the same callers from the start of that period to the fault.
	OtherZones       TrafficFigures `json:"other_zones"`
	OtherZonesBefore TrafficFigures `json:"other_zones_before"`
	// Surviving describes the callers of all other gateways.
	Surviving TrafficFigures `json:"surviving"`
	// LongestWriteStall is the longest latency of a write from those callers.
	LongestWriteStall float64 `json:"longest_write_stall_ms"`
	// MinorityLastAnswer is when the last check was sent that a caller of a failed gateway got an answer
	// to, and MinorityFirstRefusal when such a caller first saw a failure. Both count from the fault, and
	// are null if there was none.
	MinorityLastAnswer   *float64 `json:"minority_last_answer_ms"`
	MinorityFirstRefusal *float64 `json:"minority_first_refusal_ms"`
	// Storm is set for FaultReconnectStorm.
	Storm *StormFigures `json:"storm,omitempty"`
}

// injectFault returns the names of the nodes that the fault stops or cuts off.
func (t *Target) injectFault(ctx context.Context, fault Fault, callers *CallerSet) ([]string, error) {
	gateway := callers.getLastGateway()
	zoneNodes := slices.DeleteFunc(slices.Clone(t.cluster.Manifest().Nodes), func(node devcluster.Node) bool { return node.Zone != gateway.Zone })
	zoneNames := devcluster.ListNames(zoneNodes)
	setStoreFaults := func(request *nodepb.SetFaultsRequest) error {
		store := zoneNodes[slices.IndexFunc(zoneNodes, func(node devcluster.Node) bool { return node.HasRole(devcluster.RoleStore) })]
		return t.callNode(store, func(connection *client.Client) error {
			_, err := nodepb.NewTestingServiceClient(connection.Connection()).SetFaults(ctx, request)
			return err
		})
	}
	switch fault {
	case FaultKillZone:
		return zoneNames, t.cluster.KillNodes(zoneNames...)
	case FaultIsolateZone:
		return zoneNames, t.cluster.Isolate(gateway.Zone)
	case FaultKillGateway:
		return []string{gateway.Name}, t.cluster.KillNodes(gateway.Name)
	case FaultPauseGateway:
		return []string{gateway.Name}, t.cluster.PauseNode(gateway.Name)
	case FaultIsolateGateway, FaultFlapGateway:
		return []string{gateway.Name}, t.cluster.Isolate(gateway.Name)
	case FaultDelayNode:
		return nil, t.cluster.SetNetworkDelay(gateway.Name, nodeDelay/2)
	case FaultDelayApply:
		return nil, setStoreFaults(&nodepb.SetFaultsRequest{ApplyDelay: new(int64(applyDelay))})
	case FaultSlowDisk:
		return nil, setStoreFaults(&nodepb.SetFaultsRequest{SyncDelay: new(int64(syncDelay))})
	case FaultIsolateVault:
		return nil, t.cluster.Isolate(string(devcluster.RoleVault))
	default:
		return nil, fmt.Errorf("fault=%q, expected one of %v", fault, Faults)
	}
}

// flapGateway heals and repeats the cut that injectFault has made, and leaves it healed after the measured period.
func (m *measurement) flapGateway(ctx context.Context) error {
	for cutOffset := m.getFaultOffset(); ; cutOffset += flapPeriod {
		if err := m.sleepUntilOffset(ctx, cutOffset+flapDownDuration); err != nil {
			return err
		}
		if err := errors.Join(m.target.cluster.Heal(), m.sleepUntilOffset(ctx, cutOffset+flapPeriod)); err != nil {
			return err
		}
		select {
		case <-m.measuredDone:
			return nil
		default:
		}
		if err := m.target.cluster.Isolate(m.callers.getLastGateway().Name); err != nil {
			return err
		}
	}
}

func (m *measurement) computeFaultFigures(result *loadgen.Result) *FaultFigures {
	figures, faultOffset := &FaultFigures{Kind: m.options.Fault, FailedGateways: []string{}}, m.getFaultOffset()
	var all, surviving, failed, otherZones loadgen.Series
	for index, gateway := range m.callers.Gateways {
		window := result.SeriesByCaller[index].Slice(faultOffset, min(faultOffset+faultWindow, m.measured.end))
		all.Merge(window)
		if slices.Contains(m.failedNodes, gateway.Name) {
			figures.FailedGateways = append(figures.FailedGateways, gateway.Name)
			failed.Merge(window)
		} else {
			surviving.Merge(window)
		}
		if gateway.Zone != m.callers.getLastGateway().Zone {
			otherZones.Merge(result.SeriesByCaller[index])
		}
	}
	figures.Storm = computeStormFigures(m.storm)
	figures.All = ComputeTrafficFigures(all)
	figures.OtherZones = ComputeTrafficFigures(otherZones.Slice(faultOffset+detectionDuration, m.measured.end))
	figures.OtherZonesBefore = ComputeTrafficFigures(otherZones.Slice(m.measured.start, faultOffset))
	figures.Surviving = ComputeTrafficFigures(surviving)
	figures.LongestWriteStall = figures.Surviving.WriteMax
	convertTime := func(offset time.Duration) *float64 {
		if offset == 0 {
			return nil
		}
		return new(divide(float64(offset-faultOffset), float64(time.Millisecond)))
	}
	sum := failed.Sum()
	figures.MinorityLastAnswer, figures.MinorityFirstRefusal = convertTime(sum.LastAnswerTime), convertTime(sum.FirstFailureTime)
	return figures
}
