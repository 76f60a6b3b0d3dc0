package cli

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/vault"
)

type vaultVerifyOutput struct {
	Intact bool                      `json:"intact"`
	Copies []vaultVerifiedCopyOutput `json:"copies"`
}

type vaultVerifiedCopyOutput struct {
	Copy                 string                    `json:"copy"`
	Error                string                    `json:"error,omitempty"`
	SegmentCount         int64                     `json:"segment_count"`
	SegmentBytes         int64                     `json:"segment_bytes"`
	RepairedIndexRecords int64                     `json:"repaired_index_records"`
	UnlockedObjectCount  int64                     `json:"unlocked_object_count"`
	Damage               []vaultDamageOutput       `json:"damage"`
	Gaps                 []vaultGapOutput          `json:"gaps"`
	Heads                []vaultVerifiedHeadOutput `json:"heads"`
}

type vaultDamageOutput struct {
	Object  string `json:"object"`
	Message string `json:"message"`
}

type vaultVerifiedHeadOutput struct {
	Shard        uint32 `json:"shard"`
	LastManifest uint64 `json:"last_manifest"`
	Sequence     uint64 `json:"sequence"`
	Hash         string `json:"hash"`
}

func newVaultVerifyCommand(app *application) *cobra.Command {
	var copyName string
	var offline bool
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check every stored byte against the signed manifests",
		Long: `Check each manifest's signature and link, each segment's hash and encryption, and each entry's link. Exit with
code 1 if anything is damaged, or was damaged earlier and is not refilled yet.
--timeout does not apply: the whole history is read. A copy whose storage stalls for 15 s is reported as not verified.

A running node also compares its index, signs what it has lost, and refills that from the stores or another
copy; 'tessaly vault status' shows the gap until then. It locks each object of a bucket whose lock is absent or
too short, and the exit code is then 1 too.

--offline reads the storage and keys that one node's --config names. It changes nothing, and needs no
certificate and no running process. It only counts unlocked objects, because a copied bucket has no locks until
its node starts.`,
		Example: `  tessaly vault verify
  tessaly vault verify --offline --config /etc/tessaly/vault.toml`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if offline {
				configuration, err := app.loadVaultNodeConfig()
				if err != nil {
					return err
				}
				response, err := vault.VerifyOffline(command.Context(), configuration)
				return app.reportVerification([]copyResult[*vaultv1.VerifyResponse]{{configuration.GetSelf().Zone, response, err}}, false)
			}
			client, err := app.openVaultClient(copyName)
			if err != nil {
				return err
			}
			defer client.Close()
			return app.reportVerification(callVaultCopies(command.Context(), client, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.VerifyResponse, error) {
				return vaultv1.NewVaultServiceClient(connection).Verify(ctx, &vaultv1.VerifyRequest{})
			}), true)
		},
	}
	command.Flags().BoolVar(&offline, "offline", false, "read one node's storage directly")
	registerCopyFlag(command, &copyName)
	command.MarkFlagsMutuallyExclusive("offline", "copy")
	return command
}

func (app *application) reportVerification(results []copyResult[*vaultv1.VerifyResponse], requiresLocks bool) error {
	output := vaultVerifyOutput{Copies: convertAll(results, newVaultVerifiedCopyOutput)}
	var failure error
	for index, verified := range output.Copies {
		if failure = cmp.Or(failure, results[index].err); len(verified.Damage) > 0 || verified.RepairedIndexRecords > 0 {
			failure = errors.New("verification found damage")
		} else if requiresLocks && verified.UnlockedObjectCount > 0 {
			failure = cmp.Or(failure, errors.New("verification found unlocked objects, and has locked them"))
		}
	}
	output.Intact = failure == nil
	return cmp.Or(app.printResult(output, output.print), failure)
}

func newVaultVerifiedCopyOutput(result copyResult[*vaultv1.VerifyResponse]) vaultVerifiedCopyOutput {
	output := vaultVerifiedCopyOutput{
		Copy: result.copyName, Error: formatError(result.err), Damage: []vaultDamageOutput{}, Gaps: []vaultGapOutput{}, Heads: []vaultVerifiedHeadOutput{},
	}
	for _, shard := range result.value.GetShards() {
		output.SegmentCount += shard.GetSegmentCount()
		output.SegmentBytes += shard.GetSegmentBytes()
		output.RepairedIndexRecords += shard.GetRepairedIndexRecords()
		output.UnlockedObjectCount += shard.GetUnlockedObjectCount()
		output.Gaps = append(output.Gaps, convertAll(shard.GetGaps(), newVaultGapOutput)...)
		output.Heads = append(output.Heads, vaultVerifiedHeadOutput{
			Shard: shard.GetShard(), LastManifest: shard.GetLastManifest(), Sequence: shard.GetArchivedSequence(), Hash: hex.EncodeToString(shard.GetHash()),
		})
		for _, damage := range shard.GetDamage() {
			output.Damage = append(output.Damage, vaultDamageOutput{Object: damage.GetObject(), Message: damage.GetMessage()})
		}
	}
	return output
}

func (o vaultVerifyOutput) print(output io.Writer) {
	for _, verified := range o.Copies {
		if verified.Error != "" {
			fmt.Fprintf(output, "copy %s: not verified\n", escapeControls(verified.Copy))
			continue
		}
		fmt.Fprintf(output, "copy %s: %d intact segments (%d bytes) in %d shards, %d damaged objects, %d index records repaired, %d gaps\n",
			escapeControls(verified.Copy), verified.SegmentCount, verified.SegmentBytes, len(verified.Heads), len(verified.Damage), verified.RepairedIndexRecords, len(verified.Gaps))
		if verified.UnlockedObjectCount > 0 {
			fmt.Fprintf(output, "copy %s: %d objects had no lock for the whole retention\n", escapeControls(verified.Copy), verified.UnlockedObjectCount)
		}
		printTable(output, nil, convertAll(verified.Damage, func(damage vaultDamageOutput) []string { return []string{damage.Object, damage.Message} }))
		printVaultGaps(output, verified.Gaps)
	}
}
