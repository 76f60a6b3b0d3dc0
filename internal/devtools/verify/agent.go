package verify

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/verify/fault"
	"github.com/tessaly/registry/internal/devtools/verify/history"
	"github.com/tessaly/registry/internal/devtools/verify/workload"
)

// agentStopTimeout is the time from SIGTERM to SIGKILL.
const agentStopTimeout = 30 * time.Second

// startAgent runs `tessaly agent` from the current executable, in the last gateway's zone, and waits until it serves.
// stop ends it, and records whether it had exited by itself or logged a token.
func (r *run) startAgent(ctx context.Context) (stop func(), err error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	ctx, cancelStart := context.WithTimeout(ctx, r.WaitTimeout+connectTimeout)
	defer cancelStart()
	secret, revoke, err := r.load.IssueAgentToken(ctx)
	if err != nil {
		return nil, fmt.Errorf("issue its token: %w", err)
	}
	directory, err := os.MkdirTemp("", "agent")
	if err != nil {
		return nil, err
	}
	profilePath, httpPath, grpcPath := filepath.Join(directory, "client.toml"), filepath.Join(directory, "http"), filepath.Join(directory, "grpc")
	if err := errors.Join(r.writeAgentProfile(profilePath, secret), r.load.ConnectCallers(httpPath, grpcPath)); err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	processCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	command := exec.CommandContext(processCtx, executable, "agent", "--config", profilePath, "--listen", "unix:"+httpPath, "--grpc-listen", "unix:"+grpcPath)
	if r.FailoverTimeout != 0 {
		command.Args = append(command.Args, "--timeout", r.FailoverTimeout.String())
	}
	var output bytes.Buffer
	command.Stdout, command.Stderr, command.SysProcAttr, command.WaitDelay = &output, &output, buildChildAttributes(), agentStopTimeout
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	event, exited := &history.Event{Kind: history.InspectNode, Node: history.Agent, Outcome: history.OK, Start: r.recorder.Now()}, make(chan struct{})
	go func() {
		defer close(exited)
		runtime.LockOSThread() // Linux kills the child when the thread that started it ends.
		defer runtime.UnlockOSThread()
		if err := command.Run(); processCtx.Err() == nil || command.ProcessState.ExitCode() != 0 {
			event.Outcome, event.Detail = history.Rejected, fmt.Sprintf("the agent ended with error=%v: %s", err, &output)
			fmt.Fprintln(r.Progress, event.Detail)
		} else if marker := fault.FindLogMarker(output.Bytes()); marker != "" {
			event.Outcome, event.Detail = history.Rejected, fmt.Sprintf("the agent's output contains %q", marker)
		}
	}()
	stop = func() {
		cancel()
		<-exited
		r.recorder.Add(event)
		revoke()
		_ = os.RemoveAll(directory) // It has only a revoked token.
	}
	if err := r.load.WaitUntilServing(ctx, workload.ListNames(r.Target.Gateways)); err != nil {
		stop()
		return nil, err
	}
	return stop, nil
}

func (r *run) writeAgentProfile(path, secret string) error {
	profile := &config.Profile{CAFile: r.Target.CAFile, TokenFile: filepath.Join(filepath.Dir(path), "token")}
	for _, gateway := range r.Target.Gateways {
		profile.Zone, profile.Endpoints = gateway.Zone, append(profile.Endpoints, config.Endpoint{Address: gateway.Address, Zone: gateway.Zone})
	}
	return errors.Join(os.WriteFile(profile.TokenFile, []byte(secret), 0o600), config.Write(path, profile))
}
