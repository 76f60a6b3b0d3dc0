package history

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/segment"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

var errUnrepairedLoss = errors.New("the object was found damaged earlier, and its content has not been replaced")

// lostHistory is what a shard has learned about its lost manifests. mutex serializes RetryLostObjects, and is locked
// before maintenanceMutex.
type lostHistory struct {
	mutex sync.Mutex
	// contents is keyed by manifest number, and saves a read of each manifest whose segment is not needed.
	contents map[uint64]lostContent
	// lastRetry is nil before the first retry has ended.
	lastRetry atomic.Pointer[retryResult]
}

// lostContent is what a lost manifest adds: the entries in (after, last], or part of the image at last.
type lostContent struct {
	after, last, imageID uint64
	// isEstimate is set if the manifest is unreadable. It may then have any content from after through last.
	isEstimate bool
}

func describeContent(descriptor *vaultpb.Segment) lostContent {
	return lostContent{
		after: descriptor.GetHeader().GetAfter().GetSequence(), last: descriptor.GetLast().GetSequence(), imageID: descriptor.GetImageId(),
	}
}

func (g Gap) overlapsContent(content lostContent) bool {
	return max(content.after, g.After.GetSequence()) < min(content.last, g.Last.GetSequence())
}

// isMissingFrom reports whether the content would add entries or a restorable state to state.
func (c lostContent) isMissingFrom(state *vaultpb.ShardState) bool {
	if c.imageID == 0 {
		return slices.ContainsFunc(listGaps(state), func(gap Gap) bool { return gap.overlapsContent(c) })
	}
	return lacksBase(state, c.last)
}

// lacksBase reports whether sequence is archived, but not restorable.
func lacksBase(state *vaultpb.ShardState, sequence uint64) bool {
	_, err := findBase(state, sequence)
	return err != nil && findExtent(state, sequence) != nil
}

// retryResult says which history the lost manifests of state may still supply.
type retryResult struct {
	state *vaultpb.ShardState
	// unread is the content of the objects that were missing or failed their read. Those with wrong bytes are left out.
	unread []lostContent
}

// RetryLostObjects reads the objects that were signed as lost, by any release, and whose content the shard still lacks.
// It adds the content of those that have their signed bytes again. It only appends manifests.
func (s *Shard) RetryLostObjects(ctx context.Context) error {
	s.lost.mutex.Lock()
	defer s.lost.mutex.Unlock()
	result, contents := &retryResult{state: s.GetState()}, map[uint64]lostContent{}
	var images []lostContent
	for lost, number := range listLostManifests(result.state) {
		content, isKnown := s.lost.contents[number]
		var err error
		if !isKnown || content.imageID == 0 && content.isMissingFrom(s.GetState()) {
			var manifest *signedManifest
			if manifest, err = s.options.readManifest(ctx, s.number, number); err == nil {
				content, isKnown, err = describeContent(manifest.GetSegment()), true, s.recoverEntries(ctx, manifest)
			} else if !isKnown && isFailedRead(err) {
				content = s.options.estimateContent(ctx, s.number, s.GetState(), lost).lostContent
			}
		}
		if isFailedRead(err) {
			result.unread = append(result.unread, content)
		} else if err != nil && !isDamage(err) {
			return fmt.Errorf("retry lost object: shard=%d manifest=%d: %w", s.number, number, err)
		}
		if isKnown {
			contents[number] = content
		}
		if content.imageID != 0 && !slices.Contains(images, content) {
			images = append(images, content)
		}
	}
	unreadImages, err := s.recoverImages(ctx, images)
	s.lost.contents, result.unread = contents, append(result.unread, unreadImages...)
	s.lost.lastRetry.Store(result)
	return err
}

// isFailedRead reports whether err is damage that says nothing about the object's bytes.
func isFailedRead(err error) bool { return isDamage(err) && !errors.Is(err, segment.ErrCorrupt) }

// listLostManifests yields the number of each unexpired lost manifest, with its range.
func listLostManifests(state *vaultpb.ShardState) iter.Seq2[*vaultpb.NumberRange, uint64] {
	return func(yield func(*vaultpb.NumberRange, uint64) bool) {
		for _, lost := range state.GetLostManifests() {
			for number := max(lost.GetFirst(), state.GetFirstManifest()); number <= lost.GetLast(); number++ {
				if !yield(lost, number) {
					return
				}
			}
		}
	}
}

// contentEstimate is what unreadable manifests may have added.
type contentEstimate struct {
	lostContent
	// earlierGaps existed while those manifests were intact, so they lack nothing of their content.
	earlierGaps []Gap
}

func (e contentEstimate) isMissingFrom(state *vaultpb.ShardState) bool {
	return lacksBase(state, e.last) || slices.ContainsFunc(listGaps(state), func(gap Gap) bool {
		return gap.overlapsContent(e.lostContent) && !slices.ContainsFunc(e.earlierGaps, func(earlier Gap) bool {
			return earlier.After.GetSequence() <= gap.After.GetSequence() && gap.Last.GetSequence() <= earlier.Last.GetSequence()
		})
	})
}

// estimateContent bounds the entries of a range of unreadable manifests by the states before and after it.
func (o *Options) estimateContent(ctx context.Context, shard uint32, state *vaultpb.ShardState, lost *vaultpb.NumberRange) contentEstimate {
	after := state
	content := contentEstimate{lostContent: lostContent{last: getHead(after).GetSequence(), isEstimate: true}}
	if next, err := o.readManifest(ctx, shard, lost.GetLast()+1); err == nil {
		after, content.last = next.GetState(), getHead(next.GetState()).GetSequence()
		// A node that could not read its newest manifests has continued from an earlier head.
		if next.GetPreviousNumber() < lost.GetLast() {
			content.last++
		} else if !slices.ContainsFunc(after.GetLostManifests(), func(signed *vaultpb.NumberRange) bool {
			return signed.GetFirst() <= lost.GetLast() && lost.GetFirst() <= signed.GetLast()
		}) {
			content.earlierGaps = listGaps(after)
		}
	}
	if previous, err := o.readManifest(ctx, shard, lost.GetFirst()-1); err == nil {
		content.after = getHead(previous.GetState()).GetSequence()
		for _, gap := range slices.Backward(listGaps(previous.GetState())) {
			if isBackfilled := !slices.ContainsFunc(listGaps(after), gap.HasSameBounds); isBackfilled {
				content.after = gap.After.GetSequence()
			}
		}
	}
	return content
}

// listUnrepairedLosses returns the objects that were signed as lost, and whose content state still lacks.
func (o *Options) listUnrepairedLosses(ctx context.Context, shard uint32, state *vaultpb.ShardState) (losses []Damage, err error) {
	estimates := map[*vaultpb.NumberRange]contentEstimate{}
	for lost, number := range listLostManifests(state) {
		var isMissing bool
		object := o.formatManifestName(shard, number)
		switch manifest, err := o.readManifest(ctx, shard, number); {
		case err == nil && manifest.GetSegment() == nil:
			continue
		case err == nil:
			object, isMissing = locateSegmentObject(manifest.GetSegment()).Name, describeContent(manifest.GetSegment()).isMissingFrom(state)
		case !isDamage(err):
			return nil, err
		default:
			if !estimates[lost].isEstimate {
				estimates[lost] = o.estimateContent(ctx, shard, state, lost)
			}
			isMissing = estimates[lost].isMissingFrom(state)
		}
		if isMissing {
			losses = append(losses, Damage{Manifest: number, Object: object, Err: errUnrepairedLoss})
		}
	}
	return losses, nil
}

// maySupply reports whether an object that could not be read, or has not been retried yet, may have matching content.
func (l *lostHistory) maySupply(state *vaultpb.ShardState, matches func(lostContent) bool) bool {
	if len(state.GetLostManifests()) == 0 {
		return false
	}
	retry := l.lastRetry.Load()
	return retry == nil || slices.ContainsFunc(retry.unread, matches) ||
		slices.ContainsFunc(state.GetLostManifests(), func(lost *vaultpb.NumberRange) bool { return !isManifestLost(retry.state, lost.GetLast()) })
}

// recoverEntries adds the entries of a lost manifest's segment that lie in a gap.
func (s *Shard) recoverEntries(ctx context.Context, manifest *signedManifest) error {
	descriptor := manifest.GetSegment()
	content := describeContent(descriptor)
	for _, gap := range s.ListGaps() {
		if !gap.overlapsContent(content) {
			continue
		}
		// A manifest that the chain skipped may hold entries that a later epoch has abandoned.
		isLinked, err := s.chain.isLinkedBySuccessor(ctx, manifest.GetNumber(), manifest.computeHash())
		switch after, last := gap.After.GetSequence(), gap.Last.GetSequence(); {
		case err != nil || gap.EpochBoundary && !isLinked:
		case isLinked && after <= content.after && content.last <= last:
			err = s.relistSegment(ctx, descriptor)
		// Listed segments must not overlap, so the missing part is copied. The gap's own hashes verify it.
		case content.after <= after:
			err = s.Backfill(ctx, after, s.readLostEntries(ctx, descriptor, after))
		case content.last >= last:
			err = s.BackfillEnd(ctx, after, s.readLostEntries(ctx, descriptor, after))
		}
		if err != nil && !errors.Is(err, ErrFork) {
			return err
		}
	}
	return nil
}

// relistSegment indexes a segment that lies within a gap, and appends a manifest with its original descriptor.
func (s *Shard) relistSegment(ctx context.Context, descriptor *vaultpb.Segment) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if err := s.chain.completeFailedCommit(ctx); err != nil {
		return err
	}
	state, after, last := s.GetState(), descriptor.GetHeader().GetAfter(), descriptor.GetLast()
	if !slices.ContainsFunc(listGaps(state), func(gap Gap) bool {
		return gap.After.GetSequence() <= after.GetSequence() && last.GetSequence() <= gap.Last.GetSequence()
	}) {
		return nil // A backfill has changed the gap.
	}
	for _, position := range []*logentry.Position{after, last} {
		if bound := findBound(state, position.GetSequence()); bound != nil {
			if err := checkSamePosition(position, bound); err != nil {
				return err
			}
		}
	}
	if err := s.segments.indexSegment(ctx, descriptor, s.options.newContentFunc(ctx, descriptor)); err != nil {
		return err
	}
	s.logger.Info("a lost segment is readable again", "first_sequence", after.GetSequence()+1, "last_sequence", last.GetSequence())
	return s.chain.commit(ctx, descriptor, func(state *vaultpb.ShardState) error {
		mergeEntries(state, &vaultpb.ShardState{Extents: addExtent(nil, after, last)})
		return s.options.Store.ExtendLock(ctx, locateSegmentObject(descriptor), s.segments.computeLockTime(state.GetRetention()))
	})
}

// readLostEntries yields the segment's entries after afterSequence.
func (s *Shard) readLostEntries(ctx context.Context, descriptor *vaultpb.Segment, afterSequence uint64) iter.Seq2[[][]byte, error] {
	return NewScan(func(emit func([][]byte) error) error {
		return s.options.scanSegment(ctx, descriptor, func(frame decodedFrame) error {
			var batch [][]byte
			for index, entry := range frame.entries {
				if entry.GetSequence() > afterSequence {
					batch = append(batch, frame.Items[index].Data)
				}
			}
			return emit(batch)
		})
	})
}
