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

const (
	// copyContactTimeout is how long `recovery accept` repeats a refused request, unless it has opened the vault's epoch.
	copyContactTimeout     = 5 * time.Second
	acceptProgressInterval = 2 * time.Second
)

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
	requestTimeout                    time.Duration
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
repeat the revocations that you know of, or revoke older tokens by prefix. The command accepts each
recovered shard once it serves, and waits for the last. It stops if one may lack writes from before TIME.

It also needs the revocations of every reachable store, every other shard and every vault copy. With
--allow-missing-copies, an unreachable shard or copy sends its own when it returns, as an unreachable store does.
If the vault took no part in the recovery and both profiles are given, the command opens the vault's epoch.
It waits for these machines for 5m, or for --timeout. Merging their revocations has no timeout, and a repeated
command resumes it.`,
		Example: `  tessaly recovery accept --missing-since 2027-01-07T14:30:00Z`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.missingSince, err = time.Parse(time.RFC3339Nano, sinceText); err != nil {
				return newUsageError("--missing-since=%q, expected RFC 3339 with an offset, as 'tessaly recovery status' prints it", sinceText)
			}
			if options.undatedPrefixes = undatedPrefixActions[undatedText]; options.undatedPrefixes == 0 && undatedText != "" {
				return newUsageError("--undated-prefixes=%q, expected revoke or skip", undatedText)
			}
			if options.requestTimeout = client.MaxRequestTimeout; command.Flags().Changed("timeout") {
				options.requestTimeout = app.timeout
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

// acceptance is one run of `recovery accept`.
type acceptance struct {
	acceptOptions
	app *application
	// confirmedEpochs holds, by shard, the epochs that were quarantined or forming when the operator confirmed.
	confirmedEpochs map[uint32]uint64
	// accepted holds, by shard, those of confirmedEpochs whose loss is accepted.
	accepted map[uint32]*tessalyv1.ShardRecovery
	// progressText is the last line of progress, printed at progressTime.
	progressText string
	progressTime time.Time
}

// runRecoveryAccept accepts each shard once it serves, and returns when none is forming.
func runRecoveryAccept(ctx context.Context, app *application, recovery tessalyv1.RecoveryServiceClient, options acceptOptions) error {
	a := &acceptance{acceptOptions: options, app: app, confirmedEpochs: map[uint32]uint64{}, accepted: map[uint32]*tessalyv1.ShardRecovery{}}
	for {
		shards, err := readRecovery(ctx, app, recovery, false)
		if a.recordAccepted(shards); err == nil {
			err = a.acceptServingShards(ctx, shards)
		}
		switch {
		case err != nil:
			return err
		case slices.ContainsFunc(shards, isShardForming):
		case len(a.accepted) == 0:
			return app.printRecovery(shards)
		default:
			return app.printRecovery(convertAll(slices.Sorted(maps.Keys(a.accepted)), func(shard uint32) *tessalyv1.ShardRecovery { return a.accepted[shard] }))
		}
		if !wakeup.Sleep(ctx, recoveryPollInterval) {
			return fmt.Errorf("stopped waiting after accepted_shard_count=%d, but the recovery continues: %w", len(a.accepted), ctx.Err())
		}
	}
}

func (a *acceptance) recordAccepted(shards []*tessalyv1.ShardRecovery) {
	for _, shard := range shards {
		if shard.State == tessalyv1.RecoveryState_RECOVERY_STATE_ACCEPTED && a.confirmedEpochs[shard.Shard] == shard.Epoch {
			a.accepted[shard.Shard] = shard
		}
	}
}

// acceptServingShards only prints a refusal while another shard is forming, because that shard can be its cause.
func (a *acceptance) acceptServingShards(ctx context.Context, shards []*tessalyv1.ShardRecovery) error {
	request := &tessalyv1.AcceptLossRequest{
		Epochs: map[uint32]uint64{}, WithoutVault: a.withoutVault, AllowMissingCopies: a.allowsMissingCopies, UndatedPrefixes: a.undatedPrefixes, ReportsProgress: true,
	}
	opensEpoch, isPartial := false, slices.ContainsFunc(shards, isShardForming)
	for _, shard := range shards {
		if shard.State == tessalyv1.RecoveryState_RECOVERY_STATE_QUARANTINED {
			request.Epochs[shard.Shard] = shard.Epoch
			opensEpoch = opensEpoch || !shard.VaultTookPart
		}
	}
	usesVault := opensEpoch && !a.withoutVault && cmp.Or(a.app.vaultConfigPath, os.Getenv(vaultProfileVariable)) != ""
	if isPartial {
		a.printProgress(describeFormingShards(shards))
	}
	// The vault's epoch is opened for all shards of a recovery at once.
	if len(request.Epochs) == 0 || isPartial && usesVault {
		return nil
	}
	if err := a.confirmLoss(ctx, shards, request.Epochs); err != nil {
		return err
	}
	if isPartial {
		if err := a.acceptLoss(ctx, request, a.app.timeout); err != nil {
			a.printProgress("no further shard is accepted yet: " + acceptFlagNames.Replace(formatError(err)))
		}
		return nil
	}
	// A copy that has just started may not have reached the leaders yet.
	retryTimeout := min(a.app.timeout, copyContactTimeout)
	if usesVault {
		if err := resumeArchiving(ctx, a.app, listRecoveredTogether(shards, request.Epochs)); err != nil {
			return fmt.Errorf("the quarantine continues: %w", err)
		}
		retryTimeout = a.app.timeout
	}
	err := a.acceptLoss(ctx, request, a.requestTimeout)
	for start := time.Now(); client.ReasonOf(err) == client.ReasonFailedPrecondition && time.Since(start) < retryTimeout && wakeup.Sleep(ctx, recoveryPollInterval); {
		err = a.acceptLoss(ctx, request, a.requestTimeout)
	}
	if err != nil {
		return withExitCode(getExitCode(err), errors.New(acceptFlagNames.Replace(formatError(err))))
	}
	return nil
}

// confirmLoss checks the interval of shards against --missing-since, and asks the operator unless the answer for epochs is known.
func (a *acceptance) confirmLoss(ctx context.Context, shards []*tessalyv1.ShardRecovery, epochs map[uint32]uint64) error {
	stated := newRecoveryOutput(shards)
	if time.Time(stated.MissingSince).Before(a.missingSince) {
		outcome := "nothing changed"
		if len(a.accepted) > 0 {
			outcome = fmt.Sprintf("only the %d shards that lack no earlier writes were accepted", len(a.accepted))
		}
		return fmt.Errorf("writes may be missing since %s, which is before --missing-since=%s; %s", formatLossStart(stated.MissingSince), timestamp(a.missingSince), outcome)
	}
	if !slices.ContainsFunc(shards, func(shard *tessalyv1.ShardRecovery) bool {
		return epochs[shard.Shard] != 0 && a.confirmedEpochs[shard.Shard] != shard.Epoch
	}) {
		return nil
	}
	for _, shard := range shards {
		if shard.State != tessalyv1.RecoveryState_RECOVERY_STATE_ACCEPTED {
			a.confirmedEpochs[shard.Shard] = shard.Epoch
		}
		// The interval of such a shard is unknown yet.
		if isShardForming(shard) {
			stated.MissingSince = timestamp(a.missingSince)
		}
	}
	return a.app.confirm(ctx, "Accept that tokens revoked between %s and %s may become valid again?", formatLossStart(stated.MissingSince), stated.MissingUntil)
}

// acceptLoss repeats request, each time with timeout, while the cluster merges revocations.
func (a *acceptance) acceptLoss(ctx context.Context, request *tessalyv1.AcceptLossRequest, timeout time.Duration) error {
	app := *a.app
	app.timeout = timeout
	return app.callRecovery(func(recovery tessalyv1.RecoveryServiceClient) error {
		for {
			status, err := recovery.AcceptLoss(ctx, request)
			progress := status.GetMergeProgress()
			if progress == nil {
				a.recordAccepted(status.GetShards())
				return err
			}
			if progress.TotalCount == 0 {
				a.printProgress("reading the revocations of other shards")
			} else {
				a.printProgress(fmt.Sprintf("merged %d of %d revocations of other shards", progress.MergedCount, progress.TotalCount))
			}
		}
	})
}

// printProgress prints at most one new line per acceptProgressInterval.
func (a *acceptance) printProgress(text string) {
	if text != a.progressText && time.Since(a.progressTime) >= acceptProgressInterval {
		a.progressText, a.progressTime = text, time.Now()
		a.app.printProgress("%s", text)
	}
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
