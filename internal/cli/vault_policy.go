package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/token"
)

const hoursPerDay = 24

// policyChange sends one change to one copy.
type policyChange func(context.Context, vaultv1.VaultServiceClient) (*vaultv1.PolicyResponse, error)

type vaultPolicyOutput struct {
	Copy       string `json:"copy"`
	ShardCount uint32 `json:"shard_count"`
	Error      string `json:"error,omitempty"`
}

func newVaultRetentionCommand(app *application) *cobra.Command {
	var days uint16
	extend := newPolicyCommand(app, &cobra.Command{
		Use:     "extend --days N",
		Short:   "Lengthen the retention period; nothing can shorten it again",
		Example: `  tessaly vault retention extend --days 30`,
		Args:    cobra.NoArgs,
	}, func([]string) (string, policyChange, error) {
		return fmt.Sprintf("Keep history for %d days? This cannot be undone.", days), func(ctx context.Context, client vaultv1.VaultServiceClient) (*vaultv1.PolicyResponse, error) {
			return client.ExtendRetention(ctx, &vaultv1.ExtendRetentionRequest{Retention: durationpb.New(time.Duration(days) * hoursPerDay * time.Hour)})
		}, nil
	})
	extend.Flags().Uint16Var(&days, "days", 0, "the new retention period")
	cobra.CheckErr(extend.MarkFlagRequired("days"))
	return newCommandGroup("retention", "Change how long history is kept", extend)
}

func newVaultHoldCommand(app *application) *cobra.Command {
	add := newPolicyCommand(app, &cobra.Command{
		Use:     "add NAME",
		Short:   "Suspend expiry under a named legal hold",
		Example: `  tessaly vault hold add case-1842`,
		Args:    cobra.ExactArgs(1),
	}, func(args []string) (string, policyChange, error) {
		return "", func(ctx context.Context, client vaultv1.VaultServiceClient) (*vaultv1.PolicyResponse, error) {
			return client.AddLegalHold(ctx, &vaultv1.LegalHoldRequest{Name: args[0]})
		}, nil
	})
	release := newPolicyCommand(app, &cobra.Command{
		Use:     "release NAME",
		Short:   "End a legal hold",
		Example: `  tessaly vault hold release case-1842`,
		Args:    cobra.ExactArgs(1),
	}, func(args []string) (string, policyChange, error) {
		return fmt.Sprintf("Release hold %q? Without a hold, history beyond the retention period is deleted.", args[0]),
			func(ctx context.Context, client vaultv1.VaultServiceClient) (*vaultv1.PolicyResponse, error) {
				return client.ReleaseLegalHold(ctx, &vaultv1.LegalHoldRequest{Name: args[0]})
			}, nil
	})
	return newCommandGroup("hold", "Add and release legal holds", add, release)
}

func newVaultClockCommand(app *application) *cobra.Command {
	return newCommandGroup("clock", "Confirm the vault's clock, or accept the cluster's commit times", newPolicyCommand(app, &cobra.Command{
		Use:   "confirm",
		Short: "Resume expiry after a clock jump or a long shutdown",
		Long: `Vouch for this machine's clock. Each vault node whose own clock is within a minute of it resumes expiry; any
other refuses.`,
		Example: `  tessaly vault clock confirm`,
		Args:    cobra.NoArgs,
	}, func([]string) (string, policyChange, error) {
		return fmt.Sprintf("Is the true time %s?", time.Now().UTC().Format(time.RFC3339)), func(ctx context.Context, client vaultv1.VaultServiceClient) (*vaultv1.PolicyResponse, error) {
			return client.ConfirmClock(ctx, &vaultv1.ConfirmClockRequest{Time: timestamppb.Now()})
		}, nil
	}), newPolicyCommand(app, &cobra.Command{
		Use:   "accept-commit-times",
		Short: "Allow restores to the times of clock_mismatch gaps",
		Long: `Let restores select by the commit times archived so far, although they contradict the vault's clock. If the
vault's clock was wrong, such restores are right. If the cluster's was, take the target time from a commit time, as
'tessaly vault history' prints it, and not from another clock. This cannot be undone.`,
		Example: `  tessaly vault clock accept-commit-times`,
		Args:    cobra.NoArgs,
	}, func([]string) (string, policyChange, error) {
		return "Let restores rely on commit times that contradict the vault's clock?", func(ctx context.Context, client vaultv1.VaultServiceClient) (*vaultv1.PolicyResponse, error) {
			return client.AcceptCommitTimes(ctx, new(vaultv1.AcceptCommitTimesRequest))
		}, nil
	}))
}

func newVaultEpochCommand(app *application) *cobra.Command {
	var shards []uint
	open := newPolicyCommand(app, &cobra.Command{
		Use:   "open",
		Short: "Resume archiving after a recovery in which the vault took no part",
		Long: `Let the vault archive the epoch that 'tessaly cluster trust-disk' or 'tessaly recovery force --without-vault' has
started. Earlier epochs stay restorable, and a shard whose history continues is left alone. 'tessaly recovery approve'
does this by itself.

The command is refused for a fork without a recovery, as after the stores have returned to a backup, because they may
lack revocations. Run 'tessaly recovery force' instead.`,
		Example: `  tessaly vault epoch open --shard 3`,
		Args:    cobra.NoArgs,
	}, func([]string) (string, policyChange, error) {
		request := new(vaultv1.OpenEpochRequest)
		for _, shard := range shards {
			if shard >= token.MaxShardCount {
				return "", nil, newUsageError("--shard=%d, expected less than %d", shard, token.MaxShardCount)
			}
			request.Shards = append(request.Shards, uint32(shard))
		}
		return "Archive the history that the cluster's recovery has started?", func(ctx context.Context, client vaultv1.VaultServiceClient) (*vaultv1.PolicyResponse, error) {
			return client.OpenEpoch(ctx, request)
		}, nil
	})
	open.Flags().UintSliceVar(&shards, "shard", nil, "a `shard` that was recovered; repeatable (default every shard)")
	return newCommandGroup("epoch", "Open a history epoch", open)
}

func newCommandGroup(name, summary string, commands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: name, Short: summary, Example: commands[0].Example}
	group.AddCommand(commands...)
	return group
}

// newPolicyCommand makes command send a change to every copy, after the user confirms a non-empty question.
func newPolicyCommand(app *application, command *cobra.Command, prepare func(args []string) (question string, change policyChange, err error)) *cobra.Command {
	var copyName string
	registerCopyFlag(command, &copyName)
	command.RunE = func(command *cobra.Command, args []string) error {
		question, change, err := prepare(args)
		if err != nil {
			return err
		}
		client, err := app.openVaultClient(copyName)
		if err != nil {
			return err
		}
		defer client.Close()
		if question != "" {
			if err := app.confirm(command.Context(), "%s", question); err != nil {
				return err
			}
		}
		ctx, cancel := context.WithTimeout(command.Context(), app.timeout)
		defer cancel()
		var failure error
		copies := convertAll(callVaultCopies(ctx, client, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.PolicyResponse, error) {
			return change(ctx, vaultv1.NewVaultServiceClient(connection))
		}), func(result copyResult[*vaultv1.PolicyResponse]) vaultPolicyOutput {
			failure = cmp.Or(failure, result.err)
			return vaultPolicyOutput{Copy: result.copyName, ShardCount: result.value.GetShardCount(), Error: formatError(result.err)}
		})
		return cmp.Or(app.printResult(map[string]any{"copies": copies}, func(output io.Writer) {
			printTable(output, []string{"COPY", "SHARDS CHANGED", "ERROR"}, convertAll(copies, func(each vaultPolicyOutput) []string {
				return []string{each.Copy, fmt.Sprint(each.ShardCount), each.Error}
			}))
		}), failure)
	}
	return command
}
