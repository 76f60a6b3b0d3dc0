package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"

	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/devcluster/linkproxy"
)

// defaultStartTimeout allows for loading a large index on a busy machine.
const defaultStartTimeout = 5 * time.Minute

func newDevCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a three-zone cluster on this machine and inject faults",
		Long: `Run a three-zone cluster on this machine and inject faults.

Each node is its own process. The zones are zone-a, zone-b and zone-c, and their first nodes are a1,
b1 and c1. DIR/cluster.json lists all nodes with their addresses, PIDs and log files.`,
		Example: `  tessaly dev up --dir /tmp/cluster
  tessaly dev isolate --dir /tmp/cluster zone-a
  tessaly dev heal --dir /tmp/cluster
  tessaly dev down --dir /tmp/cluster`,
	}
	command.AddCommand(newDevUpCommand(app), newDevCutCommand(app), newDevDelayCommand(app), newDevProxyCommand(app))
	for _, action := range devActions {
		command.AddCommand(newDevActionCommand(app, action))
	}
	return command
}

func addDirectoryFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "dir", "", "`directory` of the cluster (required)")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("dir"), command.MarkFlagDirname("dir")))
}

func newDevUpCommand(app *application) *cobra.Command {
	options := devcluster.Options{Detached: true, Progress: app.stderr}
	var settings []string
	var startTimeout time.Duration
	var disableLeases bool
	command := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Start the cluster, creating it if necessary, and wait until it is ready",
		Long: `Start the cluster, creating it if necessary, and wait until it is ready.

An existing cluster keeps its data, nodes and shards. If it is already running, stopped nodes are
started, paused nodes are resumed and the network is healed; its configuration stays unchanged.`,
		Example: `  tessaly dev up --dir /tmp/cluster
  tessaly dev up --dir /tmp/large --nodes-per-zone 2 --zone-rtt 10ms --leases --set lease.duration=2s`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.ConfigOverrides, err = parseConfigSettings(settings); err != nil {
				return err
			}
			if command.Flags().Changed("nodes-per-zone") && options.NodesPerZone == 0 {
				return newUsageError("--nodes-per-zone=0, expected at least 1")
			}
			options.EnableLeases = options.EnableLeases || !disableLeases
			ctx, cancel := context.WithTimeout(command.Context(), startTimeout)
			defer cancel()
			cluster, err := devcluster.Up(ctx, options)
			if err != nil {
				return classifyDevError(err)
			}
			return app.printResult(cluster.Manifest(), func(output io.Writer) {
				printDevStatus(output, cluster.Manifest())
				fmt.Fprintf(output, "\nTo use the cluster:\n  export %s=%s\n", profileVariable, cluster.ClientConfigFile())
				if cluster.Manifest().VaultCAFile != "" {
					fmt.Fprintf(output, "  export %s=%s\n", vaultProfileVariable, cluster.VaultClientConfigFile())
				}
			})
		},
	}
	addDirectoryFlag(command, &options.Directory)
	flags := command.Flags()
	flags.IntVar(&options.NodesPerZone, "nodes-per-zone", 0, "nodes in each zone that are gateway and store (default: --voters-per-zone)")
	flags.IntVar(&options.VotersPerZone, "voters-per-zone", 0, "voters of each shard in each zone, 1 to 3 (default 1)")
	flags.IntVar(&options.GatewaysPerZone, "gateways-per-zone", 0, "additional nodes in each zone that are only gateways")
	flags.IntVar(&options.ShardCount, "shards", 0, fmt.Sprintf("number of shards (default %d)", devcluster.DefaultShardCount))
	flags.DurationVar(&options.ZoneRTT, "zone-rtt", devcluster.DefaultZoneRTT, "round trip added between zones")
	flags.BoolVar(&options.DisableVault, "no-vault", false, "start no vault nodes")
	flags.BoolVar(&options.EnableLeases, "leases", false, "set lease.enabled on every gateway and store")
	// bench and verify start the cluster of any version with this flag, whatever that version's default is.
	flags.BoolVar(&disableLeases, "no-leases", true, "the inverse of --leases")
	flags.Lookup("no-leases").Hidden = true
	command.MarkFlagsMutuallyExclusive("leases", "no-leases")
	flags.StringArrayVar(&settings, "set", nil, "set `SECTION.KEY=VALUE` in the configuration of every gateway and store")
	flags.DurationVar(&startTimeout, "start-timeout", defaultStartTimeout, "timeout for the cluster to become ready")
	return command
}

// parseConfigSettings reads each value as a TOML value if it is one, and otherwise as a string.
func parseConfigSettings(settings []string) (map[string]any, error) {
	overrides := map[string]any{}
	for _, setting := range settings {
		key, text, found := strings.Cut(setting, "=")
		if !found {
			return nil, newUsageError("--set=%q, expected SECTION.KEY=VALUE", setting)
		}
		var parsed struct{ Value any }
		if toml.Unmarshal([]byte("value = "+text), &parsed) != nil {
			parsed.Value = text
		}
		overrides[key] = parsed.Value
	}
	return overrides, nil
}

// devAction is a subcommand that changes an existing cluster and then prints its status.
type devAction struct {
	name, summary string
	// argument is the placeholder of the one positional argument, if the action has one.
	argument, exampleArgument string
	run                       func(cluster *devcluster.Cluster, argument string) error
}

var devActions = []devAction{
	{"status", "List the nodes and the network faults", "", "",
		func(cluster *devcluster.Cluster, _ string) error { return cluster.Refresh() }},
	{"down", "Shut the cluster down and keep its data", "", "",
		func(cluster *devcluster.Cluster, _ string) error { return cluster.Down() }},
	{"kill", "Kill a node with SIGKILL", "NODE", "a1",
		func(cluster *devcluster.Cluster, name string) error { return cluster.KillNodes(name) }},
	{"start", "Start a stopped node, without waiting until it is ready", "NODE", "a1", (*devcluster.Cluster).StartNode},
	{"pause", "Suspend a node with SIGSTOP", "NODE", "a1", (*devcluster.Cluster).PauseNode},
	{"resume", "Continue a paused node", "NODE", "a1", (*devcluster.Cluster).ResumeNode},
	{"isolate", "Cut a zone, a node or the vault off from the other nodes, but not from callers",
		"ZONE|NODE|vault", "zone-a", (*devcluster.Cluster).Isolate},
	{"heal", "Remove all cuts and extra network delays", "", "",
		func(cluster *devcluster.Cluster, _ string) error { return cluster.Heal() }},
}

func newDevActionCommand(app *application, action devAction) *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:     strings.TrimSpace(action.name + " --dir DIR " + action.argument),
		Short:   action.summary,
		Example: "  " + strings.TrimSpace("tessaly dev "+action.name+" --dir /tmp/cluster "+action.exampleArgument),
		Args:    cobra.ExactArgs(len(strings.Fields(action.argument))),
		RunE: func(_ *cobra.Command, args []string) error {
			return app.runDevAction(directory, func(cluster *devcluster.Cluster) error { return action.run(cluster, strings.Join(args, "")) })
		},
	}
	addDirectoryFlag(command, &directory)
	return command
}

func newDevCutCommand(app *application) *cobra.Command {
	var directory string
	var isOneWay bool
	command := &cobra.Command{
		Use:   "cut --dir DIR ZONE|NODE|vault ZONE|NODE|vault",
		Short: "Cut the links between two targets, and no others",
		Long: `Cut the links between two targets until 'tessaly dev heal'. Both still reach all other nodes.

With --one-way, only what the first target sends to the second is withheld.`,
		Example: `  tessaly dev cut --dir /tmp/cluster zone-a zone-b
  tessaly dev cut --dir /tmp/cluster --one-way a1 zone-c`,
		Args: cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			return app.runDevAction(directory, func(cluster *devcluster.Cluster) error {
				if isOneWay {
					return cluster.CutOneWay(args[0], args[1])
				}
				return cluster.CutBothWays(args[0], args[1])
			})
		},
	}
	addDirectoryFlag(command, &directory)
	command.Flags().BoolVar(&isOneWay, "one-way", false, "cut only the direction from the first target to the second")
	return command
}

func newDevDelayCommand(app *application) *cobra.Command {
	var directory, kind string
	command := &cobra.Command{
		Use:   "delay --dir DIR ZONE|NODE|vault DURATION",
		Short: "Delay a target's links, or a store's apply or fsync",
		Long: `Delay a target's links, or a store's apply or fsync. A duration of 0 removes the delay.

A network delay is added to each direction of every link of the target, until 'tessaly dev heal'.
An apply or fsync delay takes one store, and lasts until that store restarts.`,
		Example: `  tessaly dev delay --dir /tmp/cluster zone-b 20ms
  tessaly dev delay --dir /tmp/cluster --kind apply b1 2s`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			delay, err := time.ParseDuration(args[1])
			if err != nil || delay < 0 {
				return newUsageError("duration=%q, expected a value such as 20ms or 0", args[1])
			}
			ctx, cancel := context.WithTimeout(command.Context(), app.timeout)
			defer cancel()
			return app.runDevAction(directory, func(cluster *devcluster.Cluster) error {
				switch kind {
				case "network":
					return cluster.SetNetworkDelay(args[0], delay)
				case "apply":
					return cluster.SetApplyDelay(ctx, args[0], delay)
				case "fsync":
					return cluster.SetSyncDelay(ctx, args[0], delay)
				default:
					return newUsageError("--kind=%q, expected network, apply or fsync", kind)
				}
			})
		},
	}
	addDirectoryFlag(command, &directory)
	command.Flags().StringVar(&kind, "kind", "network", "what to delay: network, apply or fsync")
	return command
}

// newDevProxyCommand returns the entry point of the link proxy process, which devcluster starts.
func newDevProxyCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:    "proxy",
		Short:  "Run the link proxy of a local cluster",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return linkproxy.Serve(command.Context(), app.stdin, app.stdout)
		},
	}
}

func (app *application) runDevAction(directory string, action func(*devcluster.Cluster) error) error {
	cluster, err := devcluster.Open(directory)
	if err == nil {
		err = action(cluster)
	}
	if err != nil {
		return classifyDevError(err)
	}
	return app.printResult(cluster.Manifest(), func(output io.Writer) { printDevStatus(output, cluster.Manifest()) })
}

func classifyDevError(err error) error {
	if errors.Is(err, devcluster.ErrInvalidArgument) {
		return withExitCode(exitUsage, err)
	}
	return err
}

func printDevStatus(output io.Writer, manifest *devcluster.Manifest) {
	var rows [][]string
	for _, node := range manifest.Nodes {
		state, pid, delay := "running", strconv.Itoa(node.PID), ""
		switch {
		case node.Crashed:
			state, pid = "crashed", ""
		case node.PID == 0:
			state, pid = "stopped", ""
		case node.Paused:
			state = "paused"
		}
		if nodeDelay := manifest.Network.NodeDelays[node.Name]; nodeDelay > 0 {
			delay = nodeDelay.String()
		}
		var roles []string
		for _, role := range node.Roles {
			roles = append(roles, string(role))
		}
		rows = append(rows, []string{node.Name, node.Zone, strings.Join(roles, ","), state, pid, node.GRPCAddress, node.HTTPAddress, delay})
	}
	printTable(output, []string{"NODE", "ZONE", "ROLES", "STATE", "PID", "GRPC", "HTTP", "DELAY"}, rows)
	for _, cut := range manifest.Network.Cuts {
		fmt.Fprintf(output, "Cut: %s -> %s\n", strings.Join(cut.Sources, ","), strings.Join(cut.Destinations, ","))
	}
}
