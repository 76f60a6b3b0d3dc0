package devcluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

// statusTimeout limits one status request, so that a paused node delays a poll only briefly.
const statusTimeout = 2 * time.Second

// DialNode returns a connection to a gateway's or store's public listener, authenticated as the
// operator. It reconnects quickly after the node restarts. The caller closes it.
func (c *Cluster) DialNode(name string) (*grpc.ClientConn, error) {
	node, err := c.GetNode(name)
	if err != nil {
		return nil, err
	}
	options, err := client.LoadProfile(c.ClientConfigFile())
	if err != nil {
		return nil, err
	}
	return grpc.NewClient(node.GRPCAddress,
		grpc.WithTransportCredentials(credentials.NewTLS(options.TLS)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: pollInterval, Multiplier: 1, MaxDelay: pollInterval},
			MinConnectTimeout: time.Minute,
		}))
}

// callNode runs call on a new connection to the named node.
func (c *Cluster) callNode(name string, call func(*grpc.ClientConn) error) error {
	connection, err := c.DialNode(name)
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := call(connection); err != nil {
		return fmt.Errorf("node=%s: %w", name, err)
	}
	return nil
}

// GetNodeStatus returns a gateway's or store's own view of its state.
func (c *Cluster) GetNodeStatus(ctx context.Context, name string) (status *tessalyv1.NodeStatus, err error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	err = c.callNode(name, func(connection *grpc.ClientConn) error {
		status, err = tessalyv1.NewClusterServiceClient(connection).GetNodeStatus(ctx, &tessalyv1.GetNodeStatusRequest{})
		return err
	})
	return status, err
}

// SetApplyDelay delays a store's application of each committed entry, until zero is set or it restarts.
func (c *Cluster) SetApplyDelay(ctx context.Context, name string, delay time.Duration) error {
	return c.setFaults(ctx, name, &nodepb.SetFaultsRequest{ApplyDelay: new(int64(delay))})
}

// SetSyncDelay delays each fsync of a store's Raft log, until zero is set or it restarts.
func (c *Cluster) SetSyncDelay(ctx context.Context, name string, delay time.Duration) error {
	return c.setFaults(ctx, name, &nodepb.SetFaultsRequest{SyncDelay: new(int64(delay))})
}

// SetClockOffset steps a node's wall clock away from the system's, until zero is set or it restarts.
func (c *Cluster) SetClockOffset(ctx context.Context, name string, offset time.Duration) error {
	return c.setFaults(ctx, name, &nodepb.SetFaultsRequest{ClockOffset: new(int64(offset))})
}

// SetBalancingSuspended stops or resumes leader balancing on every running store that is not paused.
// A restart resumes it.
func (c *Cluster) SetBalancingSuspended(ctx context.Context, isSuspended bool) (err error) {
	for _, node := range c.listResponsiveStores() {
		err = errors.Join(err, c.setFaults(ctx, node.Name, &nodepb.SetFaultsRequest{SuspendBalancing: &isSuspended}))
	}
	return err
}

func (c *Cluster) setFaults(ctx context.Context, name string, request *nodepb.SetFaultsRequest) error {
	return c.callNode(name, func(connection *grpc.ClientConn) error {
		_, err := nodepb.NewTestingServiceClient(connection).SetFaults(ctx, request)
		return err
	})
}

func (c *Cluster) listResponsiveStores() (nodes []Node) {
	for _, node := range c.ListNodes(RoleStore) {
		if node.PID != 0 && !node.Paused {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// GetShard returns the shard that holds an account and its tokens.
func (c *Cluster) GetShard(account string) uint32 {
	return token.SlotOf(account).Shard(uint32(c.Manifest().ShardCount))
}

// GetLeaders returns, for each shard, the store that claims leadership in the highest term, or ""
// if no store that answers does. An isolated store may keep its claim for an election timeout.
func (c *Cluster) GetLeaders(ctx context.Context) []string {
	leaders := make([]string, c.Manifest().ShardCount)
	terms := make([]uint64, len(leaders))
	for _, node := range c.listResponsiveStores() {
		status, err := c.GetNodeStatus(ctx, node.Name)
		if err != nil {
			continue
		}
		for _, replica := range status.GetStore().GetReplicas() {
			if shard := int(replica.GetGroup()) - 1; shard >= 0 && replica.GetLeading() && replica.GetTerm() > terms[shard] {
				leaders[shard], terms[shard] = node.Name, replica.GetTerm()
			}
		}
	}
	return leaders
}

// TransferLeader returns once the named store leads shard. Unless balancing is suspended, the store
// may hand the leadership on at any time.
func (c *Cluster) TransferLeader(ctx context.Context, shard uint32, name string) error {
	if int(shard) >= c.Manifest().ShardCount {
		return fmt.Errorf("%w: shard=%d, expected less than %d", ErrInvalidArgument, shard, c.Manifest().ShardCount)
	}
	return c.pollUntilSuccess(ctx, func() error {
		leader := c.GetLeaders(ctx)[shard]
		if leader == name {
			return nil
		}
		pending := fmt.Errorf("transfer leader: shard=%d, leader=%q, expected %q", shard, leader, name)
		if leader == "" {
			return pending
		}
		return errors.Join(pending, c.callNode(leader, func(connection *grpc.ClientConn) error {
			_, err := nodepb.NewTestingServiceClient(connection).TransferLeader(ctx, &nodepb.TransferLeaderRequest{Shard: shard, TargetNode: name})
			return err
		}))
	})
}
