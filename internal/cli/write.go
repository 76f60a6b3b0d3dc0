package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strconv"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/registry"
)

// writeFlags holds the flags that the write commands have in common.
type writeFlags struct {
	requestID        string
	expectedRevision uint64
	documentFile     string
}

func (f *writeFlags) registerRequestID(command *cobra.Command) {
	command.Flags().StringVar(&f.requestID, "request-id", "", "`ID` under which a repeated command takes effect once (default random)")
}

func (f *writeFlags) registerExpectedRevision(command *cobra.Command) {
	command.Flags().Uint64Var(&f.expectedRevision, "expected-revision", 0, "reject the write unless the record has this `revision`")
}

// getIfRevision returns nil without --expected-revision. positiveFlagNames refuses a zero.
func (f *writeFlags) getIfRevision() *uint64 {
	if f.expectedRevision == 0 {
		return nil
	}
	return &f.expectedRevision
}

func (f *writeFlags) registerDocumentFile(command *cobra.Command) {
	command.Flags().StringVar(&f.documentFile, "document-file", "", "`file` that holds the document, or - for stdin")
}

// readDocument returns the bytes of --document-file unchanged, or nil without that flag.
func (f *writeFlags) readDocument(app *application) ([]byte, error) {
	if f.documentFile == "" {
		return nil, nil
	}
	input, err := app.openInput(f.documentFile)
	if err != nil {
		return nil, fmt.Errorf("--document-file: %w", err)
	}
	defer func() { _ = input.Close() }()
	document, err := io.ReadAll(io.LimitReader(input, registry.MaxDocumentSize+1))
	if err != nil {
		return nil, newUsageError("--document-file: %w", err)
	}
	if len(document) > registry.MaxDocumentSize {
		return nil, &client.Error{
			Reason:  client.ReasonInvalidArgument,
			Message: fmt.Sprintf("--document-file=%s: document size exceeds the limit of %d bytes", f.documentFile, registry.MaxDocumentSize),
		}
	}
	return document, nil
}

// openInput opens a file, or stdin if path is "-".
func (app *application) openInput(path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(app.stdin), nil
	}
	file, err := os.Open(path)
	return file, withExitCode(exitUsage, err)
}

// runWithClient calls run with a client for the selected profile, and closes the client.
func (app *application) runWithClient(run func(*client.Client) error) error {
	registryClient, err := app.openClient()
	if err != nil {
		return err
	}
	defer func() { _ = registryClient.Close() }()
	return run(registryClient)
}

// writeOutput is the JSON result of a write.
type writeOutput struct {
	Name       string    `json:"name,omitempty"`
	Prefix     string    `json:"prefix,omitempty"`
	Token      string    `json:"token,omitempty"`
	TokenID    string    `json:"token_id,omitempty"`
	AccountUID string    `json:"account_uid,omitempty"`
	Revision   uint64    `json:"revision,omitempty"`
	ExpireTime timestamp `json:"expire_time,omitzero"`
	CommitTime timestamp `json:"commit_time"`
	// MatchedNothing is that of client.WriteResult.
	MatchedNothing bool `json:"matched_nothing,omitempty"`
}

// writePlan describes one write of a command.
type writePlan struct {
	operation client.Operation
	// revokedDigests, instead of operation, are the argument of revokeSecrets.
	revokedDigests []string
	// question is the confirmation to ask for, if any.
	question string
	// summary is the first line of the text result.
	summary string
	// mismatch says in the text result what a revocation has not found, if it matched nothing.
	mismatch string
	// output has the fields of the result that the command line determines.
	output writeOutput
}

func (p writePlan) commit(ctx context.Context, registryClient *client.Client, options ...client.WriteOption) (client.WriteResult, error) {
	if p.operation == nil {
		return revokeSecrets(ctx, registryClient, p.revokedDigests, options...)
	}
	return registryClient.Write(ctx, p.operation, options...)
}

// runWrite confirms, commits and reports one write. If the write issues a token, the text result on
// stdout is the token alone, so that a shell can capture it, and the rest goes to stderr.
func (app *application) runWrite(command *cobra.Command, flags *writeFlags, plan writePlan) error {
	return app.runWithClient(func(registryClient *client.Client) error {
		if plan.question != "" {
			if err := app.confirm(command.Context(), "%s", plan.question); err != nil {
				return err
			}
		}
		result, err := plan.commit(command.Context(), registryClient, client.WithRequestID(flags.requestID))
		if err != nil {
			if result.TokenID != "" {
				return fmt.Errorf("token_id=%s may have been issued: %w", result.TokenID, err)
			}
			return err
		}
		output := plan.output
		output.AccountUID, output.Revision, output.CommitTime = formatUID(result.AccountUID), result.Revision, timestamp(result.CommitTime)
		if output.MatchedNothing = result.MatchedNothing; output.MatchedNothing {
			plan.summary = "Nothing matched: " + plan.mismatch + ". The revocation is recorded, but check for a typing error."
		}
		if result.Token != "" {
			output.Token, output.TokenID, output.ExpireTime = result.Token, result.TokenID, getExpireTime(result.TokenID)
			app.protectOutputFile()
		}
		// A closed pipe would otherwise end the process without a word about the commit.
		signal.Ignore(syscall.SIGPIPE)
		err = app.printResult(output, func(text io.Writer) {
			if output.Token != "" {
				_, _ = fmt.Fprintln(text, output.Token)
				text = app.stderr
			}
			_, _ = fmt.Fprintln(text, escapeControls(plan.summary))
			printFields(text,
				field{"token_id", result.TokenID}, field{"expire_time", output.ExpireTime.String()},
				field{"revision", formatNonzero(output.Revision)}, field{"commit_time", output.CommitTime.String()})
		})
		return describeLostResult(result, err)
	})
}

// describeLostResult keeps a committed write whose result was not printed from passing for a rejected one.
func describeLostResult(result client.WriteResult, printErr error) error {
	if printErr == nil {
		return nil
	}
	err := fmt.Errorf("the write has committed, with commit_time=%s, but its result was not printed: %w", timestamp(result.CommitTime), printErr)
	if result.Token != "" {
		err = fmt.Errorf("%w; the new token's secret is lost, so run 'tessaly token rotate %s'", err, result.TokenID)
	}
	return withExitCode(exitUnavailable, err)
}

// protectOutputFile precedes a secret on stdout. With the usual umask, a shell creates a file that every user can read.
// A file that only its group can read is left as it is, since someone has chosen that.
func (app *application) protectOutputFile() {
	file, isFile := app.stdout.(*os.File)
	if !isFile {
		return
	}
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() && info.Mode()&0o004 != 0 {
		if err := file.Chmod(info.Mode() &^ 0o077); err != nil {
			app.printProgress("warning: every user can read the file that receives the token: %v", err)
		}
	}
}

// formatUID returns a UID in hexadecimal, because many JSON parsers round 64-bit numbers.
func formatUID(uid uint64) string {
	if uid == 0 {
		return ""
	}
	return fmt.Sprintf("%016x", uid)
}

func formatNonzero(value uint64) string {
	if value == 0 {
		return ""
	}
	return strconv.FormatUint(value, 10)
}
