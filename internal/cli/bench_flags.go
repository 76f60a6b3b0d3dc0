package cli

import (
	"cmp"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessaly/registry/internal/devtools/loadgen/benchmark"
)

// localClusterFlags describe the benchmark's own cluster, so they contradict --config.
var localClusterFlags = []string{"no-vault", "shards", "nodes-per-zone", "voters-per-zone", "gateways-per-zone", "zone-rtt", "server-binary"}

// benchSettings holds the flags that the bench commands share.
type benchSettings struct {
	options benchmark.Options
	startAt string
	output  benchOutput
}

func newBenchSettings() *benchSettings { return &benchSettings{options: benchmark.StandardOptions()} }

func (s *benchSettings) registerDatasetFlags(command *cobra.Command) {
	flags, options := command.Flags(), &s.options
	flags.SortFlags = false
	flags.StringVar((*string)(&options.Dataset.Kind), "dataset", string(options.Dataset.Kind), "uniform, or varied for names, scopes and documents of many sizes")
	flags.IntVar(&options.Dataset.AccountCount, "accounts", options.Dataset.AccountCount, "accounts to load")
	flags.IntVar(&options.Dataset.TokenCount, "tokens", options.Dataset.TokenCount, "tokens to load")
	flags.BoolVar(&options.Dataset.IsImported, "imported", false, "import the checked tokens, with secrets of another format, instead of issuing them")
	flags.Uint64Var(&options.Dataset.Seed, "seed", options.Dataset.Seed, "seed of the data and the traffic")
	flags.IntVar(&options.Dataset.DocumentBytes, "preload-document-bytes", 0, "mean document size of the loaded records; 0 loads none")
	flags.StringVar(&options.StateFile, "state-file", "", "`file` that describes a dataset from 'bench load'")
	flags.StringVar(&options.Callers.Zone, "zone", "", "use only this zone's gateways")
	flags.IntVar(&options.WorkerIndex, "worker-index", 0, "index of this process among the workers, from 0")
	flags.IntVar(&options.WorkerCount, "worker-count", 1, "processes that share the counts, rates and connections")
}

func (s *benchSettings) registerRunFlags(command *cobra.Command) {
	flags, options := command.Flags(), &s.options
	flags.DurationVar(&options.Duration, "duration", options.Duration, "shortest measured period, rounded up to whole seconds")
	flags.DurationVar(&options.WarmUp, "warm-up", options.WarmUp, "unmeasured load before the measured period")
	flags.IntVar(&options.Workload.DocumentBytes, "document-bytes", options.Workload.DocumentBytes, "mean document size of a write; 0 sends none")
	s.registerDatasetFlags(command)
	flags.StringVar(&s.startAt, "start-at", "", "RFC 3339 `time` at which the warm-up starts")

	callers := &options.Callers
	flags.StringVar((*string)(&callers.Protocol), "protocol", string(callers.Protocol), "client, grpc, http, agent or fleet")
	flags.BoolVar(&options.Workload.RequireScopes, "require-scopes", false, "make every check name a scope (default true for fleet; the first release needs false)")
	flags.IntVar(&callers.ConnectionCount, "connections", 0, "check connections in total (default: grpc 8, http and agent 512 per gateway, fleet 10000)")
	flags.StringVar((*string)(&callers.Path), "path", string(callers.Path), "barrier, or lease, which enables leases in a temporary cluster")
	flags.BoolVar(&callers.Failover, "failover", false, "let the Go client and the fleet send checks to other gateways")
	flags.BoolVar(&callers.UseProfileIdentity, "profile-identity", false, "send the load as the profile's identity instead of a new admin token")

	cluster := &options.Cluster
	flags.StringVar(&cluster.Binary, "server-binary", "", "own cluster: configure and run the servers with this tessaly `executable`, such as another version")
	flags.BoolVar(&cluster.DisableVault, "no-vault", false, "own cluster: run no vault")
	flags.IntVar(&cluster.ShardCount, "shards", cluster.ShardCount, "own cluster: number of shards")
	flags.IntVar(&cluster.NodesPerZone, "nodes-per-zone", cluster.NodesPerZone, "own cluster: nodes that are gateway and store")
	flags.IntVar(&cluster.VotersPerZone, "voters-per-zone", 1, "own cluster: voters of each shard in each zone; sets the default of --nodes-per-zone")
	flags.IntVar(&cluster.GatewaysPerZone, "gateways-per-zone", 0, "own cluster: gateway-only nodes, which then take all the traffic")
	flags.DurationVar(&cluster.ZoneRTT, "zone-rtt", cluster.ZoneRTT, "own cluster: round trip between zones")
	flags.IntVar(&options.CoresPerGateway, "gateway-cores", 0, "own cluster: confine each gateway to this many cores")
	flags.BoolVar(&options.DisableCoreSets, "no-core-sets", false, "own cluster: let all processes share all cores")
	flags.StringVar((*string)(&options.Fault), "fault", "", fmt.Sprintf("own cluster: inject one of %v", benchmark.Faults))
	flags.DurationVar(&options.FaultOffset, "fault-at", options.FaultOffset, "offset of the fault in the measured period")
	flags.DurationVar(&options.FaultDuration, "fault-duration", options.FaultDuration, "length of isolate-vault; the measured period includes the catch-up")
	flags.IntVar(&options.StormCallerCount, "storm-callers", 0, "callers of reconnect-storm (default 10000)")
	flags.BoolVar(&options.ColdStart, "cold-start", false, "own cluster: restart a gateway afterwards and measure its start; sets the default of --gateways-per-zone to 1")

	flags.StringVar(&options.ProfileDirectory, "profile-dir", "", "write CPU profiles of the servers and the generator to this `directory`")
	s.output.registerFlags(command)
	command.MarkFlagsMutuallyExclusive("gateway-cores", "no-core-sets")
	for _, name := range []string{"dataset", "accounts", "tokens", "imported", "seed", "preload-document-bytes"} {
		command.MarkFlagsMutuallyExclusive("state-file", name)
	}
}

// buildOptions applies the global flags. Only --config or --state-file selects an existing cluster, so that an
// exported TESSALY_CONFIG cannot direct the load at one by accident.
func (s *benchSettings) buildOptions(app *application, command *cobra.Command) (benchmark.Options, error) {
	options, flags := s.options, command.Flags()
	options.Progress, options.IsTerminal = app.stderr, isTerminal(app.stderr)
	options.Callers.GatewayAddress = app.endpoint
	options.VaultProfileFile, options.OpenVault = app.vaultConfigPath, app.openBenchVault
	if flags.Changed("fault-duration") && options.Fault != benchmark.FaultIsolateVault {
		return options, newUsageError("--fault-duration requires --fault %s; every other fault lasts until the end", benchmark.FaultIsolateVault)
	}
	if !flags.Changed("nodes-per-zone") {
		options.Cluster.NodesPerZone = max(options.Cluster.VotersPerZone, 1)
	}
	if flags.Changed("tokens") && !flags.Changed("accounts") {
		// Keep the standard number of tokens per account.
		standard := benchmark.StandardOptions().Dataset
		options.Dataset.AccountCount = max(options.Dataset.TokenCount/(standard.TokenCount/standard.AccountCount), 1)
	}
	if !flags.Changed("require-scopes") {
		options.Workload.RequireScopes = options.Callers.Protocol == benchmark.ProtocolFleet
	}
	if options.ColdStart && !flags.Changed("gateways-per-zone") {
		// A store's memory and recovery time are not the gateway's.
		options.Cluster.GatewaysPerZone = 1
	}
	if s.startAt != "" {
		var err error
		if options.StartTime, err = time.Parse(time.RFC3339, s.startAt); err != nil {
			return options, newUsageError("--start-at=%q, expected an RFC 3339 time with an offset", s.startAt)
		}
	}
	if app.configPath == "" && options.StateFile == "" {
		return options, nil
	}
	if app.configPath == "" {
		// The exported vault profile belongs to the exported live profile, but not necessarily to --config.
		options.VaultProfileFile = cmp.Or(options.VaultProfileFile, os.Getenv(vaultProfileVariable))
	}
	for _, name := range localClusterFlags {
		if flags.Changed(name) {
			return options, newUsageError("--%s describes the benchmark's own cluster, so it excludes --config and --state-file", name)
		}
	}
	profile, err := app.loadClientOptions()
	options.Profile, options.ProfileFile = &profile, cmp.Or(app.configPath, os.Getenv(profileVariable))
	return options, err
}
