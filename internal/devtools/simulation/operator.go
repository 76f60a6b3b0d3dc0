package simulation

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/cli"
	"github.com/tessaly/registry/internal/nodepb"
)

const (
	// statusTimeout is ample for a node that runs, because the operator's links have no faults.
	statusTimeout = 50 * time.Millisecond
	pollInterval  = 25 * time.Millisecond
)

// connectOperator opens the operator's connection to each server.
func (r *run) connectOperator(profile client.Options) (err error) {
	r.connections = map[*server]*grpc.ClientConn{}
	delays := backoff.Config{BaseDelay: pollInterval, Multiplier: 1, MaxDelay: pollInterval}
	for _, called := range r.servers {
		r.connections[called], err = grpc.NewClient("passthrough:///"+called.Listen.GRPCAddress, grpc.WithNoProxy(),
			grpc.WithTransportCredentials(credentials.NewTLS(profile.TLS)), grpc.WithConnectParams(grpc.ConnectParams{Backoff: delays, MinConnectTimeout: time.Second}))
		if err != nil {
			return err
		}
	}
	return nil
}

// runCommand runs the command line with the operator's profile.
func (r *run) runCommand(ctx context.Context, arguments ...string) error {
	_, err := r.readCommandOutput(ctx, arguments...)
	return err
}

func (r *run) readCommandOutput(ctx context.Context, arguments ...string) ([]byte, error) {
	var output bytes.Buffer
	exitCode := cli.Run(ctx, append(arguments, "--config", r.directory.ProfileFile()), strings.NewReader(""), &output, &output)
	r.logger.Info("ran a command", "arguments", arguments, "exit_code", exitCode, "output", output.String())
	if exitCode != 0 {
		return nil, fmt.Errorf("tessaly %s: exit_code=%d: %s", strings.Join(arguments, " "), exitCode, &output)
	}
	return output.Bytes(), nil
}

// callTestingService ignores a failure, after which the fault is merely absent.
func (r *run) callTestingService(called *server, call func(context.Context, nodepb.TestingServiceClient) error) {
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	if err := call(ctx, nodepb.NewTestingServiceClient(r.connections[called])); err != nil {
		r.logger.Info("could not inject a fault", "node", called.Name, "error", err)
	}
}

// replicaStatus is one store's view of one group.
type replicaStatus struct {
	*tessalyv1.ReplicaStatus
	store *server
}

// listReplicas returns the replicas of the stores that answer, by group.
func (r *run) listReplicas() [][]replicaStatus {
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	groups := make([][]replicaStatus, r.shardCount+1)
	var calls sync.WaitGroup
	for _, store := range filter(r.servers, func(s *server) bool { return s.isStore() && s.IsRunning() }) {
		calls.Go(func() {
			status, _ := tessalyv1.NewClusterServiceClient(r.connections[store]).GetNodeStatus(ctx, &tessalyv1.GetNodeStatusRequest{})
			for _, replica := range status.GetStore().GetReplicas() {
				groups[replica.Group] = append(groups[replica.Group], replicaStatus{replica, store})
			}
		})
	}
	calls.Wait()
	return groups
}

// hasProblem reports whether the status of a store has a problem that contains text.
func (r *run) hasProblem(text string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	return slices.ContainsFunc(filter(r.servers, (*server).isStore), func(store *server) bool {
		status, _ := tessalyv1.NewClusterServiceClient(r.connections[store]).GetNodeStatus(ctx, new(tessalyv1.GetNodeStatusRequest))
		return strings.Contains(fmt.Sprint(status.GetProblems()), text)
	})
}

// findLeader returns the store that leads the shard in the highest term, or nil.
func (r *run) findLeader(shard uint32) *server {
	var leader replicaStatus
	for _, replica := range r.listReplicas()[shard+1] {
		if replica.Leading && replica.Term > leader.GetTerm() {
			leader = replica
		}
	}
	return leader.store
}

// findNewestReplica returns the one that has applied the most. A replica on an older disk may have an outdated configuration.
func findNewestReplica(replicas []replicaStatus) (newest replicaStatus) {
	for _, replica := range replicas {
		if replica.AppliedIndex >= newest.GetAppliedIndex() {
			newest = replica
		}
	}
	return newest
}

// waitUntilVoting waits until each of the zones has a voter of every group, and those voters are verified and have
// applied minIndexes[group].
func (r *run) waitUntilVoting(ctx context.Context, zones []string, minIndexes []uint64) error {
	return pollUntilSuccess(ctx, func() error {
		for group, replicas := range r.listReplicas() {
			newest := findNewestReplica(replicas)
			for _, zone := range zones {
				voters := filter(r.selectStores(zone), func(store *server) bool { return slices.Contains(newest.GetVoters(), store.Name) })
				readyVoters := filter(replicas, func(replica replicaStatus) bool {
					return slices.Contains(voters, replica.store) && replica.Verified && (minIndexes == nil || replica.AppliedIndex >= minIndexes[group])
				})
				if len(voters) == 0 || len(readyVoters) < len(voters) {
					return fmt.Errorf("group=%d has no verified voter in zone=%s with applied_indexes=%v: %v", group, zone, minIndexes, replicas)
				}
			}
		}
		return nil
	})
}

// waitUntilReplicated waits until no erased disk is a voter, and every zone has voters that have applied all that is committed now.
func (r *run) waitUntilReplicated(ctx context.Context) error {
	commitIndexes := make([]uint64, r.shardCount+1)
	err := pollUntilSuccess(ctx, func() error {
		for group, replicas := range r.listReplicas() {
			leaders := filter(replicas, func(replica replicaStatus) bool { return replica.Leading })
			if len(leaders) != 1 {
				return fmt.Errorf("group=%d has leader_count=%d: %v", group, len(leaders), replicas)
			}
			if slices.ContainsFunc(leaders[0].Voters, func(name string) bool { return !slices.Contains(listNames(r.servers), name) }) {
				return fmt.Errorf("group=%d has voters=%v, expected none with an erased disk", group, leaders[0].Voters)
			}
			commitIndexes[group] = leaders[0].LastIndex
		}
		return nil
	})
	if err != nil {
		return err
	}
	return r.waitUntilVoting(ctx, zones, commitIndexes)
}

func (s replicaStatus) String() string { return fmt.Sprintf("%s{%v}", s.store, s.ReplicaStatus) }

// pollUntilSuccess repeats attempt until it succeeds or ctx ends, and returns its last error.
func pollUntilSuccess(ctx context.Context, attempt func() error) error {
	for {
		if err := attempt(); err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(pollInterval)
	}
}
