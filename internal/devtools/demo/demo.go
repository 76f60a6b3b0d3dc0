// Package demo shows the system's promises on a temporary local cluster, and verifies each of them.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// stepTimeout is generous, so that only a broken promise fails a step on a busy machine.
const stepTimeout = 2 * time.Minute

// Report is the outcome of a run. Steps ends with the step that failed, if any.
type Report struct {
	Passed bool         `json:"passed"`
	Steps  []StepReport `json:"steps"`
}

// StepReport is the outcome of one step.
type StepReport struct {
	Title        string   `json:"title"`
	Observations []string `json:"observations"`
	Seconds      float64  `json:"seconds"`
	Error        string   `json:"error,omitempty"`
}

// step is one part of the scenario. run returns an error unless the cluster behaves as promised.
type step struct {
	title string
	run   func(*scenario, context.Context) error
}

// CommandFunc runs a tessaly command line, without the program name, and returns its exit code.
type CommandFunc func(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int

// scenario is the state that the steps share.
type scenario struct {
	output  io.Writer
	command CommandFunc
	report  Report

	cluster *devcluster.Cluster
	// gateways has one client for each gateway, by node name. None of them fails over.
	gateways map[string]*client.Client
	failover failoverState
	recovery recoveryState
}

// Run executes all steps, describing each on output, and stops at the first failure. It always removes
// the cluster, also when ctx is canceled.
func Run(ctx context.Context, output io.Writer, command CommandFunc) (Report, error) {
	s := &scenario{output: output, command: command, gateways: map[string]*client.Client{}}
	steps := slices.Concat([]step{{"Start a cluster in three zones", (*scenario).startCluster}}, failoverSteps, recoverySteps)
	err := errors.Join(s.runSteps(ctx, steps), s.removeCluster())
	s.report.Passed = err == nil
	return s.report, err
}

func (s *scenario) runSteps(ctx context.Context, steps []step) error {
	for index, next := range steps {
		fmt.Fprintf(s.output, "%d. %s\n", index+1, next.title)
		s.report.Steps = append(s.report.Steps, StepReport{Title: next.title})
		start := time.Now()
		stepContext, cancel := context.WithTimeout(ctx, stepTimeout)
		err := next.run(s, stepContext)
		cancel()
		s.report.Steps[index].Seconds = time.Since(start).Seconds()
		if ctx.Err() != nil {
			err = ctx.Err()
		}
		if err != nil {
			s.report.Steps[index].Error = err.Error()
			return fmt.Errorf("step %d (%s): %w", index+1, next.title, err)
		}
		fmt.Fprintln(s.output)
	}
	return nil
}

// printObservation prints a line under the current step, and adds it to the report.
func (s *scenario) printObservation(format string, args ...any) {
	current := &s.report.Steps[len(s.report.Steps)-1]
	observation := fmt.Sprintf(format, args...)
	current.Observations = append(current.Observations, observation)
	fmt.Fprintf(s.output, "   %s\n", observation)
}

func (s *scenario) startCluster(ctx context.Context) (err error) {
	if s.cluster, err = devcluster.UpTemporary(ctx, devcluster.Options{ZoneRTT: devcluster.DefaultZoneRTT}); err != nil {
		return err
	}
	options, err := client.LoadProfile(s.cluster.ClientConfigFile())
	if err != nil {
		return err
	}
	options.CheckTimeout, options.RequestTimeout = stepTimeout, stepTimeout
	for _, node := range s.cluster.ListNodes(devcluster.RoleGateway) {
		options.Endpoints = []client.Endpoint{{Address: node.GRPCAddress}}
		gateway, err := client.New(options)
		if err != nil {
			return err
		}
		s.gateways[node.Name] = gateway
	}
	manifest := s.cluster.Manifest()
	s.printObservation("processes %v, %d shards, %s between zones, mutual TLS", devcluster.ListNames(manifest.Nodes), manifest.ShardCount, manifest.ZoneRTT)
	return nil
}

func (s *scenario) removeCluster() (err error) {
	_, err = s.recovery.stopTraffic()
	for _, gateway := range s.gateways {
		err = errors.Join(err, gateway.Close())
	}
	if s.cluster == nil {
		return err
	}
	return errors.Join(err, s.cluster.Destroy())
}
