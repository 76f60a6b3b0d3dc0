package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessaly/registry/internal/vault/segment"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// checkShardIsStored fails if the object store ends before a shard's checkpoint. A mistyped prefix or an unmounted volume,
// with nothing or an older copy beneath it, looks like that, and opening the shard would continue its chain
// in the wrong object store.
func (a *Archive) checkShardIsStored(ctx context.Context, number uint32) error {
	checkpoint, err := a.options.readChainCheckpoint(ctx, number)
	if checkpoint == nil {
		return err
	}
	checkpointPath := a.options.formatCheckpointPath(number)
	if isCurrent, err := a.hasManifestAfter(ctx, number, checkpoint.GetNumber()-1); err != nil || isCurrent {
		return err
	}
	switch isStored, err := a.hasManifestAfter(ctx, number, 0); {
	case err != nil || isStored && a.options.AcceptsLostManifests:
		return err
	case isStored:
		return fmt.Errorf("open archive: the object store ends before manifest=%d of shard=%d, which path=%s records; "+
			"check the storage configuration and mounts, or start once with --accept-lost-manifests if the newest objects are lost", checkpoint.GetNumber(), number, checkpointPath)
	default:
		return fmt.Errorf("open archive: the object store has no manifest of shard=%d, but path=%s is its checkpoint; "+
			"check the storage configuration and mounts, or remove that file and the shard's directory if its objects are lost", number, checkpointPath)
	}
}

func (a *Archive) hasManifestAfter(ctx context.Context, shard uint32, after uint64) (found bool, err error) {
	err = a.options.listManifests(ctx, shard, after, func(uint64) bool {
		found = true
		return false
	})
	return found, err
}

// adoptStoredHistory changes the state of checkpoint to list the history that the object store's own newest manifest
// lists, if that is an earlier one. The checkpoint may come from another object store, whose losses are not this one's.
// It keeps its policy, its epochs and its head, so that the missing part becomes an exact gap.
func (a *Archive) adoptStoredHistory(ctx context.Context, checkpoint *signedManifest) error {
	if isCurrent, err := a.hasManifestAfter(ctx, checkpoint.GetShard(), checkpoint.GetNumber()-1); err != nil || isCurrent {
		return err
	}
	tail, err := a.options.findTailAfter(ctx, checkpoint.GetShard(), nil)
	if isDamage(err) {
		return nil
	} else if err != nil {
		return err
	}
	state, stored := checkpoint.GetState(), tail.newest.GetState()
	extents := stored.GetExtents()
	for _, later := range clipExtents(state.GetExtents(), getHead(stored)) {
		extents = addExtent(extents, later.GetAfter(), later.GetLast())
	}
	state.Extents, state.Images = extents, stored.GetImages()
	state.FirstManifest, state.LostManifests = stored.GetFirstManifest(), stored.GetLostManifests()
	return nil
}

func (a *Archive) openShard(ctx context.Context, number uint32) (*Shard, error) {
	tail, err := a.options.findChainTail(ctx, number)
	if err == nil && a.options.AcceptsLostManifests {
		err = a.adoptStoredHistory(ctx, tail.newest)
	}
	if err != nil {
		return nil, fmt.Errorf("open shard: %w", err)
	}
	shard := a.newShard(number, time.Unix(0, tail.newest.GetCreateTime()), tail.newest, tail.getLastNumber()+1)
	shard.chain.policyUnknownSince.Store(cmp.Or(tail.newest.GetState().GetPolicyUnknownSince(), tail.newest.GetCreateTime()))
	if err = shard.segments.loadFiles(ctx); err == nil {
		err = shard.replayManifests(ctx)
	}
	if err == nil {
		err = shard.recoverStaging(ctx)
	}
	if err == nil {
		err = shard.segments.recoverLastSegmentID()
	}
	if err == nil {
		err = shard.discardRepeatedImages(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("open shard: shard=%d: %w", number, err)
	}
	return shard, nil
}

// replayManifests indexes the segments that the local index and the index files lack. If one is damaged, the state stops claiming it
// before any reader can see it.
func (v *verifier) replayManifests(ctx context.Context) error {
	state, last := v.chain.getCommitted()
	indexed, err := v.resetForeignIndex(ctx)
	if err != nil {
		return err
	}
	filed, err := v.raiseFiledManifest()
	if err != nil {
		return err
	}
	// The last manifest is always read, because it may have come from the checkpoint. Those through filed are read if
	// their file has become unusable.
	next := max(min(indexed+1, last), state.GetFirstManifest())
	ranges := append(v.segments.listUnfiledRanges(state.GetFirstManifest(), min(filed, next-1)), v.segments.listUnfiledRanges(next, last)...)
	replay := &auditor{options: v.options, shard: v.number, state: state, readsEverySegment: true, checkSegment: func(descriptor *vaultpb.Segment, readContent contentFunc) error {
		return v.segments.indexSegment(ctx, descriptor, readContent)
	}}
	replay.recordProgress = func(manifest *signedManifest) error {
		v.options.reportProgress("rebuilding the index: shard=%d manifest=%d last_manifest=%d", v.number, manifest.GetNumber(), last)
		// After a crash, the next replay must find the damage again.
		if len(replay.damage) > 0 || manifest.GetNumber() < next {
			return nil
		}
		return v.archive.index.saveReplayProgress(manifest)
	}
	for _, unindexed := range ranges {
		if err := replay.run(ctx, unindexed.first, unindexed.last); err != nil {
			return err
		}
	}
	// The indexed manifests are of another chain than the later ones.
	if indexed > 0 && slices.ContainsFunc(replay.damage, func(damage Damage) bool { return errors.Is(damage.Err, errBrokenLink) }) {
		if err := v.archive.index.deleteShard(v.number); err != nil {
			return err
		}
		return v.replayManifests(ctx)
	}
	if len(replay.damage) > 0 {
		v.chain.isReplaying = true
		if err := v.recordPartialAudit(ctx, replay, last); err != nil {
			return err
		}
		v.chain.isReplaying = false
	}
	return v.archive.index.setIndexedManifest(v.chain.newest)
}

// recoverStaging adopts the head segment that the previous process left, and removes its other files.
func (w *headWriter) recoverStaging(ctx context.Context) error {
	directory := path.Join(w.options.Directory, stagingDirectory)
	names, err := w.options.FS.List(directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		if !strings.HasPrefix(name, formatShardName(w.number)+".") {
			continue
		}
		staged := &stagedSegment{store: w.segments, path: path.Join(directory, name)}
		if strings.HasSuffix(name, headSuffix) {
			if err := staged.recoverFrames(ctx); err != nil {
				return err
			}
		}
		if staged.descriptor.GetEndOffset() == 0 {
			staged.discard()
			continue
		}
		// The last head segment is finalized by the next Append, so a full disk does not prevent reads.
		if err := w.Finalize(ctx); err != nil {
			return err
		}
		w.head = staged
		w.chain.setUnfinalized(staged.describeEntries())
	}
	return nil
}

// recoverFrames indexes the frames before the first torn one. It adds none if a manifest already covers them.
func (g *stagedSegment) recoverFrames(ctx context.Context) error {
	options := g.store.options
	// After a process crash, frames can be readable without being durable.
	file, err := options.FS.OpenReadWrite(g.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	content, err := readFile(options.FS, g.path)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	header, err := segment.ParseHeader(content)
	// The entries may have been acknowledged, and are intact for the keyring that wrote them.
	if options.Keys.NamesUnknownKey(header.GetWrappedKey()) {
		return fmt.Errorf("recover segment: path=%s names an encryption key that the keyring lacks", g.path)
	}
	state, next := g.store.chain.getState(), header.GetAfter().GetSequence()+1
	if err == nil && next > getHead(state).GetSequence() {
		g.descriptor = &vaultpb.Segment{Header: header, Last: header.GetAfter()}
		err = options.scanFrames(ctx, header, content, unboundedOffset, true, g.addFrame)
	}
	if isDamage(err) {
		err = nil
	}
	if err != nil || g.descriptor.GetEndOffset() == 0 {
		return err
	}
	return g.store.putDescriptor(g.descriptor)
}
