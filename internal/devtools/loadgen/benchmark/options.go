// Package benchmark runs a load against a cluster, its own or an existing one, and reports the figures.
package benchmark

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/loadgen"
)

// Protocol is how checks reach a gateway.
type Protocol string

// The protocols.
const (
	ProtocolClient Protocol = "client" // The Go client's batched streams.
	ProtocolGRPC   Protocol = "grpc"   // One unary call per check.
	ProtocolHTTP   Protocol = "http"   // One GET /v1/auth per check.
	ProtocolAgent  Protocol = "agent"  // One GET /v1/auth per check, to an agent.
	ProtocolFleet  Protocol = "fleet"  // Separate callers with one check at a time: half unary calls, half streams.
)

// Path is how a gateway proves that its answer is fresh.
type Path string

// The paths.
const (
	PathLease   Path = "lease"
	PathBarrier Path = "barrier"
)

const (
	// MaxConnectionCount bounds CallerOptions.ConnectionCount.
	MaxConnectionCount = 10_000
	// MaxDuration bounds the warm-up, and separately the measured period.
	MaxDuration = 45 * time.Minute
)

// ErrInvalidOptions is wrapped by the errors of Options.Validate.
var ErrInvalidOptions = errors.New("invalid options")

// CallerOptions selects how traffic reaches the gateways.
type CallerOptions struct {
	Protocol Protocol
	Path     Path
	// ConnectionCount is the total of gRPC or HTTP check connections. Zero selects a default for the protocol.
	ConnectionCount int
	// Zone, unless empty, limits the traffic to that zone's gateways.
	Zone string
	// GatewayAddress, unless empty, limits the traffic to the gateway with that gRPC address.
	GatewayAddress string
	// Failover lets the Go client and the fleet's callers send checks to any gateway, preferring its zone. Otherwise each caller
	// uses one gateway, so that a failure can be attributed to it.
	Failover bool
	// UseProfileIdentity sends the traffic as the profile's identity instead of a new admin token.
	UseProfileIdentity bool
	// OpenChecker, unless nil, replaces the checker of ProtocolGRPC and ProtocolFleet, for example with a stock client.
	// It requires the benchmark's own cluster, whose CA certificate is in caFile.
	OpenChecker func(ctx context.Context, options loadgen.UnaryOptions, caFile string) (loadgen.Pool, error)

	// checkRate is this worker's. It and hasDedicatedCores are for loadgen.UnaryOptions.
	checkRate         int
	hasDedicatedCores bool
}

// DatasetOptions describes the data to load.
type DatasetOptions struct {
	Kind         loadgen.DatasetKind
	Seed         uint64
	AccountCount int
	TokenCount   int
	// DocumentBytes is the mean size of a preloaded document.
	DocumentBytes int
	// IsImported selects loadgen.Dataset.IsImported.
	IsImported bool
}

// Options describes one benchmark. Counts, rates and connections are totals over all workers.
type Options struct {
	// Profile selects an existing cluster. If it is nil, Cluster describes a temporary local one.
	Profile *client.Options
	// ProfileFile is the source of Profile.
	ProfileFile string
	Cluster     devcluster.Options
	// VaultProfileFile is the vault operator's profile for an existing cluster. It may be empty.
	VaultProfileFile string
	// OpenVault connects with such a profile. If it is nil, the report has no vault figures.
	OpenVault func(profileFile string) (Vault, error)
	// CoresPerGateway, unless zero, confines each gateway that receives traffic to its own cores.
	CoresPerGateway int
	// DisableCoreSets lets all processes of the local cluster share all cores. Otherwise, if CoresPerGateway
	// is zero and the machine is large enough, each gets its own after the preload.
	DisableCoreSets bool

	Dataset DatasetOptions
	// StateFile, unless empty, names a dataset that is already loaded, instead of Dataset.
	StateFile string
	Callers   CallerOptions
	Workload  loadgen.Workload

	// WarmUp and Duration are rounded up to whole seconds.
	WarmUp   time.Duration
	Duration time.Duration
	// StartTime, unless zero, is when the warm-up starts.
	StartTime time.Time
	// This process is worker WorkerIndex of WorkerCount, and takes an equal share of the totals.
	WorkerIndex int
	WorkerCount int

	// Fault, unless empty, is injected FaultOffset after the warm-up. FaultIsolateVault lasts FaultDuration, and
	// extends the measured period until the vault has caught up. Any other stays until the end.
	Fault         Fault
	FaultOffset   time.Duration
	FaultDuration time.Duration
	// StormCallerCount is the size of FaultReconnectStorm. Zero selects the size of the fleet.
	StormCallerCount int
	// Restore, unless nil, starts after the warm-up, and extends the measured period until it has finished.
	Restore *RestoreOptions
	// ImportTokenCount, unless zero, is the size of an import that starts after the warm-up, and extends the measured
	// period until it has finished.
	ImportTokenCount int
	// ColdStart restarts one gateway after the load and measures its start.
	ColdStart bool
	// ProfileDirectory, unless empty, receives CPU profiles of the measured period.
	ProfileDirectory string

	// Progress receives a line for each step, and a progress bar if IsTerminal.
	Progress   io.Writer
	IsTerminal bool
}

// StandardOptions returns the standard load on a local cluster.
func StandardOptions() Options {
	return Options{
		Cluster:       devcluster.Options{NodesPerZone: 1, ShardCount: devcluster.DefaultShardCount, ZoneRTT: devcluster.DefaultZoneRTT},
		Dataset:       DatasetOptions{Kind: loadgen.DatasetUniform, Seed: 1, AccountCount: 2_000_000, TokenCount: 30_000_000},
		Callers:       CallerOptions{Protocol: ProtocolClient, Path: PathBarrier},
		Workload:      loadgen.StandardWorkload(),
		WarmUp:        5 * time.Second,
		Duration:      time.Minute,
		WorkerCount:   1,
		FaultOffset:   10 * time.Second,
		FaultDuration: 10 * time.Minute,
		Progress:      io.Discard,
	}
}

// Validate reports the first option that is out of range or contradicts another.
func (o *Options) Validate() error {
	for _, validate := range []func() error{o.Workload.Validate, o.Callers.validate, o.validateSizes, o.validateCluster, o.validateVault} {
		if err := validate(); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidOptions, err)
		}
	}
	return nil
}

func (o CallerOptions) validate() error {
	switch {
	case !slices.Contains([]Protocol{ProtocolClient, ProtocolGRPC, ProtocolHTTP, ProtocolAgent, ProtocolFleet}, o.Protocol):
		return fmt.Errorf("protocol=%q, expected client, grpc, http, agent or fleet", o.Protocol)
	case o.Path != PathLease && o.Path != PathBarrier:
		return fmt.Errorf("path=%q, expected lease or barrier", o.Path)
	case o.ConnectionCount < 0 || o.ConnectionCount > MaxConnectionCount:
		return fmt.Errorf("connections=%d, expected 0 to %d", o.ConnectionCount, MaxConnectionCount)
	case o.ConnectionCount != 0 && o.Protocol == ProtocolClient:
		return fmt.Errorf("connections=%d requires protocol grpc, http, agent or fleet; the Go client opens connections as it needs them", o.ConnectionCount)
	case o.Failover && o.Protocol != ProtocolClient && o.Protocol != ProtocolAgent && o.Protocol != ProtocolFleet:
		return fmt.Errorf("protocol=%s, expected client, agent or fleet for failover", o.Protocol)
	}
	return nil
}

func (o *Options) validateSizes() error {
	switch {
	case o.WorkerIndex < 0 || o.WorkerIndex >= o.WorkerCount:
		return fmt.Errorf("worker_index=%d worker_count=%d, expected 0 <= worker_index < worker_count", o.WorkerIndex, o.WorkerCount)
	case o.Duration <= 0 || o.Duration > MaxDuration:
		return fmt.Errorf("duration=%s, expected more than 0 and at most %s", o.Duration, MaxDuration)
	case o.WarmUp < 0 || o.WarmUp > MaxDuration:
		return fmt.Errorf("warm_up=%s, expected 0 to %s", o.WarmUp, MaxDuration)
	case o.Dataset.DocumentBytes < 0 || o.Dataset.DocumentBytes > loadgen.MaxDocumentBytes:
		return fmt.Errorf("preload_document_bytes=%d, expected 0 to %d", o.Dataset.DocumentBytes, loadgen.MaxDocumentBytes)
	case o.ImportTokenCount < 0 || o.ImportTokenCount > loadgen.MaxAccountCount:
		return fmt.Errorf("import_tokens=%d, expected 0 to %d", o.ImportTokenCount, loadgen.MaxAccountCount)
	case o.ImportTokenCount > 0 && (o.Restore != nil || o.Fault == FaultIsolateVault):
		return errors.New("import_tokens excludes a restore and fault=isolate-vault")
	case o.CoresPerGateway < 0:
		return fmt.Errorf("gateway_cores=%d, expected 0 or more", o.CoresPerGateway)
	}
	return loadgen.Dataset{Kind: o.Dataset.Kind, AccountCount: o.computeShare(o.Dataset.AccountCount), TokenCount: o.computeShare(o.Dataset.TokenCount)}.Validate()
}

func (o *Options) validateCluster() error {
	switch {
	case o.Profile != nil && (o.Fault != "" || o.ColdStart || o.CoresPerGateway != 0):
		return errors.New("fault, cold_start and gateway_cores need the benchmark's own cluster; omit --config")
	case o.Profile == nil && (o.StateFile != "" || o.WorkerCount > 1):
		return errors.New("state_file and worker_count need an existing cluster; pass --config")
	case o.StormCallerCount < 0 || o.StormCallerCount > MaxConnectionCount || o.StormCallerCount > 0 && o.Fault != FaultReconnectStorm:
		return fmt.Errorf("storm_callers=%d fault=%q, expected at most %d, with fault=%s", o.StormCallerCount, o.Fault, MaxConnectionCount, FaultReconnectStorm)
	case o.Fault == "":
		return nil
	case !slices.Contains(Faults, o.Fault):
		return fmt.Errorf("fault=%q, expected one of %v", o.Fault, Faults)
	case o.FaultOffset < 0 || roundUpToSecond(o.FaultOffset) >= roundUpToSecond(o.Duration):
		return fmt.Errorf("fault_at=%s, expected 0 to 1s less than duration=%s", o.FaultOffset, o.Duration)
	case o.ColdStart:
		return errors.New("fault and cold_start exclude each other")
	}
	return nil
}

func (o *Options) validateVault() error {
	hasVault := o.OpenVault != nil && (o.Profile == nil && !o.Cluster.DisableVault || o.VaultProfileFile != "")
	switch {
	case o.Profile == nil && o.VaultProfileFile != "":
		return errors.New("vault_config needs an existing cluster; pass --config")
	case !hasVault && (o.Restore != nil || o.Fault == FaultIsolateVault):
		return errors.New("a restore and fault=isolate-vault need a vault; omit --no-vault, or pass --vault-config with --config")
	case o.Fault == FaultIsolateVault && (o.FaultDuration <= 0 || o.FaultDuration > MaxDuration):
		return fmt.Errorf("fault_duration=%s, expected more than 0 and at most %s", o.FaultDuration, MaxDuration)
	case o.Restore == nil:
		return nil
	case o.Fault == FaultIsolateVault:
		return errors.New("a restore and fault=isolate-vault exclude each other")
	}
	return o.Restore.validate()
}

// computeShare returns this worker's part of a total, rounded up. Zero and loadgen.Peak stay as they are.
func (o *Options) computeShare(total int) int {
	if total <= 0 {
		return total
	}
	return divideRoundingUp(total, o.WorkerCount)
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

func roundUpToSecond(duration time.Duration) time.Duration {
	return (duration + time.Second - 1).Truncate(time.Second)
}

func (o *Options) printProgress(format string, args ...any) {
	_, _ = fmt.Fprintf(o.Progress, format+"\n", args...)
}
