package benchmark

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/loadgen"
)

// agentStartTimeout outlasts the agent's first check.
const agentStartTimeout = 30 * time.Second

// agentProcess is a `tessaly agent` of the current executable.
type agentProcess struct {
	name string
	// directory holds its profile and its socket.
	directory string
	command   *exec.Cmd
	exited    <-chan error
	log       bytes.Buffer
}

// startAgent starts an agent with the endpoints and the zone of options. It has the identity of profileFile unless
// options has an admin token.
func startAgent(name, profileFile string, options client.Options) (_ *agentProcess, err error) {
	a := &agentProcess{name: name}
	if a.directory, err = os.MkdirTemp("", "tessaly-agent-"); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, os.RemoveAll(a.directory))
		}
	}()
	ownProfileFile := filepath.Join(a.directory, "client.toml")
	executable, err := os.Executable()
	if err = errors.Join(err, writeAgentProfile(ownProfileFile, profileFile, options)); err != nil {
		return nil, err
	}
	a.command = exec.Command(executable, "agent", "--config", ownProfileFile, "--listen", "unix:"+a.getSocketPath(), //nolint:gosec,noctx // Close ends it.
		"--timeout", loadgen.RequestTimeout.String(), "--log-level", "error")
	a.command.Stderr = &a.log
	a.exited, err = devcluster.StartChild(a.command, false)
	return a, err
}

func writeAgentProfile(path, sourcePath string, options client.Options) error {
	sourcePath, err := filepath.Abs(sourcePath)
	if err != nil {
		return err
	}
	profile, err := config.LoadProfile(sourcePath)
	if err != nil {
		return err
	}
	profile.Zone, profile.Endpoints = options.Zone, nil
	for _, endpoint := range options.Endpoints {
		profile.Endpoints = append(profile.Endpoints, config.Endpoint(endpoint))
	}
	if options.AdminToken != "" {
		profile.CertificateFile, profile.KeyFile, profile.TokenFile = "", "", filepath.Join(filepath.Dir(path), "token")
		err = os.WriteFile(profile.TokenFile, []byte(options.AdminToken), 0o600)
	}
	return errors.Join(err, config.Write(path, profile))
}

func (a *agentProcess) getSocketPath() string { return filepath.Join(a.directory, "http.sock") }

// openChecker waits until the agent listens. The checks have no send time.
func (a *agentProcess) openChecker(ctx context.Context, options loadgen.UnaryOptions) (loadgen.Pool, error) {
	options.Address, options.TLS, options.OmitSendTime = a.getSocketPath(), nil, true
	for deadline := time.Now().Add(agentStartTimeout); ; {
		pool, err := loadgen.OpenHTTPChecker(ctx, options)
		switch {
		case err == nil:
			return pool, nil
		case len(a.exited) > 0:
			return nil, fmt.Errorf("%s exited: %s", a.name, bytes.TrimSpace(a.log.Bytes()))
		case time.Now().After(deadline) || loadgen.SleepUntil(ctx, time.Now().Add(20*time.Millisecond)) != nil:
			return nil, err
		}
	}
}

// Close kills the agent.
func (a *agentProcess) Close() error {
	_ = a.command.Process.Kill() // It fails only if the agent has exited.
	<-a.exited                   //nolint:errcheck // It reports the signal.
	return os.RemoveAll(a.directory)
}
