package benchmark

import (
	"context"
	"errors"
	"fmt"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/loadgen"
)

const (
	coldStartTimeout    = 10 * time.Minute
	coldStartPollPeriod = 50 * time.Millisecond
	// statusTimeout ends a poll before gRPC's reconnection backoff can add to the measured time.
	statusTimeout = 250 * time.Millisecond
)

// ColdStartFigures describes a gateway that was restarted with an empty index.
type ColdStartFigures struct {
	Node string `json:"node"`
	// ReadySeconds counts from the start of the process.
	ReadySeconds float64 `json:"ready_seconds"`
	TokenCount   uint64  `json:"token_count"`
	MemoryFigures
}

func (t *Target) measureColdStart(ctx context.Context, name string) (*ColdStartFigures, error) {
	node, err := t.cluster.GetNode(name)
	if err != nil {
		return nil, err
	}
	if err := t.cluster.StopNodes(name); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, coldStartTimeout)
	defer cancel()
	startTime := time.Now()
	if err := t.cluster.StartNode(name); err != nil {
		return nil, err
	}
	if err := t.confineNode(name); err != nil {
		return nil, err
	}
	for {
		status, statusErr := t.getNodeStatus(ctx, node)
		if status.GetGateway().GetReady() {
			return &ColdStartFigures{
				Node:          name,
				ReadySeconds:  divide(float64(time.Since(startTime)), float64(time.Second)),
				TokenCount:    status.Gateway.TokenCount,
				MemoryFigures: computeMemoryFigures(status),
			}, nil
		}
		if err := loadgen.SleepUntil(ctx, time.Now().Add(coldStartPollPeriod)); err != nil {
			return nil, fmt.Errorf("wait for node=%s: problems=%q: %w", name, status.GetProblems(), errors.Join(err, statusErr))
		}
	}
}

func (t *Target) getNodeStatus(ctx context.Context, node devcluster.Node) (status *tessalyv1.NodeStatus, err error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	err = t.callNode(node, func(connection *client.Client) error {
		status, err = tessalyv1.NewClusterServiceClient(connection.Connection()).GetNodeStatus(ctx, &tessalyv1.GetNodeStatusRequest{})
		return err
	})
	return status, err
}
