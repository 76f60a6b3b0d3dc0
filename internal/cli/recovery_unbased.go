package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/base/wakeup"
)

// After a gap, a copy archives entries before it has a state to which they apply. If another copy has that state, the two join
// their histories by themselves, and a transfer before that would lose those entries.

const joinPollInterval = 500 * time.Millisecond

// seedTimeout is how long a store may take to learn that it is a seed. 'recovery force' and 'rebuild' do not wait for that.
const seedTimeout = 3 * time.Second

// copyRun is a run of entries that one copy has without a base.
type copyRun struct {
	*vaultv1.UnbasedRun
	copyName string
}

// listLaterRuns returns the runs of offers that end after the state of newest, and may be of its history. offers is keyed by copy name.
func listLaterRuns(newest *vaultv1.WaitingShard, offers map[string]*vaultv1.WaitingShard) (runs []copyRun) {
	for copyName, offer := range offers {
		for _, run := range offer.GetUnbasedRuns() {
			if run.GetLastSequence() > newest.GetSequence() && (offer.GetSequence() == 0 || offer.GetStateEpoch() == newest.GetStateEpoch()) {
				runs = append(runs, copyRun{run, copyName})
			}
		}
	}
	return runs
}

// checkJoined fails while a copy has entries that continue the state that t would send.
func (t shardTransfer) checkJoined() error {
	index := slices.IndexFunc(t.laterRuns, func(run copyRun) bool { return run.GetAfterSequence() <= t.Sequence })
	if index < 0 {
		return nil
	}
	run, sender := t.laterRuns[index], t.senders[0].copies[0].name
	return withExitCode(exitUnavailable, fmt.Errorf("shard=%d: copy %s has entries through %s that continue the state of copy %s, which has not received them; "+
		"repeat the command when these copies reach each other, or lose those entries with --copy %s", t.Shard, run.copyName, convertTimestamp(run.GetLastTime()), sender, sender))
}

// planJoinedTransfers repeats planTransfers until every transfer passes checkJoined, or no copy has advanced for --timeout. It also
// repeats it for seedTimeout while a seed is unconfirmed.
func planJoinedTransfers(ctx context.Context, app *application, client *vaultClient) (transfers []shardTransfer, unreachableStores map[uint32]string, err error) {
	var warnings []string
	printWarning := func(text string) {
		if !slices.Contains(warnings, text) {
			warnings = append(warnings, text)
			app.printProgress("warning: %s", text)
		}
	}
	var previousSum uint64
	seedDeadline := time.Now().Add(seedTimeout)
	for deadline := time.Now().Add(app.timeout); ; {
		transfers, unreachableStores, err = planTransfers(ctx, app, client, printWarning)
		sequenceSum, isJoining := uint64(0), false
		for _, transfer := range transfers {
			if transfer.checkJoined() != nil {
				sequenceSum, isJoining = sequenceSum+transfer.Sequence, true
				printWarning(fmt.Sprintf("shard %d: waiting for the copies to exchange their entries", transfer.Shard))
			}
		}
		if sequenceSum != previousSum {
			previousSum, deadline = sequenceSum, time.Now().Add(app.timeout)
		}
		awaitsSeed := len(unreachableStores) > 0 && time.Now().Before(seedDeadline)
		if !isJoining && !awaitsSeed || time.Now().After(deadline) || !wakeup.Sleep(ctx, joinPollInterval) {
			return transfers, unreachableStores, err
		}
	}
}

// printLostRuns names the archived entries that no state precedes.
func (t shardTransfer) printLostRuns(app *application) {
	if len(t.laterRuns) == 0 {
		return
	}
	run := slices.MaxFunc(t.laterRuns, func(left, right copyRun) int { return cmp.Compare(left.GetLastSequence(), right.GetLastSequence()) })
	app.printProgress("warning: shard %d: copy %s also has entries through %s, but after a gap that no reachable copy can fill; "+
		"unless a store has them, only their revocations return, and 'tessaly vault events' lists the others", t.Shard, run.copyName, convertTimestamp(run.GetLastTime()))
}
