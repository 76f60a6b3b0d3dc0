package history

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tessaly/registry/internal/base/watchdog"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/objectstore"
	"github.com/tessaly/registry/internal/vault/segment"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// unboundedOffset makes scanFrames read until the content ends or is torn.
const unboundedOffset = math.MaxUint32

var errBrokenLink = fmt.Errorf("%w: manifest does not extend", segment.ErrCorrupt)

// Damage is an object that is missing or fails verification.
type Damage struct {
	Manifest uint64
	Object   string
	Err      error
}

// auditor walks a manifest chain and derives what its intact segments cover.
type auditor struct {
	options *Options
	shard   uint32
	// state says which segments are needed.
	state        *vaultpb.ShardState
	checkSegment func(*vaultpb.Segment, contentFunc) error
	// readsEverySegment says that checkSegment needs the content, so that a remote object store is read ahead.
	readsEverySegment bool
	// locks, if set, checks the objects of each intact manifest.
	locks *lockAuditor
	// recordProgress, if set, is called after each intact manifest and its segment.
	recordProgress func(*signedManifest) error

	damage        []Damage
	extents       []*vaultpb.Extent
	imageSegments map[uint64]uint32
	segmentCount  int64
	segmentBytes  int64
}

// run checks the manifests in [first, last]. It fails only if storage is unavailable.
func (a *auditor) run(ctx context.Context, first, last uint64) (err error) {
	a.imageSegments = map[uint64]uint32{}
	if a.locks != nil {
		defer func() { err = cmp.Or(err, a.locks.checks.Wait()) }()
	}
	previous, err := a.readPredecessor(ctx, first)
	if err != nil {
		return err
	}
	for read, err := range a.readObjects(ctx, first, last) {
		if err != nil {
			return err
		}
		object, manifest, err := a.options.formatManifestName(a.shard, read.number), read.manifest, read.err
		if err == nil && previous != nil && manifest.GetPreviousNumber() == previous.GetNumber() && !bytes.Equal(manifest.GetPreviousHash(), previous.computeHash()) {
			err = fmt.Errorf("%w manifest=%d", errBrokenLink, previous.GetNumber())
		}
		if previous = manifest; err == nil && isSegmentNeeded(a.state, manifest.GetSegment()) {
			object, err = locateSegmentObject(manifest.GetSegment()).Name, a.addSegment(manifest.GetSegment(), read.readContent)
		}
		if err == nil && a.locks != nil {
			a.locks.startCheck(ctx, a.options.locateManifestObject(a.shard, read.number), manifest)
		}
		if err == nil && a.recordProgress != nil {
			err = a.recordProgress(manifest)
		}
		if isDamage(err) {
			a.damage = append(a.damage, Damage{Manifest: read.number, Object: object, Err: err})
		} else if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// readPredecessor returns the manifest before number, or nil if that has expired or is damaged.
func (a *auditor) readPredecessor(ctx context.Context, number uint64) (*signedManifest, error) {
	if number <= a.state.GetFirstManifest() || isManifestLost(a.state, number-1) {
		return nil, nil
	}
	manifest, err := a.options.readManifest(ctx, a.shard, number-1)
	if isDamage(err) {
		return nil, nil
	}
	return manifest, err
}

func (a *auditor) addSegment(descriptor *vaultpb.Segment, readContent contentFunc) error {
	if err := a.checkSegment(descriptor, readContent); err != nil {
		return err
	}
	a.segmentCount, a.segmentBytes = a.segmentCount+1, a.segmentBytes+descriptor.GetSize()
	if descriptor.GetImageId() != 0 {
		a.imageSegments[descriptor.GetImageId()]++
	} else {
		a.extents = addExtent(a.extents, descriptor.GetHeader().GetAfter(), descriptor.GetLast())
	}
	return nil
}

// removeDamage reduces state, which may be newer than the audited one, to what a run over the whole chain
// found intact. The expiry boundary and the head stay, as empty extents if need be, so every loss is an exact gap.
func (a *auditor) removeDamage(state *vaultpb.ShardState) {
	boundary, head := getExpiryBoundary(a.state), getHead(a.state)
	state.Images = slices.DeleteFunc(state.GetImages(), func(image *vaultpb.Image) bool {
		return hasImage(a.state, image.GetId()) && a.imageSegments[image.GetId()] < image.GetSegmentCount()
	})
	extents := addExtent(clipExtents(a.extents, boundary), boundary, boundary)
	for _, newer := range clipExtents(state.GetExtents(), head) {
		extents = addExtent(extents, newer.GetAfter(), newer.GetLast())
	}
	for _, image := range state.GetImages() {
		extents = addExtent(extents, image.GetPosition(), image.GetPosition())
	}
	for _, gap := range listGaps(a.state) {
		extents = addExtent(addExtent(extents, gap.After, gap.After), gap.Last, gap.Last)
	}
	state.Extents = extents
	for _, damage := range a.damage {
		if lost := state.GetLostManifests(); len(lost) > 0 && lost[len(lost)-1].GetLast()+1 == damage.Manifest {
			lost[len(lost)-1].Last++
		} else {
			state.LostManifests = append(state.LostManifests, &vaultpb.NumberRange{First: damage.Manifest, Last: damage.Manifest})
		}
	}
}

// confirmUnreadable fails unless each unreadable object among damages is still so after the object store has accepted
// and read back a synced write. A volume that fails as a whole, or for a moment, has lost nothing.
func (v *verifier) confirmUnreadable(ctx context.Context, damages []Damage) error {
	damages = slices.DeleteFunc(slices.Clone(damages), func(damage Damage) bool { return !errors.Is(damage.Err, objectstore.ErrUnreadable) })
	if len(damages) == 0 {
		return nil
	}
	if err := v.chain.commitState(ctx, func(*vaultpb.ShardState) error { return nil }); err != nil {
		return err
	}
	if err := v.chain.checkReadable(ctx); err != nil {
		return fmt.Errorf("the object store cannot read back a new manifest; check it, and verify again: %w", err)
	}
	for _, damage := range damages {
		if _, err := readObject(ctx, v.options.Store, objectstore.Object{Name: damage.Object, MaxSize: math.MaxInt64}); !isDamage(err) {
			return cmp.Or(err, fmt.Errorf("object=%s was unreadable for a time; check the disk, and verify again", damage.Object))
		}
	}
	return nil
}

func (v *verifier) recordDamage(ctx context.Context, audit *auditor) error {
	if err := v.confirmUnreadable(ctx, audit.damage); err != nil {
		return err
	}
	for _, damage := range audit.damage {
		v.logger.Error("damaged object", "object", damage.Object, "error", damage.Err)
	}
	return v.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
		audit.removeDamage(state)
		return nil
	})
}

// recordPartialAudit records the damage that a run over some manifests found. To derive what remains, it reads every
// manifest through last, and takes the other segments to be intact.
func (v *verifier) recordPartialAudit(ctx context.Context, partial *auditor, last uint64) error {
	whole := &auditor{options: v.options, shard: v.number, state: partial.state, checkSegment: func(descriptor *vaultpb.Segment, _ contentFunc) error {
		name := locateSegmentObject(descriptor).Name
		if index := slices.IndexFunc(partial.damage, func(damage Damage) bool { return damage.Object == name }); index >= 0 {
			return partial.damage[index].Err
		}
		return nil
	}}
	if err := whole.run(ctx, partial.state.GetFirstManifest(), last); err != nil {
		return err
	}
	for _, damage := range partial.damage {
		// The partial run has not checked the segment of a manifest that it could not read.
		if !slices.ContainsFunc(whole.damage, func(repeated Damage) bool { return repeated.Manifest == damage.Manifest }) {
			return fmt.Errorf("object=%s failed one read and passed the next; check the storage: %w", damage.Object, damage.Err)
		}
	}
	return v.recordDamage(ctx, whole)
}

func isManifestLost(state *vaultpb.ShardState, number uint64) bool {
	return slices.ContainsFunc(state.GetLostManifests(), func(lost *vaultpb.NumberRange) bool {
		return lost.GetFirst() <= number && number <= lost.GetLast()
	})
}

// mayBeReadableLater reports whether err, from manifest number or its segment, is a failed read of a needed object that
// no verification has signed as lost. manifest is nil if it could not be read.
func mayBeReadableLater(state *vaultpb.ShardState, number uint64, manifest *signedManifest, err error) bool {
	return isFailedRead(err) && !isManifestLost(state, number) && number >= state.GetFirstManifest() &&
		(manifest == nil || isSegmentNeeded(state, manifest.GetSegment()))
}

func hasImage(state *vaultpb.ShardState, id uint64) bool {
	return slices.ContainsFunc(state.GetImages(), func(image *vaultpb.Image) bool { return image.GetId() == id })
}

// isSegmentNeeded is false for no segment, expired entries, and parts of an image that is not complete.
func isSegmentNeeded(state *vaultpb.ShardState, descriptor *vaultpb.Segment) bool {
	if descriptor.GetImageId() != 0 {
		return hasImage(state, descriptor.GetImageId())
	}
	return descriptor.GetLast().GetSequence() > getExpiryBoundary(state).GetSequence()
}

// scanSegment checks a stored segment's hash, encryption and entry chain, and visits its frames.
func (o *Options) scanSegment(ctx context.Context, descriptor *vaultpb.Segment, visit func(decodedFrame) error) error {
	return o.scanContent(ctx, descriptor, o.newContentFunc(ctx, descriptor), visit)
}

// scanContent is scanSegment for a segment that may have been read already.
func (o *Options) scanContent(ctx context.Context, descriptor *vaultpb.Segment, readContent contentFunc, visit func(decodedFrame) error) error {
	content, err := readContent()
	if err != nil {
		return err
	}
	reached := descriptor.GetHeader().GetAfter()
	err = o.scanFrames(ctx, descriptor.GetHeader(), content, descriptor.GetEndOffset(), descriptor.GetImageId() == 0, func(frame decodedFrame, last *logentry.Position) error {
		reached = last
		return visit(frame)
	})
	if err == nil && checkSamePosition(reached, descriptor.GetLast()) != nil {
		return fmt.Errorf("%w: segment ends at sequence=%d, expected %d", segment.ErrCorrupt, reached.GetSequence(), descriptor.GetLast().GetSequence())
	}
	return err
}

func (o *Options) scanFrames(ctx context.Context, header *vaultpb.SegmentHeader, content []byte, endOffset uint32, hasEntries bool,
	visit func(frame decodedFrame, last *logentry.Position) error,
) error {
	reader, err := segment.NewReader(o.Keys, header, segment.ReadFromMemory(content))
	if err != nil {
		return err
	}
	position := header.GetAfter()
	for offset := uint32(0); offset < endOffset; {
		watchdog.RecordProgress(ctx)
		var frame decodedFrame
		if frame.Frame, err = reader.ReadFrame(ctx, offset); err != nil {
			return err
		}
		if hasEntries {
			encodedEntries := make([][]byte, len(frame.Items))
			for index, item := range frame.Items {
				encodedEntries[index] = item.Data
			}
			if frame.entries, position, err = decodeChain(position, encodedEntries); err != nil {
				return fmt.Errorf("%w: %w", segment.ErrCorrupt, err)
			}
		}
		if err := visit(frame, position); err != nil {
			return err
		}
		offset = frame.EndOffset
	}
	return nil
}
