package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/cli/importfile"
	"github.com/tessaly/registry/internal/core/registry"
)

const (
	// A batch is sent once it reaches either limit. With one more account it stays below the server's.
	maxImportBatchCount = 1000
	maxImportBatchSize  = registry.MaxBatchSize / 2
	progressInterval    = time.Second
)

// accountLine is one line of an import or export file.
type accountLine struct {
	Name     string   `json:"name"`
	Scopes   []string `json:"scopes,omitempty"`
	Disabled bool     `json:"disabled,omitempty"`
	importfile.DocumentFields
}

// importOutput is the JSON result of an import, also of one that stopped early.
type importOutput struct {
	CreatedCount int          `json:"created_count"`
	SkippedCount int          `json:"skipped_count"`
	CommitTime   timestamp    `json:"commit_time"`
	Error        *errorOutput `json:"error,omitempty"`
}

func newAccountImportCommand(app *application) *cobra.Command {
	var skipExisting bool
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Create accounts from JSON Lines",
		Long: `Create one account for each line of FILE, or of stdin if FILE is -. A line is a JSON object with
"name" and optionally "scopes", "disabled", and "document" or "document_base64". A document is a
string, or a JSON object or array, whose text is stored as it stands in the line.

The import is not atomic. It stops at the first error and names the line; accounts that were created
stay. Repeat it with --skip-existing to continue.`,
		Example: `  tessaly account import accounts.jsonl
  echo '{"name": "payments/prod/ledger", "scopes": ["ledger:read"]}' | tessaly account import -`,
		Args: requireArgument("FILE"),
		RunE: func(command *cobra.Command, args []string) error {
			input, err := app.openInput(args[0])
			if err != nil {
				return err
			}
			defer func() { _ = input.Close() }()
			return app.runWithClient(func(registryClient *client.Client) error {
				importer := &accountImporter{client: registryClient, skipExisting: skipExisting, progress: newCountProgress(app, "imported", "accounts")}
				return importer.printOutput(app, importer.importAccounts(command.Context(), input))
			})
		},
	}
	command.Flags().BoolVar(&skipExisting, "skip-existing", false, "leave an account unchanged if its name is in use, instead of failing")
	return command
}

// accountImporter sends the accounts of a file in batches.
type accountImporter struct {
	client       *client.Client
	skipExisting bool
	progress     *countProgress
	output       importOutput

	// The unsent batch. operations[i] came from line lineNumbers[i].
	operations  []client.Operation
	lineNumbers []int
	batchSize   int
}

func (i *accountImporter) importAccounts(ctx context.Context, input io.Reader) error {
	lines := importfile.NewLineReader(input)
	// With --skip-existing, the cluster would not tell a repeated name from an account of an earlier run.
	linesByName := make(map[string]int)
	for lines.Scan() {
		line, lineNumber := bytes.TrimSpace(lines.GetLine()), lines.Number
		if len(line) == 0 {
			continue
		}
		operation, size, err := parseAccountLine(line)
		if previous, found := linesByName[operation.Name]; err == nil && found {
			err = fmt.Errorf("name=%q is also on line %d", operation.Name, previous)
		}
		if linesByName[operation.Name] = lineNumber; err != nil {
			return &client.Error{Reason: client.ReasonInvalidArgument, Message: fmt.Sprintf("line %d: %v", lineNumber, err)}
		}
		i.operations, i.lineNumbers, i.batchSize = append(i.operations, operation), append(i.lineNumbers, lineNumber), i.batchSize+size
		if len(i.operations) == maxImportBatchCount || i.batchSize >= maxImportBatchSize {
			if err := i.sendBatch(ctx); err != nil {
				return err
			}
		}
	}
	if err := lines.GetError(); err != nil {
		return fmt.Errorf("line %d: %w", lines.Number+1, err)
	}
	if len(linesByName) == 0 {
		return newUsageError("the input has no account, expected one JSON object per line")
	}
	return i.sendBatch(ctx)
}

// parseAccountLine returns a line's operation and its encoded size. It applies the server's
// validation, because the server rejects a whole batch for one malformed operation.
func parseAccountLine(line []byte) (client.CreateAccount, int, error) {
	account, err := decodeAccountLine(line)
	if err != nil {
		return client.CreateAccount{}, 0, err
	}
	document, err := account.Decode()
	if err != nil {
		return client.CreateAccount{}, 0, err
	}
	if len(document) > registry.MaxDocumentSize {
		return client.CreateAccount{}, 0, fmt.Errorf("document size=%d, expected at most %d", len(document), registry.MaxDocumentSize)
	}
	request := &tessalyv1.CreateAccountRequest{Name: account.Name, Scopes: account.Scopes}
	size := request.SizeVT() + len(document)
	_, err = registry.PrepareOperation(&tessalyv1.Operation{Kind: &tessalyv1.Operation_CreateAccount{CreateAccount: request}}, time.Now())
	return client.CreateAccount{Name: account.Name, Scopes: request.Scopes, Disabled: account.Disabled, Document: document}, size, err
}

// decodeAccountLine matches keys exactly. encoding/json would take "Disabled" as a second value of "disabled".
func decodeAccountLine(line []byte) (account accountLine, err error) {
	var values map[string]json.RawMessage
	if err := json.Unmarshal(line, &values); err != nil {
		if _, isOtherType := errors.AsType[*json.UnmarshalTypeError](err); isOtherType {
			return account, errors.New("expected a JSON object")
		}
		return account, fmt.Errorf("expected one JSON object per line: %w", err)
	}
	if err := importfile.CheckLosslessJSON(line); err != nil {
		return account, err
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		var target any
		value, expectedType := values[key], "a string"
		switch key {
		case "name":
			target = &account.Name
		case "scopes":
			target, expectedType = &account.Scopes, "an array of strings"
		case "disabled":
			target, expectedType = &account.Disabled, "true or false"
		case "document":
			if value[0] == '{' || value[0] == '[' {
				account.Document = string(value)
				continue
			}
			target, expectedType = &account.Document, "a string, an object or an array"
		case "document_base64":
			target = &account.DocumentBase64
		default:
			return account, fmt.Errorf("unknown key %.40q, expected name, scopes, disabled, document or document_base64", key)
		}
		if json.Unmarshal(value, target) != nil {
			return account, fmt.Errorf("%s has another type, expected %s", key, expectedType)
		}
	}
	return account, nil
}

// sendBatch counts every result of the unsent batch, and returns the first failure.
func (i *accountImporter) sendBatch(ctx context.Context) error {
	results, _ := i.client.WriteBatch(ctx, i.operations) // Each result has its own error.
	var firstErr error
	for index, result := range results {
		switch {
		case result.Err == nil:
			i.output.CreatedCount++
			if result.CommitTime.After(time.Time(i.output.CommitTime)) {
				i.output.CommitTime = timestamp(result.CommitTime)
			}
		case i.skipExisting && client.ReasonOf(result.Err) == client.ReasonAlreadyExists:
			i.output.SkippedCount++
		case firstErr == nil:
			firstErr = fmt.Errorf("line %d: %w", i.lineNumbers[index], result.Err)
		}
	}
	i.operations, i.lineNumbers, i.batchSize = i.operations[:0], i.lineNumbers[:0], 0
	i.progress.reportCount(i.output.CreatedCount + i.output.SkippedCount)
	return firstErr
}

func (i *accountImporter) printOutput(app *application, importErr error) error {
	if importErr != nil {
		i.output.Error = newErrorOutput(importErr)
	}
	return errors.Join(importErr, app.printResult(i.output, func(text io.Writer) {
		_, _ = fmt.Fprintf(text, "Created %d accounts, skipped %d\n", i.output.CreatedCount, i.output.SkippedCount)
		printFields(text, field{"commit_time", i.output.CommitTime.String()})
	}))
}

// countProgress reports the number of processed records on stderr, at most once per progressInterval.
type countProgress struct {
	app                   *application
	verb, noun            string
	startTime, reportTime time.Time
}

func newCountProgress(app *application, verb, noun string) *countProgress {
	now := time.Now()
	return &countProgress{app: app, verb: verb, noun: noun, startTime: now, reportTime: now}
}

func (p *countProgress) reportCount(count int) { p.reportCountAndDetail(count, "") }

func (p *countProgress) reportCountAndDetail(count int, detail string) {
	if now := time.Now(); now.Sub(p.reportTime) >= progressInterval {
		p.reportTime = now
		p.app.printProgress("%s %d %s (%.0f/s)%s", p.verb, count, p.noun, float64(count)/now.Sub(p.startTime).Seconds(), detail)
	}
}
