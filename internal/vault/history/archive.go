// Package history keeps the archived history of the shards that one vault node owns.
//
// The object store holds the truth: segments with the entries in arrival order, images, and one chain of
// signed manifests per shard. An index, derived from those, orders every version of every row by name and sequence. Each
// interval of manifests has an immutable index file in the object store, and a local Pebble database has the rest.
// The state at sequence S consists of each row's newest version in [B, S], where B is the
// newest image at or before S, so a read costs the same whatever the age of S.
//
// Commit times and receipt times are Unix nanoseconds.
package history

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/indexfile"
	"github.com/tessaly/registry/internal/vault/keyring"
	"github.com/tessaly/registry/internal/vault/objectstore"
	"github.com/tessaly/registry/internal/vault/retention"
)

// maxParallelShards bounds the shards that are replayed or verified at once. Each holds a segment in memory.
const maxParallelShards = 4

// maintenanceBurstBytes may pass Options.MaintenanceRate at once.
const maintenanceBurstBytes = 4 << 20

// ErrDiskFull reports that the data directory has less free space than Options.MinimumFreeBytes, or that Options.CheckVolumes has failed.
var ErrDiskFull = errors.New("vault disk is full")

// Options configures an Archive.
type Options struct {
	// Copy is the name of the copy. Manifests of another copy are rejected.
	Copy  string
	Store objectstore.Store
	// StoreLocation differs between any two object stores, so that moved objects are locked and held again.
	StoreLocation string
	Keys          *keyring.Keyring
	// Directory, on FS, holds the index, the segments that are still open, and a checkpoint of each chain.
	FS        vfs.FS
	Directory string
	Clock     retention.Clock
	Logger    *slog.Logger
	// OwnsShard selects the shards of this node. Nil selects all.
	OwnsShard func(shard uint32) bool
	// MinimumFreeBytes is the free space below which ingest stops, so that reads and expiry keep working.
	MinimumFreeBytes uint64
	// CheckVolumes, if set, stops ingest for what the free bytes of Directory do not show. It takes the bytes of the writes in progress.
	CheckVolumes func(writingBytes uint64) error
	// MaintenanceRate is the bytes per second that building images and index files may read. Zero is unlimited.
	MaintenanceRate int64
	// IndexCacheBytes bounds the local copies of parts of index files. With zero, there are none.
	IndexCacheBytes int64
	// ManifestsPerIndexFile is at most MaxManifestsPerIndexFile, which zero selects.
	ManifestsPerIndexFile int
	// AcceptsLostManifests opens a shard whose newest manifests the object store lacks, and signs their loss.
	AcceptsLostManifests bool
	// ReportProgress, if set, is told what Open is doing. It is called concurrently.
	ReportProgress func(step string)
}

// Archive is the history of one node's shards. It is safe for concurrent use.
type Archive struct {
	options            Options
	index              *index
	fileCache          *indexfile.Cache
	storageBytes       atomic.Int64
	maintenanceLimiter *rate.Limiter
	growth             growthCounter
	// writingBytes is the space that reserveSpace has handed out.
	writingBytes atomic.Uint64
	// hasBallast is set by the first attempt to allocate the ballast.
	hasBallast atomic.Bool
	// remoteReads has a value for each read of documents that is in flight to a remote object store.
	remoteReads chan struct{}
	// getNeededTime is the argument of KeepHistoryFrom, or nil.
	getNeededTime func() time.Time
	// missingPolicySources is the argument of SetMissingPolicySources.
	missingPolicySources atomic.Pointer[[]string]
	clusterClock         atomic.Pointer[ClusterClock]

	mutex  sync.Mutex
	shards []*Shard

	segmentIDMutex sync.Mutex
	lastSegmentID  uint64
}

// Open recovers the shards that the object store has, and brings the index up to date or rebuilds it. A new
// archive has no shards before Initialize.
func Open(ctx context.Context, options Options) (*Archive, error) {
	for _, directory := range []string{stagingDirectory, checkpointDirectory, indexDirectory} {
		if err := objectstore.CreateDirectory(options.FS, path.Join(options.Directory, directory)); err != nil {
			return nil, fmt.Errorf("open archive: %w", err)
		}
	}
	if err := options.releaseBallastIfFull(); err != nil {
		options.Logger.Warn("the space for a start on a full disk is not released", "error", err)
	}
	options.reportProgress("opening the index")
	index, err := openIndex(options)
	if err != nil {
		return nil, err
	}
	archive := &Archive{options: options, index: index, maintenanceLimiter: rate.NewLimiter(rate.Inf, maintenanceBurstBytes), remoteReads: make(chan struct{}, maxRemoteReads)}
	if options.MaintenanceRate > 0 {
		archive.maintenanceLimiter = rate.NewLimiter(rate.Limit(options.MaintenanceRate), maintenanceBurstBytes)
	}
	var getCacheLimit func(int64) int64
	if options.IndexCacheBytes > 0 {
		getCacheLimit = archive.computeCacheLimit
	}
	if archive.fileCache, err = indexfile.NewCache(options.FS, path.Join(options.Directory, cacheDirectory), getCacheLimit); err != nil {
		return nil, errors.Join(err, index.close())
	}
	if err := archive.openShards(ctx); err != nil {
		archive.fileCache.Close()
		return nil, errors.Join(err, index.close())
	}
	return archive, nil
}

func (a *Archive) openShards(ctx context.Context) error {
	a.options.reportProgress("finding the newest manifests")
	numbers, err := listShards(ctx, a.options)
	for index := 0; err == nil && index < len(numbers); index++ {
		err = a.checkShardIsStored(ctx, numbers[index])
	}
	if err != nil {
		return err
	}
	shards := make([]*Shard, len(numbers))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelShards)
	for index, number := range numbers {
		group.Go(func() (err error) {
			shards[index], err = a.openShard(groupCtx, number)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if a.shards = shards; len(shards) == 0 {
		return nil
	}
	// The node may have been given more shards, or have crashed during Initialize.
	clusterID, shardCount := a.GetIdentity()
	return a.Initialize(ctx, clusterID, shardCount)
}

// Initialize pins the archive to a cluster and creates the owned shards that do not exist yet. They appear together,
// so ListShards returns all owned shards or none. Calls must not overlap.
func (a *Archive) Initialize(ctx context.Context, clusterID string, shardCount uint32) error {
	if clusterID == "" || shardCount == 0 || shardCount > token.MaxShardCount {
		return fmt.Errorf("initialize archive: cluster_id=%q shard_count=%d, expected an ID and 1 to %d shards", clusterID, shardCount, token.MaxShardCount)
	}
	if pinnedID, pinnedCount := a.GetIdentity(); pinnedID != "" && (pinnedID != clusterID || pinnedCount != shardCount) {
		return fmt.Errorf("%w: cluster_id=%s shard_count=%d, expected %s and %d", ErrFork, clusterID, shardCount, pinnedID, pinnedCount)
	}
	shards := slices.Clone(a.ListShards())
	for number := range shardCount {
		if _, err := a.GetShard(number); err == nil || !a.options.ownsShard(number) {
			continue
		}
		shard, err := a.createShard(ctx, number, clusterID, shardCount)
		if err != nil {
			return err
		}
		shards = append(shards, shard)
	}
	slices.SortFunc(shards, func(left, right *Shard) int { return int(left.number) - int(right.number) })
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.shards = shards
	return nil
}

// GetIdentity returns the pinned cluster, or zero values before Initialize.
func (a *Archive) GetIdentity() (clusterID string, shardCount uint32) {
	shards := a.ListShards()
	if len(shards) == 0 {
		return "", 0
	}
	state := shards[0].GetState()
	return state.GetClusterId(), state.GetShardCount()
}

// ListShards returns this node's shards in ascending order. The caller must not modify the slice.
func (a *Archive) ListShards() []*Shard {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.shards
}

// GetShard returns one of this node's shards.
func (a *Archive) GetShard(number uint32) (*Shard, error) {
	for _, shard := range a.ListShards() {
		if shard.number == number {
			return shard, nil
		}
	}
	return nil, fmt.Errorf("%w: this vault node has no history of shard=%d", ErrNotCovered, number)
}

// CountBytesRead returns the bytes that have been read from segments, and the bytes of the index records
// that queries have visited, since Open.
func (a *Archive) CountBytesRead() (storageBytes, indexBytes int64) {
	return a.storageBytes.Load(), a.index.bytesRead.Load()
}

// Close flushes the index. No other call may be in progress. The next Open recovers any open segment.
func (a *Archive) Close() error {
	for _, shard := range a.ListShards() {
		if shard.head != nil {
			shard.head.closeFile()
		}
	}
	a.fileCache.Close()
	return a.index.close()
}

func (o *Options) reportProgress(format string, args ...any) {
	if o.ReportProgress != nil {
		o.ReportProgress(fmt.Sprintf(format, args...))
	}
}

func (o *Options) ownsShard(shard uint32) bool { return o.OwnsShard == nil || o.OwnsShard(shard) }

// waitForMaintenanceRate returns once Options.MaintenanceRate allows byteCount more bytes.
func (a *Archive) waitForMaintenanceRate(ctx context.Context, byteCount int) error {
	return a.maintenanceLimiter.WaitN(ctx, min(byteCount, maintenanceBurstBytes))
}
