package ingest

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

const (
	digestTimeout = 30 * time.Minute
	// absentPeerTimeout is how long a check waits for the other copies before it reads a whole image from the stores instead.
	absentPeerTimeout = time.Hour
)

// errCheckPostponed ends a check that has found nothing, and may be repeated at once.
var errCheckPostponed = errors.New("the check waits for another copy or store")

// baseCheckState belongs to the task that runs checkBaseImage. Its times are monotonic.
type baseCheckState struct {
	imageID              uint64
	startTime, retryTime time.Duration
	agreesWithStores     bool
	err                  error
}

// checkBaseImage checks an image of an earlier release that has no history before it. Only the stores' state, which no
// vault has built, can have it discarded: the copies that contradict it may have been refilled from one wrong copy.
func (f *follower) checkBaseImage(ctx context.Context) error {
	image, extent := f.shard.FindUncheckedBase()
	if image == nil {
		return nil
	}
	state, now := &f.baseCheck, f.options.Clock.Monotonic()
	if state.imageID != image.GetId() {
		*state = baseCheckState{imageID: image.GetId(), startTime: now}
	}
	if now >= state.retryTime {
		if state.err = f.judgeBaseImage(ctx, image, extent); errors.Is(state.err, errCheckPostponed) {
			state.err = f.shard.CheckDispute(image.GetPosition().GetSequence())
		} else {
			state.retryTime = f.options.Clock.Monotonic() + maintenancePeriod*f.options.FlushInterval
		}
	}
	return state.err
}

func (f *follower) judgeBaseImage(ctx context.Context, image *vaultpb.Image, extent *vaultpb.Extent) error {
	isConfirmed, isContradicted, allAnswered := f.compareStateWithPeers(ctx, image.GetPosition().GetSequence(), extent.GetLast().GetSequence())
	switch {
	case isConfirmed && !isContradicted:
		return f.shard.ConfirmImage(ctx, image)
	case !isConfirmed && isContradicted:
		f.shard.DisputeBase(image)
	case !isContradicted && !allAnswered && f.options.Clock.Monotonic() < f.baseCheck.startTime+absentPeerTimeout:
		return errCheckPostponed
	}
	if !f.baseCheck.agreesWithStores && f.isBaseOf(image, f.shard.GetHead().GetSequence()) {
		isEqual, err := f.compareStateWithStores(ctx, image)
		if err != nil {
			return err
		}
		if f.baseCheck.agreesWithStores = isEqual; !isEqual {
			f.options.Logger.Error("discarding a wrong image and those built on it", "shard", f.shard.GetNumber(), "sequence", image.GetPosition().GetSequence())
			return f.shard.DiscardBase(ctx, image)
		}
	}
	if !isConfirmed && isContradicted {
		return f.shard.CheckDispute(image.GetPosition().GetSequence())
	}
	return f.shard.ConfirmImage(ctx, image)
}

// isBaseOf reports whether image is still the unchecked base, and the state at sequence depends on it.
func (f *follower) isBaseOf(image *vaultpb.Image, sequence uint64) bool {
	current, extent := f.shard.FindUncheckedBase()
	return current.GetId() == image.GetId() && image.GetPosition().GetSequence() <= sequence && sequence <= extent.GetLast().GetSequence()
}

// compareStateWithPeers compares each other copy's oldest state in [first, last] with this one's.
func (f *follower) compareStateWithPeers(ctx context.Context, first, last uint64) (isConfirmed, isContradicted, allAnswered bool) {
	ctx, cancel := context.WithTimeout(ctx, digestTimeout)
	defer cancel()
	peers, allAnswered := f.listPeers()
	for _, peer := range peers {
		var actual history.StateDigest
		expected, err := peer.Client.ComputeStateDigest(ctx, f.buildImageRequest(first, last))
		if err == nil {
			err = f.shard.CheckPosition(ctx, expected.GetPosition())
		}
		if err == nil {
			actual, err = f.shard.ComputeStateDigest(ctx, expected.GetPosition().GetSequence())
		}
		switch {
		case err != nil:
			allAnswered = allAnswered && isOutOfRange(err)
		case bytes.Equal(actual[:], expected.GetDigest()):
			isConfirmed = true
		default:
			isContradicted = true
		}
	}
	return isConfirmed, isContradicted, allAnswered
}

// compareStateWithStores reports whether image and the entries after it lead to the stores' present state.
func (f *follower) compareStateWithStores(ctx context.Context, image *vaultpb.Image) (isEqual bool, err error) {
	_, err = f.pullStoreImage(ctx, func(ctx context.Context, position *logentry.Position, rows history.RowBatches) error {
		if err := f.waitForPosition(ctx, position); err != nil {
			return err
		}
		var expected history.StateDigest
		for batch, err := range rows {
			if err != nil {
				return err
			}
			for _, row := range batch {
				expected.AddRow(row.GetKey(), logentry.ComputeDigest(row.GetValue()))
			}
		}
		if !f.isBaseOf(image, position.GetSequence()) {
			return errCheckPostponed
		}
		actual, err := f.shard.ComputeStateDigest(ctx, position.GetSequence())
		isEqual = actual == expected
		return err
	})
	if errors.Is(err, errNoWitness) {
		err = errCheckPostponed
	}
	return isEqual, err
}

func (f *follower) waitForPosition(ctx context.Context, position *logentry.Position) error {
	ctx, cancel := context.WithTimeout(ctx, imageTimeout)
	defer cancel()
	for f.shard.GetHead().GetSequence() < position.GetSequence() {
		if !wakeup.Sleep(ctx, f.options.FlushInterval) {
			break
		}
	}
	return f.shard.CheckPosition(ctx, position)
}
