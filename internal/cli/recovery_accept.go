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
	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/base/wakeup"
)

// copyContactTimeout is how long `recovery accept` repeats a refused request, unless it has opened the vault's epoch.
const copyContactTimeout = 5 * time.Second

// acceptFlagNames replaces the fields of a request that a refusal names with their flags.
var acceptFlagNames = strings.NewReplacer(
	"set without_vault", "pass --without-vault", "set allow_missing_copies", "pass --allow-missing-copies",
	"set undated_prefixes", "pass --undated-prefixes",
)

var undatedPrefixActions = map[string]tessalyv1.UndatedPrefixAction{
	"revoke": tessalyv1.UndatedPrefixAction_UNDATED_PREFIX_ACTION_REVOKE,
	"skip":   tessalyv1.UndatedPrefixAction_UNDATED_PREFIX_ACTION_SKIP,
}

// acceptOptions are the flags of `recovery accept`.
type acceptOptions struct {
	missingSince                      time.Time
	mergeTimeout                      time.Duration
	withoutVault, allowsMissingCopies bool
	undatedPrefixes                   tessalyv1.UndatedPrefixAction
}

func newRecoveryAcceptCommand(app *application) *cobra.Command {
	var sinceText, undatedText string
	var options acceptOptions
	command := &cobra.Command{
		Use:   "accept --missing-since TIME",
		Short: "Accept that recent writes may be lost, and end the quarantine",
		Long: `End the quarantine of the recovered shards. A token whose revocation was lost becomes valid again, so first
repeat the revocations that you know of, or revoke older tokens by prefix. The command waits until every
recovered shard serves, and is refused if one may lack writes from before TIME.

It also needs the revocations of every reachable store, every other shard and every vault copy. With
--allow-missing-copies, an unreachable shard or copy sends its own when it returns, as an unreachable store does.
If the vault took no part in the recovery and both profiles are given, the command opens the vault's epoch.
Without --timeout, merging the revocations may take up to 5m.`,
		Example: `  tessaly recovery accept --missing-since 2027-01-07T14:30:00Z`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.missingSince, err = time.Parse(time.RFC3339Nano, sinceText); err != nil {
				return newUsageError("--missing-since=%q, expected RFC 3339 with an offset, as 'tessaly recovery status' prints it", sinceText)
			}
			if options.undatedPrefixes = undatedPrefixActions[undatedText]; options.undatedPrefixes == 0 && undatedText != "" {
				return newUsageError("--undated-prefixes=%q, expected revoke or skip", undatedText)
			}
			if options.mergeTimeout = client.MaxRequestTimeout; command.Flags().Changed("timeout") {
				options.mergeTimeout = app.timeout
			}
			return app.callRecovery(func(recovery tessalyv1.RecoveryServiceClient) error {
				return runRecoveryAccept(command.Context(), app, recovery, options)
			})
		},
	}
	command.Flags().StringVar(&sinceText, "missing-since", "", "accept the loss of any write after this `time`")
	command.Flags().BoolVar(&options.withoutVault, "without-vault", false, "accept although the vault may have revocations that the cluster lacks")
	command.Flags().StringVar(&undatedText, "undated-prefixes", "",
		"`action` for prefix revocations without a commit time, if a refusal asks for it: revoke or skip")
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
	request.UndatedPrefixes = options.undatedPrefixes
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
		return fmt.Errorf("writes may be missing since %s, which is before --missing-since=%s; nothing changed", formatLossStart(stated.MissingSince), timestamp(options.missingSince))
	}
	if err := app.confirm(ctx, "Accept that tokens revoked between %s and %s may become valid again?", formatLossStart(stated.MissingSince), stated.MissingUntil); err != nil {
		return err
	}
	usesVault := opensEpoch && !options.withoutVault && cmp.Or(app.vaultConfigPath, os.Getenv(vaultProfileVariable)) != ""
	if usesVault {
		if err := resumeArchiving(ctx, app, listRecoveredTogether(shards, request.Epochs)); err != nil {
			return fmt.Errorf("the quarantine continues: %w", err)
		}
	}
	accepted, err := acceptLoss(ctx, *app, request, options.mergeTimeout)
	// A copy that has just started may not have reached the leaders yet.
	retryTimeout := min(app.timeout, copyContactTimeout)
	if usesVault {
		retryTimeout = app.timeout
	}
	for start := time.Now(); client.ReasonOf(err) == client.ReasonFailedPrecondition && time.Since(start) < retryTimeout && wakeup.Sleep(ctx, recoveryPollInterval); {
		accepted, err = acceptLoss(ctx, *app, request, options.mergeTimeout)
	}
	if err != nil {
		return withExitCode(getExitCode(err), errors.New(acceptFlagNames.Replace(formatError(err))))
	}
	return app.printRecovery(accepted.Shards)
}

// acceptLoss has its own timeout, because the call merges every recent revocation by prefix or SHA-256 into each shard.
func acceptLoss(ctx context.Context, app application, request *tessalyv1.AcceptLossRequest, timeout time.Duration,
) (accepted *tessalyv1.RecoveryStatus, err error) {
	app.timeout = timeout
	err = app.callRecovery(func(recovery tessalyv1.RecoveryServiceClient) error {
		accepted, err = recovery.AcceptLoss(ctx, request)
		return err
	})
	return accepted, err
}

// listRecoveredTogether returns the shards that are in one of epochs, by number. The quarantine of some may have ended by itself.
func listRecoveredTogether(shards []*tessalyv1.ShardRecovery, epochs map[uint32]uint64) map[uint32]*tessalyv1.ShardRecovery {
	selected, recovered := slices.Collect(maps.Values(epochs)), map[uint32]*tessalyv1.ShardRecovery{}
	for _, shard := range shards {
		if slices.Contains(selected, shard.Epoch) {
			recovered[shard.Shard] = shard
		}
	}
	return recovered
}

// resumeArchiving opens the vault's epoch for shards. It then waits, for at most --timeout, until every reachable copy
// archives them again.
func resumeArchiving(ctx context.Context, app *application, shards map[uint32]*tessalyv1.ShardRecovery) error {
	vault, err := app.openVaultClient("")
	if err != nil {
		return err
	}
	defer vault.Close()
	opened := openEpochs(ctx, app, vault, slices.Sorted(maps.Keys(shards)))
	ctx, cancel := context.WithTimeout(ctx, app.timeout)
	defer cancel()
	for {
		results := callVaultCopies(ctx, opened, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.GetStatusResponse, error) {
			status, err := vaultv1.NewVaultServiceClient(connection).GetStatus(ctx, new(vaultv1.GetStatusRequest))
			return status, cmp.Or(err, checkEpochsArchived(status, shards))
		})
		index := slices.IndexFunc(results, func(result copyResult[*vaultv1.GetStatusResponse]) bool { return result.err != nil })
		if index < 0 {
			return nil
		} else if !wakeup.Sleep(ctx, recoveryPollInterval) {
			app.printProgress("warning: a copy does not have the new epoch yet: %v", results[index].err)
			return nil
		}
	}
}

// checkEpochsArchived fails unless a copy follows the new epoch of each of shards. It compares commit times only, because
// they can be hours from any clock.
func checkEpochsArchived(status *vaultv1.GetStatusResponse, shards map[uint32]*tessalyv1.ShardRecovery) error {
	for _, number := range slices.Sorted(maps.Keys(shards)) {
		if slices.ContainsFunc(status.GetAlarms(), func(alarm *vaultv1.Alarm) bool {
			return alarm.GetType() == vaultv1.AlarmType_ALARM_TYPE_FORK && alarm.GetShard() == number
		}) {
			return fmt.Errorf("shard=%d still has a fork", number)
		}
		if startTime := shards[number].GetMissingUntil().AsTime(); !slices.ContainsFunc(status.GetShards(), func(archived *vaultv1.ShardStatus) bool {
			return archived.GetShard() == number && !archived.GetArchivedThrough().AsTime().Before(startTime)
		}) {
			return fmt.Errorf("shard=%d is not archived through missing_until=%s", number, timestamp(startTime))
		}
	}
	return nil
}
