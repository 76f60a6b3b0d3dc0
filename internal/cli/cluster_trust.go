package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// vaultReportTimeout is how long a running vault may take to tell a restarted store what it has archived.
const vaultReportTimeout = 5 * time.Second

// trustDiskOutput is the JSON result of trust-disk.
type trustDiskOutput struct {
	Started          bool                 `json:"started"`
	Groups           []uint32             `json:"groups"`
	Shards           []trustedShardOutput `json:"shards"`
	UnreachableNodes []string             `json:"unreachable_nodes"`
	VaultUnknown     bool                 `json:"vault_unknown"`
	Problems         []string             `json:"problems"`
	WitnessRefusal   string               `json:"witness_refusal,omitempty"`
	FormerHosts      map[string]string    `json:"former_hosts,omitempty"`
}

type trustedShardOutput struct {
	Shard          uint32   `json:"shard"`
	Source         string   `json:"source"`
	ContradictedBy []string `json:"contradicted_by"`
	AwaitsVault    bool     `json:"awaits_vault"`
}

func newTrustDiskCommand(app *application) *cobra.Command {
	request := new(tessalyv1.ForceVerificationRequest)
	command := &cobra.Command{
		Use:   "trust-disk [NAME]...",
		Short: "End the wait of rebooted stores for a voter or a vault that is down",
		Long: `After a reboot, a store votes only once enough other voters have confirmed that its disk is not an older copy. If they
are down, this command continues each waiting shard from its newest reachable log, in a new epoch. It trusts the named
stores, or all. A disk may be an older copy after all, so the shards are quarantined until the absent voters return without
further writes, or until 'tessaly recovery accept'. Writes and revocations work meanwhile.

After a restart of most voters, a shard also waits until a majority of the vault's copies has compared its history. With
--without-vault, this command ends that wait. If every voter is reachable, there is then no quarantine, so use it only if you
know that no disk is a backup, and that no recovery has left these machines out.

First power off or reboot any machine from which a trusted disk was copied or moved.`,
		Example: `  tessaly cluster trust-disk --dry-run
  tessaly cluster trust-disk --yes`,
		RunE: func(command *cobra.Command, names []string) error {
			request.OtherNames, request.AllStores = names, len(names) == 0
			return app.callNodes(func(connection grpc.ClientConnInterface) error {
				return runTrustDisk(command.Context(), app, connection, request)
			})
		},
	}
	command.Flags().BoolVar(&request.ValidateOnly, "dry-run", false, "print the plan, and change nothing")
	command.Flags().BoolVar(&request.FromVault, "from-vault", false, "where the vault has more than the disks, wait for 'tessaly recovery approve' and use its state")
	command.Flags().BoolVar(&request.WithoutVault, "without-vault", false, "continue although too few vault copies have been compared with the disks")
	command.Flags().BoolVar(&request.FormerHostsStopped, "former-hosts-stopped", false,
		"continue with disks that were last verified on other machines, which you have powered off or rebooted")
	addWitnessFlag(command, &request.WitnessStopped)
	return command
}

func addWitnessFlag(command *cobra.Command, isStopped *bool) {
	command.Flags().BoolVar(isStopped, "witness-stopped", false, "continue without an unreachable store that may hold a seal, whose process has ended")
}

func describeStepAfterDryRun(witnessRefusal string) string {
	if witnessRefusal != "" {
		return "without --dry-run the command is refused: " + witnessRefusal
	}
	return "repeat the command without --dry-run"
}

// describeRequiredStops returns the start of the question that confirms a new epoch.
func describeRequiredStops(unreachableNodes []string) string {
	if len(unreachableNodes) == 0 {
		return ""
	}
	return fmt.Sprintf("The processes of the unreachable nodes %v must be stopped. ", unreachableNodes)
}

func runTrustDisk(ctx context.Context, app *application, connection grpc.ClientConnInterface, request *tessalyv1.ForceVerificationRequest) error {
	cluster, isDryRun := tessalyv1.NewClusterServiceClient(connection), request.ValidateOnly
	plan, err := planTrust(ctx, cluster, request)
	if err != nil {
		return err
	}
	result := newTrustDiskOutput(plan, false)
	if isDryRun || len(plan.Groups) == 0 {
		return app.printResult(result, result.printText)
	}
	if plan.VaultUnknown && len(plan.Shards) > 0 && !request.WithoutVault {
		return errors.New("too few vault copies have compared their history with these stores', so an older disk could go unnoticed; nothing changed. " +
			"Start the copies, or pass --without-vault")
	}
	if err := app.confirm(ctx, "%sAny machine that a disk was copied from must be powered off or rebooted. "+
		"Start a new epoch, in quarantine, for %d shards, of which %d are known to lack writes?",
		describeRequiredStops(plan.UnreachableNodes), len(result.Shards), result.countContradicted()); err != nil {
		return err
	}
	request.ValidateOnly, request.PlanTopologyVersion = false, plan.TopologyVersion
	started, err := cluster.ForceVerification(ctx, request)
	if err != nil {
		return err
	}
	// A call that the client has repeated finds no waiting group.
	if result.Started, result.WitnessRefusal = true, ""; len(started.Groups) > 0 {
		result = newTrustDiskOutput(started, true)
	}
	if !result.awaitsVault() {
		if _, err := readRecovery(ctx, app, tessalyv1.NewRecoveryServiceClient(connection), true); err != nil {
			return err
		}
	}
	if err := app.printResult(result, result.printText); err != nil || len(result.Problems) == 0 {
		return err
	}
	return fmt.Errorf("%d groups were re-formed, but %d stay down; start or name the stores that they lack, or force a recovery", len(result.Groups), len(result.Problems))
}

// planTrust repeats the plan for a short time while it lacks the vault's positions.
func planTrust(ctx context.Context, cluster tessalyv1.ClusterServiceClient, request *tessalyv1.ForceVerificationRequest) (*tessalyv1.ForceVerificationResponse, error) {
	request.ValidateOnly = true
	for start := time.Now(); ; time.Sleep(recoveryPollInterval) {
		plan, err := cluster.ForceVerification(ctx, request)
		if err != nil || !plan.VaultUnknown || request.WithoutVault || len(plan.Shards) == 0 || time.Since(start) > vaultReportTimeout {
			return plan, err
		}
	}
}

func newTrustDiskOutput(response *tessalyv1.ForceVerificationResponse, isStarted bool) trustDiskOutput {
	return trustDiskOutput{
		Started: isStarted, Groups: append([]uint32{}, response.Groups...), UnreachableNodes: replaceNil(response.UnreachableNodes), VaultUnknown: response.VaultUnknown,
		Problems: replaceNil(response.Problems), WitnessRefusal: response.WitnessRefusal, FormerHosts: response.FormerHosts,
		Shards: convertAll(response.Shards, func(shard *tessalyv1.TrustedShard) trustedShardOutput {
			return trustedShardOutput{shard.Shard, shard.Source, replaceNil(shard.ContradictedBy), shard.AwaitsVault}
		}),
	}
}

func (o trustDiskOutput) countContradicted() (count int) {
	for _, shard := range o.Shards {
		if len(shard.ContradictedBy) > 0 {
			count++
		}
	}
	return count
}

func (o trustDiskOutput) awaitsVault() bool {
	return slices.ContainsFunc(o.Shards, func(shard trustedShardOutput) bool { return shard.AwaitsVault })
}

func (o trustDiskOutput) printText(output io.Writer) {
	if len(o.Groups) == 0 {
		fmt.Fprintln(output, "no group waits for the verification of these disks")
		return
	}
	printTable(output, []string{"SHARD", "NEWEST LOG", "LACKS WRITES ACCORDING TO"}, convertAll(o.Shards, func(shard trustedShardOutput) []string {
		return []string{fmt.Sprint(shard.Shard), shard.Source, formatList(shard.ContradictedBy)}
	}))
	fields := []field{{"unreachable", formatList(o.UnreachableNodes)}}
	if o.VaultUnknown {
		fields = append(fields, field{"warning", "too few vault copies were compared with the disks"})
	}
	for _, problem := range o.Problems {
		fields = append(fields, field{"stays down", problem})
	}
	if !o.Started {
		for _, name := range slices.Sorted(maps.Keys(o.FormerHosts)) {
			fields = append(fields, field{"next", fmt.Sprintf("power off or reboot %q, the former host of %s, and pass --former-hosts-stopped",
				o.FormerHosts[name], name)})
		}
		fields = append(fields, field{"next", describeStepAfterDryRun(o.WitnessRefusal)})
	} else {
		if o.awaitsVault() {
			fields = append(fields, field{"next", "a vault operator runs 'tessaly recovery approve'"})
		}
		fields = append(fields, field{"next", "if there is a vault, its operator runs 'tessaly vault epoch open' to resume archiving"})
		if len(o.Shards) > 0 {
			fields = append(fields, field{"next", "checks are refused during the quarantine; 'tessaly recovery status' shows how to end it"})
		}
	}
	fmt.Fprintln(output)
	printFields(output, fields...)
}
