package console

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// argumentParameter is the parameter that holds a command's positional argument.
const argumentParameter = "argument"

// action is a command, and the parameters that the page may give it. None of them names a file or a profile.
type action struct {
	command, parameters string
	writesDiff          bool
}

var actions = map[string]action{
	"cluster-status":  {command: "cluster status"},
	"vault-status":    {command: "vault status"},
	"timeline":        {command: "vault timeline", parameters: "last to prefix"},
	"events":          {command: "vault events --limit=200", parameters: "from cursor principal prefix"},
	"plan":            {command: "restore plan", parameters: "all prefix to changed-by block job", writesDiff: true},
	"open-restore":    {command: "restore open --yes", parameters: "all prefix to changed-by block"},
	"approve-restore": {command: "restore approve", parameters: argumentParameter + " accept-reinstated-writes"},
	"get-restore":     {command: "restore status", parameters: argumentParameter},
	"cancel-restore":  {command: "restore cancel", parameters: argumentParameter},
	"list-accounts":   {command: "account list", parameters: "limit prefix"},
	"list-tokens":     {command: "token list", parameters: "limit all prefix scope expires-within unused-for"},
	"revoke":          {command: "token revoke --yes", parameters: argumentParameter + " issued-by since dry-run"},
}

// actionResult is the response to an action whose command has run.
type actionResult struct {
	// Command is the name of the command, without flags.
	Command  string `json:"command"`
	ExitCode int    `json:"exit_code"`
	// Documents has the JSON values of stdout, and Messages the text of stderr.
	Documents []json.RawMessage `json:"documents"`
	Messages  string            `json:"messages"`
	// Diff is the content of a plan's diff file.
	Diff string `json:"diff,omitempty"`
}

func (a action) run(ctx context.Context, runCommand CommandFunc, parameters map[string][]string) (*actionResult, error) {
	args := strings.Fields(a.command)
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		if !slices.Contains(strings.Fields(a.parameters), name) {
			return nil, fmt.Errorf("parameter=%q is unknown, expected one of %q", name, a.parameters)
		}
		for _, value := range parameters[name] {
			if name != argumentParameter {
				args = append(args, "--"+name+"="+value)
			}
		}
	}
	var diffPath string
	if a.writesDiff {
		directory, err := os.MkdirTemp("", "tessaly-console-")
		if err != nil {
			return nil, err
		}
		defer func() { _ = os.RemoveAll(directory) }()
		diffPath = filepath.Join(directory, "diff.jsonl")
		args = append(args, "--diff-file="+diffPath)
	}
	exitCode, stdout, stderr := runCommand(ctx, slices.Concat(args, []string{"--"}, parameters[argumentParameter]))
	name, _, _ := strings.Cut(a.command, " --")
	result := &actionResult{Command: name, ExitCode: exitCode, Documents: []json.RawMessage{}, Messages: string(stderr)}
	for decoder := json.NewDecoder(bytes.NewReader(stdout)); decoder.More(); {
		var document json.RawMessage
		if err := decoder.Decode(&document); err != nil {
			return nil, err
		}
		result.Documents = append(result.Documents, document)
	}
	if !a.writesDiff || exitCode != 0 {
		return result, nil
	}
	return result, result.readDiff(diffPath)
}

// maxDiffBytes bounds the diff that the page gets.
const maxDiffBytes = 64 << 20

// readDiff keeps only whole lines.
func (r *actionResult) readDiff(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxDiffBytes))
	r.Diff = string(content[:bytes.LastIndexByte(content, '\n')+1])
	return err
}
