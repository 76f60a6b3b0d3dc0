package history

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/vault/retention"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// StateDigest identifies the records and revocations of a state, in whatever order they are added. It detects mistakes, not forgeries.
type StateDigest [sha256.Size]byte

// AddRow must be called once for each row, with a non-empty key.
func (d *StateDigest) AddRow(key []byte, valueDigest logentry.Digest) {
	if kind := logentry.KindOf(key); kind.IsRestorable() || slices.Contains(registry.RevocationKinds, kind) {
		hash := sha256.Sum256(slices.Concat(valueDigest[:], key))
		subtle.XORBytes(d[:], d[:], hash[:])
	}
}

// ComputeStateDigest reads only the index.
func (r *Reader) ComputeStateDigest(ctx context.Context, sequence uint64) (digest StateDigest, err error) {
	for version, err := range r.ScanAllRows(ctx, sequence) {
		if err != nil {
			return digest, err
		}
		digest.AddRow(version.Key, version.GetDigest())
	}
	return digest, nil
}

// FindUncheckedBase returns the oldest image that needs a check and has no history before it, and its extent. Only another copy
// or the stores can tell whether it is right. Both results are nil if there is none.
func (r *Reader) FindUncheckedBase() (*vaultpb.Image, *vaultpb.Extent) {
	state := r.GetState()
	for _, extent := range state.GetExtents() {
		if image := findFirstImage(state, extent); retention.NeedsCheck(image) {
			return image, extent
		}
	}
	return nil, nil
}

// ConfirmImage signs an image as checked.
func (s *Shard) ConfirmImage(ctx context.Context, image *vaultpb.Image) error {
	return s.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
		for _, each := range state.GetImages() {
			each.Checked = each.GetChecked() || each.GetId() == image.GetId()
		}
		return nil
	})
}

// DiscardBase removes the images of an extent, if wrong is still its first. Its entries stay.
func (s *Shard) DiscardBase(ctx context.Context, wrong *vaultpb.Image) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	return s.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
		if extent := findExtent(state, wrong.GetPosition().GetSequence()); findFirstImage(state, extent).GetId() == wrong.GetId() {
			state.Images = slices.DeleteFunc(state.GetImages(), func(image *vaultpb.Image) bool { return containsSequence(extent, image.GetPosition().GetSequence()) })
		}
		return nil
	})
}

// DisputeBase makes CheckDispute fail for the states that depend on image, until that is confirmed or the process ends.
func (s *Shard) DisputeBase(image *vaultpb.Image) { s.chain.disputedImageID.Store(image.GetId()) }

// CheckDispute fails if the state at sequence depends on the argument of DisputeBase.
func (r *Reader) CheckDispute(sequence uint64) error {
	image, extent := r.FindUncheckedBase()
	if image == nil || image.GetId() != r.chain.disputedImageID.Load() || !containsSequence(extent, sequence) {
		return nil
	}
	return fmt.Errorf("another copy contradicts the image of shard=%d at sequence=%d, and none confirms it; start the copy that was once divided with an empty data directory",
		r.number, image.GetPosition().GetSequence())
}
