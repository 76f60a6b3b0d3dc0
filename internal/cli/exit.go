package cli

import (
	"context"
	"errors"
	"fmt"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
)

// Exit codes are part of the stable interface.
const (
	exitSuccess     = 0
	exitFailure     = 1 // An invalid token, a rejected request or a failed verification.
	exitUsage       = 2
	exitUnavailable = 3 // Also an unknown outcome.
	exitDenied      = 4 // Not authenticated or not permitted.
)

// exitError gives an error an explicit exit code.
type exitError struct {
	code  int
	cause error
}

func (e *exitError) Error() string { return e.cause.Error() }
func (e *exitError) Unwrap() error { return e.cause }

// withExitCode returns err with the given exit code, or nil if err is nil. Errors of package client
// and gRPC statuses do not need it.
func withExitCode(code int, err error) error {
	if err == nil {
		return nil
	}
	return &exitError{code: code, cause: err}
}

// newUsageError returns an error with the exit code exitUsage.
func newUsageError(format string, args ...any) error {
	return withExitCode(exitUsage, fmt.Errorf(format, args...))
}

func getExitCode(err error) int {
	if explicit, ok := errors.AsType[*exitError](err); ok {
		return explicit.code
	}
	switch client.ReasonOf(err) {
	case client.ReasonUnauthenticated, client.ReasonPermissionDenied:
		return exitDenied
	case client.ReasonUnavailable, client.ReasonOverloaded:
		return exitUnavailable
	case tessalyv1.ErrorReason_ERROR_REASON_UNSPECIFIED:
		if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
			return exitUnavailable
		}
		return exitFailure
	default:
		return exitFailure
	}
}

// errorOutput is the JSON form of a failure.
type errorOutput struct {
	Reason   string `json:"reason"`
	Message  string `json:"message"`
	ExitCode int    `json:"exit_code"`
	// Outcome and RequestID are set for a write.
	Outcome   string `json:"outcome,omitempty"`
	RequestID string `json:"request_id,omitempty"`
}

func newErrorOutput(err error) *errorOutput {
	output := &errorOutput{Reason: "failed", Message: redactTokens(err.Error()), ExitCode: getExitCode(err)}
	switch reason := client.ReasonOf(err); {
	case output.ExitCode == exitUsage:
		output.Reason = "usage"
	case reason != tessalyv1.ErrorReason_ERROR_REASON_UNSPECIFIED:
		output.Reason = formatEnum(reason, "ERROR_REASON_")
	case output.ExitCode == exitUnavailable:
		output.Reason = "unavailable"
	}
	if failure, ok := errors.AsType[*client.Error](err); ok && failure.RequestID != "" {
		output.Outcome, output.RequestID = client.OutcomeOf(err).String(), failure.RequestID
	}
	return output
}

// reportError prints err on stderr and returns its exit code. With --json it also prints an error
// document, unless the command has printed its result.
func (app *application) reportError(err error) int {
	output := newErrorOutput(err)
	_, _ = fmt.Fprintf(app.stderr, "tessaly: %s\n", escapeControlsInLines(output.Message))
	if app.jsonOutput && !app.hasPrintedResult {
		_ = app.printJSON(map[string]*errorOutput{"error": output}) // stderr already has the message.
	}
	return output.ExitCode
}
