package history

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/vault/retention"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

var (
	// ErrBaseUnchecked is the result of CheckBase until the first comparison of an UncheckedBase has ended.
	ErrBaseUnchecked = errors.New("the copy is still comparing an image of an earlier release with the stores and the other copies")
	// ErrBaseDisputed is the result of CheckBase while the copies' states differ, and nothing shows which is right.
	ErrBaseDisputed = errors.New("another copy contradicts an image of an earlier release")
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

// UncheckedBase is an image that needs a check and has no history before it.
type UncheckedBase struct {
	Image *vaultpb.Image
	// LastSequence ends the image's extent. CheckedSequence is that of the extent's first checked image, or zero.
	LastSequence, CheckedSequence uint64
	ReachesHead                   bool
}

// GetSequence returns the image's sequence.
func (b UncheckedBase) GetSequence() uint64 { return b.Image.GetPosition().GetSequence() }

// HasSameReferences reports whether the same entries and checked image follow both. It is false for the zero value.
func (b UncheckedBase) HasSameReferences(other UncheckedBase) bool {
	return b.LastSequence == other.LastSequence && b.CheckedSequence == other.CheckedSequence && b.ReachesHead == other.ReachesHead
}

// selectState returns the state at sequence according to the image and the entries alone.
func (b UncheckedBase) selectState(sequence uint64) snapshot {
	return snapshot{base: b.GetSequence(), sequence: sequence, imageID: b.Image.GetId()}
}

// ListUncheckedBases returns at most one image of each extent, in ascending order.
func (r *Reader) ListUncheckedBases() (bases []UncheckedBase) {
	state := r.GetState()
	for index, extent := range state.GetExtents() {
		base := UncheckedBase{Image: findFirstImage(state, extent), LastSequence: extent.GetLast().GetSequence(), ReachesHead: index == len(state.GetExtents())-1}
		if !retention.NeedsCheck(base.Image) {
			continue
		}
		for _, image := range slices.Backward(state.GetImages()) {
			if sequence := image.GetPosition().GetSequence(); image.GetChecked() && containsSequence(extent, sequence) {
				base.CheckedSequence = sequence
			}
		}
		bases = append(bases, base)
	}
	return bases
}

// CompareBase returns ErrImageDiffers unless base and its entries lead to a state with the expected digest at sequence.
func (r *Reader) CompareBase(ctx context.Context, base UncheckedBase, sequence uint64, expected []byte) error {
	var actual StateDigest
	start, end := r.getVersionBounds()
	err := r.scanRows(ctx, start, end, nil, func(c *cursor, _ []snapshot) error {
		version, err := c.readSnapshot(base.selectState(sequence))
		if version != nil {
			actual.AddRow(version.Key, version.GetDigest())
		}
		return err
	})
	if err = cmp.Or(err, r.checkBaseReaches(base, sequence)); err == nil && !bytes.Equal(actual[:], expected) {
		return fmt.Errorf("%w: sequence=%d has digest=%x, expected %x", ErrImageDiffers, sequence, actual, expected)
	}
	return err
}

// checkBaseReaches returns ErrNotCovered unless base, and the entries from it through sequence, are still archived.
func (r *Reader) checkBaseReaches(base UncheckedBase, sequence uint64) error {
	if state := r.GetState(); sequence < base.GetSequence() || !hasImage(state, base.Image.GetId()) || !containsSequence(findExtent(state, base.GetSequence()), sequence) {
		return fmt.Errorf("%w: shard=%d image_sequence=%d sequence=%d", ErrNotCovered, r.number, base.GetSequence(), sequence)
	}
	return nil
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

// DiscardImage removes an image from the signed state. The entries and the later images stay.
func (s *Shard) DiscardImage(ctx context.Context, wrong *vaultpb.Image) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	return s.removeImage(ctx, wrong)
}

func (s *Shard) removeImage(ctx context.Context, wrong *vaultpb.Image) error {
	return s.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
		state.Images = slices.DeleteFunc(state.GetImages(), func(image *vaultpb.Image) bool { return image.GetId() == wrong.GetId() })
		return nil
	})
}

// BaseVerdict is what the comparisons of an UncheckedBase have shown so far.
type BaseVerdict struct {
	// ConfirmedSequence, unless zero, is the sequence from which the states on that image are known to be right.
	ConfirmedSequence uint64
	// ComparedSequence is UncheckedBase.LastSequence at the last comparison with the other copies.
	ComparedSequence uint64
	// DifferingNodes are the nodes of the copies that have another state.
	DifferingNodes []string
}

// SetBaseVerdict decides the results of IsStateChecked and CheckBase until image is confirmed or the process ends.
func (s *Shard) SetBaseVerdict(image *vaultpb.Image, verdict BaseVerdict) {
	s.chain.baseVerdicts.Store(image.GetId(), verdict)
}

func (r *Reader) getBaseVerdict(image *vaultpb.Image) BaseVerdict {
	value, _ := r.chain.baseVerdicts.Load(image.GetId())
	verdict, _ := value.(BaseVerdict)
	return verdict
}

// IsStateChecked reports whether the state at sequence is restorable, and an image of it needs no check.
func (r *Reader) IsStateChecked(sequence uint64) bool {
	image, err := findBase(r.GetState(), sequence)
	confirmed := r.getBaseVerdict(image).ConfirmedSequence
	return err == nil && (!retention.NeedsCheck(image) || confirmed != 0 && confirmed <= sequence)
}

// CheckBase fails if a restore must not rely on the state at sequence: with ErrNotCovered, ErrBaseDisputed or ErrBaseUnchecked.
func (r *Reader) CheckBase(sequence uint64) error {
	image, err := findBase(r.GetState(), sequence)
	switch verdict := r.getBaseVerdict(image); {
	case err != nil || r.IsStateChecked(sequence):
		return err
	case len(verdict.DifferingNodes) > 0:
		return fmt.Errorf("%w: shard=%d sequence=%d nodes=%v; upgrade every vault node, and if this persists, start the copy that was once divided, "+
			"and each one that was refilled from it, with an empty data directory", ErrBaseDisputed, r.number, image.GetPosition().GetSequence(), verdict.DifferingNodes)
	case sequence > verdict.ComparedSequence:
		return fmt.Errorf("%w: shard=%d sequence=%d; try again later", ErrBaseUnchecked, r.number, image.GetPosition().GetSequence())
	default:
		return nil
	}
}
