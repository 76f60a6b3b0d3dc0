package history

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/base/watchdog"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/segment"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// maxManifestsPerStep bounds one step of a verification, during which the shard's backfills wait.
const maxManifestsPerStep = 256

const probeInterval = 3 * time.Second

// Verification is the result of verifying one shard.
type Verification struct {
	Shard uint32
	// LastManifest and Head are the end of the verified chain.
	LastManifest               uint64
	Head                       *logentry.Position
	SegmentCount, SegmentBytes int64
	// Damage lists the objects that fail verification, and then those recorded as lost whose content is still missing.
	Damage []Damage
	// Gaps includes those that Damage causes.
	Gaps []Gap
	// RepairedIndexRecords counts the index records that were missing or differed from the signed data, and one for each rebuilt index file.
	RepairedIndexRecords int64
	// UnlockedObjectCount counts the needed objects whose lock was absent or too short.
	UnlockedObjectCount int64
}

// Verify reads every finalized object of the node's shards and compares the index with it. It rewrites wrong index
// records, sets missing locks, and signs the loss of damaged objects, which leaves gaps for ingest to backfill. It first retries the lost ones.
func (a *Archive) Verify(ctx context.Context) ([]Verification, error) {
	shards := a.ListShards()
	return verifyShards(ctx, len(shards), func(ctx context.Context, index int) (Verification, error) {
		shard := shards[index]
		stopProbes := shard.startProbes(ctx)
		err := shard.RetryLostObjects(ctx)
		shard.maintenanceMutex.Lock()
		defer shard.maintenanceMutex.Unlock()
		if stopProbes(); err != nil {
			return Verification{}, err
		}
		// A goroutine that the release of the mutex has woken gets its turn.
		return shard.verifyWholeHistory(ctx, runtime.Gosched)
	})
}

// VerifyOffline checks an object store without writing anything. It uses Copy, Store, Keys and OwnsShard of
// options. If Directory is set, its checkpoints also reveal the removal of a chain's newest manifests.
func VerifyOffline(ctx context.Context, options Options) ([]Verification, error) {
	shards, err := listExpectedShards(ctx, options)
	if err != nil {
		return nil, err
	}
	return verifyShards(ctx, len(shards), func(ctx context.Context, index int) (Verification, error) {
		tail, err := options.findChainTail(ctx, shards[index])
		if isDamage(err) {
			return Verification{Shard: shards[index], Damage: []Damage{{Object: formatShardName(shards[index]), Err: err}}}, nil
		} else if err != nil {
			return Verification{}, err
		}
		audit := &auditor{options: &options, shard: shards[index], state: tail.newest.GetState(), readsEverySegment: true}
		audit.checkSegment = func(descriptor *vaultpb.Segment, readContent contentFunc) error {
			return options.scanContent(ctx, descriptor, readContent, func(decodedFrame) error { return nil })
		}
		locks := audit.checkLocks(ctx, time.Now(), nil)
		result, err := audit.verifyChain(ctx, tail.getLastNumber())
		result.UnlockedObjectCount = locks.unlockedCount.Load()
		return result, err
	})
}

// listExpectedShards includes the owned shards of which nothing is left, by the shard count in any valid manifest.
func listExpectedShards(ctx context.Context, options Options) ([]uint32, error) {
	stored, err := listShards(ctx, options)
	if err != nil || len(stored) == 0 {
		return nil, cmp.Or(err, fmt.Errorf("verify: the object store has no history of copy=%s", options.Copy))
	}
	for _, number := range stored {
		if tail, err := options.findChainTail(ctx, number); err == nil {
			var expected []uint32
			for shard := range tail.newest.GetState().GetShardCount() {
				if options.ownsShard(shard) {
					expected = append(expected, shard)
				}
			}
			return expected, nil
		}
	}
	return stored, nil
}

func verifyShards(ctx context.Context, shardCount int, verify func(ctx context.Context, index int) (Verification, error)) ([]Verification, error) {
	results := make([]Verification, shardCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelShards)
	for index := range results {
		group.Go(func() (err error) {
			results[index], err = verify(ctx, index)
			return err
		})
	}
	return results, group.Wait()
}

func (a *auditor) verifyChain(ctx context.Context, last uint64) (Verification, error) {
	if err := a.run(ctx, a.state.GetFirstManifest(), last); err != nil {
		return Verification{}, fmt.Errorf("verify: shard=%d: %w", a.shard, err)
	}
	losses, err := a.options.listUnrepairedLosses(ctx, a.shard, a.state)
	if err != nil {
		return Verification{}, fmt.Errorf("verify: shard=%d: %w", a.shard, err)
	}
	intact := proto.CloneOf(a.state)
	a.removeDamage(intact)
	return Verification{
		Shard: a.shard, LastManifest: last, Head: getHead(intact), SegmentCount: a.segmentCount, SegmentBytes: a.segmentBytes,
		Damage: slices.Concat(a.damage, losses), Gaps: listGaps(intact),
	}, nil
}

// verifier checks a shard's finalized objects, repairs the index from them, and signs what is lost. maintenanceMutex
// guards the fields after it.
type verifier struct {
	shardContext
	chain                  *manifestChain
	segments               *segmentStore
	maintenanceMutex       *sync.Mutex
	dueManifestCount       float64
	areFiledRecordsDeleted bool
}

// startProbes reads a manifest every probeInterval until stop is called. So a wait for other work, such as an image that is being
// built, counts as progress for a watchdog unless the object store has stalled.
func (v *verifier) startProbes(ctx context.Context) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for wakeup.Sleep(ctx, probeInterval) {
			_ = v.chain.checkReadable(ctx) // The verification reports the error.
		}
	}()
	return stop
}

// VerifyNext continues a rotating verification of the finalized history by fraction of its manifests, and repairs like
// Verify. Its cursor survives a restart. What a call leaves, a fraction of a manifest or more than a step, is due in the next.
func (v *verifier) VerifyNext(ctx context.Context, fraction float64) error {
	v.maintenanceMutex.Lock()
	defer v.maintenanceMutex.Unlock()
	state, last := v.chain.getCommitted()
	manifestCount := float64(last + 1 - state.GetFirstManifest())
	v.dueManifestCount = min(v.dueManifestCount+fraction*manifestCount, manifestCount)
	verified, err := v.archive.index.getCounter(v.number, counterVerifiedManifest)
	if err != nil || v.dueManifestCount < 1 {
		return err
	}
	if verified >= last {
		verified = 0
	}
	first := max(verified+1, state.GetFirstManifest())
	count := min(uint64(v.dueManifestCount), last+1-first, maxManifestsPerStep)
	var repairedCount int64
	audit := v.newRepairingAuditor(ctx, state, &repairedCount)
	now, _ := v.chain.guard.Observe()
	locks := audit.checkLocks(ctx, now, v.chain)
	if err = audit.run(ctx, first, first+count-1); err == nil && len(audit.damage) > 0 {
		err = v.recordPartialAudit(ctx, audit, last)
	}
	isSelected := func(file *intervalFile) bool {
		return first <= file.Interval.GetLastManifest() && file.Interval.GetLastManifest() < first+count
	}
	if err == nil {
		_, err = v.verifyFiles(ctx, isSelected)
	}
	if err == nil {
		err = locks.checkFiles(ctx, v.segments.listFiles(), isSelected)
	}
	if count := locks.unlockedCount.Load(); count > 0 {
		v.logger.Warn("locked objects whose lock was absent or too short", "object_count", count)
	}
	if repairedCount > 0 {
		v.logger.Error("repaired index records", "record_count", repairedCount)
	}
	if err != nil {
		return fmt.Errorf("verify: shard=%d first_manifest=%d: %w", v.number, first, err)
	}
	v.dueManifestCount -= float64(count)
	v.progress.updateJob(jobVerification, last+1-first-count)
	return v.archive.index.setCounter(v.number, counterVerifiedManifest, first+count-1)
}

// newRepairingAuditor returns an auditor that also rewrites wrong index records, and adds them to repairedCount.
func (v *verifier) newRepairingAuditor(ctx context.Context, state *vaultpb.ShardState, repairedCount *int64) *auditor {
	isFiled := v.segments.collectFiledSegments(state)
	return &auditor{options: v.options, shard: v.number, state: state, readsEverySegment: true, checkSegment: func(descriptor *vaultpb.Segment, readContent contentFunc) error {
		// Its frames were checked when its index file was built, so the signed hash suffices.
		if isFiled[descriptor.GetHeader().GetId()] {
			_, err := readContent()
			return err
		}
		if err := v.segments.putDescriptor(descriptor); err != nil {
			return err
		}
		return v.options.scanContent(ctx, descriptor, readContent, func(frame decodedFrame) error {
			count, err := v.repairFrameRecords(descriptor.GetHeader(), frame, getExpiryBoundary(state).GetSequence())
			*repairedCount += count
			return err
		})
	}}
}

// deleteForgedRecords deletes the index records that fail authentication.
func (v *verifier) deleteForgedRecords(ctx context.Context) (deletedCount int64, err error) {
	index := v.archive.index
	iterator, err := index.newIterator(appendTablePrefix(nil, v.number, tableAccountVersions), appendTablePrefix(nil, v.number, tableSegments))
	if err != nil {
		return 0, err
	}
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		if _, _, err = index.openValue(iterator); errors.Is(err, segment.ErrCorrupt) {
			deletedCount, err = deletedCount+1, index.database.Delete(iterator.Key(), pebble.NoSync)
		}
		watchdog.RecordProgress(ctx)
		err = cmp.Or(err, ctx.Err())
	}
	index.failIfUnreadable(iterator.Error())
	return deletedCount, errors.Join(err, iterator.Close())
}

// repairFrameRecords rewrites the unexpired index records of a frame that differ from the derived ones.
func (v *verifier) repairFrameRecords(header *vaultpb.SegmentHeader, frame decodedFrame, boundary uint64) (repairedCount int64, err error) {
	index := v.archive.index
	records, err := deriveRecords(index.cipher, header, frame)
	if err != nil {
		return 0, err
	}
	iterator, err := index.newIterator(nil, nil)
	if err != nil {
		return 0, err
	}
	for _, record := range records {
		if err != nil || decodeKeySequence(record.key) < boundary {
			continue
		}
		if !iterator.SeekGE(record.key) || !bytes.Equal(iterator.Key(), record.key) || !bytes.Equal(iterator.Value(), record.value) {
			repairedCount, err = repairedCount+1, cmp.Or(iterator.Error(), index.database.Set(record.key, record.value, pebble.NoSync))
		}
	}
	index.failIfUnreadable(iterator.Error())
	return repairedCount, errors.Join(err, iterator.Close())
}
