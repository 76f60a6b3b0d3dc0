package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/logentry"
	"github.com/tessaly/registry/internal/vault/objectstore"
	"github.com/tessaly/registry/internal/vault/retention"
	"github.com/tessaly/registry/internal/vault/segment"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// Shard is the history of one shard. Append, Seal, SealIfDue and AddHeadImage must not be called
// concurrently with each other. Every other method may be called at any time.
type Shard struct {
	archive *Archive
	options *Options
	number  uint32
	logger  *slog.Logger
	guard   *retention.Guard

	// head is the open segment that extends the newest extent, or nil.
	head   *stagedSegment
	recent recentPositions
	// appendRequests has a value while a reader waits for entries that are not appended yet.
	appendRequests chan struct{}

	// maintenanceMutex serializes the operations that change history below the head.
	maintenanceMutex sync.Mutex
	nextLockCheck    time.Duration
	lockedRetention  int64
	deletedBelow     uint64
	dueManifestCount float64
	// deletionCursor is the last overdue manifest that deleteExpiredObjects has skipped, or zero.
	deletionCursor uint64

	// lastOwnName is the cursor of CheckForeignObjects.
	lastOwnName string
	holdCursor  holdCursor
	readDamage  damageReports
	// hasUnsignedFork is set if the stores contradict the head and that could not be signed, as on a full disk.
	// The next entry from a store clears it.
	hasUnsignedFork atomic.Bool

	// commitMutex serializes manifests. uncertain is a manifest whose Create did not succeed; it may be
	// stored, so its number can hold nothing else.
	commitMutex sync.Mutex
	newest      *signedManifest
	nextNumber  uint64
	uncertain   *signedManifest

	// state is committed plus unsealed. Writers hold stateMutex.
	stateMutex sync.Mutex
	committed  *vaultpb.ShardState
	unsealed   *vaultpb.ShardState
	state      atomic.Pointer[vaultpb.ShardState]

	readerMutex sync.Mutex
	readers     map[uint64]*segment.Reader
}

// GetNumber returns the shard's number.
func (s *Shard) GetNumber() uint32 { return s.number }

// GetState returns the signed state, extended by the durable entries that no manifest lists yet. The caller
// must not modify it.
func (s *Shard) GetState() *vaultpb.ShardState { return s.state.Load() }

func (a *Archive) newShard(number uint32, lastRecorded time.Time) *Shard {
	return &Shard{
		archive: a, options: &a.options, number: number,
		logger:  a.options.Logger.With("shard", number),
		guard:   retention.NewGuard(a.options.Clock, lastRecorded),
		readers: map[uint64]*segment.Reader{},

		appendRequests: make(chan struct{}, 1),
		readDamage:     damageReports{segments: map[uint64]*SegmentDamageError{}},
	}
}

func (a *Archive) createShard(ctx context.Context, number uint32, clusterID string, shardCount uint32) (*Shard, error) {
	// An earlier attempt may have stored the first manifest.
	if _, err := a.options.readManifest(ctx, number, 1); err == nil {
		return a.openShard(ctx, number)
	}
	if err := a.index.deleteShard(number); err != nil {
		return nil, err
	}
	shard, genesis := a.newShard(number, time.Time{}), logentry.GenesisPosition(clusterID, number)
	shard.nextNumber = 1
	shard.newest = &signedManifest{Manifest: &vaultpb.Manifest{State: &vaultpb.ShardState{
		ClusterId: clusterID, ShardCount: shardCount, FirstManifest: 1, Retention: int64(retention.Minimum),
		Extents: addExtent(nil, genesis, genesis),
		Images:  []*vaultpb.Image{{Position: genesis, CreateTime: a.options.Clock.Now().UnixNano()}},
	}}}
	return shard, shard.commitState(ctx, func(*vaultpb.ShardState) error { return nil })
}

func (s *Shard) commitState(ctx context.Context, update func(*vaultpb.ShardState) error) error {
	return s.commit(ctx, nil, update)
}

// commit appends a manifest with an optional segment, which must be stored and indexed already. If it fails
// after update has succeeded, the change may still take effect with the next commit.
func (s *Shard) commit(ctx context.Context, descriptor *vaultpb.Segment, update func(*vaultpb.ShardState) error) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if s.uncertain != nil {
		if err := s.storeManifest(ctx, s.uncertain); err != nil {
			return err
		}
	}
	state := proto.CloneOf(s.newest.GetState())
	if err := update(state); err != nil {
		return err
	}
	now, jumped := s.guard.Observe()
	state.ClockUnconfirmed = state.GetClockUnconfirmed() || jumped
	manifest, err := signManifest(s.options.Keys, &vaultpb.Manifest{
		Copy: s.options.Copy, Shard: s.number, Number: s.nextNumber,
		PreviousNumber: s.newest.GetNumber(), PreviousHash: s.newest.computeHash(),
		CreateTime:  now.UnixNano(),
		RetainUntil: retention.ComputeLockTime(now, now, time.Duration(state.GetRetention())).UnixNano(),
		Segment:     descriptor, State: state,
	})
	if err != nil {
		return err
	}
	return s.storeManifest(ctx, manifest)
}

func (s *Shard) storeManifest(ctx context.Context, manifest *signedManifest) error {
	s.uncertain = manifest
	source := objectstore.Source{FS: s.options.FS, Path: s.options.formatStagingPath(s.number, "manifest"), Size: int64(len(manifest.encoded))}
	err := writeFile(source.FS, source.Path, manifest.encoded)
	if err == nil {
		_, err = s.options.Store.Create(ctx, s.options.formatManifestName(s.number, manifest.GetNumber()), source, time.Unix(0, manifest.GetRetainUntil()))
	}
	if errors.Is(err, objectstore.ErrExists) {
		if stored, readErr := s.options.readManifest(ctx, s.number, manifest.GetNumber()); readErr == nil && bytes.Equal(stored.encoded, manifest.encoded) {
			err = nil
		}
	}
	if err == nil {
		// The checkpoint needs no sync: after a crash an older one only proves less.
		err = errors.Join(source.FS.Rename(source.Path, s.options.formatCheckpointPath(s.number)), s.archive.index.setCounter(s.number, counterIndexedManifest, manifest.GetNumber()))
	}
	if err != nil {
		return fmt.Errorf("commit manifest: shard=%d number=%d: %w", s.number, manifest.GetNumber(), err)
	}
	s.newest, s.nextNumber, s.uncertain = manifest, manifest.GetNumber()+1, nil
	s.publishState(func() { s.committed = manifest.GetState() })
	return nil
}

// publishState runs change, which replaces committed or unsealed, and makes the result visible to readers.
func (s *Shard) publishState(change func()) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	change()
	state := s.committed
	if s.unsealed != nil {
		state = proto.CloneOf(state)
		mergeEntries(state, s.unsealed)
	}
	s.state.Store(state)
}

// getCommitted returns the newest manifest's state and the last manifest number in use.
func (s *Shard) getCommitted() (*vaultpb.ShardState, uint64) {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	return s.newest.GetState(), s.nextNumber - 1
}

// mergeEntries adds the entries of one segment to state, unless state has them. addition has one extent, and
// the origin time, flags and clock mismatches of those entries.
func mergeEntries(state, addition *vaultpb.ShardState) {
	added := addition.GetExtents()[0]
	if coversExtent(state, added) {
		return
	}
	state.Extents = addExtent(state.GetExtents(), added.GetAfter(), added.GetLast())
	dropRedundantImports(state)
	state.OriginTime = max(state.GetOriginTime(), addition.GetOriginTime())
	state.ClockMismatches = mergeMismatches(state.GetClockMismatches(), addition.GetClockMismatches())
	state.Flags = &vaultpb.CommitTimeFlags{
		FutureCount: state.GetFlags().GetFutureCount() + addition.GetFlags().GetFutureCount(),
		LateCount:   state.GetFlags().GetLateCount() + addition.GetFlags().GetLateCount(),
	}
}

func coversExtent(state *vaultpb.ShardState, extent *vaultpb.Extent) bool {
	covering := findExtent(state, extent.GetAfter().GetSequence())
	return covering != nil && containsSequence(covering, extent.GetLast().GetSequence())
}

// writeFile creates a new inode at path, so a hard link to an earlier file there is unaffected.
func writeFile(fileSystem vfs.FS, path string, content []byte) error {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// A vfs.File may modify the buffer.
	_, err = file.Write(bytes.Clone(content))
	return errors.Join(err, file.Sync(), file.Close())
}
