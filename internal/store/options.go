package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/topology"
)

// The defaults of the Options fields with the same names.
const (
	DefaultCacheBytes    = 512 << 20
	DefaultMemTableBytes = 64 << 20
	DefaultFlushInterval = 30 * time.Second
)

// Options configures a Store. The fields through Raft are required.
type Options struct {
	// DataDirectory gets the file store_id and the subdirectories raft and state.
	DataDirectory string
	// ClusterID starts each shard's hash chain. It is the one in the node's certificate.
	ClusterID string
	Topology  *topology.Cache
	// IdentifyCaller is pki.Credentials.IdentifyCaller. It names the vault copy of an acknowledgement.
	IdentifyCaller func(ctx context.Context) (pki.Identity, error)
	// IsDenied is pki.Credentials.IsDenied. It is required if a principal has deny entries.
	IsDenied func(entry string) bool
	// OpenMetadataStateMachine is multiraft.Options.OpenStateMachine for MetadataGroup.
	OpenMetadataStateMachine func(replica *multiraft.Replica) (multiraft.StateMachine, error)
	// Raft configures the host. Open sets its StoreID, Directory, OpenStateMachine, FS, Logger and Metrics.
	Raft multiraft.Options

	// IsTopologyRecent is peers.Monitor.IsTopologyRecent. While it is false, no leader grants or accepts a write.
	IsTopologyRecent func() bool
	// GetPeerReport returns the response to the last probe of a store, or nil if that probe failed, and the monotonic time at
	// which it was sent. A probe that is sent while Store.HasColdStartWait holds must request the positions.
	GetPeerReport func(storeID uint64) (*nodepb.ProbeResponse, time.Duration)

	Limits registry.Limits
	// Lease configures the leases that the store grants. The zero value grants none.
	Lease freshness.LeaderConfig
	// ArchiveCopyCount is the number of vault copies that must acknowledge an entry before the log may
	// discard it: 2 with a vault, and 0 without one.
	ArchiveCopyCount int
	// BacklogBudgetBytes bounds the log that is kept for the vault. If it is zero, only the free disk space does.
	BacklogBudgetBytes int64
	// MinRestoreRate is the bytes per second at which the store applies a restore even while live traffic is slow.
	// It yields to an overloaded store; see multiraft.Host.IsOverloaded.
	MinRestoreRate int64
	// GetSpaceShortage, if set, reports whether a group's quorum needs a disk that is using its reserve, and one that
	// has used half of it, or whether too few disks have reported to tell. It must not block.
	GetSpaceShortage func(group uint32) (isShort, isOut, isUnknown bool)
	// ReserveBytes is store.minimum_free_space.
	ReserveBytes int64
	// HasRecentChecks, if set, is that of the gateway in this process. Background work yields to its checks.
	HasRecentChecks func() bool
	// CacheBytes is the size of the block cache. Up to four memtables of MemTableBytes are taken from it.
	CacheBytes    int64
	MemTableBytes int64
	// FlushInterval bounds how much log a restart applies again, and how long truncation waits for a flush.
	FlushInterval time.Duration
	// MajorityTime gives the time for commits and stale reads. The default is Clock's wall time.
	MajorityTime *clock.Majority
	// FS holds DataDirectory. The default is vfs.Default.
	FS      vfs.FS
	Clock   *clock.Clock
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// normalize validates the options and fills in defaults.
func (o *Options) normalize() error {
	if o.DataDirectory == "" || o.ClusterID == "" || o.Topology == nil || o.IdentifyCaller == nil || o.OpenMetadataStateMachine == nil {
		return errors.New("options DataDirectory, ClusterID, Topology, IdentifyCaller and OpenMetadataStateMachine are required")
	}
	if min(int64(o.ArchiveCopyCount), o.BacklogBudgetBytes, o.CacheBytes, o.MemTableBytes, int64(o.FlushInterval)) < 0 {
		return fmt.Errorf("archive_copy_count=%d backlog_budget_bytes=%d cache_bytes=%d memtable_bytes=%d flush_interval=%s, expected none to be negative",
			o.ArchiveCopyCount, o.BacklogBudgetBytes, o.CacheBytes, o.MemTableBytes, o.FlushInterval)
	}
	o.MinRestoreRate = cmp.Or(max(o.MinRestoreRate, 0), scaleMinRate(defaultMinRestoreRate, runtime.GOMAXPROCS(0)))
	o.CacheBytes = cmp.Or(o.CacheBytes, DefaultCacheBytes)
	o.MemTableBytes = cmp.Or(o.MemTableBytes, DefaultMemTableBytes)
	o.FlushInterval = cmp.Or(o.FlushInterval, DefaultFlushInterval)
	o.Clock = cmp.Or(o.Clock, new(clock.Clock))
	o.Logger = cmp.Or(o.Logger, slog.Default())
	if o.GetSpaceShortage == nil {
		o.GetSpaceShortage = func(uint32) (isShort, isOut, isUnknown bool) { return false, false, false }
	}
	if o.MajorityTime == nil {
		o.MajorityTime = clock.NewMajority(o.Clock)
	}
	if o.GetPeerReport == nil {
		o.GetPeerReport = func(uint64) (*nodepb.ProbeResponse, time.Duration) { return nil, 0 }
	}
	if o.IsTopologyRecent == nil {
		o.IsTopologyRecent = func() bool { return true }
	}
	if o.FS == nil {
		o.FS = vfs.Default
	}
	return nil
}
