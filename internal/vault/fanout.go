package vault

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/setup"
)

// operatorHeader names the operator on whose behalf a node calls another node of its copy.
const operatorHeader = "tessaly-vault-operator"

// nodeResult is one node's part of an answer for the copy.
type nodeResult[T any] struct {
	node  string
	value T
	err   error
}

// listCopyNodes returns the nodes that a call must cover. A call that another node has forwarded covers this
// node alone.
func (s *Server) listCopyNodes(ctx context.Context) []setup.Member {
	self := s.config.GetSelf()
	if caller, _ := s.credentials.IdentifyCaller(ctx); caller.Role == pki.RoleVaultNode {
		return []setup.Member{self}
	}
	var members []setup.Member
	for _, member := range s.config.Nodes {
		if member.Zone == self.Zone {
			members = append(members, member)
		}
	}
	return members
}

// getOperator returns the name of the operator who made the call, directly or through another node.
func (s *Server) getOperator(ctx context.Context) string {
	caller, _ := s.credentials.IdentifyCaller(ctx)
	if forwarded := metadata.ValueFromIncomingContext(ctx, operatorHeader); caller.Role == pki.RoleVaultNode && len(forwarded) == 1 {
		return forwarded[0]
	}
	return caller.Name
}

// callCopy runs local on this node and remote on the other nodes of listCopyNodes, in parallel.
func callCopy[T any](ctx context.Context, s *Server, local func() (T, error), remote func(context.Context, grpc.ClientConnInterface) (T, error)) []nodeResult[T] {
	members := s.listCopyNodes(ctx)
	results := make([]nodeResult[T], len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			result := &results[index]
			if result.node = member.Name; member.Name == s.config.Name {
				result.value, result.err = local()
			} else {
				result.value, result.err = remote(metadata.AppendToOutgoingContext(ctx, operatorHeader, s.getOperator(ctx)), s.connections[member.Name])
			}
			if result.err != nil {
				result.err = fmt.Errorf("node=%s: %w", member.Name, result.err)
			}
		})
	}
	calls.Wait()
	return results
}

// callShardOwner runs local if this node archives the shard for its copy, and otherwise remote on the node that does.
func callShardOwner[T any](ctx context.Context, s *Server, number uint32, local func(*history.Shard) (T, error),
	remote func(context.Context, grpc.ClientConnInterface) (T, error),
) (value T, err error) {
	owner := s.config.FindOwner(s.config.GetSelf().Zone, number)
	if owner.Name != s.config.Name && slices.Contains(s.listCopyNodes(ctx), owner) {
		return remote(metadata.AppendToOutgoingContext(ctx, operatorHeader, s.getOperator(ctx)), s.connections[owner.Name])
	}
	shard, err := s.archive.GetShard(number)
	if err != nil {
		return value, status.Error(codes.Unavailable, err.Error())
	}
	return local(shard)
}
