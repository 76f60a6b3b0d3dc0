package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/base/wakeup"
)

// maxParallelTransfers bounds the shards that the vault sends at one time.
const maxParallelTransfers = 12

// seedChangeDelay lets a store learn that it has become a shard's seed.
const seedChangeDelay = time.Second

// shardTransfer is a waiting shard, and the copies that have its newest state.
type shardTransfer struct {
	*vaultv1.WaitingShard
	senders []*vaultClient
	// laterRuns are the entries that the copies have after that state.
	laterRuns []copyRun
}

func newRecoveryApproveCommand(app *application) *cobra.Command {
	var copyName string
	var allowsUncheckedImage bool
	command := &cobra.Command{
		Use:   "approve",
		Short: "As a vault operator, send the archived state to the shards that wait for it",
		Long: `Open a new history epoch for each waiting shard, and offer its store the newest state that any copy has. The
store keeps its own state if that is newer. This hands all data of those shards to the stores, so approve only a
recovery that you know of. It needs only the vault profile. If it is interrupted, repeat it: finished shards stay.`,
		Example: `  tessaly recovery approve --vault-config vault/vault-client.toml`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			client, err := app.openVaultClient(copyName)
			if err != nil {
				return err
			}
			defer client.Close()
			return runRecoveryApprove(command.Context(), app, client, allowsUncheckedImage)
		},
	}
	registerCopyFlag(command, &copyName)
	registerUncheckedImageFlag(command, &allowsUncheckedImage)
	return command
}

func runRecoveryApprove(ctx context.Context, app *application, client *vaultClient, allowsUncheckedImage bool) error {
	transfers, unreachableStores, err := planJoinedTransfers(ctx, app, client)
	if err != nil {
		return err
	}
	shards, failures := map[uint32]*tessalyv1.ShardRecovery{}, map[uint32]error{}
	for len(transfers) > 0 {
		results, err := sendTransfers(ctx, app, client, transfers, allowsUncheckedImage)
		if err != nil {
			return err
		}
		for _, result := range results {
			shards[result.value.Shard], failures[result.value.Shard] = result.value, result.err
		}
		transfers = nil
		// A store that returns with a newer log takes a shard over, in a further epoch.
		if errors.Join(slices.Collect(maps.Values(failures))...) != nil && wakeup.Sleep(ctx, seedChangeDelay) {
			transfers, _, _ = planJoinedTransfers(ctx, app, client) // Without a plan, the failures stand.
			transfers = slices.DeleteFunc(transfers, func(transfer shardTransfer) bool { return transfer.Epoch <= shards[transfer.Shard].GetEpoch() })
		}
	}
	numbers := slices.Sorted(maps.Keys(shards))
	err = cmp.Or(convertAll(numbers, func(shard uint32) error { return failures[shard] })...)
	maps.DeleteFunc(unreachableStores, func(shard uint32, _ string) bool { return shards[shard] != nil })
	err = errors.Join(err, buildUnreachableSeedError(unreachableStores))
	return cmp.Or(app.printRecovery(convertAll(numbers, func(shard uint32) *tessalyv1.ShardRecovery { return shards[shard] })), err)
}

// sendTransfers asks for a confirmation, and returns the result of each transfer.
func sendTransfers(ctx context.Context, app *application, client *vaultClient, transfers []shardTransfer, allowsUncheckedImage bool,
) ([]copyResult[*tessalyv1.ShardRecovery], error) {
	var joinedShards []uint32
	for _, transfer := range transfers {
		if transfer.checkJoined() != nil {
			continue
		}
		joinedShards = append(joinedShards, transfer.Shard)
		app.printProgress("shard %d: started by %s on store %s; copy %s has the state of %s", transfer.Shard, transfer.StartedBy, transfer.Store,
			transfer.senders[0].copies[0].name, cmp.Or(convertTimestamp(transfer.CommitTime).String(), "no time"))
		transfer.printLostRuns(app)
	}
	if len(joinedShards) > 0 {
		if err := app.confirm(ctx, "Send %d shards to these stores, and start a new history for them?", len(joinedShards)); err != nil {
			return nil, err
		}
		openEpochs(ctx, app, client, joinedShards)
	}

	results := make([]copyResult[*tessalyv1.ShardRecovery], len(transfers))
	var sends errgroup.Group
	var failedCopies sync.Map
	sends.SetLimit(maxParallelTransfers)
	for index, transfer := range transfers {
		sends.Go(func() error {
			results[index].value, results[index].err = transfer.send(ctx, allowsUncheckedImage, &failedCopies)
			return nil
		})
	}
	return results, sends.Wait()
}

// compareOffers orders the states that two copies have for a waiting shard. Sequences are comparable only within an epoch.
func compareOffers(left, right *vaultv1.WaitingShard) int {
	return cmp.Or(cmp.Compare(left.Epoch, right.Epoch), cmp.Compare(left.GetStateEpoch(), right.GetStateEpoch()),
		cmp.Compare(left.Sequence, right.Sequence))
}

// planTransfers returns the waiting shards in ascending order. A copy that does not answer is reported and left out.
func planTransfers(ctx context.Context, app *application, client *vaultClient, printWarning func(text string),
) (transfers []shardTransfer, unreachableStores map[uint32]string, err error) {
	newest, unreachableStores := map[uint32]shardTransfer{}, map[uint32]string{}
	offers := map[uint32]map[string]*vaultv1.WaitingShard{}
	var failure error
	for index, result := range listComparedOffers(ctx, client, app.timeout) {
		if failure = cmp.Or(failure, result.err); result.err != nil {
			printWarning(result.err.Error())
		}
		for _, problem := range result.value.GetProblems() {
			printWarning(fmt.Sprintf("vault copy %s: %s", result.copyName, problem))
		}
		maps.Copy(unreachableStores, result.value.GetUnreachableStores())
		for _, waiting := range result.value.GetShards() {
			if waiting.GetLackedOfferTime() != nil {
				printWarning(describeFork(result.copyName, waiting))
			}
			if waiting.GetIsIdleSinceRollback() {
				continue
			}
			if offers[waiting.Shard] == nil {
				offers[waiting.Shard] = map[string]*vaultv1.WaitingShard{}
			}
			offers[waiting.Shard][result.copyName] = waiting
			sender := &vaultClient{role: client.role, copies: client.copies[index : index+1]}
			switch best := newest[waiting.Shard]; {
			case best.WaitingShard == nil || compareOffers(waiting, best.WaitingShard) > 0:
				newest[waiting.Shard] = shardTransfer{WaitingShard: waiting, senders: []*vaultClient{sender}}
			case compareOffers(waiting, best.WaitingShard) == 0:
				newest[waiting.Shard] = shardTransfer{WaitingShard: best.WaitingShard, senders: append(best.senders, sender)}
			}
		}
	}
	if len(newest) == 0 {
		return nil, unreachableStores, cmp.Or(failure, buildUnreachableSeedError(unreachableStores), errors.New("no store that the vault can reach waits for a shard; a live operator starts a recovery with 'tessaly recovery rebuild' or 'force'"))
	}
	for _, shard := range slices.Sorted(maps.Keys(newest)) {
		transfer := newest[shard]
		transfer.laterRuns = listLaterRuns(transfer.WaitingShard, offers[shard])
		transfers = append(transfers, transfer)
	}
	return transfers, unreachableStores, nil
}

// buildUnreachableSeedError returns nil if unreachableStores, which is keyed by shard, is empty.
func buildUnreachableSeedError(unreachableStores map[uint32]string) error {
	var errs []error
	for _, shard := range slices.Sorted(maps.Keys(unreachableStores)) {
		errs = append(errs, fmt.Errorf("shard=%d may still wait on store %q, which the vault cannot reach or which has not learned of the recovery; start it if it is down, and repeat the command", shard, unreachableStores[shard]))
	}
	return errors.Join(errs...)
}

// openEpochs precedes the transfers, so that each copy records the boundary as an epoch. One that misses the call
// follows another copy across it. The result calls only the copies that have succeeded.
func openEpochs(ctx context.Context, app *application, client *vaultClient, shards []uint32) *vaultClient {
	opened := &vaultClient{role: client.role}
	ctx, cancel := context.WithTimeout(ctx, app.timeout)
	defer cancel()
	for index, result := range callVaultCopies(ctx, client, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.PolicyResponse, error) {
		return vaultv1.NewVaultServiceClient(connection).OpenEpoch(ctx, &vaultv1.OpenEpochRequest{Shards: shards})
	}) {
		if result.err != nil {
			app.printProgress("warning: no epoch was opened: %v", result.err)
		} else {
			opened.copies = append(opened.copies, client.copies[index])
		}
	}
	return opened
}

// sendFromAnyCopy tries the senders in turn, and last those in the set failedCopies, to which it adds. A copy with an older state would
// lose writes, so only an operator selects one. The duration grows with the shard, and a node ends a call that makes no progress.
func (t shardTransfer) sendFromAnyCopy(ctx context.Context, request *vaultv1.SendShardRequest, failedCopies *sync.Map) (result copyResult[*vaultv1.SendShardResponse]) {
	var preferred, failed []*vaultClient
	for _, sender := range t.senders {
		if _, hasFailed := failedCopies.Load(sender.copies[0]); hasFailed {
			failed = append(failed, sender)
		} else {
			preferred = append(preferred, sender)
		}
	}
	var err error
	for _, sender := range append(preferred, failed...) {
		result = callVaultCopies(ctx, sender, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.SendShardResponse, error) {
			return vaultv1.NewRecoveryServiceClient(connection).SendShard(ctx, request)
		})[0]
		// Only the store's refusals have details, and it would refuse every copy.
		if result.err == nil || len(status.Convert(result.err).Details()) > 0 {
			return result
		}
		failedCopies.Store(sender.copies[0], true)
		err = selectError(err, result.err)
	}
	result.err = fmt.Errorf("%w; no other copy could send as new a state, and --copy selects one with an older state", err)
	return result
}

// send describes the shard after an error too.
func (t shardTransfer) send(ctx context.Context, allowsUncheckedImage bool, failedCopies *sync.Map) (*tessalyv1.ShardRecovery, error) {
	result := copyResult[*vaultv1.SendShardResponse]{err: t.checkJoined()}
	if result.err == nil {
		result = t.sendFromAnyCopy(ctx, &vaultv1.SendShardRequest{Shard: t.Shard, Epoch: t.Epoch, Store: t.Store, AllowUncheckedImage: allowsUncheckedImage}, failedCopies)
	}
	described := &tessalyv1.ShardRecovery{
		Shard: t.Shard, Epoch: t.Epoch, StartedBy: t.StartedBy, State: tessalyv1.RecoveryState_RECOVERY_STATE_FORMING, Problem: formatError(result.err),
		Source: result.value.GetSource(), MissingSince: result.value.GetMissingSince(), MissingUntil: result.value.GetMissingUntil(),
	}
	if result.err != nil {
		described.State = tessalyv1.RecoveryState_RECOVERY_STATE_AWAITING_VAULT
	}
	return described, result.err
}
