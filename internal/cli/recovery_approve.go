package cli

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
)

// maxParallelTransfers bounds the shards that the vault sends at one time.
const maxParallelTransfers = 12

// shardTransfer is a waiting shard, and the copy that has its newest state.
type shardTransfer struct {
	*vaultv1.WaitingShard
	sender *vaultClient
}

func newRecoveryApproveCommand(app *application) *cobra.Command {
	var copyName string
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
			return runRecoveryApprove(command.Context(), app, client)
		},
	}
	registerCopyFlag(command, &copyName)
	return command
}

func runRecoveryApprove(ctx context.Context, app *application, client *vaultClient) error {
	transfers, err := planTransfers(ctx, app, client)
	if err != nil {
		return err
	}
	for _, transfer := range transfers {
		app.printProgress("shard %d: started by %s on store %s; copy %s has the state of %s", transfer.Shard, transfer.StartedBy, transfer.Store,
			transfer.sender.copies[0].name, cmp.Or(convertTimestamp(transfer.CommitTime).String(), "no time"))
	}
	if err := app.confirm(ctx, "Send %d shards to these stores, and start a new history for them?", len(transfers)); err != nil {
		return err
	}
	openEpochs(ctx, app, client, convertAll(transfers, shardTransfer.GetShard))

	shards := make([]*tessalyv1.ShardRecovery, len(transfers))
	var sends errgroup.Group
	sends.SetLimit(maxParallelTransfers)
	for index, transfer := range transfers {
		sends.Go(func() (err error) {
			shards[index], err = transfer.send(ctx)
			return err
		})
	}
	err = sends.Wait()
	return cmp.Or(app.printRecovery(shards), err)
}

// planTransfers returns the waiting shards in ascending order. A copy that does not answer is reported and left out.
func planTransfers(ctx context.Context, app *application, client *vaultClient) ([]shardTransfer, error) {
	ctx, cancel := context.WithTimeout(ctx, app.timeout)
	defer cancel()
	newest := map[uint32]shardTransfer{}
	var failure error
	for index, result := range callVaultCopies(ctx, client, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.ListWaitingShardsResponse, error) {
		return vaultv1.NewRecoveryServiceClient(connection).ListWaitingShards(ctx, new(vaultv1.ListWaitingShardsRequest))
	}) {
		if failure = cmp.Or(failure, result.err); result.err != nil {
			app.printProgress("warning: %v", result.err)
		}
		for _, problem := range result.value.GetProblems() {
			app.printProgress("warning: vault copy %s: %s", result.copyName, problem)
		}
		for _, waiting := range result.value.GetShards() {
			if best := newest[waiting.Shard]; best.WaitingShard == nil || cmp.Or(cmp.Compare(waiting.Epoch, best.Epoch), cmp.Compare(waiting.Sequence, best.Sequence)) > 0 {
				newest[waiting.Shard] = shardTransfer{waiting, &vaultClient{role: client.role, copies: client.copies[index : index+1]}}
			}
		}
	}
	if len(newest) == 0 {
		return nil, cmp.Or(failure, errors.New("no store that the vault can reach waits for a shard; a live operator starts a recovery with 'tessaly recovery rebuild' or 'force'"))
	}
	return slices.SortedFunc(maps.Values(newest), func(left, right shardTransfer) int { return cmp.Compare(left.Shard, right.Shard) }), nil
}

// openEpochs precedes the transfers, so that each copy records the boundary as an epoch. One that misses the call
// follows another copy across it, and records an ordinary gap.
func openEpochs(ctx context.Context, app *application, client *vaultClient, shards []uint32) {
	ctx, cancel := context.WithTimeout(ctx, app.timeout)
	defer cancel()
	for _, result := range callVaultCopies(ctx, client, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.PolicyResponse, error) {
		return vaultv1.NewVaultServiceClient(connection).OpenEpoch(ctx, &vaultv1.OpenEpochRequest{Shards: shards})
	}) {
		if result.err != nil {
			app.printProgress("warning: no epoch was opened: %v", result.err)
		}
	}
}

// send has no timeout, because the duration grows with the shard. It describes the shard after an error too.
func (t shardTransfer) send(ctx context.Context) (*tessalyv1.ShardRecovery, error) {
	result := callVaultCopies(ctx, t.sender, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.SendShardResponse, error) {
		return vaultv1.NewRecoveryServiceClient(connection).SendShard(ctx, &vaultv1.SendShardRequest{Shard: t.Shard, Epoch: t.Epoch, Store: t.Store})
	})[0]
	described := &tessalyv1.ShardRecovery{
		Shard: t.Shard, Epoch: t.Epoch, StartedBy: t.StartedBy, State: tessalyv1.RecoveryState_RECOVERY_STATE_FORMING, Problem: formatError(result.err),
		Source: result.value.GetSource(), MissingSince: result.value.GetMissingSince(), MissingUntil: result.value.GetMissingUntil(),
	}
	if result.err != nil {
		described.State = tessalyv1.RecoveryState_RECOVERY_STATE_AWAITING_VAULT
	}
	return described, result.err
}
