package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/cli/importfile"
	"github.com/tessaly/registry/internal/core/token"
)

const (
	// maxTokenInputSize bounds what is read from stdin in place of a token.
	maxTokenInputSize = 64 << 10
)

// checkOutput is the JSON result of a check. Result is valid, invalid or unavailable.
type checkOutput struct {
	Result  string `json:"result"`
	Reason  string `json:"reason,omitempty"`
	TokenID string `json:"token_id,omitempty"`
	// Detail says what is wrong with a malformed token.
	Detail     string       `json:"detail,omitempty"`
	Account    string       `json:"account,omitempty"`
	AccountUID string       `json:"account_uid,omitempty"`
	Scopes     []string     `json:"scopes,omitzero"`
	Audiences  []string     `json:"audiences,omitzero"`
	ExpireTime timestamp    `json:"expire_time,omitzero"`
	Error      *errorOutput `json:"error,omitempty"`
}

func newTokenCheckCommand(app *application) *cobra.Command {
	var scopes []string
	var audience string
	command := &cobra.Command{
		Use:   "check",
		Short: "Check the token on stdin",
		Long: `Check the token on stdin. The result is valid (exit code 0), invalid (1) or unavailable (3, or 4 if
the caller may not check). Unavailable says nothing about the token. The default timeout is 2s.

With --scope or --audience, a token that lacks one of them is invalid.`,
		Example: `  tessaly token check < ledger.token
  tessaly token check --scope ledger:read --audience ledger < ledger.token
  printf %s "$TOKEN" | tessaly token check --json --endpoint 127.0.0.1:7400`,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) > 0 {
				return errors.New("pass the token on stdin, because arguments are visible to other users and kept in shell history")
			}
			return nil
		},
		RunE: func(command *cobra.Command, _ []string) error {
			requirement, err := client.NewRequirement(scopes, audience)
			if err != nil {
				return withExitCode(exitUsage, err)
			}
			return runTokenCheck(app, command, requirement)
		},
	}
	command.Flags().StringArrayVar(&scopes, "scope", nil, "a `scope` that the token must grant; repeat the flag for more")
	command.Flags().StringVar(&audience, "audience", "", "an `audience` that the token must name")
	return command
}

func runTokenCheck(app *application, command *cobra.Command, requirement client.Requirement) error {
	options, err := app.loadClientOptions()
	if err != nil {
		return err
	}
	if command.Flags().Changed("timeout") {
		options.CheckTimeout = app.timeout
	}
	secret, err := app.readToken(command.Context())
	if err != nil {
		return err
	}
	registryClient, err := client.New(options)
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	defer func() { _ = registryClient.Close() }()

	result, checkErr := registryClient.CheckRequired(command.Context(), secret, requirement)
	output := newCheckOutput(secret, result, checkErr)
	err = app.printResult(output, func(text io.Writer) {
		_, _ = fmt.Fprintln(text, output.Result)
		printFields(text,
			field{"reason", output.Reason}, field{"detail", output.Detail}, field{"token_id", output.TokenID},
			field{"account", output.Account}, field{"scopes", formatList(output.Scopes)},
			field{"audiences", formatList(output.Audiences)}, field{"expire_time", output.ExpireTime.String()})
	})
	if checkErr == nil && !result.Valid {
		checkErr = fmt.Errorf("the token is invalid: reason=%s", output.Reason)
	}
	return errors.Join(checkErr, err)
}

func newCheckOutput(secret string, result client.CheckResult, checkErr error) checkOutput {
	tokenID, formatErr := client.ComputeTokenID(secret)
	switch {
	case checkErr != nil:
		return checkOutput{Result: "unavailable", TokenID: tokenID, Error: newErrorOutput(checkErr)}
	case result.Valid:
		return checkOutput{
			Result: "valid", TokenID: cmp.Or(result.TokenID, tokenID), Account: result.Account, AccountUID: formatUID(result.AccountUID),
			Scopes: replaceNil(result.Scopes), Audiences: replaceNil(result.Audiences), ExpireTime: timestamp(result.ExpireTime),
		}
	default:
		output := checkOutput{Result: "invalid", Reason: formatEnum(result.Reason, "INVALID_REASON_"), TokenID: tokenID}
		if formatErr != nil && result.Reason == client.InvalidMalformed {
			output.Detail = formatErr.Error()
			if _, isImportable := token.ComputeImportedDigest(secret); isImportable {
				output.Detail += ", and no imported token has this secret"
			}
		}
		return output
	}
}

// readToken reads stdin without surrounding whitespace or a byte order mark. On a terminal it prompts
// for one line and does not echo it.
func (app *application) readToken(ctx context.Context) (string, error) {
	read := func() ([]byte, error) {
		return io.ReadAll(io.LimitReader(importfile.NewTextReader(app.stdin), maxTokenInputSize+1))
	}
	if file, ok := app.stdin.(*os.File); ok && isTerminal(file) {
		descriptor := int(file.Fd())
		if state, err := term.GetState(descriptor); err == nil {
			defer func() { _ = term.Restore(descriptor, state) }() // An interrupt would leave echo off.
		}
		_, _ = fmt.Fprint(app.stderr, "Token: ")
		defer app.printProgress("")
		read = func() ([]byte, error) { return term.ReadPassword(descriptor) }
	}
	var input []byte
	readErrors := make(chan error, 1)
	go func() {
		var err error
		input, err = read()
		readErrors <- err
	}()
	select {
	case err := <-readErrors:
		if err != nil {
			return "", newUsageError("read the token from stdin: %w", err)
		}
		if len(input) > maxTokenInputSize {
			return "", newUsageError("stdin has more than %d bytes, expected one token", maxTokenInputSize)
		}
		return strings.TrimSpace(strings.TrimPrefix(string(input), importfile.ByteOrderMark)), nil
	case <-ctx.Done():
		return "", fmt.Errorf("read the token from stdin: %w", ctx.Err())
	}
}
