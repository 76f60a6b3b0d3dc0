package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/vault/objectstore"
	"github.com/tessaly/registry/internal/vault/retention"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// ErrChainExtended reports a manifest that this copy's keys have signed, but not this process. An earlier process's upload can
// complete after the start. The archive must be opened again.
var ErrChainExtended = errors.New("another process has extended the manifest chain")

// manifestChain appends a shard's signed manifests, and publishes the state that the newest one describes.
//
// A state is visible to readers only after its manifest is stored, and is never modified afterwards. commitMutex is
// locked before stateMutex.
type manifestChain struct {
	shardContext
	guard *retention.Guard
	// isReplaying is set, before the shard is published, while the index may lack a segment that the state claims.
	isReplaying bool
	// policyUnknownSince is the ShardState.policy_unknown_since of the next manifest.
	policyUnknownSince atomic.Int64

	// commitMutex serializes manifests. uncertain is a manifest whose Create did not succeed; it may be
	// stored, so its number can hold nothing else.
	commitMutex sync.Mutex
	newest      *signedManifest
	nextNumber  uint64
	uncertain   *signedManifest

	// state is committed plus unfinalized. Writers hold stateMutex.
	stateMutex  sync.Mutex
	committed   *vaultpb.ShardState
	unfinalized *vaultpb.ShardState
	state       atomic.Pointer[vaultpb.ShardState]
}

func (c *manifestChain) commitState(ctx context.Context, update func(*vaultpb.ShardState) error) error {
	return c.commit(ctx, nil, update)
}

// commit appends a manifest with an optional segment, which must be stored and indexed already. If it fails
// after update has succeeded, the change may still take effect with the next commit.
func (c *manifestChain) commit(ctx context.Context, descriptor *vaultpb.Segment, update func(*vaultpb.ShardState) error) error {
	c.commitMutex.Lock()
	defer c.commitMutex.Unlock()
	if err := c.storeUncertainManifest(ctx); err != nil {
		return err
	}
	state := proto.CloneOf(c.newest.GetState())
	// An earlier release did not date its holds and extensions. They precede the last manifest that it wrote.
	if state.GetPolicyChangeTime() == 0 && (len(state.GetLegalHolds()) > 0 || state.GetRetention() > int64(retention.Minimum)) {
		state.PolicyChangeTime = c.newest.GetCreateTime()
	}
	if err := update(state); err != nil {
		return err
	}
	now, jumped := c.guard.Observe()
	state.ClockUnconfirmed = state.GetClockUnconfirmed() || jumped
	state.UnmeasuredClockAdvance = int64(c.guard.GetUnmeasuredAdvance())
	state.PolicyUnknownSince = c.policyUnknownSince.Load()
	manifest, err := signManifest(c.options.Keys, &vaultpb.Manifest{
		Copy: c.options.Copy, Shard: c.number, Number: c.nextNumber,
		PreviousNumber: c.newest.GetNumber(), PreviousHash: c.newest.computeHash(),
		CreateTime:  now.UnixNano(),
		RetainUntil: retention.ComputeLockTime(now, now, time.Duration(state.GetRetention())).UnixNano(),
		Segment:     descriptor, State: state,
	})
	if err != nil {
		return err
	}
	return c.storeManifest(ctx, manifest)
}

// completeFailedCommit makes the state include the change of a commit that has failed. An operation must call it before it
// decides by the state which segments to write, or those could overlap the ones that this change lists.
func (c *manifestChain) completeFailedCommit(ctx context.Context) error {
	c.commitMutex.Lock()
	defer c.commitMutex.Unlock()
	return c.storeUncertainManifest(ctx)
}

// storeUncertainManifest requires commitMutex.
func (c *manifestChain) storeUncertainManifest(ctx context.Context) error {
	if c.uncertain == nil {
		return nil
	}
	return c.storeManifest(ctx, c.uncertain)
}

func (c *manifestChain) storeManifest(ctx context.Context, manifest *signedManifest) error {
	c.uncertain = manifest
	source := objectstore.Source{FS: c.options.FS, Path: c.options.formatStagingPath(c.number, "manifest"), Size: int64(len(manifest.encoded))}
	err := writeFile(source.FS, source.Path, manifest.encoded)
	if err == nil {
		_, err = c.options.Store.Create(ctx, c.options.formatManifestName(c.number, manifest.GetNumber()), source, time.Unix(0, manifest.GetRetainUntil()))
	}
	if errors.Is(err, objectstore.ErrExists) {
		if stored, readErr := c.options.readManifest(ctx, c.number, manifest.GetNumber()); readErr == nil && bytes.Equal(stored.encoded, manifest.encoded) {
			err = nil
		} else if readErr == nil {
			err = fmt.Errorf("%w: shard=%d", ErrChainExtended, c.number)
			c.archive.index.fail(err)
		}
	}
	if err == nil {
		// The checkpoint needs no sync: after a crash an older one only proves less.
		err = source.FS.Rename(source.Path, c.options.formatCheckpointPath(c.number))
	}
	if err == nil && !c.isReplaying {
		err = c.archive.index.setIndexedManifest(manifest)
	}
	if err != nil {
		return fmt.Errorf("commit manifest: shard=%d number=%d: %w", c.number, manifest.GetNumber(), err)
	}
	c.newest, c.nextNumber, c.uncertain = manifest, manifest.GetNumber()+1, nil
	c.publishState(func() { c.committed = manifest.GetState() })
	return nil
}

func (c *manifestChain) getState() *vaultpb.ShardState { return c.state.Load() }

// setUnfinalized replaces the durable entries that no manifest lists. unfinalized is nil or an argument of mergeEntries.
func (c *manifestChain) setUnfinalized(unfinalized *vaultpb.ShardState) {
	c.publishState(func() { c.unfinalized = unfinalized })
}

// publishState runs change, which replaces committed or unfinalized, and makes the result visible to readers.
func (c *manifestChain) publishState(change func()) {
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	change()
	state := c.committed
	if c.unfinalized != nil {
		state = proto.CloneOf(state)
		mergeEntries(state, c.unfinalized)
	}
	c.state.Store(state)
}

// getCommitted returns the newest manifest's state and the last manifest number in use.
func (c *manifestChain) getCommitted() (*vaultpb.ShardState, uint64) {
	c.commitMutex.Lock()
	defer c.commitMutex.Unlock()
	return c.newest.GetState(), c.nextNumber - 1
}

// checkReadable reads the newest manifest, which tells a failing object store from one unreadable object.
func (c *manifestChain) checkReadable(ctx context.Context) error {
	_, last := c.getCommitted()
	_, err := c.options.readManifest(ctx, c.number, last)
	return err
}

// isLinkedBySuccessor reports whether the next manifest is readable, and has signed hash as that of manifest number.
func (c *manifestChain) isLinkedBySuccessor(ctx context.Context, number uint64, hash []byte) (bool, error) {
	next, err := c.options.readManifest(ctx, c.number, number+1)
	if isDamage(err) {
		return false, nil
	}
	return err == nil && next.GetPreviousNumber() == number && bytes.Equal(next.GetPreviousHash(), hash), err
}

// visitObjects visits a manifest's segment, then the manifest.
func (c *manifestChain) visitObjects(manifest *signedManifest, visit func(objectstore.Object) error) error {
	if manifest.GetSegment() != nil {
		if err := visit(locateSegmentObject(manifest.GetSegment())); err != nil {
			return err
		}
	}
	return visit(c.options.locateManifestObject(c.number, manifest.GetNumber()))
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
