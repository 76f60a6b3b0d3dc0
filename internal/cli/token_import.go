package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"iter"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/cli/importfile"
	"github.com/tessaly/registry/internal/core/token"
)

const (
	// The records of a batch double while it takes under half of targetBatchDuration, and halve when it takes longer than
	// that, so that a slow cluster answers each well before the client abandons the attempt.
	minTokenBatchCount  = 125
	maxTokenBatchCount  = 4000
	targetBatchDuration = 600 * time.Millisecond
	// defaultImportTimeout lets a batch outlast a failover or an overload, which would otherwise end a long import.
	defaultImportTimeout = 2 * time.Minute
	// maxListedProblems bounds the bad records that a command lists.
	maxListedProblems = 100
)

func (a *application) useImportTimeout(command *cobra.Command) {
	if !command.Flags().Changed("timeout") {
		a.timeout = defaultImportTimeout
	}
}

// problemOutput is a record of a file that a command could not apply.
type problemOutput struct {
	Line    int    `json:"line"`
	Message string `json:"message"`
}

// problemList collects the bad records of a file.
type problemList struct {
	FailedCount int             `json:"failed_count"`
	Problems    []problemOutput `json:"problems,omitempty"`
	Error       *errorOutput    `json:"error,omitempty"`
	firstErr    error
}

func (p *problemList) addProblem(lineNumber int, err error) {
	if p.FailedCount++; len(p.Problems) < maxListedProblems {
		p.Problems = append(p.Problems, problemOutput{lineNumber, newErrorOutput(err).Message})
	}
	if p.firstErr == nil {
		p.firstErr = fmt.Errorf("line %d: %w", lineNumber, err)
		p.Error = newErrorOutput(p.firstErr)
	}
}

func (p *problemList) printProblems(text io.Writer) {
	for _, problem := range p.Problems {
		_, _ = fmt.Fprintf(text, "line %d: %s\n", problem.Line, escapeControls(problem.Message))
	}
}

// tokenImportOutput is the JSON result of an import, also of one that stopped early.
type tokenImportOutput struct {
	DryRun        bool `json:"dry_run"`
	ImportedCount int  `json:"imported_count"`
	ExistingCount int  `json:"existing_count"`
	RevokedCount  int  `json:"revoked_count"`
	ExpiredCount  int  `json:"expired_count"`
	DeletedCount  int  `json:"deleted_count"`
	// ResumeLine is set if the import stopped early. Every record above it is done.
	ResumeLine int       `json:"resume_line,omitempty"`
	CommitTime timestamp `json:"commit_time,omitzero"`
	problemList
}

func newTokenImportCommand(app *application) *cobra.Command {
	importer := &tokenImporter{app: app, batchCount: minTokenBatchCount, revocations: make(revocationLines)}
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Import the tokens of another system by their SHA-256",
		Long: `Import one token for each record of FILE, or of stdin if FILE is -. It requires an operator certificate, and the
accounts must exist. FILE is JSON Lines, or CSV with a header, with these fields:

  account      the account's name
  sha256       the SHA-256 of the secret, in hexadecimal or Base64
  scopes       some of the account's scopes; without any, the token has all of them
  audiences    optional
  expire_time  a time with a UTC offset; without one, the token never expires
  revoked      true revokes the secret permanently, imported or not, and needs only sha256
  document     optional, or document_base64

A secret's account and expiry can never be changed, so begin with --dry-run, which lists the bad records.
The import stops after the first batch that has one. Run it again to continue: a repeat changes nothing
that is done, and never revives a token. --start-line skips the records that are known to be done.
The default timeout is 2m for each batch.`,
		Example: `  tessaly token import tokens.csv --dry-run
  tessaly token import tokens.csv
  psql -c "COPY (TABLE token_export) TO STDOUT (FORMAT csv, HEADER)" | tessaly token import -`,
		Args: requireArgument("FILE"),
		RunE: func(command *cobra.Command, args []string) error {
			if importer.concurrency < 1 {
				return newUsageError("--concurrency=%d, expected at least 1", importer.concurrency)
			}
			app.useImportTimeout(command)
			input, err := app.openInput(args[0])
			if err != nil {
				return err
			}
			defer func() { _ = input.Close() }()
			return app.runWithClient(func(registryClient *client.Client) error {
				source := io.Reader(input)
				if args[0] == "-" {
					source = app.stdin
				}
				if err := importer.revocations.scanFile(command.Context(), source); err != nil {
					return fmt.Errorf("read the revoked records: %w", err)
				}
				importer.client = registryClient
				importer.importLines(command.Context(), importfile.ReadTokenLines(input))
				return importer.printOutput()
			})
		},
	}
	command.Flags().BoolVar(&importer.output.DryRun, "dry-run", false, "check every record against the cluster, and change nothing")
	command.Flags().IntVar(&importer.startLine, "start-line", 0, "skip the records above this `line`")
	command.Flags().IntVar(&importer.concurrency, "concurrency", 8, "`number` of batches in flight; lower it if other writes slow down")
	return command
}

// tokenImporter sends the records of a file in concurrent batches, and counts their results in the file's order.
type tokenImporter struct {
	app         *application
	client      *client.Client
	startLine   int
	concurrency int

	output tokenImportOutput
	// batchCount is the number of records in the next batch.
	batchCount int
	// finishedCount records have a result, and the last of them starts on lastFinishedLine.
	finishedCount, lastFinishedLine int
	// isStopped is set once no further batch may be sent.
	isStopped bool
	// inFlight is in the file's order.
	inFlight []*tokenBatch
	// firstLines lets a dry run find a secret that the file gives two meanings. The cluster judges each record alone.
	firstLines  map[[12]byte]firstLine
	revocations revocationLines
}

type firstLine struct{ number, contentHash uint32 }

type tokenBatch struct {
	lines []importfile.TokenLine
	size  int
	// revokingLines has the result of revocationLines.findLine for each line.
	revokingLines []revocationLine
	// results has one element for each line, and duration is set, once finished is closed.
	results  []client.ImportResult
	duration time.Duration
	finished chan struct{}
}

func (i *tokenImporter) importLines(ctx context.Context, lines iter.Seq[importfile.TokenLine]) {
	progress, batch, seed := newCountProgress(i.app, "processed", "tokens"), new(tokenBatch), maphash.MakeSeed()
	for line := range lines {
		if i.revocations.addLine(&line); line.Number < i.startLine && line.IsRecord {
			continue
		}
		if i.output.DryRun && line.Err == nil && !line.IsRevoked {
			line.Err = i.checkRepeatedSecret(seed, &line)
		}
		batch.lines, batch.size = append(batch.lines, line), batch.size+line.Size
		if len(batch.lines) >= i.batchCount || batch.size >= maxImportBatchSize || line.Err != nil && !i.output.DryRun {
			i.startBatch(ctx, batch)
			batch = new(tokenBatch)
			if i.finishBatches(i.concurrency - 1); i.isStopped || line.Err != nil && !i.output.DryRun {
				break
			}
			i.reportProgress(progress)
		}
	}
	i.startBatch(ctx, batch)
	i.finishBatches(0)
}

// reportProgress names the line to resume from, which a killed command cannot print.
func (i *tokenImporter) reportProgress(progress *countProgress) {
	if i.output.DryRun {
		progress.reportCount(i.finishedCount)
	} else {
		progress.reportCountAndDetail(i.finishedCount, fmt.Sprintf("; --start-line %d would resume", max(i.lastFinishedLine+1, i.startLine)))
	}
}

func parseLineDigest(line *importfile.TokenLine) token.Digest {
	digest, _ := token.ParseSHA256(line.Token.SHA256) // The reader has validated it.
	return digest
}

func (i *tokenImporter) checkRepeatedSecret(seed maphash.Seed, line *importfile.TokenLine) error {
	digest := parseLineDigest(line)
	content := fmt.Sprint(line.Token.Account, line.Token.Scopes, line.Token.Audiences, line.Token.ExpireTime.Unix())
	key, current := [12]byte(digest[:]), firstLine{uint32(line.Number), uint32(maphash.String(seed, content))}
	if first, found := i.firstLines[key]; found {
		if first.contentHash != current.contentHash {
			return fmt.Errorf("line %d has the same sha256 with another account, expire_time, scopes or audiences", first.number)
		}
		return nil
	}
	if i.firstLines == nil {
		i.firstLines = make(map[[12]byte]firstLine)
	}
	i.firstLines[key] = current
	return nil
}

func (i *tokenImporter) startBatch(ctx context.Context, batch *tokenBatch) {
	batch.finished, i.inFlight = make(chan struct{}), append(i.inFlight, batch)
	for index := range batch.lines {
		batch.revokingLines = append(batch.revokingLines, i.revocations.findLine(&batch.lines[index]))
	}
	options := client.ImportOptions{DryRun: i.output.DryRun}
	go func() {
		defer close(batch.finished)
		startTime := time.Now()
		batch.send(ctx, i.client, options)
		batch.duration = time.Since(startTime)
		for index := range batch.results {
			if result := &batch.results[index]; ctx.Err() != nil && isClusterFailure(result.Err) {
				result.Err = fmt.Errorf("interrupted, so this record and later ones may or may not be imported: %w", ctx.Err())
			}
		}
	}()
}

func (b *tokenBatch) send(ctx context.Context, registryClient *client.Client, options client.ImportOptions) {
	b.results = make([]client.ImportResult, len(b.lines))
	var revocations []client.Operation
	var tokens []client.ImportedToken
	var tokenIndexes, revocationIndexes []int
	for index, line := range b.lines {
		switch {
		case line.Err != nil:
			b.results[index].Err = &client.Error{Reason: client.ReasonInvalidArgument, Message: line.Err.Error()}
		case b.revokingLines[index].isBad:
			b.results[index].Err = &client.Error{
				Reason: client.ReasonInvalidArgument, Message: fmt.Sprintf("not imported, because line %d revokes the secret and has an error", b.revokingLines[index].number),
			}
		case !line.IsRevoked && b.revokingLines[index].number == 0:
			tokens, tokenIndexes = append(tokens, line.Token), append(tokenIndexes, index)
		case options.DryRun:
			b.results[index].Outcome = client.ImportRevoked
		default:
			revocations, revocationIndexes = append(revocations, client.RevokeImportedToken{SHA256: line.Token.SHA256}), append(revocationIndexes, index)
		}
	}
	// Each result has its own error.
	revoked, _ := registryClient.WriteBatch(ctx, revocations)
	for position, result := range revoked {
		index := revocationIndexes[position]
		if lineNumber := b.revokingLines[index].number; result.Err != nil && lineNumber != 0 {
			result.Err = fmt.Errorf("not imported, because the revocation on line %d failed: %w", lineNumber, result.Err)
		}
		b.results[index] = client.ImportResult{WriteResult: result.WriteResult, Outcome: client.ImportRevoked, Err: result.Err}
	}
	imported, _ := registryClient.ImportTokens(ctx, tokens, options)
	for position, result := range imported {
		b.results[tokenIndexes[position]] = result
	}
}

// finishBatches counts the oldest batches until at most remainingCount are in flight.
func (i *tokenImporter) finishBatches(remainingCount int) {
	for len(i.inFlight) > remainingCount {
		batch := i.inFlight[0]
		if <-batch.finished; batch.duration > targetBatchDuration {
			i.batchCount = max(min(i.batchCount, len(batch.lines)/2), minTokenBatchCount)
		} else if batch.duration < targetBatchDuration/2 {
			i.batchCount = min(max(i.batchCount, 2*len(batch.lines)), maxTokenBatchCount)
		}
		for index, result := range batch.results {
			i.countResult(batch.lines[index].Number, result)
		}
		i.inFlight = slices.Delete(i.inFlight, 0, 1)
	}
}

func (i *tokenImporter) countResult(lineNumber int, result client.ImportResult) {
	output := &i.output
	if i.finishedCount, i.lastFinishedLine = i.finishedCount+1, lineNumber; result.Err != nil {
		concernsRecord := !isClusterFailure(result.Err)
		// Any other failure is that of whole batches, so one line stands for all.
		if concernsRecord || !i.isStopped {
			output.addProblem(lineNumber, result.Err)
		} else {
			output.FailedCount++
		}
		if i.isStopped = i.isStopped || !concernsRecord || !output.DryRun; !output.DryRun {
			output.ResumeLine = cmp.Or(output.ResumeLine, lineNumber)
		}
		return
	}
	switch result.Outcome {
	case client.ImportImported:
		output.ImportedCount++
	case client.ImportExisting:
		output.ExistingCount++
	case client.ImportRevoked:
		output.RevokedCount++
	case client.ImportExpired:
		output.ExpiredCount++
	default:
		output.DeletedCount++
	}
	hasWritten := result.Outcome == client.ImportImported || result.Outcome == client.ImportRevoked
	if hasWritten && !output.DryRun && result.CommitTime.After(time.Time(output.CommitTime)) {
		output.CommitTime = timestamp(result.CommitTime)
	}
}

func (i *tokenImporter) printOutput() error {
	output, verb := &i.output, "Imported"
	if output.DryRun {
		verb = "Would import"
	}
	return errors.Join(output.firstErr, i.app.printResult(output, func(text io.Writer) {
		output.printProblems(text)
		_, _ = fmt.Fprintf(text, "%s %d tokens\n", verb, output.ImportedCount)
		formatCount := func(count int) string { return formatNonzero(uint64(count)) }
		printFields(text,
			field{"already imported", formatCount(output.ExistingCount)}, field{"revoked", formatCount(output.RevokedCount)},
			field{"expired", formatCount(output.ExpiredCount)}, field{"imported and since deleted", formatCount(output.DeletedCount)},
			field{"failed", formatCount(output.FailedCount)}, field{"resume with --start-line", formatCount(output.ResumeLine)},
			field{"commit_time", output.CommitTime.String()})
	}))
}

// isClusterFailure reports whether an error does not depend on the record that caused it, so that the next ones fail too.
func isClusterFailure(err error) bool {
	return err != nil && !slices.Contains([]client.ErrorReason{
		client.ReasonInvalidArgument, client.ReasonNotFound, client.ReasonFailedPrecondition, client.ReasonAlreadyExists, client.ReasonRevisionMismatch,
	}, client.ReasonOf(err))
}
