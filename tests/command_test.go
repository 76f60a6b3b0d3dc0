package tests

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The documented exit codes.
const (
	exitSuccess     = 0
	exitFailure     = 1
	exitUsage       = 2
	exitUnavailable = 3
	exitDenied      = 4
)

// commandRunner runs the tessaly command as a process.
type commandRunner struct {
	t           *testing.T
	ctx         context.Context
	environment []string
	stdin       string
	// binary replaces the test binary unless it is empty.
	binary string
}

// commandOutput holds the JSON fields that the tests read from any command.
type commandOutput struct {
	Name       string          `json:"name"`
	State      string          `json:"state"`
	Scopes     []string        `json:"scopes"`
	Audiences  []string        `json:"audiences"`
	Document   string          `json:"document"`
	Revision   uint64          `json:"revision"`
	Account    string          `json:"account"`
	Token      string          `json:"token"`
	TokenID    string          `json:"token_id"`
	CommitTime string          `json:"commit_time"`
	Result     string          `json:"result"`
	Reason     string          `json:"reason"`
	Accounts   []commandOutput `json:"accounts"`
	Tokens     []commandOutput `json:"tokens"`
	Error      struct {
		Reason  string `json:"reason"`
		Message string `json:"message"`
		Outcome string `json:"outcome"`
	} `json:"error"`
}

// newRunner returns a runner with the operator's profile.
func (c *testCluster) newRunner() commandRunner {
	return commandRunner{t: c.t, ctx: c.ctx}.withProfile(c.ClientConfigFile())
}

func (r commandRunner) withProfile(path string) commandRunner {
	r.environment = []string{"TESSALY_CONFIG=" + path}
	return r
}

func (r commandRunner) withStdin(stdin string) commandRunner {
	r.stdin = stdin
	return r
}

func (r commandRunner) buildCommand(args ...string) *exec.Cmd {
	executable, err := os.Executable()
	require.NoError(r.t, err)
	command := exec.CommandContext(r.ctx, cmp.Or(r.binary, executable), args...)
	command.Env = append(os.Environ(), "TESSALY_CONFIG=")
	command.Env, command.Stdin = append(command.Env, r.environment...), strings.NewReader(r.stdin)
	return command
}

// unsettledRejectionMessage marks a rejected write whose outcome is unknown, because the client had left a slow gateway.
const unsettledRejectionMessage = "an attempt got no answer, and another was rejected"

// runText requires the exit code and returns both output streams. If that code is a rejection's, it repeats the command
// while the output has unsettledRejectionMessage.
func (r commandRunner) runText(expectedExitCode int, args ...string) (stdout, stderr string) {
	r.t.Helper()
	expectsRejection := expectedExitCode == exitFailure || expectedExitCode == exitDenied
	exitCode, stdout, stderr := r.runProcess(args...)
	for expectsRejection && exitCode == exitUnavailable && strings.Contains(stdout+stderr, unsettledRejectionMessage) {
		exitCode, stdout, stderr = r.runProcess(args...)
	}
	require.Equal(r.t, expectedExitCode, exitCode, "tessaly %q\n%s%s", args, stdout, stderr)
	return stdout, stderr
}

func (r commandRunner) runProcess(args ...string) (exitCode int, stdout, stderr string) {
	r.t.Helper()
	command := r.buildCommand(args...)
	var stdoutBuffer, stderrBuffer bytes.Buffer
	command.Stdout, command.Stderr = &stdoutBuffer, &stderrBuffer
	err := command.Run()
	if _, hasExited := errors.AsType[*exec.ExitError](err); !hasExited {
		require.NoError(r.t, err)
	}
	return command.ProcessState.ExitCode(), stdoutBuffer.String(), stderrBuffer.String()
}

// decodeJSON runs the command with --json, and requires that stdout is one JSON document.
func (r commandRunner) decodeJSON(document any, expectedExitCode int, args ...string) {
	r.t.Helper()
	stdout, _ := r.runText(expectedExitCode, append([]string{"--json"}, args...)...)
	require.NoError(r.t, json.Unmarshal([]byte(stdout), document), "tessaly %q\n%s", args, stdout)
}

// runJSON is decodeJSON into a commandOutput, with a request timeout that suits a busy machine.
func (r commandRunner) runJSON(expectedExitCode int, args ...string) (output commandOutput) {
	r.t.Helper()
	r.decodeJSON(&output, expectedExitCode, append([]string{"--timeout", testTimeout.String()}, args...)...)
	return output
}

func (r commandRunner) requireValid(secret string) commandOutput {
	r.t.Helper()
	output := r.withStdin(secret).runJSON(exitSuccess, "token", "check")
	require.Equal(r.t, "valid", output.Result)
	return output
}

func (r commandRunner) requireInvalid(secret, expectedReason string) {
	r.t.Helper()
	output := r.withStdin(secret).runJSON(exitFailure, "token", "check")
	require.Equal(r.t, []string{"invalid", expectedReason}, []string{output.Result, output.Reason})
}

func writeTemporaryFile(t *testing.T, content string) string {
	file, err := os.CreateTemp(t.TempDir(), "")
	require.NoError(t, err)
	_, err = file.WriteString(content)
	require.NoError(t, errors.Join(err, file.Close()))
	return file.Name()
}
