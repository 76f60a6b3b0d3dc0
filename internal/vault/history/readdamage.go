package history

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// SegmentDamageError is the error of a read that has found a finalized segment damaged or missing.
type SegmentDamageError struct {
	// Entries is what the segment held, or nil for part of an image.
	Entries *Gap
	err     error
}

func (d *SegmentDamageError) Error() string { return d.err.Error() }

func (d *SegmentDamageError) Unwrap() error { return d.err }

// damageReports holds each segment's SegmentDamageError, by its ID, until RecordReadDamage has examined it.
type damageReports struct {
	mutex    sync.Mutex
	segments map[uint64]*SegmentDamageError
}

func (r *damageReports) clone() map[uint64]*SegmentDamageError {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.segments)
}

// reportReadError returns err, the result of reading a segment. If that proves damage, it adds what is lost.
func (s *segmentStore) reportReadError(ctx context.Context, segmentID uint64, err error) error {
	if !isDamage(err) {
		return err
	}
	descriptor, descriptorErr := s.getDescriptor(ctx, segmentID)
	if descriptorErr != nil || descriptor.GetSize() == 0 || !isSegmentNeeded(s.chain.getState(), descriptor) {
		return err
	}
	after, last := descriptor.GetHeader().GetAfter(), descriptor.GetLast()
	damage := &SegmentDamageError{err: fmt.Errorf("shard=%d has lost part of the image at sequence=%d time=%s: %w", s.number, last.GetSequence(), formatTime(last.GetCommitTime()), err)}
	if descriptor.GetImageId() == 0 {
		damage = &SegmentDamageError{Entries: &Gap{After: after, Last: last}, err: fmt.Errorf("shard=%d has a gap: first_sequence=%d last_sequence=%d start=%s end=%s: %w",
			s.number, after.GetSequence()+1, last.GetSequence(), formatTime(after.GetCommitTime()), formatTime(last.GetCommitTime()), err)}
	}
	s.readDamage.mutex.Lock()
	defer s.readDamage.mutex.Unlock()
	s.readDamage.segments[segmentID] = damage
	return damage
}

// ListReadDamage returns what reads have found and RecordReadDamage has not signed yet.
func (v *verifier) ListReadDamage() []*SegmentDamageError {
	return slices.SortedFunc(maps.Values(v.segments.readDamage.clone()), func(left, right *SegmentDamageError) int { return cmp.Compare(left.Error(), right.Error()) })
}

// RecordReadDamage verifies the segments of ListReadDamage like Verify, and signs the loss of those that fail. A read
// does not do that itself, because it may hold maintenanceMutex, and because this reads every manifest.
func (v *verifier) RecordReadDamage(ctx context.Context) error {
	reported := v.segments.readDamage.clone()
	if len(reported) == 0 {
		return nil
	}
	v.maintenanceMutex.Lock()
	defer v.maintenanceMutex.Unlock()
	state, last := v.chain.getCommitted()
	audit := v.newRepairingAuditor(ctx, state, new(int64))
	checkSegment := audit.checkSegment
	audit.readsEverySegment = false
	audit.checkSegment = func(descriptor *vaultpb.Segment, readContent contentFunc) error {
		if reported[descriptor.GetHeader().GetId()] == nil {
			return nil
		}
		return checkSegment(descriptor, readContent)
	}
	err := audit.run(ctx, state.GetFirstManifest(), last)
	if err == nil && len(audit.damage) > 0 {
		err = v.recordDamage(ctx, audit)
	}
	if err != nil {
		return fmt.Errorf("record damage: shard=%d: %w", v.number, err)
	}
	v.segments.readDamage.mutex.Lock()
	defer v.segments.readDamage.mutex.Unlock()
	maps.DeleteFunc(v.segments.readDamage.segments, func(id uint64, _ *SegmentDamageError) bool { return reported[id] != nil })
	return nil
}
