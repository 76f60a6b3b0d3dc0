package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/cli/importfile"
	"github.com/tessaly/registry/internal/core/registry"
)

const (
	// A batch is sent once it reaches either limit. With one more account it stays below the server's.
	maxImportBatchCount        = 1000
	maxImportBatchSize         = registry.MaxBatchSize / 2
	maxConcurrentImportBatches = 6
	progressInterval           = time.Second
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
stay, and after a rejection they can include those of later lines. Repeat it with --skip-existing to
continue. The default timeout is 2m for each batch.`,
		Example: `  tessaly account import accounts.jsonl
  echo '{"name": "payments/prod/ledger", "scopes": ["ledger:read"]}' | tessaly account import -`,
		Args: requireArgument("FILE"),
		RunE: func(command *cobra.Command, args []string) error {
			app.useImportTimeout(command)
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

// accountImporter parses and sends the batches of a file concurrently.
type accountImporter struct {
	client       *client.Client
	skipExisting bool
	// hasFailed keeps further batches from being sent.
	hasFailed atomic.Bool
	// linesByName finds repeated names, which the cluster would not tell from accounts of an earlier run with
	// --skip-existing. The batches use it in turn.
	linesByName map[string]int

	// mutex guards progress and output.
	mutex    sync.Mutex
	progress *countProgress
	output   importOutput
}

// accountBatch is consecutive lines of the input, without the blank ones.
type accountBatch struct {
	lines       [][]byte
	lineNumbers []int
	size        int
}

// importAccounts returns the error of the first line that has one.
func (i *accountImporter) importAccounts(ctx context.Context, input io.Reader) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentImportBatches)
	var batchErrors []*error
	previousChecked := make(chan struct{})
	close(previousChecked)
	i.linesByName = make(map[string]int)
	readErr := i.readBatches(input, func(batch accountBatch) {
		batchErr, turn, checked := new(error), previousChecked, make(chan struct{})
		batchErrors, previousChecked = append(batchErrors, batchErr), checked
		group.Go(func() error {
			*batchErr = i.importBatch(ctx, batch, turn, checked)
			return nil
		})
	})
	_ = group.Wait() // The errors are in batchErrors.
	for _, batchErr := range batchErrors {
		if *batchErr != nil {
			return *batchErr
		}
	}
	if readErr == nil && len(batchErrors) == 0 {
		return newUsageError("the input has no account, expected one JSON object per line")
	}
	return readErr
}

func (i *accountImporter) readBatches(input io.Reader, startBatch func(accountBatch)) error {
	lines := importfile.NewLineReader(input)
	var batch accountBatch
	for !i.hasFailed.Load() && lines.Scan() {
		if line := bytes.TrimSpace(lines.GetLine()); len(line) > 0 {
			batch = accountBatch{append(batch.lines, bytes.Clone(line)), append(batch.lineNumbers, lines.Number), batch.size + len(line)}
		}
		if len(batch.lines) == maxImportBatchCount || batch.size >= maxImportBatchSize {
			startBatch(batch)
			batch = accountBatch{}
		}
	}
	if err := lines.GetError(); err != nil {
		return fmt.Errorf("line %d: %w", lines.Number+1, err)
	}
	if len(batch.lines) > 0 {
		startBatch(batch)
	}
	return nil
}

// importBatch sends nothing unless its lines and all earlier ones are valid. The previous batch closes turn, and this one
// closes checked, once hasFailed reflects its lines.
func (i *accountImporter) importBatch(ctx context.Context, batch accountBatch, turn <-chan struct{}, checked chan<- struct{}) error {
	accounts, err := parseAccountBatch(batch)
	<-turn
	if err = cmp.Or(i.recordNames(accounts, batch.lineNumbers), err); err != nil {
		i.hasFailed.Store(true)
	}
	hasFailed := i.hasFailed.Load()
	if close(checked); hasFailed {
		return err
	}
	operations := convertAll(accounts, func(account client.CreateAccount) client.Operation { return account })
	results, _ := i.client.WriteBatch(ctx, operations) // Each result has its own error.
	if err = i.countResults(results, batch.lineNumbers); err != nil {
		i.hasFailed.Store(true)
	}
	return err
}

// parseAccountBatch returns the accounts before the first invalid line.
func parseAccountBatch(batch accountBatch) (accounts []client.CreateAccount, err error) {
	for index, line := range batch.lines {
		account, err := parseAccountLine(line)
		if err != nil {
			return accounts, newAccountLineError(batch.lineNumbers[index], err)
		}
		accounts = append(accounts, account)
	}
	return accounts, nil
}

func (i *accountImporter) recordNames(accounts []client.CreateAccount, lineNumbers []int) error {
	for index, account := range accounts {
		if previous, found := i.linesByName[account.Name]; found {
			return newAccountLineError(lineNumbers[index], fmt.Errorf("name=%q is also on line %d", account.Name, previous))
		}
		i.linesByName[account.Name] = lineNumbers[index]
	}
	return nil
}

func newAccountLineError(lineNumber int, cause error) error {
	return &client.Error{Reason: client.ReasonInvalidArgument, Message: fmt.Sprintf("line %d: %v", lineNumber, cause)}
}

// parseAccountLine returns a line's operation. It applies the server's
// validation, because the server rejects a whole batch for one malformed operation.
func parseAccountLine(line []byte) (client.CreateAccount, error) {
	account, err := decodeAccountLine(line)
	if err != nil {
		return client.CreateAccount{}, err
	}
	document, err := account.Decode()
	if err != nil {
		return client.CreateAccount{}, err
	}
	if len(document) > registry.MaxDocumentSize {
		return client.CreateAccount{}, fmt.Errorf("document size=%d, expected at most %d", len(document), registry.MaxDocumentSize)
	}
	request := &tessalyv1.CreateAccountRequest{Name: account.Name, Scopes: account.Scopes}
	_, err = registry.PrepareOperation(&tessalyv1.Operation{Kind: &tessalyv1.Operation_CreateAccount{CreateAccount: request}}, time.Now())
	return client.CreateAccount{Name: account.Name, Scopes: request.Scopes, Disabled: account.Disabled, Document: document}, err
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

// countResults adds every result of a batch to the output, and returns the first failure.
func (i *accountImporter) countResults(results []client.BatchResult, lineNumbers []int) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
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
			firstErr = fmt.Errorf("line %d: %w", lineNumbers[index], result.Err)
		}
	}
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
