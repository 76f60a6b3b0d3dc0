package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/client"
)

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

If the vault took no part in the recovery, its revocations must be applied first, which any restore does. With both
profiles, this command opens the vault's epoch and runs an empty restore by itself.`,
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
	request := &tessalyv1.AcceptLossRequest{Epochs: map[uint32]uint64{}, WithoutVault: options.withoutVault}
	needsVault := false
	for _, shard := range shards {
		if shard.State == tessalyv1.RecoveryState_RECOVERY_STATE_QUARANTINED {
			request.Epochs[shard.Shard] = shard.Epoch
			needsVault = needsVault || shard.MayLackVaultRevocations && !options.withoutVault
		}
	}
	if len(request.Epochs) == 0 {
		return app.printRecovery(shards)
	}
	stated := newRecoveryOutput(shards)
	if time.Time(stated.MissingSince).Before(options.missingSince) {
		return fmt.Errorf("writes may be missing since %s, which is before --missing-since=%s; nothing changed", stated.MissingSince, timestamp(options.missingSince))
	}
	if needsVault && cmp.Or(app.vaultConfigPath, os.Getenv(vaultProfileVariable)) == "" {
		return errors.New("the vault may have revocations that the cluster lost; nothing changed. Add --vault-config, or first have a vault operator " +
			"run 'tessaly vault epoch open' and approve a restore of any range. If the vault cannot return, pass --without-vault")
	}
	if err := app.confirm(ctx, "Accept that tokens revoked between %s and %s may become valid again?", stated.MissingSince, stated.MissingUntil); err != nil {
		return err
	}
	if needsVault {
		if err := app.runRestoreSession(bothAuthorities, func(s *restoreSession) error {
			s.allowsMissingCopies = options.allowsMissingCopies
			return s.reapplyRevocations(ctx, listRecoveredTogether(shards, request.Epochs))
		}); err != nil {
			return fmt.Errorf("the quarantine continues: %w", err)
		}
	}
	accepted, err := recovery.AcceptLoss(ctx, request)
	if err != nil {
		return err
	}
	return app.printRecovery(accepted.Shards)
}

// listRecoveredTogether returns the shards that are in one of epochs. `cluster trust-disk` quarantines only some of them.
func listRecoveredTogether(shards []*tessalyv1.ShardRecovery, epochs map[uint32]uint64) (numbers []uint32) {
	selected := slices.Collect(maps.Values(epochs))
	for _, shard := range shards {
		if slices.Contains(selected, shard.Epoch) {
			numbers = append(numbers, shard.Shard)
		}
	}
	return numbers
}

// reapplyRevocations opens the vault's epoch for shards, and restores a range that has no account. That writes only
// the revocations that the cluster lacks.
func (s *restoreSession) reapplyRevocations(ctx context.Context, shards []uint32) error {
	openEpochs(ctx, s.app, s.vault, shards)
	restore := client.Restore{Range: client.KeyRange{Prefix: client.GenerateRestoreJobID() + "/"}}
	plan, err := s.waitForEveryCopy(ctx, &restore)
	if err != nil {
		return err
	}
	job, err := s.applyRestore(ctx, restore, plan)
	if err = cmp.Or(err, checkNotCancelled(job)); err == nil {
		s.app.printProgress("Reapplied %d revocations from the vault.", job.GetReport().GetRevocationsReapplied())
	}
	return err
}

// waitForEveryCopy sets restore.TargetTime to the present until every copy can plan it, or --timeout has passed.
func (s *restoreSession) waitForEveryCopy(ctx context.Context, restore *client.Restore) (*vaultv1.RestorePlan, error) {
	for start := time.Now(); ; time.Sleep(recoveryPollInterval) {
		restore.TargetTime = time.Now()
		var plan *vaultv1.RestorePlan
		var failure error
		for _, result := range callRestoreCopies(ctx, s.vault, vaultv1.RestoreServiceClient.PlanRestore, &vaultv1.PlanRestoreRequest{Specification: restore.BuildSpecification()}) {
			plan, failure = cmp.Or(plan, result.value), cmp.Or(failure, result.err)
		}
		switch isLate := time.Since(start) > s.app.timeout || ctx.Err() != nil; {
		case failure == nil || isLate && plan != nil && s.allowsMissingCopies:
			return plan, nil
		case isLate && plan != nil:
			return nil, newMissingCopyError(failure)
		case isLate:
			return nil, fmt.Errorf("no vault copy has the new epoch yet; repeat the command, or pass --without-vault if the vault cannot return: %w", failure)
		}
	}
}
