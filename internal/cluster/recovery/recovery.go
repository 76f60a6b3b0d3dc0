// Package recovery re-forms Raft groups whose quorum is lost for good. Rebuilding a cluster from the vault is the
// case in which every group is lost and no replica survives. docs/disaster-recovery.md describes it for operators.
//
//  1. An operator's call inventories the nodes and installs a topology that gives each lost group a new epoch and
//     reachable voters. It spreads through the ordinary probes.
//  2. Every store retires its replicas of earlier epochs, and every gateway drops its index of those shards.
//  3. The first voter, the seed, installs the newer of its own replica and the vault's state, with a quarantine.
//  4. The other voters derive the same state from their retired replicas, or replace those with empty ones, elect the
//     seed and receive its snapshot.
//  5. The metadata group marks the group as recovered, and the remaining retired replicas are removed.
//  6. Every vault copy, and every store with a saved replica, sends the shard its revocations, whenever it is reachable.
//  7. The acceptance, and then the leader of every other shard, sends it the revocations that all shards hold.
//
// A shard's replica is saved before it is removed. The topology and the replicas hold all progress, so every step
// resumes after a crash.
package recovery

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/cluster/peers"
	"github.com/tessaly/registry/internal/cluster/placement"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/store"
	"github.com/tessaly/registry/internal/topology"
	"github.com/tessaly/registry/internal/transport"
)

const (
	reasonInvalid      = tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT
	reasonNotFound     = tessalyv1.ErrorReason_ERROR_REASON_NOT_FOUND
	reasonPrecondition = tessalyv1.ErrorReason_ERROR_REASON_FAILED_PRECONDITION
	reasonUnavailable  = tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE
)

// Options configures a Manager.
type Options struct {
	Self *nodepb.Node
	// Store is nil if the node is not a store.
	Store        *store.Store
	ExpectsVault bool
	// ListGatewayPositions is nil if the node is not a gateway.
	ListGatewayPositions func() map[uint32]*logentry.Position
	// MetadataFile is the path that placement.OpenMetadataState gets.
	MetadataFile string
	// HostFile is the path, in the data directory, that names the machine on which the store was last verified.
	HostFile string
	// AuthorizeOperator fails unless the caller has an operator certificate.
	AuthorizeOperator func(ctx context.Context) (pki.Identity, error)

	Placement   *placement.Manager
	Credentials *pki.Credentials
	Topology    *topology.Cache
	Pool        *transport.Pool
	Monitor     *peers.Monitor
	Logger      *slog.Logger
}

// Manager performs one node's part of a recovery.
type Manager struct {
	options  Options
	dialPeer func(name string) (nodepb.RecoveryPeerServiceClient, error)
	// groupMutexes lets one goroutine at a time seed or replace a group's replica.
	groupMutexes [token.MaxShardCount + 1]sync.Mutex
	// transitions holds, under those mutexes, what this store has seeded while the group's recovery is pending.
	transitions [token.MaxShardCount + 1]*store.EpochTransition
	// seededEpochs holds, by shard, the last epoch that this process has seeded.
	seededEpochs [token.MaxShardCount]atomic.Pointer[nodepb.SeededEpoch]
	sharedMerges backgroundMerges
	// sentBatches has the fingerprint of each batch of shared revocations that a shard has committed.
	sentBatches sync.Map
	// savedReplicaCount counts the replicas that this process has saved as abandoned.
	savedReplicaCount atomic.Uint64
	lastMerge         atomic.Pointer[mergeResult]
	// unconfirmedOffer is the last request for which offerTopology has heard from no recipient, or nil.
	unconfirmedOffer atomic.Pointer[nodepb.ReplaceTopologyRequest]
}

// NewManager returns a manager that changes no replica until Run.
func NewManager(options Options) *Manager {
	return &Manager{options: options, dialPeer: options.dialPeer, sharedMerges: backgroundMerges{byKey: map[string]*backgroundMerge{}}}
}

// RegisterNodeServices adds the services for nodes and the vault to the node listener's server.
func (m *Manager) RegisterNodeServices(server grpc.ServiceRegistrar) {
	nodepb.RegisterRecoveryPeerServiceServer(server, &peerService{manager: m})
	if m.options.Store != nil {
		nodepb.RegisterRecoveryImportServiceServer(server, &importService{manager: m})
	}
}

// GetOperatorService returns the service for the public listeners.
func (m *Manager) GetOperatorService() tessalyv1.RecoveryServiceServer {
	return &operatorService{manager: m}
}

func (o *Options) dialPeer(name string) (nodepb.RecoveryPeerServiceClient, error) {
	connection, err := o.Pool.DialNode(name, transport.LaneRequest)
	if err != nil {
		return nil, apierror.New(reasonUnavailable, "%v", err)
	}
	return nodepb.NewRecoveryPeerServiceClient(connection), nil
}
