package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/cli/importfile"
)

const (
	// exportReadAheadCount is the number of accounts that wait in memory for the output.
	exportReadAheadCount = 256
	exportBufferSize     = 256 << 10
)

// exportOutput is the JSON result of an export.
type exportOutput struct {
	ExportedCount int `json:"exported_count"`
	// RevokedCount accounts were left out, because importing them would make them usable again.
	RevokedCount int `json:"revoked_count"`
}

func newAccountExportCommand(app *application) *cobra.Command {
	var flags readFlags
	command := &cobra.Command{
		Use:   "export [FILE]",
		Short: "Write accounts as JSON Lines",
		Long: `Write accounts with their documents to FILE, or to stdout, in name order and in the format of
'tessaly account import'. FILE is replaced only when the export is complete.

An export is not a backup: it is not a snapshot, and it has no tokens, revocations or revoked accounts.`,
		Example: `  tessaly account export accounts.jsonl --prefix payments/
  tessaly account export | gzip > accounts.jsonl.gz`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			toStdout := len(args) == 0 || args[0] == "-"
			if toStdout && app.jsonOutput {
				return newUsageError("--json prints a summary on stdout, so the accounts need a FILE")
			}
			return app.runWithClient(func(registryClient *client.Client) error {
				exporter := &accountExporter{client: registryClient, progress: newCountProgress(app, "exported", "accounts")}
				export := func(output io.Writer) error {
					return exporter.exportAccounts(command.Context(), flags.keyRange, output)
				}
				if toStdout {
					if err := export(app.stdout); err != nil {
						return err
					}
					exporter.printSummary(app.stderr)
					return nil
				}
				if err := replaceFile(args[0], export); err != nil {
					return err
				}
				return app.printResult(exporter.output, exporter.printSummary)
			})
		},
	}
	flags.registerKeyRange(command)
	return command
}

// replaceFile gives path the content that write produces, or leaves it unchanged after an error. Only
// the owner can read the new file.
func replaceFile(path string, write func(io.Writer) error) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return newUsageError("FILE=%s is not a regular file; omit it to write to stdout", path)
	}
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return newUsageError("create %s: %w", path, err)
	}
	if err = errors.Join(write(file), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return nil
}

type accountExporter struct {
	client   *client.Client
	progress *countProgress
	output   exportOutput
}

// exportAccounts reads the next page while it writes one.
func (e *accountExporter) exportAccounts(ctx context.Context, keyRange client.KeyRange, output io.Writer) error {
	accounts := make(chan client.Account, exportReadAheadCount)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(accounts)
		for account, err := range e.client.ListAccounts(ctx, keyRange, client.IncludeDocuments()) {
			if err != nil {
				return err
			}
			select {
			case accounts <- account:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	group.Go(func() error { return e.writeAccounts(accounts, output) })
	return group.Wait()
}

func (e *accountExporter) writeAccounts(accounts <-chan client.Account, output io.Writer) error {
	buffer := bufio.NewWriterSize(output, exportBufferSize)
	encoder := json.NewEncoder(buffer)
	encoder.SetEscapeHTML(false)
	for account := range accounts {
		if account.State == client.StateRevoked {
			e.output.RevokedCount++
			continue
		}
		line := accountLine{
			Name: account.Name, Scopes: account.Scopes, Disabled: account.State == client.StateDisabled,
			DocumentFields: importfile.EncodeDocument(account.Document),
		}
		if err := encoder.Encode(line); err != nil {
			return fmt.Errorf("write account %s: %w", account.Name, err)
		}
		e.output.ExportedCount++
		e.progress.reportCount(e.output.ExportedCount)
	}
	return buffer.Flush()
}

func (e *accountExporter) printSummary(text io.Writer) {
	_, _ = fmt.Fprintf(text, "Exported %d accounts, omitted %d revoked\n", e.output.ExportedCount, e.output.RevokedCount)
}
