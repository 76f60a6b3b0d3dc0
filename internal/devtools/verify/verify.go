// Package verify tests a cluster against the promises in docs/guarantees.md. It is a black-box test: it uses
// only the public interfaces and the documentation, and none of the servers' code.
//
// Package workload records a history while package fault injects faults, and package checker judges the
// history, with package model as the specification of an account.
package verify

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/verify/fault"
	"github.com/tessaly/registry/internal/devtools/verify/history"
	"github.com/tessaly/registry/internal/devtools/verify/workload"
)

const (
	// DefaultWaitTimeout tells a stall from a busy machine. It is not a promise about speed.
	DefaultWaitTimeout = 2 * time.Minute
	// connectTimeout limits the wait for a cluster to serve before the load starts.
	connectTimeout   = 30 * time.Second
	recorderIDLength = 6
)

// Options configures Record.
type Options struct {
	Target   workload.Target
	Duration time.Duration
	Seed     uint64
	// Prefix starts every account name, and must not have been used before. The default is random.
	Prefix string
	// Cluster, unless nil, is the local cluster behind Target. Faults names the faults to inject into it.
	Cluster *devcluster.Cluster
	Faults  []string
	// IsUpgrade restarts one zone of Cluster after another with the current executable, at even intervals.
	// FailoverTimeout then limits each check that must not fail. Zero selects the Go client's and the agent's default.
	IsUpgrade       bool
	FailoverTimeout time.Duration
	// WaitTimeout limits each wait for availability or recovery. Zero selects DefaultWaitTimeout.
	WaitTimeout time.Duration
	// Progress receives a line for each step and each fault.
	Progress io.Writer
}

// Record runs the load for options.Duration, waits for recovery, reads everything back and returns the history.
// An error means that the run could not be carried out; the history so far is then returned with it, if there is one.
func Record(ctx context.Context, options Options) (recorded *history.History, err error) {
	recorder, recorderID := history.NewRecorder(), strings.ToLower(rand.Text()[:recorderIDLength])
	options.Prefix = cmp.Or(options.Prefix, "verify/"+recorderID+"/")
	options.WaitTimeout = cmp.Or(options.WaitTimeout, DefaultWaitTimeout)
	load, err := workload.New(workload.Options{
		Target: options.Target, Seed: options.Seed, Prefix: options.Prefix, RecorderID: recorderID,
		FailoverTimeout: options.FailoverTimeout,
	}, recorder)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, load.Close()) }()
	timeout := connectTimeout
	if options.Cluster != nil {
		timeout += options.WaitTimeout // Its addresses are right, so it can only be slow.
	}
	connectCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := load.WaitUntilServing(connectCtx, nil); err != nil {
		return nil, fmt.Errorf("the cluster does not serve: %w", err)
	}
	if err := load.DiscoverHTTPAddresses(connectCtx); err != nil {
		return nil, fmt.Errorf("list the gateways' HTTP addresses: %w", err)
	}
	current := &run{Options: options, recorder: recorder, load: load, injector: fault.NewInjector(fault.Options{
		Cluster: options.Cluster, Recorder: recorder, Seed: options.Seed, Names: options.Faults,
		Load: load, WaitTimeout: options.WaitTimeout, Progress: options.Progress,
	})}
	stopAgent, err := current.startAgent(ctx)
	if err != nil {
		return nil, fmt.Errorf("start an agent: %w", err)
	}
	if err = current.sendLoad(ctx); err == nil {
		err = current.finish(ctx)
	}
	stopAgent()
	return recorder.BuildHistory(history.Header{
		Seed: options.Seed, Recorders: []string{recorderID}, Duration: options.Duration,
		Gateways:    append(workload.ListNames(options.Target.Gateways), history.FailoverClient, history.Agent),
		VaultCopies: workload.ListNames(options.Target.VaultCopies),
	}), err
}

type run struct {
	Options
	recorder *history.Recorder
	load     *workload.Workload
	injector *fault.Injector
}

// sendLoad returns when the faults have ended and the requests in progress are decided or have timed out.
func (r *run) sendLoad(ctx context.Context) error {
	fmt.Fprintf(r.Progress, "Recording for %s with seed %d under %s\n", r.Duration, r.Seed, r.Prefix)
	loadCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		r.load.Run(loadCtx, stop)
	}()
	injectFaults := r.injector.Run
	if r.IsUpgrade {
		injectFaults = r.injector.RunUpgrade
	}
	err := injectFaults(ctx, r.Duration)
	if close(stop); err != nil {
		cancel()
	}
	defer time.AfterFunc(r.WaitTimeout, cancel).Stop()
	<-stopped
	return err
}

// finish records the final steps. Each needs the one before it, so they end at the first failure.
func (r *run) finish(ctx context.Context) error {
	fmt.Fprintln(r.Progress, "Waiting for recovery, and reading every record")
	steps := []func(context.Context) error{
		func(ctx context.Context) error { return r.load.WaitUntilServing(ctx, nil) },
		r.load.ReadAllRecords, r.load.WaitUntilArchived, r.load.ProbeVaultAccess,
		r.load.WaitUntilArchived, // Shows that the probes changed nothing.
	}
	if r.Cluster != nil {
		// Verification reads all history, which takes too long on a cluster in production.
		steps = append(steps, r.injector.WaitUntilHealthy, r.load.VerifyVault)
	}
	// Reading every record takes time in proportion to the load. A run that has already failed does not wait that long.
	timeout := r.WaitTimeout
	if !r.injector.HasStalled() {
		timeout += r.Duration
	}
	for _, step := range steps {
		event := &history.Event{Kind: history.AwaitRecovery, Start: r.recorder.Now()}
		stepCtx, cancel := context.WithTimeout(ctx, timeout)
		err := step(stepCtx)
		cancel()
		if r.recorder.AddResult(event, err); err != nil {
			break
		}
	}
	if r.Cluster != nil {
		return errors.Join(ctx.Err(), r.injector.InspectNodes())
	}
	return ctx.Err()
}
