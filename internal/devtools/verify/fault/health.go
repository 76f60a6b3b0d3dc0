package fault

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

const (
	pollInterval = 100 * time.Millisecond
	callTimeout  = 10 * time.Second
)

// FindLogMarker returns a text that log contains and that no log may contain, or "".
func FindLogMarker(log []byte) string {
	for _, marker := range []string{"WARNING: DATA RACE", "panic: ", "fatal error: ", "tsr_", "sk_live_"} {
		if bytes.Contains(log, []byte(marker)) {
			return marker
		}
	}
	return ""
}

// pollUntilSuccess repeats attempt until it succeeds or ctx ends, and returns its last error. Without a deadline in ctx, it
// gives up after controlTimeout.
func pollUntilSuccess(ctx context.Context, attempt func(context.Context) error) error {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, controlTimeout)
		defer cancel()
	}
	for ; ; wakeup.Sleep(ctx, pollInterval) {
		// The attempt outlives ctx, so that the last error describes the cluster and not the deadline.
		attemptCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
		err := attempt(attemptCtx)
		cancel()
		if err == nil || ctx.Err() != nil {
			return err
		}
	}
}

func (i *Injector) callCluster(name string, call func(tessalyv1.ClusterServiceClient) error) error {
	connection, err := i.Cluster.DialNode(name)
	if err != nil {
		return err
	}
	return errors.Join(call(tessalyv1.NewClusterServiceClient(connection)), connection.Close())
}

// WaitUntilHealthy waits until every live node is ready and every group has the configured number of verified voters.
func (i *Injector) WaitUntilHealthy(ctx context.Context) error {
	return pollUntilSuccess(ctx, func(ctx context.Context) error {
		return i.callCluster(i.listNodes(devcluster.RoleStore, "")[0], func(service tessalyv1.ClusterServiceClient) error {
			status, err := service.GetClusterStatus(ctx, &tessalyv1.GetClusterStatusRequest{})
			if err != nil {
				return err
			}
			return findProblem(status)
		})
	})
}

func findProblem(status *tessalyv1.ClusterStatus) error {
	groups := append([]*tessalyv1.GroupStatus{status.Metadata}, status.Shards...)
	verifiedCounts, voterCount := make([]int, len(groups)), len(devcluster.Zones)*max(int(status.VotersPerZone), 1)
	for _, node := range status.Nodes {
		if !node.Ready || len(node.Problems) > 0 {
			return fmt.Errorf("node=%s: ready=%t, problems=%q", node.Name, node.Ready, node.Problems)
		}
		for _, replica := range node.GetStore().GetReplicas() {
			if int(replica.Group) < len(groups) && replica.Verified && slices.Contains(groups[replica.Group].GetVoters(), node.Name) {
				verifiedCounts[replica.Group]++
			}
		}
	}
	for index, group := range groups {
		isPlaced := slices.Equal(slices.Sorted(slices.Values(group.GetVoters())), slices.Sorted(slices.Values(group.GetPlacement())))
		if group.GetLeader() == "" || !isPlaced || len(group.GetLearners()) > 0 || verifiedCounts[index] != voterCount {
			return fmt.Errorf("group=%d has %d verified voters: %v", index, verifiedCounts[index], group)
		}
	}
	return nil
}

// InspectNodes records, for each node, whether it has exited by itself or logged a marker since the last call.
func (i *Injector) InspectNodes() error {
	if err := i.Cluster.Refresh(); err != nil {
		return err
	}
	for _, node := range i.Cluster.Manifest().Nodes {
		event := &history.Event{Kind: history.InspectNode, Node: node.Name, Outcome: history.OK, Start: i.Recorder.Now()}
		appended, err := i.readNewLog(node)
		if err != nil {
			return err
		}
		if node.Crashed && node.Name != i.nodeWithFullDisk {
			event.Outcome, event.Detail = history.Rejected, "the process exited by itself"
		}
		if marker := FindLogMarker(appended); marker != "" {
			event.Outcome, event.Detail = history.Rejected, fmt.Sprintf("%s contains %q", node.LogFile, marker)
		}
		i.Recorder.Add(event)
	}
	return nil
}

func (i *Injector) readNewLog(node devcluster.Node) ([]byte, error) {
	file, err := os.Open(node.LogFile)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	appended, err := io.ReadAll(io.NewSectionReader(file, i.logOffsets[node.Name], math.MaxInt32))
	i.logOffsets[node.Name] += int64(len(appended))
	return appended, err
}
