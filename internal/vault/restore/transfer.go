package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessaly/registry/internal/base/parallel"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/vault/history"
)

const (
	// maxBatchSize ends a batch. With one more document it is still below registry.MaxRestoreBatchSize. The leader
	// commits a batch in smaller parts, so a large one only saves round trips.
	maxBatchSize = 2 << 20
	// readAheadBatchCount is the number of batches that wait between two stages of a transfer.
	readAheadBatchCount = 1
)

// errOvertaken ends a transfer when another copy is ahead of it on the same shard.
var errOvertaken = errors.New("another copy is applying the shard")

// transfer sends one shard's steps through three concurrent stages: scan the index, read the documents, and
// commit. Only one batch is at the leader at a time, because the cursor would skip a batch that a later one
// overtook.
type transfer struct {
	*comparison
	find  FindLeaderFunc
	jobID string
	pacer pacer
	// stopsAtReserve is that of nodepb.ApplyRestoreStepsRequest.
	stopsAtReserve bool
}

// run sends the lost revocations, and then the steps of the accounts from start on. It does not finish the job.
func (t *transfer) run(ctx context.Context, start string) error {
	if err := t.sendLostRevocations(ctx); err != nil {
		return err
	}
	scanned, loaded := make(chan []step, readAheadBatchCount), make(chan []*nodepb.RestoreStep, readAheadBatchCount)
	// A stage that fails closes its output like one that succeeds. What it has sent is a prefix of the steps, so
	// the next stage may still apply it.
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(scanned)
		return t.scanBatches(ctx, start, scanned)
	})
	group.Go(func() error {
		defer close(loaded)
		return t.loadBatches(ctx, scanned, loaded)
	})
	group.Go(func() error { return t.commitBatches(ctx, loaded) })
	return group.Wait()
}

func (t *transfer) scanBatches(ctx context.Context, start string, output chan<- []step) error {
	var batch []step
	size := 0
	addStep := func(s step) (err error) {
		if batch, size = append(batch, s), size+s.getSize(); len(batch) == registry.MaxRestoreBatchSteps || size >= maxBatchSize {
			err = send(ctx, output, batch)
			batch, size = make([]step, 0, len(batch)), 0
		}
		return err
	}
	for account, err := range t.scanAccounts(ctx, start) {
		if err == nil {
			err = t.emitSteps(ctx, account, addStep)
		}
		if err != nil {
			return err
		}
	}
	if len(batch) == 0 {
		return nil
	}
	return send(ctx, output, batch)
}

func (t *transfer) loadBatches(ctx context.Context, input <-chan []step, output chan<- []*nodepb.RestoreStep) error {
	batches := func(yield func([]step, error) bool) {
		for batch := range input {
			if !yield(batch, nil) {
				return
			}
		}
	}
	for messages, err := range parallel.ReadAhead(ctx, batches, parallel.Window[[]step]{MaxCount: t.shard.SelectLoadingBatchCount()}, t.loadBatch) {
		if err == nil {
			err = send(ctx, output, messages)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// loadBatch returns the validated messages of the steps, with their documents.
func (t *transfer) loadBatch(ctx context.Context, batch []step) ([]*nodepb.RestoreStep, error) {
	documents, messages := make([]*history.Version, len(batch)), make([]*nodepb.RestoreStep, len(batch))
	for index, s := range batch {
		documents[index], messages[index] = s.document, s.message
	}
	if err := t.shard.LoadValues(ctx, documents); err != nil {
		return nil, err
	}
	for _, s := range batch {
		s.attachDocument()
	}
	err := registry.ValidateRestoreSteps(t.buildRequest(messages), t.shard.GetState().GetShardCount())
	if err = cmp.Or(err, registry.CheckStepsAgainstFence(messages, t.names, t.liveSequence)); err != nil {
		return nil, fmt.Errorf("%w: %w", errPermanent, err)
	}
	return messages, nil
}

func (t *transfer) buildRequest(steps []*nodepb.RestoreStep) *nodepb.ApplyRestoreStepsRequest {
	return &nodepb.ApplyRestoreStepsRequest{Shard: t.shard.GetNumber(), JobId: t.jobID, Steps: steps, StopsAtReserve: t.stopsAtReserve}
}

func (t *transfer) commitBatches(ctx context.Context, input <-chan []*nodepb.RestoreStep) error {
	for steps := range input {
		job, err := t.commitBatch(ctx, t.buildRequest(steps))
		if err != nil {
			return err
		}
		if job.GetCursorAccount() > steps[len(steps)-1].GetAccount() {
			return errOvertaken
		}
	}
	return nil
}

func (t *transfer) commitBatch(ctx context.Context, request *nodepb.ApplyRestoreStepsRequest) (*logentry.RestoreJobRow, error) {
	var applied *logentry.Position
	if leader, found := t.find(t.shard.GetNumber()); found {
		applied = leader.Applied
	}
	if err := sleep(ctx, t.pacer.computeDelay(time.Now(), t.shard.GetHead(), applied)); err != nil {
		return nil, err
	}
	return callLeader(ctx, t.find, nodepb.RestoreApplyServiceClient.ApplyRestoreSteps, request)
}

func send[T any](ctx context.Context, output chan<- T, value T) error {
	select {
	case output <- value:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
