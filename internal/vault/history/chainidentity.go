package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/tessaly/registry/internal/vault/objectstore"
	"github.com/tessaly/registry/internal/vault/segment"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// A node that starts a shard empty begins a new chain at manifest 1, with the same keys and names. So after a shard has
// moved between a copy's nodes, a checkpoint or an index can describe another chain with the same numbers.

// readChainCheckpoint is readCheckpoint, but returns nil if the object store has superseded the checkpoint with another
// chain. It fails if that chain has less history than the checkpoint, unless AcceptsLostManifests is set.
func (o *Options) readChainCheckpoint(ctx context.Context, shard uint32) (*signedManifest, error) {
	checkpoint, err := o.readCheckpoint(shard)
	if checkpoint == nil {
		return nil, err
	}
	stored, err := o.readManifest(ctx, shard, checkpoint.GetNumber())
	if err == nil && bytes.Equal(stored.encoded, checkpoint.encoded) {
		return checkpoint, nil
	} else if err != nil && !isDamage(err) {
		return nil, err
	}
	tail, err := o.findTailAfter(ctx, shard, nil)
	if isDamage(err) {
		return checkpoint, nil
	} else if err != nil {
		return nil, err
	}
	storedHead, checkpointHead := getHead(tail.newest.GetState()).GetSequence(), getHead(checkpoint.GetState()).GetSequence()
	switch isOtherChain := stored != nil; {
	case storedHead > checkpointHead || isOtherChain && (storedHead == checkpointHead || o.AcceptsLostManifests):
		return nil, nil
	case isOtherChain:
		return nil, fmt.Errorf("the object store has another chain of shard=%d than path=%s records, which ends at sequence=%d, expected at least %d; "+
			"check the storage configuration and mounts, or start once with --accept-lost-manifests to continue that chain", shard, o.formatCheckpointPath(shard), storedHead, checkpointHead)
	default:
		return checkpoint, nil
	}
}

// resetForeignIndex returns the last manifest that the shard's index has. Unless the stored chain proves that, it
// empties the index and returns zero.
func (v *verifier) resetForeignIndex(ctx context.Context) (indexed uint64, err error) {
	indexed, hash, err := v.archive.index.getIndexedManifest(v.number)
	if err != nil {
		return 0, err
	}
	// An index that ends before the files may have records of aborted segments, which no replay would replace.
	if files := v.segments.listFiles(); indexed > 0 && (len(files) == 0 || indexed >= files[len(files)-1].Interval.GetLastManifest()) {
		if err = v.checkIndexedManifest(ctx, indexed, hash); !isDamage(err) {
			return indexed, err
		}
		v.logger.Warn("the index does not match the stored chain; rebuilding it", "indexed_manifest", indexed, "error", err)
	}
	return 0, v.archive.index.deleteShard(v.number)
}

// checkIndexedManifest returns an error for which isDamage holds if the index may not be that of the stored chain.
func (v *verifier) checkIndexedManifest(ctx context.Context, number uint64, hash []byte) error {
	manifest, err := v.options.readManifest(ctx, v.number, number)
	switch {
	case errors.Is(err, objectstore.ErrUnreadable) && bytes.Equal(v.chain.newest.computeHash(), hash):
		return nil // The checkpoint proves the index, so one failed read causes no rebuild.
	case err != nil || bytes.Equal(manifest.computeHash(), hash):
		return err
	case len(hash) > 0:
		return fmt.Errorf("%w: manifest=%d has hash=%x, expected %x", segment.ErrCorrupt, number, manifest.computeHash(), hash)
	}
	// An earlier release recorded no hash, and may have skipped any of the manifests.
	state, _ := v.chain.getCommitted()
	audit := &auditor{options: v.options, shard: v.number, state: state, checkSegment: func(descriptor *vaultpb.Segment, _ contentFunc) error {
		return v.checkSegmentIsIndexed(ctx, descriptor)
	}}
	if err := audit.run(ctx, state.GetFirstManifest(), number); err != nil || len(audit.damage) == 0 {
		return err
	}
	return audit.damage[0].Err
}

// checkSegmentIsIndexed looks for a segment's descriptor and for its last frame of entries. It reads no object.
func (v *verifier) checkSegmentIsIndexed(ctx context.Context, descriptor *vaultpb.Segment) error {
	id := descriptor.GetHeader().GetId()
	if _, err := v.segments.getDescriptor(ctx, id); err != nil || descriptor.GetImageId() != 0 {
		return err
	}
	frame, err := (&Reader{shardContext: v.shardContext, chain: v.chain, segments: v.segments}).findFrame(ctx, descriptor.GetLast().GetSequence())
	if err == nil && frame.segmentID != id {
		err = fmt.Errorf("%w: sequence=%d is indexed in segment=%016x, expected %016x", segment.ErrCorrupt, descriptor.GetLast().GetSequence(), frame.segmentID, id)
	}
	return err
}
