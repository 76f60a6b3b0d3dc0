package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

const recoveryPollInterval = 250 * time.Millisecond

// recoveryOutput is the JSON result of approve, status and accept.
type recoveryOutput struct {
	// MissingSince and MissingUntil span the intervals that no operator has accepted.
	MissingSince timestamp             `json:"missing_since"`
	MissingUntil timestamp             `json:"missing_until"`
	Shards       []shardRecoveryOutput `json:"shards"`
	// IsStartUnknown is set if MissingSince is only a lower bound that precedes every write.
	IsStartUnknown bool `json:"missing_since_unknown,omitempty"`
}

type shardRecoveryOutput struct {
	Shard         uint32    `json:"shard"`
	Epoch         uint64    `json:"epoch"`
	State         string    `json:"state"`
	Source        string    `json:"source,omitempty"`
	MissingSince  timestamp `json:"missing_since"`
	MissingUntil  timestamp `json:"missing_until"`
	StartedBy     string    `json:"started_by,omitempty"`
	AcceptedBy    string    `json:"accepted_by,omitempty"`
	Problem       string    `json:"problem,omitempty"`
	PendingCopies []string  `json:"pending_copies,omitempty"`
	AwaitedStores []string  `json:"awaited_stores,omitempty"`
}

func newRecoveryOutput(shards []*tessalyv1.ShardRecovery) recoveryOutput {
	var result recoveryOutput
	result.Shards = convertAll(shards, func(shard *tessalyv1.ShardRecovery) shardRecoveryOutput {
		since, until := convertTimestamp(shard.MissingSince), convertTimestamp(shard.MissingUntil)
		if shard.MissingUntil != nil && shard.AcceptedBy == "" {
			if time.Time(result.MissingUntil).IsZero() || time.Time(since).Before(time.Time(result.MissingSince)) {
				result.MissingSince = since
			}
			if time.Time(until).After(time.Time(result.MissingUntil)) {
				result.MissingUntil = until
			}
		}
		return shardRecoveryOutput{
			Shard: shard.Shard, Epoch: shard.Epoch, State: formatEnum(shard.State, "RECOVERY_STATE_"), Source: shard.Source,
			MissingSince: since, MissingUntil: until, StartedBy: shard.StartedBy, AcceptedBy: shard.AcceptedBy, Problem: shard.Problem,
			PendingCopies: shard.PendingCopies, AwaitedStores: shard.AwaitedStores,
		}
	})
	result.IsStartUnknown = isLossStartUnknown(result.MissingSince)
	return result
}

// isLossStartUnknown reports whether the stores could not tell where their history diverged.
func isLossStartUnknown(missingSince timestamp) bool { return time.Time(missingSince).Unix() == 0 }

func formatLossStart(missingSince timestamp) string {
	if isLossStartUnknown(missingSince) {
		return "an unknown time"
	}
	return missingSince.String()
}

func (app *application) printRecovery(shards []*tessalyv1.ShardRecovery) error {
	result := newRecoveryOutput(shards)
	return app.printResult(result, func(output io.Writer) {
		if len(shards) == 0 {
			fmt.Fprintln(output, "no shard has been recovered")
			return
		}
		printTable(output, []string{"SHARD", "STATE", "SOURCE", "MISSING SINCE", "ACCEPTED BY", "PROBLEM"}, convertAll(result.Shards, func(shard shardRecoveryOutput) []string {
			return []string{fmt.Sprint(shard.Shard), shard.State, shard.Source, formatLossStart(shard.MissingSince), shard.AcceptedBy, shard.Problem}
		}))
		if result.MissingUntil.String() != "" {
			fmt.Fprintf(output, "\nWrites between %s and %s may be lost, revocations included.\n", formatLossStart(result.MissingSince), result.MissingUntil)
			fmt.Fprintf(output, "Checks of older accounts' tokens are refused. Repeat the revocations of that interval, then run:\n  tessaly recovery accept --missing-since %s\n", result.MissingSince)
		}
		if names := collectNames(shards, (*tessalyv1.ShardRecovery).GetAwaitedStores); len(names) > 0 {
			fmt.Fprintf(output, "Where nothing contradicts the trusted disks, the quarantine also ends once these stores return without further writes: %s\n", formatList(names))
		}
		if names := collectNames(shards, (*tessalyv1.ShardRecovery).GetPendingCopies); len(names) > 0 {
			fmt.Fprintf(output, "These vault copies have not sent their revocations yet, and do so when they reach the cluster: %s\n", formatList(names))
		}
	})
}

// collectNames returns the sorted union of one list of each shard.
func collectNames(shards []*tessalyv1.ShardRecovery, getNames func(*tessalyv1.ShardRecovery) []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(convertAll(shards, getNames)...))))
}

func isShardForming(shard *tessalyv1.ShardRecovery) bool {
	return shard.State != tessalyv1.RecoveryState_RECOVERY_STATE_QUARANTINED && shard.State != tessalyv1.RecoveryState_RECOVERY_STATE_ACCEPTED
}

func newRecoveryStatusCommand(app *application) *cobra.Command {
	var waits bool
	command := &cobra.Command{
		Use:     "status",
		Short:   "Show each recovered shard, and the interval that may be missing",
		Example: `  tessaly recovery status --wait`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return app.callRecovery(func(recovery tessalyv1.RecoveryServiceClient) error {
				shards, err := readRecovery(command.Context(), app, recovery, waits)
				if err != nil {
					return err
				}
				return app.printRecovery(shards)
			})
		},
	}
	command.Flags().BoolVar(&waits, "wait", false, "wait until every recovered shard serves")
	return command
}

func readRecovery(ctx context.Context, app *application, recovery tessalyv1.RecoveryServiceClient, waits bool) ([]*tessalyv1.ShardRecovery, error) {
	for printed := ""; ; {
		status, err := recovery.GetRecovery(ctx, new(tessalyv1.GetRecoveryRequest))
		if err != nil || !waits || !slices.ContainsFunc(status.Shards, isShardForming) {
			return status.GetShards(), err
		}
		if progress := describeFormingShards(status.Shards); progress != printed {
			printed = progress
			app.printProgress("%s", progress)
		}
		select {
		case <-time.After(recoveryPollInterval):
		case <-ctx.Done():
			return nil, fmt.Errorf("stopped waiting, but the recovery continues: %w", ctx.Err())
		}
	}
}

func describeFormingShards(shards []*tessalyv1.ShardRecovery) string {
	counts := map[tessalyv1.RecoveryState]int{}
	for _, shard := range shards {
		counts[shard.State]++
	}
	return fmt.Sprintf("of %d shards, %d await the vault and %d are forming", len(shards),
		counts[tessalyv1.RecoveryState_RECOVERY_STATE_AWAITING_VAULT], counts[tessalyv1.RecoveryState_RECOVERY_STATE_FORMING])
}
