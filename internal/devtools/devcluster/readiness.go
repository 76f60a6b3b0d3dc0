package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

const (
	readinessPollInterval = 50 * time.Millisecond
	// bootstrapTimeout limits one attempt. The next attempt resumes where it stopped.
	bootstrapTimeout = 20 * time.Second
)

// bootstrap forms the cluster, which changes nothing if it was formed before, and waits until it is ready.
// Unless expectedVotersPerZone is zero, the cluster must have that setting.
func (c *Cluster) bootstrap(ctx context.Context, expectedVotersPerZone int) error {
	request := &tessalyv1.BootstrapRequest{
		ShardCount: uint32(c.Manifest().ShardCount), VotersPerZone: uint32(cmp.Or(c.Manifest().FirstVotersPerZone, 1)),
	}
	var response *tessalyv1.BootstrapResponse
	err := c.pollUntilSuccess(ctx, func() error {
		attemptContext, cancel := context.WithTimeout(ctx, bootstrapTimeout)
		defer cancel()
		return c.callNode(c.ListNodes(RoleStore)[0].Name, func(connection *grpc.ClientConn) (err error) {
			response, err = tessalyv1.NewClusterServiceClient(connection).Bootstrap(attemptContext, request)
			if status.Code(err) == codes.FailedPrecondition {
				request.VotersPerZone = 0 // An operator has changed the setting since the first bootstrap.
			}
			return err
		})
	})
	if err != nil {
		return fmt.Errorf("bootstrap: %w", err)
	}
	if actual := int(cmp.Or(response.GetVotersPerZone(), 1)); expectedVotersPerZone != 0 && expectedVotersPerZone != actual {
		return fmt.Errorf("%w: voters_per_zone=%d, but the cluster in directory=%s has %d: change it with 'tessaly cluster set-voters-per-zone'",
			ErrInvalidArgument, expectedVotersPerZone, c.directory, actual)
	}
	return c.pollUntilSuccess(ctx, func() error {
		if err := c.checkLeaderSpread(ctx); err != nil {
			return err
		}
		return c.checkReady(ctx, ListNames(c.Manifest().Nodes))
	})
}

// WaitUntilReady returns once the named nodes are ready, and serve every shard. Without names it waits for every running node.
func (c *Cluster) WaitUntilReady(ctx context.Context, names ...string) error {
	if len(names) == 0 {
		names = c.listRunningNames()
	}
	return c.pollUntilSuccess(ctx, func() error { return c.checkReady(ctx, names) })
}

func (c *Cluster) listRunningNames() []string {
	return ListNames(slices.DeleteFunc(slices.Clone(c.Manifest().Nodes), func(node Node) bool { return node.PID == 0 }))
}

func (c *Cluster) checkReady(ctx context.Context, names []string) error {
	for _, name := range names {
		requestContext, cancel := context.WithTimeout(ctx, statusTimeout)
		statusCode, body, err := c.GetHTTP(requestContext, name, "/readyz")
		cancel()
		if err != nil {
			return err
		}
		if statusCode != http.StatusOK || strings.HasPrefix(body, "degraded") {
			return fmt.Errorf("node=%s is not ready: %s", name, strings.TrimSpace(body))
		}
	}
	return nil
}

// checkLeaderSpread requires a leader for every shard, and leader counts that differ by at most one.
func (c *Cluster) checkLeaderSpread(ctx context.Context) error {
	leaderCounts := map[string]int{}
	for _, node := range c.ListNodes(RoleStore) {
		leaderCounts[node.Name] = 0
	}
	for shard, leader := range c.GetLeaders(ctx) {
		if leader == "" {
			return fmt.Errorf("shard=%d has no leader", shard)
		}
		leaderCounts[leader]++
	}
	if counts := slices.Collect(maps.Values(leaderCounts)); slices.Max(counts)-slices.Min(counts) > 1 {
		return fmt.Errorf("leaders are not spread: leader_counts=%v", leaderCounts)
	}
	return nil
}

// pollUntilSuccess repeats attempt until it returns nil. It fails with the last error when ctx ends,
// and with the end of the log file as soon as a node exits by itself.
func (c *Cluster) pollUntilSuccess(ctx context.Context, attempt func() error) error {
	runningNodes := slices.Clone(c.Manifest().Nodes)
	var lastErr error
	for {
		err := attempt()
		if err == nil {
			return nil
		}
		if ctx.Err() == nil || lastErr == nil {
			lastErr = err
		}
		if err := c.checkNoExit(runningNodes); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return errors.Join(ctx.Err(), lastErr)
		case <-time.After(readinessPollInterval):
		}
	}
}

// checkNoExit fails if one of the processes in nodes has exited without having been told to.
func (c *Cluster) checkNoExit(nodes []Node) error {
	for _, node := range nodes {
		if node.PID == 0 || isProcessRunning(c.getNodeDirectory(node.Name)) {
			continue
		}
		if err := c.Refresh(); err != nil {
			return err
		}
		if current, err := c.GetNode(node.Name); err == nil && current.Crashed {
			return fmt.Errorf("node=%s exited unexpectedly; %s", node.Name, readLogTail(node.LogFile))
		}
	}
	return nil
}
