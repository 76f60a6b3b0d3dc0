package benchmark

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/agent"
	"github.com/tessaly/registry/internal/loadgen"
)

// agentStartTimeout outlasts the agent's first check.
const agentStartTimeout = 10 * time.Second

// agentChecker sends HTTP checks without a send time to an agent, which runs in the generator's process.
type agentChecker struct {
	loadgen.Pool
	stopAgent func() error
}

func openAgentChecker(ctx context.Context, clientOptions client.Options, unary loadgen.UnaryOptions) (loadgen.Pool, error) {
	unary.Address, unary.OmitSendTime = filepath.Join(os.TempDir(), "tessaly-agent-"+rand.Text()), true
	agentContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stopped := make(chan error, 1)
	go func() {
		stopped <- agent.Run(agentContext, agent.Options{Client: clientOptions, HTTPAddress: "unix:" + unary.Address, Logger: slog.New(slog.DiscardHandler)})
	}()
	stopAgent := func() error {
		cancel()
		return <-stopped
	}
	for deadline := time.Now().Add(agentStartTimeout); ; {
		pool, err := loadgen.OpenHTTPChecker(ctx, unary)
		if err == nil {
			return agentChecker{pool, stopAgent}, nil
		}
		if len(stopped) > 0 || time.Now().After(deadline) || loadgen.SleepUntil(ctx, time.Now().Add(20*time.Millisecond)) != nil {
			return nil, errors.Join(stopAgent(), err)
		}
	}
}

func (c agentChecker) Close() error { return errors.Join(c.Pool.Close(), c.stopAgent()) }
