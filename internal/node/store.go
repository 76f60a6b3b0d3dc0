package node

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/base/diskwait"
	"github.com/tessaly/registry/internal/cluster/placement"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/lastuse"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/store"
)

// archiveCopyCount vault copies must have an entry before a store may discard it.
const archiveCopyCount = 2

func (n *node) openStore() (err error) {
	if !n.config.HasRole(config.RoleStore) {
		return nil
	}
	if n.store, err = store.Open(n.buildStoreOptions()); err != nil {
		return addDiskAdvice(err)
	}
	n.closers = append(n.closers, n.store.Close)
	n.host, n.self.StoreId = n.store.Host(), n.store.ID()
	return addDiskAdvice(n.directory.preventDowngrade())
}

func (n *node) runStore(ctx context.Context) error { return addDiskAdvice(n.store.Run(ctx)) }

func (n *node) newLastUseService() *lastuse.Service {
	return lastuse.NewService(lastuse.ServiceOptions{
		FS: vfs.Default, Directory: n.directory.locate("last-use"), StoreID: n.self.StoreId, Topology: n.topology, Logger: n.logger,
		ReadTime: func() time.Time { return time.Unix(0, n.monitor.GetMajority().Read().Latest) },
	})
}

// addDiskAdvice tells the operator what to do about a damaged or full disk.
func addDiskAdvice(err error) error {
	switch {
	case store.IsCorrupt(err):
		return fmt.Errorf("%w; %s", err, lostDiskAdvice)
	case diskwait.IsFull(err), errors.Is(err, syscall.EFBIG):
		return fmt.Errorf("%w; %s", err, fullDiskAdvice)
	default:
		return err
	}
}

func (n *node) isLowOnSpace() bool {
	return n.store.IsLowOnSpace()
}

func (n *node) isOutOfSpace() bool {
	return n.store.GetUnreservedBytes() < int64(n.config.Store.MinimumFreeSpace)/2
}

func (n *node) buildStoreOptions() store.Options {
	options := store.Options{
		DataDirectory:   n.config.DataDirectory,
		ClusterID:       n.credentials.Identity().ClusterID,
		Topology:        n.topology,
		IdentifyCaller:  n.credentials.IdentifyCaller,
		IsDenied:        n.credentials.IsDenied,
		HasRecentChecks: func() bool { return n.gateway != nil && n.gateway.HasRecentChecks() },
		OpenMetadataStateMachine: func(*multiraft.Replica) (multiraft.StateMachine, error) {
			return placement.OpenMetadataState(n.topology, n.directory.locate(metadataFileName))
		},
		Raft: multiraft.Options{
			RuntimeDirectory: n.config.RuntimeDirectory,
			Dialer:           n.pool,
			Multiplexer:      n.pool.Multiplexer(),
			AuthorizeStore:   n.authorizeStore,
			ValidateVoters:   func(_ uint32, voters []uint64) error { return placement.ValidateVoters(n.topology, voters) },
			ShareZone:        n.topology.ShareZone,
			CanLead:          n.canLead,
			IsStopping:       n.stopping.Load,
			ElectionTimeout:  n.config.Raft.ElectionTimeout.Duration,
			RetainedLogBytes: int64(n.config.Raft.RetainedLogSize),
			SegmentSize:      int64(n.config.Raft.SegmentSize),

			SnapshotBytesPerSecond: int64(n.config.Raft.SnapshotRate),
			ListBootstrapVoters: func(group uint32) []uint64 {
				return placement.ListBootstrapVoters(n.topology.Get(), group, n.self.StoreId)
			},
		},
		IsTopologyRecent:   n.isTopologyRecent,
		GetPeerReport:      n.getPeerReport,
		Limits:             registry.Limits{MaxTokenLifetime: n.config.Store.MaxTokenLifetime.Duration, WatermarkLag: n.config.Testing.WatermarkLag.Duration},
		Lease:              n.config.BuildLeaderConfig(),
		BacklogBudgetBytes: int64(n.config.Vault.BacklogBudget),
		MinRestoreRate:     int64(n.config.Vault.MinimumRestoreRate),
		GetSpaceShortage:   func(group uint32) (isShort, isOut, isUnknown bool) { return n.placement.GetSpaceShortage(group) },
		ReserveBytes:       int64(n.config.Store.MinimumFreeSpace),
		CacheBytes:         int64(n.config.Store.BlockCacheSize),
		MemTableBytes:      int64(n.config.Store.MemtableSize),
		FlushInterval:      n.config.Store.FlushInterval.Duration,
		MajorityTime:       n.monitor.GetMajority(),
		Clock:              n.clock,
		Logger:             n.logger,
		Metrics:            n.metrics,
	}
	if n.config.Vault.Expected {
		options.ArchiveCopyCount = archiveCopyCount
	}
	return options
}

// authorizeStore keeps a node from sending Raft messages in the name of another node's store, or of its own
// former data directory.
func (n *node) authorizeStore(ctx context.Context, storeID uint64) error {
	caller, err := n.credentials.IdentifyCaller(ctx)
	if err != nil {
		return status.Error(codes.Unauthenticated, err.Error())
	}
	if owner, found := n.topology.NodeByStoreID(storeID); !found || owner.Name != caller.Name {
		return status.Errorf(codes.PermissionDenied, "node %q does not have store_id=%016x in topology version %d",
			caller.Name, storeID, n.topology.Get().GetVersion())
	}
	return nil
}

// canLead is false until the time for commits is known. It is also false without a recent topology, because such a
// leader refuses every call that another voter could serve.
func (n *node) canLead() bool {
	return !n.stopping.Load() && n.monitor.GetMajority().IsKnown() && n.isTopologyRecent()
}

// describeShards returns the state of the store's shard replicas by Raft group.
func (n *node) describeShards() map[uint32]placement.ShardState {
	states := map[uint32]placement.ShardState{}
	for _, shard := range n.store.Status().Shards {
		states[store.GetGroup(shard.Shard)] = placement.ShardState{
			AppliedIndex: shard.AppliedIndex, HasUnarchivedLog: n.store.HasUnarchivedLog(shard.Shard),
			IsTransferCheap: shard.Leading && !shard.HasUnresponsiveHolder,
		}
	}
	return states
}
