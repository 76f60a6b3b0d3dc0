package history

import (
	"cmp"
	"context"
	"fmt"
	"slices"
)

// fullVerification checks a shard's whole history, which can take hours. It holds maintenanceMutex for one step at a time, so that
// backfills, images and expiry continue. Each step therefore reads the state anew.
type fullVerification struct {
	*verifier
	result Verification
	// pause runs between two steps, without maintenanceMutex.
	pause func()
	// isExclusive keeps maintenanceMutex between the steps.
	isExclusive bool
}

// verifyWholeHistory requires maintenanceMutex, and releases it around each call of pause.
func (v *verifier) verifyWholeHistory(ctx context.Context, pause func()) (Verification, error) {
	deletedCount, err := v.deleteForgedRecords(ctx)
	if err != nil {
		return Verification{}, err
	}
	// An image would silently lack a deleted record until its step has restored that.
	f := &fullVerification{verifier: v, result: Verification{Shard: v.number, RepairedIndexRecords: deletedCount}, pause: pause, isExclusive: deletedCount > 0}
	err = f.checkManifests(ctx)
	if err == nil {
		err = f.recordResult(ctx)
	}
	for _, file := range v.segments.listFiles() {
		if err == nil {
			err = f.checkFile(ctx, file)
		}
	}
	if err != nil {
		return Verification{}, fmt.Errorf("verify: shard=%d: %w", v.number, err)
	}
	return f.result, nil
}

func (f *fullVerification) yieldMutex(ctx context.Context) {
	if !f.isExclusive {
		defer f.startProbes(ctx)()
		f.maintenanceMutex.Unlock()
		defer f.maintenanceMutex.Lock()
		f.pause()
	}
}

// checkManifests ends with the step that reaches the newest manifest.
func (f *fullVerification) checkManifests(ctx context.Context) error {
	for {
		state, last := f.chain.getCommitted()
		first := max(f.result.LastManifest+1, state.GetFirstManifest())
		f.result.LastManifest, f.result.Head = min(first+maxManifestsPerStep-1, last), getHead(state)
		audit := f.newRepairingAuditor(ctx, state, &f.result.RepairedIndexRecords)
		now, _ := f.chain.guard.Observe()
		locks := audit.checkLocks(ctx, now, f.chain)
		err := audit.run(ctx, first, f.result.LastManifest)
		f.result.SegmentCount, f.result.SegmentBytes = f.result.SegmentCount+audit.segmentCount, f.result.SegmentBytes+audit.segmentBytes
		f.result.Damage, f.result.UnlockedObjectCount = append(f.result.Damage, audit.damage...), f.result.UnlockedObjectCount+locks.unlockedCount.Load()
		if err != nil || f.result.LastManifest == last {
			return err
		}
		f.yieldMutex(ctx)
	}
}

// recordResult signs the damage that has neither expired nor been signed since its step, and adds the earlier losses and the gaps.
func (f *fullVerification) recordResult(ctx context.Context) error {
	state, last := f.chain.getCommitted()
	damages := slices.DeleteFunc(f.result.Damage, func(damage Damage) bool {
		return damage.Manifest < state.GetFirstManifest() || isManifestLost(state, damage.Manifest)
	})
	losses, err := f.options.listUnrepairedLosses(ctx, f.number, state)
	if err == nil && len(damages) > 0 {
		err = f.recordPartialAudit(ctx, &auditor{state: state, damage: damages}, last)
		state, _ = f.chain.getCommitted()
	}
	f.result.Damage, f.result.Gaps = slices.Concat(damages, losses), listGaps(state)
	return err
}

// checkFile does nothing if file has expired or been replaced.
func (f *fullVerification) checkFile(ctx context.Context, file *intervalFile) error {
	f.yieldMutex(ctx)
	stopProbes := f.startProbes(ctx)
	rebuiltCount, err := f.verifyFiles(ctx, func(other *intervalFile) bool { return other == file })
	if stopProbes(); err != nil {
		return err
	}
	now, _ := f.chain.guard.Observe()
	locks := &lockAuditor{store: f.options.Store, state: f.chain.getState(), now: now, chain: f.chain}
	if slices.Contains(f.segments.listFiles(), file) {
		err = locks.checkObject(ctx, file.Object, file.Interval.GetCreateTime())
	}
	f.result.RepairedIndexRecords += rebuiltCount
	f.result.UnlockedObjectCount += locks.unlockedCount.Load()
	return cmp.Or(err, ctx.Err())
}
