package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/config"
)

func newRecoveryCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "recovery",
		Short: "Rebuild a lost cluster, or re-form shards whose quorum is lost for good",
		Long: `A recovery continues from the newest surviving state, so the last writes may be lost, revocations included.
A live operator starts it and a vault operator approves it. The recovered shards then refuse to check older tokens
until a live operator accepts the interval that may be missing.`,
		Example: `  tessaly recovery force            # or: tessaly recovery rebuild --shards 12
  tessaly recovery approve
  tessaly recovery status --wait
  tessaly recovery accept --missing-since 2027-01-07T14:30:00Z`,
	}
	command.AddCommand(
		newRecoveryRebuildCommand(app),
		newRecoveryForceCommand(app),
		newRecoveryApproveCommand(app),
		newRecoveryStatusCommand(app),
		newRecoveryAcceptCommand(app),
	)
	return command
}

// callRecovery runs call with a RecoveryService client for the selected profile.
func (app *application) callRecovery(call func(recovery tessalyv1.RecoveryServiceClient) error) error {
	return app.callNodes(func(connection grpc.ClientConnInterface) error {
		return call(tessalyv1.NewRecoveryServiceClient(connection))
	})
}

// recoveryPlanOutput is the JSON result of rebuild and force.
type recoveryPlanOutput struct {
	Started          bool              `json:"started"`
	Shards           []lostShardOutput `json:"shards"`
	MetadataLost     bool              `json:"metadata_lost"`
	UnreachableNodes []string          `json:"unreachable_nodes"`
	AwaitsVault      bool              `json:"awaits_vault"`
	VotersPerZone    uint32            `json:"voters_per_zone"`
	WitnessRefusal   string            `json:"witness_refusal,omitempty"`
}

type lostShardOutput struct {
	Shard    uint32 `json:"shard"`
	Survivor string `json:"survivor,omitempty"`
}

func newRecoveryRebuildCommand(app *application) *cobra.Command {
	request := new(tessalyv1.StartRecoveryRequest)
	command := &cobra.Command{
		Use:   "rebuild --shards N",
		Short: "Form a cluster of empty nodes that takes its data from the vault",
		Long: `Use this instead of 'tessaly cluster bootstrap' when every live copy is lost. The nodes must all be running,
with empty data directories and the lost cluster's ID; their CA may be new. 'tessaly vault status' shows the ID and
the shard count.`,
		Example: `  tessaly recovery rebuild --shards 12`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runRecoveryStart(command.Context(), app, request)
		},
	}
	command.Flags().Uint32Var(&request.ShardCount, "shards", 0, "the lost cluster's `number` of shards")
	command.Flags().Uint32Var(&request.VotersPerZone, "voters-per-zone", 0,
		"voters of each shard in each zone, 1 to 3 (default: 2 if every zone has two stores, otherwise 1)")
	command.Flags().BoolVar(&request.ValidateOnly, "dry-run", false, "print the plan, and change nothing")
	cobra.CheckErr(command.MarkFlagRequired("shards"))
	return command
}

func newRecoveryForceCommand(app *application) *cobra.Command {
	request := new(tessalyv1.StartRecoveryRequest)
	command := &cobra.Command{
		Use:   "force",
		Short: "Re-form every group that has lost its quorum for good",
		Long: `Re-form each shard that cannot elect a leader, and the metadata group, from the newest surviving replica or the
vault. Other shards keep running. Stores in three zones must be reachable, so start replacements first: under the old
names with empty data directories, or under new names given with --new-node. If the lost stores can still come back,
wait for them instead, which loses nothing.`,
		Example: `  tessaly recovery force --dry-run
  tessaly recovery force --new-node a2=10.0.1.2:7402 --new-node b2=10.0.2.2:7402`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for _, address := range request.NewNodes {
				if err := config.ValidateDialAddress("--new-node", address); err != nil {
					return withExitCode(exitUsage, err)
				}
			}
			return runRecoveryStart(command.Context(), app, request)
		},
	}
	command.Flags().StringToStringVar(&request.NewNodes, "new-node", nil, "make a running node a member, as `NAME=NODE_ADDRESS` (repeatable)")
	command.Flags().BoolVar(&request.WithoutVault, "without-vault", false, "use the surviving replicas alone, although the vault may have a newer state")
	addWitnessFlag(command, &request.WitnessStopped)
	command.Flags().BoolVar(&request.ValidateOnly, "dry-run", false, "print the plan, and change nothing")
	return command
}

func runRecoveryStart(ctx context.Context, app *application, request *tessalyv1.StartRecoveryRequest) error {
	return app.callRecovery(func(recovery tessalyv1.RecoveryServiceClient) error {
		isDryRun := request.ValidateOnly
		request.ValidateOnly = true
		plan, err := recovery.StartRecovery(ctx, request)
		if err != nil {
			return err
		}
		if len(plan.Shards) == 0 && !plan.MetadataLost {
			return errors.New("no group is lost: each has a quorum or a recovery that can finish; see 'tessaly recovery status'")
		}
		result := recoveryPlanOutput{
			Started: !isDryRun, MetadataLost: plan.MetadataLost, UnreachableNodes: replaceNil(plan.UnreachableNodes), AwaitsVault: plan.AwaitsVault,
			Shards:        convertAll(plan.Shards, func(lost *tessalyv1.LostShard) lostShardOutput { return lostShardOutput{lost.Shard, lost.Survivor} }),
			VotersPerZone: max(plan.VotersPerZone, 1),
		}
		if isDryRun {
			result.WitnessRefusal = plan.WitnessRefusal
		} else {
			request.ValidateOnly, request.ConfirmedShards = false, convertAll(plan.Shards, (*tessalyv1.LostShard).GetShard)
			request.PlanTopologyVersion = plan.TopologyVersion
			if err := app.confirm(ctx, "%sAbandon the history of shards %v on the lost stores (unreachable now: %s)? Acknowledged writes may be lost.",
				describeRequiredStops(plan.UnreachableNodes), request.ConfirmedShards, cmp.Or(strings.Join(plan.UnreachableNodes, ", "), "none")); err != nil {
				return err
			}
			if _, err := recovery.StartRecovery(ctx, request); err != nil {
				return err
			}
		}
		return app.printResult(result, result.printText)
	})
}

func (o recoveryPlanOutput) printText(output io.Writer) {
	printTable(output, []string{"LOST SHARD", "NEWEST SURVIVING REPLICA"}, convertAll(o.Shards, func(lost lostShardOutput) []string {
		return []string{fmt.Sprint(lost.Shard), lost.Survivor}
	}))
	next := "tessaly recovery status --wait"
	if !o.Started {
		next = describeStepAfterDryRun(o.WitnessRefusal)
	} else if o.AwaitsVault {
		next = "a vault operator runs 'tessaly recovery approve'"
	}
	fmt.Fprintln(output)
	printFields(output, field{"metadata lost", fmt.Sprint(o.MetadataLost)}, field{"unreachable", formatList(o.UnreachableNodes)},
		field{"voters", fmt.Sprint(o.VotersPerZone, " per zone")}, field{"next", next})
}
