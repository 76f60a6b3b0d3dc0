package cli

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/verify"
	"github.com/tessaly/registry/internal/devtools/verify/fault"
	"github.com/tessaly/registry/internal/devtools/verify/history"
	"github.com/tessaly/registry/internal/devtools/verify/workload"
)

const (
	defaultVerifyDuration = time.Minute
	// maxVerifyDuration keeps a history, which is held in memory, to a few gigabytes.
	maxVerifyDuration = time.Hour
	// maxRandomSeed keeps a generated seed easy to type.
	maxRandomSeed = 1_000_000_000
)

// verifySettings holds the flags of verify.
type verifySettings struct {
	options      verify.Options
	faults       []string
	cluster      devcluster.Options
	upgradeFrom  string
	historyPath  string
	isRecordOnly bool
}

func newVerifyCommand(app *application) *cobra.Command {
	var settings verifySettings
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check every promise under load and faults",
		Long: `Records what clients send and receive while faults are injected, and checks the record against each promise.
The exit code is 1 if a promise was violated or too few operations succeeded.

Without --config it starts and removes its own local cluster. After a failure it keeps that cluster's directory, with
the history and the logs. With --config it drives that cluster, where its accounts stay under verify/, and faults
come from outside; add --vault-config to test the vault and restores. The environment's profiles are ignored.

Faults: ` + strings.Join(fault.ListNames(), ", ") + `.
"default" is all that suit the cluster except full-disk, which mounts a tmpfs; "all" includes it.

With --upgrade-from the default is no fault, and then no check of a client with every gateway may fail.`,
		Example: `  tessaly verify
  tessaly verify --duration 10m --seed 7 --faults partition,pause,clock --json
  tessaly verify --nodes-per-zone 2 --faults all
  tessaly verify --upgrade-from /usr/local/bin/tessaly
  tessaly verify --config client.toml --vault-config vault-client.toml --history run.jsonl`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := settings.validate(app, command); err != nil {
				return err
			}
			if app.configPath == "" {
				return verifyLocalCluster(command.Context(), app, settings)
			}
			target, err := workload.LoadTarget(app.configPath, app.vaultConfigPath)
			if err != nil {
				return withExitCode(exitUsage, err)
			}
			if settings.options.Target = target; app.endpoint != "" {
				settings.options.Target.Gateways = []workload.Endpoint{{Name: app.endpoint, Address: app.endpoint}}
			}
			return recordAndCheck(command.Context(), app, settings)
		},
	}
	flags := command.Flags()
	flags.DurationVar(&settings.options.Duration, "duration", defaultVerifyDuration, "how long to send load and start faults")
	flags.Uint64Var(&settings.options.Seed, "seed", 0, "selects the faults and each client's requests (default random)")
	flags.StringSliceVar(&settings.faults, "faults", []string{"default"}, "comma-separated `list` of faults, or default, all or none")
	flags.IntVar(&settings.cluster.NodesPerZone, "nodes-per-zone", 1, "stores in each zone of the local cluster")
	flags.IntVar(&settings.cluster.VotersPerZone, "voters-per-zone", 1, "voters of each shard in each zone; sets the default of --nodes-per-zone")
	flags.IntVar(&settings.cluster.GatewaysPerZone, "gateways-per-zone", 0, "additional nodes in each zone that are only gateways")
	flags.BoolVar(&settings.cluster.EnableLeases, "leases", false, "start the local cluster with leases (default true with --upgrade-from)")
	flags.StringVar(&settings.cluster.Binary, "server-binary", "", "run the local cluster with this tessaly `executable`")
	flags.StringVar(&settings.upgradeFrom, "upgrade-from", "", "start the local cluster with this `executable`, and upgrade one zone at a time")
	command.MarkFlagsMutuallyExclusive("server-binary", "upgrade-from")
	flags.DurationVar(&settings.options.WaitTimeout, "recovery-timeout", verify.DefaultWaitTimeout, "limit of each wait for the cluster to serve or recover")
	flags.StringVar(&settings.historyPath, "history", "", "save the history in this `file`")
	flags.StringVar(&settings.options.Prefix, "prefix", "", "an unused `prefix` for all accounts; recorders that share it race on them")
	flags.BoolVar(&settings.isRecordOnly, "record-only", false, "save the history without checking it, for 'verify history'")
	command.AddCommand(newVerifyHistoryCommand(app))
	return command
}

// validate also completes the options.
func (s *verifySettings) validate(app *application, command *cobra.Command) (err error) {
	flags := command.Flags()
	if !flags.Changed("seed") {
		s.options.Seed = rand.Uint64N(maxRandomSeed)
	}
	if !flags.Changed("nodes-per-zone") {
		s.cluster.NodesPerZone = max(s.cluster.VotersPerZone, 1)
	}
	s.options.Progress, s.cluster.Progress = app.stderr, app.stderr
	if s.options.IsUpgrade = s.upgradeFrom != ""; s.options.IsUpgrade {
		if s.cluster.Binary = s.upgradeFrom; !flags.Changed("faults") {
			s.faults = nil
		}
		s.cluster.EnableLeases = s.cluster.EnableLeases || !flags.Changed("leases")
	}
	switch {
	case s.options.Duration <= 0 || s.options.Duration > maxVerifyDuration:
		return newUsageError("--duration=%s, expected more than 0 and at most %s", s.options.Duration, maxVerifyDuration)
	case s.options.WaitTimeout <= 0:
		return newUsageError("--recovery-timeout=%s, expected a positive duration", s.options.WaitTimeout)
	case s.cluster.NodesPerZone < 1:
		return newUsageError("--nodes-per-zone=%d, expected 1 or more", s.cluster.NodesPerZone)
	case s.options.Prefix != "" && !strings.HasSuffix(s.options.Prefix, "/"):
		return newUsageError("--prefix=%q, expected a trailing slash", s.options.Prefix)
	case s.isRecordOnly && s.historyPath == "":
		return newUsageError("--record-only requires --history")
	case app.configPath == "" && (app.vaultConfigPath != "" || app.endpoint != ""):
		return newUsageError("--vault-config and --endpoint require --config")
	case app.configPath == "":
		s.options.Faults, err = fault.ParseNames(s.faults, s.cluster.NodesPerZone, s.cluster.VotersPerZone)
		return withExitCode(exitUsage, err)
	case flags.Changed("gateways-per-zone") || flags.Changed("leases") || s.cluster.Binary != "":
		return newUsageError("--gateways-per-zone, --leases, --server-binary and --upgrade-from need a local cluster, so they exclude --config")
	case flags.Changed("nodes-per-zone") || flags.Changed("voters-per-zone") || flags.Changed("faults") && strings.Join(s.faults, ",") != "none":
		return newUsageError("--faults, --voters-per-zone and --nodes-per-zone need a local cluster; with --config, faults come from outside")
	default:
		return nil
	}
}

// verifyLocalCluster removes the cluster after a pass or an interrupt, and otherwise only stops it.
func verifyLocalCluster(ctx context.Context, app *application, settings verifySettings) error {
	cluster, err := verify.StartCluster(ctx, settings.cluster)
	if errors.Is(err, devcluster.ErrInvalidArgument) {
		return withExitCode(exitUsage, err)
	} else if err != nil {
		return err
	}
	settings.options.Cluster = cluster
	if settings.options.Target, err = verify.BuildLocalTarget(cluster); err == nil {
		err = recordAndCheck(ctx, app, settings)
	}
	if err == nil || ctx.Err() != nil {
		return errors.Join(err, cluster.Destroy())
	}
	return errors.Join(fmt.Errorf("%w; the history and the logs are in %s", err, cluster.Directory()), cluster.Down())
}

func recordAndCheck(ctx context.Context, app *application, settings verifySettings) error {
	if settings.historyPath != "" {
		// Fail before the run if its history cannot be saved.
		if err := saveHistory(settings.historyPath, &history.History{}); err != nil {
			return withExitCode(exitUsage, err)
		}
	}
	recorded, err := verify.Record(ctx, settings.options)
	if recorded == nil {
		return err
	}
	if settings.historyPath != "" {
		err = errors.Join(err, saveHistory(settings.historyPath, recorded))
	}
	if err != nil {
		err = fmt.Errorf("seed=%d: %w", recorded.Seed, err)
	} else if settings.isRecordOnly {
		return printRecording(app, settings.historyPath, recorded)
	} else {
		err = checkAndPrint(app, recorded)
	}
	if err != nil && settings.options.Cluster != nil && ctx.Err() == nil {
		err = errors.Join(err, saveHistory(filepath.Join(settings.options.Cluster.Directory(), "history.jsonl"), recorded))
	}
	return err
}

func saveHistory(path string, recorded *history.History) error {
	file, err := os.Create(path)
	if err != nil {
		return fmt.Errorf("save history: %w", err)
	}
	return errors.Join(recorded.Encode(file), file.Close())
}
