package multiraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/tessaly/registry/internal/base/diskwait"
	"github.com/tessaly/registry/internal/raft/raftlog"
	"github.com/tessaly/registry/internal/transport"
)

const (
	// MaxProposalSize is the largest proposal or snapshot chunk, in bytes.
	MaxProposalSize = raftlog.MaxEntrySize
	// MaxMessageSize is the receive limit that the node listener's gRPC server needs, in bytes.
	MaxMessageSize = MaxProposalSize + 4<<20
	// MaxMemberCount bounds the voters and learners of one group. Nine voters can all be moving.
	MaxMemberCount = 18

	// DefaultElectionTimeout is the default of Options.ElectionTimeout.
	DefaultElectionTimeout = 200 * time.Millisecond
	// DefaultRetainedLogBytes is the default of Options.RetainedLogBytes.
	DefaultRetainedLogBytes = 512 << 20

	minElectionTimeout     = 10 * time.Millisecond
	defaultSnapshotTimeout = 10 * time.Second
	defaultPeerTimeout     = 3 * time.Second
)

// Dialer returns the shared connection of one lane to a store. It must not block.
type Dialer interface {
	DialStore(storeID uint64, lane transport.Lane) (grpc.ClientConnInterface, error)
}

// Options configures a Host. The fields through OpenStateMachine are required.
type Options struct {
	// StoreID is this store's Raft ID in every group.
	StoreID uint64
	// Directory holds the Raft log and nothing else.
	Directory string
	Dialer    Dialer
	// AuthorizeStore returns nil if the peer of the incoming call ctx is the store storeID.
	AuthorizeStore func(ctx context.Context, storeID uint64) error
	// OpenStateMachine opens or creates the state of replica.Group(). It is called by Open for each
	// existing replica, by Bootstrap, and when a leader first contacts a new member. The state
	// machine may keep replica, but must not call its other methods before this function returns.
	OpenStateMachine func(replica *Replica) (StateMachine, error)

	// RuntimeDirectory holds the high-water mark that proves, within one boot, that Directory is not
	// an older copy. If it is empty or not on tmpfs, every restart needs the reports of the other voters.
	RuntimeDirectory string
	// IsNewStore means that this process has created StoreID, so no other has used it.
	IsNewStore bool
	// Multiplexer, if set, runs the first apply worker as its task, which usually needs no other thread.
	Multiplexer *transport.Multiplexer
	// BootID identifies the current boot. The default is the kernel's boot ID.
	BootID string
	// ElectionTimeout is the silence after which followers replace their leader. Later attempts wait up to twice that.
	ElectionTimeout time.Duration
	// ValidateVoters can veto the voter set of a configuration change. It is called without any lock of the host.
	ValidateVoters func(group uint32, voters []uint64) error
	// ListBootstrapVoters returns the voters with which Bootstrap is called for the group on this store, or nil if it is not.
	// A leader's contact can precede that call. It must not block or call the host.
	ListBootstrapVoters func(group uint32) []uint64
	// ShareZone reports whether two stores' disks may be rolled back together. It must not block or call the host.
	// By default each store is a zone of its own.
	ShareZone func(firstID, secondID uint64) bool
	// CanLead is polled several times per election timeout and must not block. While it returns
	// false the store refuses proposals, hands over its leaderships and leaves elections to others.
	CanLead func() bool
	// IsInColdStartWait reports whether the group's replica must confirm only a Claim with IsComparison. It must not block or
	// call the host.
	IsInColdStartWait func(group uint32) bool
	// HasColdStarts reports whether the group's state machine calls Replica.SetCompared. It must not block or call the host.
	HasColdStarts func(group uint32) bool
	// WithdrawComparison is called for a group in which a peer cannot be verified beside the compared replicas. Unless the
	// group can serve, it must call Replica.SetCompared with false, and let only evidence from outside the group reverse that.
	WithdrawComparison func(group uint32)
	// IsStopping must not block. While it returns true, the store accepts no peer's seal.
	IsStopping func() bool
	// IsLagging is polled like CanLead, and reports that the state machines are behind their logs. A
	// leader that hands over chooses such a store only if it has no other successor.
	IsLagging func() bool
	// HasApplyBacklog is polled like CanLead, and reports that committed entries arrive faster than the state
	// machines store them. See Host.IsOverloaded.
	HasApplyBacklog func() bool
	// ObserveSync is raftlog.Options.ObserveSync.
	ObserveSync func(time.Duration)
	// IsLowOnSpace must not block. While it returns true, no more log is kept for a copy of the state than for a follower.
	IsLowOnSpace func() bool
	// IsDiskFull is called for each append and must not block. While it returns true, the disk counts as stalled, and the store takes no
	// snapshots, and no entries of the groups that have a quorum without it.
	IsDiskFull func() bool
	// DeferCatchUp is required with IsDiskFull, and must not block. It is called when a quorum needs the full store to take entries
	// that it has missed, and returns true if they must wait for space.
	DeferCatchUp func() bool
	// WaitForSpace is raftlog.Options.WaitForSpace.
	WaitForSpace diskwait.Func
	// GetMaxHeldLogBytes must not block. No follower and no copy of the state keeps more log than that, or than RetainedLogBytes if
	// that is more. The default is unlimited.
	GetMaxHeldLogBytes func() int64
	// IsStarved is called once per tick, and reports that the process cannot keep up with its peers' messages.
	// Election timeouts then stand still, and leaders go on sending heartbeats. The default probes the run queue.
	IsStarved func() bool
	// RetainedLogBytes is the amount of newest log, over all groups, that is kept even if the state
	// machines allow truncation, so that a restarted follower needs no snapshot.
	RetainedLogBytes int64
	// SnapshotBytesPerSecond bounds the snapshot data that the store sends, and separately what it
	// receives, so that rebalancing leaves the links and disks to the writes. Zero is unlimited.
	SnapshotBytesPerSecond int64
	// SnapshotTimeout ends a transfer that makes no progress, apart from waits for that rate. The default is 10 s.
	SnapshotTimeout time.Duration
	// PeerTimeout is how long a peer may take to accept a seal, or to answer at its address, before it counts as down. The default is 3 s.
	PeerTimeout time.Duration
	// SegmentSize is the size of one log file. The default is raftlog.DefaultSegmentSize.
	SegmentSize int64
	// FS holds Directory and RuntimeDirectory. The default is vfs.Default.
	FS      vfs.FS
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// normalize validates the options and fills in defaults.
func (o *Options) normalize() error {
	if o.StoreID == 0 || o.Directory == "" || o.Dialer == nil || o.AuthorizeStore == nil || o.OpenStateMachine == nil {
		return errors.New("StoreID, Directory, Dialer, AuthorizeStore and OpenStateMachine are required")
	}
	o.ElectionTimeout = cmp.Or(o.ElectionTimeout, DefaultElectionTimeout)
	if o.ElectionTimeout < minElectionTimeout {
		return fmt.Errorf("election_timeout=%s, expected at least %s", o.ElectionTimeout, minElectionTimeout)
	}
	o.RetainedLogBytes = cmp.Or(o.RetainedLogBytes, DefaultRetainedLogBytes)
	o.SnapshotTimeout = cmp.Or(o.SnapshotTimeout, defaultSnapshotTimeout)
	o.PeerTimeout = cmp.Or(o.PeerTimeout, defaultPeerTimeout)
	o.Logger = cmp.Or(o.Logger, slog.Default())
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.HasApplyBacklog == nil {
		o.HasApplyBacklog = func() bool { return false }
	}
	if o.IsStopping == nil {
		o.IsStopping = func() bool { return false }
	}
	if o.IsLagging == nil {
		o.IsLagging = func() bool { return false }
	}
	if o.IsLowOnSpace == nil {
		o.IsLowOnSpace = func() bool { return false }
	}
	if o.IsDiskFull == nil {
		o.IsDiskFull = func() bool { return false }
	}
	if o.GetMaxHeldLogBytes == nil {
		o.GetMaxHeldLogBytes = func() int64 { return math.MaxInt64 }
	}
	if o.IsStarved == nil {
		o.IsStarved = new(runQueueProbe).isStarved
	}
	if o.CanLead == nil {
		o.CanLead = func() bool { return true }
	}
	if o.IsInColdStartWait == nil {
		o.IsInColdStartWait = func(uint32) bool { return false }
	}
	if o.HasColdStarts == nil {
		o.HasColdStarts = func(uint32) bool { return false }
	}
	if o.WithdrawComparison == nil {
		o.WithdrawComparison = func(uint32) {}
	}
	if o.ShareZone == nil {
		o.ShareZone = func(firstID, secondID uint64) bool { return firstID == secondID }
	}
	if o.ListBootstrapVoters == nil {
		o.ListBootstrapVoters = func(uint32) []uint64 { return nil }
	}
	if o.ValidateVoters == nil {
		o.ValidateVoters = func(uint32, []uint64) error { return nil }
	}
	return nil
}
