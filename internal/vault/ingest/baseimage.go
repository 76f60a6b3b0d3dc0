package ingest

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

const (
	digestTimeout = 30 * time.Minute
	// absentPeerTimeout is how long a check waits for the other copies before it signs an image on which the stores agree.
	absentPeerTimeout = time.Hour
	// checkBackoffFactor is the ratio of the delay after an attempt to that attempt's duration.
	checkBackoffFactor = 10
	// postponedCheckTimeout is how long after its start a check may be postponed without an alarm.
	postponedCheckTimeout = 10 * time.Minute
)

// errCheckPostponed ends an attempt that has found nothing.
var errCheckPostponed = errors.New("the check of an earlier release's image waits for two stores that agree, or for their entries; restores that need it are refused")

// baseCheck is the progress of one image's check. Its times are monotonic.
type baseCheck struct {
	startTime, retryTime time.Duration
	verdict              history.BaseVerdict
	// comparedBase is the argument of the last comparison with the references that has found no difference.
	comparedBase history.UncheckedBase
	// peerDiffers has, by name, the last result of each node that has answered.
	peerDiffers map[string]bool
	err         error
}

// checkBaseImages checks the unchecked images that have no history before them, newest first.
func (f *follower) checkBaseImages(ctx context.Context) error {
	var errs []error
	for _, base := range slices.Backward(f.shard.ListUncheckedBases()) {
		check, startTime := f.baseChecks[base.Image.GetId()], f.options.Clock.Monotonic()
		if check == nil {
			check = &baseCheck{startTime: startTime, peerDiffers: map[string]bool{}}
			f.baseChecks[base.Image.GetId()] = check
		}
		if startTime >= check.retryTime {
			if check.err = f.judgeBaseImage(ctx, base, check); !errors.Is(check.err, errCheckPostponed) {
				now := f.options.Clock.Monotonic()
				check.retryTime = now + min(checkBackoffFactor*(now-startTime), maintenancePeriod*f.options.FlushInterval)
			} else if startTime < check.startTime+postponedCheckTimeout {
				check.err = nil
			}
		}
		errs = append(errs, check.err)
	}
	return errors.Join(errs...)
}

// judgeBaseImage signs or discards an image only after a comparison with a state that does not depend on an earlier
// release's image. Another copy can only contradict it, because either copy may have been refilled from a wrong one.
func (f *follower) judgeBaseImage(ctx context.Context, base history.UncheckedBase, check *baseCheck) error {
	// An image before a gap is never confirmed. Another comparison can show more only if its extent has changed.
	if check.verdict.ConfirmedSequence == 0 && !base.HasSameReferences(check.comparedBase) {
		sequence, err := f.compareBaseWithReference(ctx, base)
		if err == nil {
			err = f.shard.CompareBaseWithWrites(ctx, base)
		}
		if errors.Is(err, history.ErrImageDiffers) {
			f.options.Logger.Error("discarding a wrong image", "shard", f.shard.GetNumber(), "sequence", base.GetSequence(), "error", err)
			f.hasDiscardedBase.Store(true)
			return f.shard.DiscardImage(ctx, base.Image)
		} else if err != nil {
			return err
		}
		check.verdict.ConfirmedSequence, check.comparedBase = sequence, base
	}
	allAnswered := f.compareBaseWithPeers(ctx, base, check)
	if f.shard.SetBaseVerdict(base.Image, check.verdict); len(check.verdict.DifferingNodes) > 0 {
		return f.shard.CheckBase(base.GetSequence())
	}
	if check.verdict.ConfirmedSequence == 0 || !allAnswered && f.options.Clock.Monotonic() < check.startTime+absentPeerTimeout {
		return nil
	}
	f.options.Logger.Info("confirmed the image of an earlier release", "shard", f.shard.GetNumber(), "sequence", base.GetSequence())
	return f.shard.ConfirmImage(ctx, base.Image)
}

// compareBaseWithReference returns the sequence of a checked image or of the stores' state to which base and its
// entries lead, or zero if a gap separates it from both. It fails with history.ErrImageDiffers if base is wrong.
func (f *follower) compareBaseWithReference(ctx context.Context, base history.UncheckedBase) (sequence uint64, err error) {
	if base.CheckedSequence != 0 {
		expected, err := f.shard.ComputeStateDigest(ctx, base.CheckedSequence)
		if err != nil {
			return 0, err
		}
		return base.CheckedSequence, f.shard.CompareBase(ctx, base, base.CheckedSequence, expected[:])
	}
	if !base.ReachesHead {
		if head := f.shard.GetHead().GetSequence(); f.shard.IsStateChecked(head) {
			return 0, f.shard.CompareBaseRevisions(ctx, base, head)
		}
		return 0, errCheckPostponed
	}
	if err := f.loadStoreDigest(ctx, base); err != nil {
		return 0, err
	}
	sequence = f.storeDigest.GetPosition().GetSequence()
	return sequence, f.shard.CompareBase(ctx, base, sequence, f.storeDigest.GetDigest())
}

// loadStoreDigest succeeds once storeDigest is of a position to which base and its entries lead.
func (f *follower) loadStoreDigest(ctx context.Context, base history.UncheckedBase) error {
	if f.storeDigest.GetPosition().GetSequence() < base.GetSequence() && f.shard.CheckFork() == nil {
		digest := new(vaultpb.StateDigest)
		if _, err := f.pullStoreImage(ctx, newDigestWriter(digest)); err == nil {
			f.storeDigest = digest
		} else if !errors.Is(err, errNoWitness) {
			return err
		}
	}
	position := f.storeDigest.GetPosition()
	if position.GetSequence() < base.GetSequence() || position.GetSequence() > base.LastSequence {
		return errCheckPostponed
	}
	err := f.shard.CheckPosition(ctx, position)
	if err != nil {
		f.storeDigest = nil
	}
	return err
}

// compareBaseWithPeers compares each other copy's oldest state of base's extent with this one's, and updates
// check.verdict. It skips the copies that have agreed, or answered that they have no such state.
func (f *follower) compareBaseWithPeers(ctx context.Context, base history.UncheckedBase, check *baseCheck) (allAnswered bool) {
	peers, allAnswered := f.listPeers()
	check.verdict.ComparedSequence, check.verdict.DifferingNodes = base.LastSequence, nil
	for _, peer := range peers {
		if differs, hasAnswered := check.peerDiffers[peer.Name]; differs || !hasAnswered {
			if differs, err := f.compareBaseWithPeer(ctx, base, check, peer); err == nil || isOutOfRange(err) {
				check.peerDiffers[peer.Name] = differs
			} else {
				allAnswered = false
			}
		}
		if check.peerDiffers[peer.Name] {
			check.verdict.DifferingNodes = append(check.verdict.DifferingNodes, peer.Name)
		}
	}
	return allAnswered
}

func (f *follower) compareBaseWithPeer(ctx context.Context, base history.UncheckedBase, check *baseCheck, peer Peer) (differs bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, digestTimeout)
	defer cancel()
	request := f.buildImageRequest(base.GetSequence(), base.LastSequence)
	expected, err := peer.Client.ComputeStateDigest(ctx, request)
	// A node of an earlier release can only send the whole state, which is not read twice.
	if status.Code(err) == codes.Unimplemented && !check.peerDiffers[peer.Name] {
		expected = new(vaultpb.StateDigest)
		err = peer.pullImage(ctx, request, newDigestWriter(expected))
	}
	if err == nil {
		err = f.shard.CheckPosition(ctx, expected.GetPosition())
	}
	if err == nil {
		err = f.shard.CompareBase(ctx, base, expected.GetPosition().GetSequence(), expected.GetDigest())
	}
	if errors.Is(err, history.ErrImageDiffers) {
		return true, nil
	}
	return false, err
}

// newDigestWriter returns a function that sets result from a complete image.
func newDigestWriter(result *vaultpb.StateDigest) imageStoreFunc {
	return func(_ context.Context, image history.ImageContent) error {
		var digest history.StateDigest
		for batch, err := range image.Rows {
			if err != nil {
				return err
			}
			for _, row := range batch {
				digest.AddRow(row.GetKey(), logentry.ComputeDigest(row.GetValue()))
			}
		}
		result.Position, result.Digest = image.Position, digest[:]
		return nil
	}
}
