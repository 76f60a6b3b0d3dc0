package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/base/wakeup"
)

// acceptFlagNames replaces the fields of a request that a refusal names with their flags.
var acceptFlagNames = strings.NewReplacer("set without_vault", "pass --without-vault", "set allow_missing_copies", "pass --allow-missing-copies")

// acceptOptions are the flags of `recovery accept`.
type acceptOptions struct {
	missingSince                      time.Time
	withoutVault, allowsMissingCopies bool
}

func newRecoveryAcceptCommand(app *application) *cobra.Command {
	var sinceText string
	var options acceptOptions
	command := &cobra.Command{
		Use:   "accept --missing-since TIME",
		Short: "Accept that recent writes may be lost, and end the quarantine",
		Long: `End the quarantine of the recovered shards. A token whose revocation was lost becomes valid again, so first
repeat the revocations that you know of, or revoke older tokens by prefix. The command waits until every
recovered shard serves, and is refused if one may lack writes from before TIME.

It also waits until every reachable store and vault copy has sent its revocations; the others do so when they return.
If the vault took no part in the recovery, every copy is needed, and with both profiles the command opens the vault's epoch.`,
		Example: `  tessaly recovery accept --missing-since 2027-01-07T14:30:00Z`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.missingSince, err = time.Parse(time.RFC3339Nano, sinceText); err != nil {
				return newUsageError("--missing-since=%q, expected RFC 3339 with an offset, as 'tessaly recovery status' prints it", sinceText)
			}
			return app.callRecovery(func(recovery tessalyv1.RecoveryServiceClient) error {
				return runRecoveryAccept(command.Context(), app, recovery, options)
			})
		},
	}
	command.Flags().StringVar(&sinceText, "missing-since", "", "accept the loss of any write after this `time`")
	command.Flags().BoolVar(&options.withoutVault, "without-vault", false, "accept although the vault may have revocations that the cluster lacks")
	registerMissingCopiesFlag(command, &options.allowsMissingCopies)
	cobra.CheckErr(command.MarkFlagRequired("missing-since"))
	return command
}

func runRecoveryAccept(ctx context.Context, app *application, recovery tessalyv1.RecoveryServiceClient, options acceptOptions) error {
	shards, err := readRecovery(ctx, app, recovery, true)
	if err != nil {
		return err
	}
	request := &tessalyv1.AcceptLossRequest{Epochs: map[uint32]uint64{}, WithoutVault: options.withoutVault, AllowMissingCopies: options.allowsMissingCopies}
	opensEpoch := false
	for _, shard := range shards {
		if shard.State == tessalyv1.RecoveryState_RECOVERY_STATE_QUARANTINED {
			request.Epochs[shard.Shard] = shard.Epoch
			opensEpoch = opensEpoch || !shard.VaultTookPart
		}
	}
	if len(request.Epochs) == 0 {
		return app.printRecovery(shards)
	}
	stated := newRecoveryOutput(shards)
	if time.Time(stated.MissingSince).Before(options.missingSince) {
		return fmt.Errorf("writes may be missing since %s, which is before --missing-since=%s; nothing changed", stated.MissingSince, timestamp(options.missingSince))
	}
	if err := app.confirm(ctx, "Accept that tokens revoked between %s and %s may become valid again?", stated.MissingSince, stated.MissingUntil); err != nil {
		return err
	}
	usesVault := opensEpoch && !options.withoutVault && cmp.Or(app.vaultConfigPath, os.Getenv(vaultProfileVariable)) != ""
	if usesVault {
		if err := resumeArchiving(ctx, app, listRecoveredTogether(shards, request.Epochs)); err != nil {
			return fmt.Errorf("the quarantine continues: %w", err)
		}
	}
	accepted, err := recovery.AcceptLoss(ctx, request)
	// A copy that has just started may not have reached the leaders yet.
	for start := time.Now(); usesVault && client.ReasonOf(err) == client.ReasonFailedPrecondition && time.Since(start) < app.timeout && wakeup.Sleep(ctx, recoveryPollInterval); {
		accepted, err = recovery.AcceptLoss(ctx, request)
	}
	if err != nil {
		return withExitCode(getExitCode(err), errors.New(acceptFlagNames.Replace(formatError(err))))
	}
	return app.printRecovery(accepted.Shards)
}

// listRecoveredTogether returns the shards that are in one of epochs. The quarantine of some may have ended by itself.
func listRecoveredTogether(shards []*tessalyv1.ShardRecovery, epochs map[uint32]uint64) (numbers []uint32) {
	selected := slices.Collect(maps.Values(epochs))
	for _, shard := range shards {
		if slices.Contains(selected, shard.Epoch) {
			numbers = append(numbers, shard.Shard)
		}
	}
	return numbers
}

// resumeArchiving opens the vault's epoch for shards. It then waits, for at most --timeout, until no reachable copy
// refuses to plan a restore to the present.
func resumeArchiving(ctx context.Context, app *application, shards []uint32) error {
	vault, err := app.openVaultClient("")
	if err != nil {
		return err
	}
	defer vault.Close()
	opened := openEpochs(ctx, app, vault, shards)
	ctx, cancel := context.WithTimeout(ctx, app.timeout)
	defer cancel()
	for {
		restore := client.Restore{Range: client.KeyRange{Prefix: client.GenerateRestoreJobID() + "/"}, TargetTime: time.Now()}
		results := callRestoreCopies(ctx, opened, vaultv1.RestoreServiceClient.PlanRestore, &vaultv1.PlanRestoreRequest{Specification: restore.BuildSpecification()})
		index := slices.IndexFunc(results, func(result copyResult[*vaultv1.RestorePlan]) bool { return result.err != nil })
		if index < 0 {
			return nil
		} else if !wakeup.Sleep(ctx, recoveryPollInterval) {
			app.printProgress("warning: a copy does not have the new epoch yet: %v", results[index].err)
			return nil
		}
	}
}
