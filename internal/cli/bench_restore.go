package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/loadgen/benchmark"
)

func newBenchRestoreCommand(app *application) *cobra.Command {
	settings := newBenchSettings()
	restore := benchmark.StandardRestoreOptions()
	settings.options.Restore, settings.options.Duration = restore, time.Second
	command := &cobra.Command{
		Use:   "restore",
		Short: "Measure a restore under load, and verify every restored record",
		Long: `Damages a range of accounts, and restores it under the load of 'bench check'. Without --bytes the damage is a
mass deletion; with it, documents are overwritten. The measured period lasts until the restore has finished, and at
least --duration. An existing cluster needs --config and --vault-config.

The exit code is 1 if a restored record differs from its state at the target time, a token that was revoked after
that time is valid, or any other answer was wrong.`,
		Example: `  tessaly bench restore
  tessaly bench restore --tokens 3000000 --dataset varied --bytes 2GiB --json
  tessaly bench restore --config client.toml --vault-config vault-client.toml --tokens 300000 --bytes 500MiB`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.TextVar((*config.ByteSize)(&restore.Bytes), "bytes", config.ByteSize(0), "overwrite and restore documents of this total `size`, such as 2GiB")
	flags.IntVar(&restore.OverwriteDocumentBytes, "overwrite-document-bytes", restore.OverwriteDocumentBytes, "with --bytes: mean size of the documents that overwrite them")
	flags.StringVar(&restore.DiskDirectory, "disk-dir", "", "with --bytes: measure the disk's write limit in this `directory` (default the own cluster's)")
	flags.IntVar(&restore.DeletedAccountCount, "deleted-accounts", restore.DeletedAccountCount, "accounts to delete and restore")
	flags.IntVar(&restore.DeleteRate, "delete-rate", restore.DeleteRate, "deletions per second")
	deletedDocumentBytes := flags.Int("deleted-document-bytes", 0,
		"mean document size of the deleted records (default: uniform --preload-document-bytes, varied 12288)")
	command.PreRun = func(*cobra.Command, []string) {
		if flags.Changed("deleted-document-bytes") {
			restore.DeletedDocumentBytes = deletedDocumentBytes
		}
	}
	setCheckLoad(app, command, settings)
	command.MarkFlagsMutuallyExclusive("bytes", "deleted-document-bytes")
	command.MarkFlagsMutuallyExclusive("bytes", "deleted-accounts")
	command.MarkFlagsMutuallyExclusive("bytes", "delete-rate")
	return command
}

// benchVault implements benchmark.Vault with the calls that the restore commands make.
type benchVault struct {
	session restoreSession
}

func (app *application) openBenchVault(profileFile string) (benchmark.Vault, error) {
	withProfile := *app
	withProfile.vaultConfigPath = profileFile
	vault, err := withProfile.openVaultClient("")
	if err != nil {
		return nil, err
	}
	return &benchVault{restoreSession{app: app, vault: vault}}, nil
}

func (v *benchVault) GetStatuses(ctx context.Context) (statuses []*vaultv1.GetStatusResponse, err error) {
	for _, result := range callVaultCopies(ctx, v.session.vault, getVaultStatus) {
		if err = errors.Join(err, result.err); result.err == nil {
			statuses = append(statuses, result.value)
		}
	}
	return statuses, err
}

func (v *benchVault) PlanRestore(ctx context.Context, specification *tessalyv1.RestoreSpecification) (*vaultv1.RestorePlan, error) {
	return v.session.planRestore(ctx, specification)
}

func (v *benchVault) ApproveRestore(ctx context.Context, jobID string, specification *tessalyv1.RestoreSpecification, plan *vaultv1.RestorePlan) error {
	return v.session.approveRestore(ctx, jobID, specification, plan)
}

func (v *benchVault) Close() error { return v.session.vault.Close() }
