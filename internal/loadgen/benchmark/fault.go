package benchmark

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devcluster"
	"github.com/tessaly/registry/internal/loadgen"
	"github.com/tessaly/registry/internal/nodepb"
)

// Fault names a failure that the benchmark injects into its own cluster. It affects the last gateway
// that receives traffic, that gateway's zone, the first store of that zone, or the whole vault.
type Fault string

// The faults.
const (
	FaultKillZone     Fault = "kill-zone"
	FaultIsolateZone  Fault = "isolate-zone"
	FaultKillGateway  Fault = "kill-gateway"
	FaultPauseGateway Fault = "pause-gateway"
	FaultDelayApply   Fault = "delay-apply"
	FaultSlowDisk     Fault = "slow-disk"
	FaultIsolateVault Fault = "isolate-vault"
)

// Faults lists every fault.
var Faults = []Fault{FaultKillZone, FaultIsolateZone, FaultKillGateway, FaultPauseGateway, FaultDelayApply, FaultSlowDisk, FaultIsolateVault}

const (
	applyDelay = 2 * time.Second
	syncDelay  = 100 * time.Millisecond
	// faultWindow is the period after the fault that FaultFigures describes.
	faultWindow = 10 * time.Second
)

// FaultFigures describes the requests scheduled in the 10 s after a fault, or until the end of the run.
type FaultFigures struct {
	Kind Fault `json:"kind"`
	// FailedGateways are those that cannot answer any more. A slow store fails none.
	FailedGateways []string `json:"failed_gateways"`
	// Surviving describes the callers of all other gateways.
	Surviving TrafficFigures `json:"surviving"`
	// LongestWriteStall is the longest latency of a write from those callers.
	LongestWriteStall float64 `json:"longest_write_stall_ms"`
	// MinorityLastAnswer is when the last check was sent that a caller of a failed gateway got an answer
	// to, and MinorityFirstRefusal when such a caller first saw a failure. Both count from the fault, and
	// are null if there was none.
	MinorityLastAnswer   *float64 `json:"minority_last_answer_ms"`
	MinorityFirstRefusal *float64 `json:"minority_first_refusal_ms"`
}

// injectFault returns the names of the nodes that the fault stops or cuts off.
func (t *Target) injectFault(ctx context.Context, fault Fault, callers *CallerSet) ([]string, error) {
	gateway := callers.Gateways[len(callers.Gateways)-1]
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

// computeFaultFigures takes the offsets of the fault and of the end of the measured period from the
// start of the load.
func computeFaultFigures(fault Fault, failedNodes []string, callers *CallerSet, result *loadgen.Result, faultOffset, end time.Duration) *FaultFigures {
	figures := &FaultFigures{Kind: fault, FailedGateways: []string{}}
	var surviving, failed loadgen.Series
	for index, gateway := range callers.Gateways {
		window := result.SeriesByCaller[index].Slice(faultOffset, min(faultOffset+faultWindow, end))
		if slices.Contains(failedNodes, gateway.Name) {
			figures.FailedGateways = append(figures.FailedGateways, gateway.Name)
			failed.Merge(window)
		} else {
			surviving.Merge(window)
		}
	}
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
