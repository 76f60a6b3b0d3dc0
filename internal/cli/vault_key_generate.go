package cli

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tessaly/registry/internal/vault/keyring"
)

func newVaultKeyGenerateCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "generate OUTPUT_FILE...",
		Short: "Write a new keyring to each file",
		Long: `For a vault whose files do not come from 'tessaly vault init', such as one on Kubernetes. Each copy needs a keyring
of its own. The command creates missing directories, and never replaces a file.`,
		Example: `  tessaly vault key generate escrow/a.json escrow/b.json escrow/c.json`,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			if err := generateKeyrings(paths); err != nil {
				return err
			}
			return app.printResult(map[string]any{"keys_files": paths}, func(output io.Writer) {
				printFields(output, field{"keys files", formatList(paths)})
			})
		},
	}
}

func generateKeyrings(paths []string) error {
	for _, path := range paths {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("generate keyring: %s: %w", path, fs.ErrExist)
		}
	}
	for _, path := range paths {
		keys, err := keyring.Generate()
		if err != nil {
			return err
		}
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		if err := keys.Create(path); err != nil {
			return err
		}
	}
	return nil
}
