package workload

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"sync"
	"time"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

const (
	statusInterval = 300 * time.Millisecond
	ledgerInterval = 100 * time.Millisecond
	// planPercent of the statuses are followed by a plan over the newest plannedEntryCount ledger entries.
	planPercent       = 30
	plannedEntryCount = 200
)

// ledger is a sequence of accounts that are created in name order and never changed. A restore plan counts
// those after any time, which shows what one copy holds, and with which commit times.
type ledger struct {
	mutex       sync.Mutex
	commitTimes []history.Time
}

func (l *ledger) listCommitTimes() []history.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.commitTimes
}

func (w *Workload) buildLedgerName(index int) string {
	return fmt.Sprintf("%s%08d", w.buildPrivatePrefix("ledger"), index)
}

func (w *worker) appendLedgerEntry(ctx context.Context) {
	w.primary = pick(w, w.gateways)
	account := w.buildLedgerName(len(w.ledger.listCommitTimes()))
	w.accounts.addAccount(account, false)
	if event := w.write(ctx, history.CreateAccount, w.buildRequest(history.CreateAccount, account), 0); event.Outcome == history.OK {
		w.ledger.mutex.Lock()
		defer w.ledger.mutex.Unlock()
		w.ledger.commitTimes = append(w.ledger.commitTimes, event.Result.CommitTime)
	}
}

// observeCopy records a copy's status, and sometimes a plan over ledger entries that the status says it has.
func (w *worker) observeCopy(ctx context.Context, observed *vaultCopy) {
	ctx, cancel := context.WithTimeout(ctx, longTimeout)
	defer cancel()
	status, err := w.getVaultStatus(ctx, observed)
	if err != nil || !w.hasChance(planPercent) {
		return
	}
	commitTimes := w.ledger.listCommitTimes()
	if end := slices.IndexFunc(commitTimes, func(commitTime history.Time) bool { return commitTime > status.ArchivedThrough }); end >= 0 {
		commitTimes = commitTimes[:end]
	}
	if len(commitTimes) > 0 {
		targetTime := pick(w, commitTimes[max(0, len(commitTimes)-plannedEntryCount):]) - history.Time(w.random.IntN(2))
		_ = w.planLedger(ctx, observed, len(commitTimes), targetTime) // The history has the error.
	}
}

// planLedger records how many of the first entryCount ledger entries a restore to targetTime would remove.
func (w *Workload) planLedger(ctx context.Context, observed *vaultCopy, entryCount int, targetTime history.Time) error {
	request := history.Request{Prefix: w.buildPrivatePrefix("ledger"), RangeEnd: w.buildLedgerName(entryCount), TargetTime: targetTime}
	event := &history.Event{Kind: history.PlanRestore, Node: observed.Name, Request: request, Start: w.recorder.Now()}
	restore := client.Restore{Range: client.KeyRange{Start: request.Prefix, End: request.RangeEnd}, TargetTime: targetTime.AsTime()}
	plan, err := observed.restores.PlanRestore(ctx, &vaultv1.PlanRestoreRequest{Specification: restore.BuildSpecification()})
	event.Result.Count = plan.GetChanges().GetAccountsRemoved()
	w.recorder.AddResult(event, err)
	return err
}

func (w *Workload) getVaultStatus(ctx context.Context, observed *vaultCopy) (*history.VaultStatus, error) {
	event := &history.Event{Kind: history.GetVaultStatus, Node: observed.Name, Start: w.recorder.Now()}
	response, err := observed.vault.GetStatus(ctx, &vaultv1.GetStatusRequest{})
	if err == nil {
		event.Vault = convertVaultStatus(response)
	}
	w.recorder.AddResult(event, err)
	return event.Vault, err
}

func convertVaultStatus(response *vaultv1.GetStatusResponse) *history.VaultStatus {
	status := &history.VaultStatus{ShardCount: int(response.ShardCount), ArchivedThrough: convertTime(response.ArchivedThrough)}
	for _, shard := range response.Shards {
		converted := history.VaultShard{
			Shard: shard.Shard, Epoch: shard.Epoch, Sequence: shard.ArchivedSequence, ArchivedThrough: convertTime(shard.ArchivedThrough),
			Hash: hex.EncodeToString(shard.Hash), Retention: shard.Retention.AsDuration(),
		}
		for _, interval := range shard.RestorableIntervals {
			converted.Restorable = append(converted.Restorable, history.Interval{Start: convertTime(interval.Start), End: convertTime(interval.End)})
		}
		status.Shards = append(status.Shards, converted)
	}
	for _, gap := range response.Gaps {
		status.Gaps = append(status.Gaps, history.VaultGap{
			Shard: gap.Shard, Reason: formatEnum(gap.Reason.String(), "GAP_REASON_"), FirstSequence: gap.FirstSequence,
			LastSequence: gap.LastSequence, Start: convertTime(gap.Start), End: convertTime(gap.End), Permanent: gap.Permanent,
		})
	}
	for _, alarm := range response.Alarms {
		status.Alarms = append(status.Alarms, formatEnum(alarm.Type.String(), "ALARM_TYPE_")+": "+alarm.Message)
	}
	return status
}

// WaitUntilArchived waits until every copy has archived up to the present and has no gap that can still close.
// It then has each copy count the whole ledger, unless the copy reports a permanent gap.
func (w *Workload) WaitUntilArchived(ctx context.Context) error {
	sender, now, commitTimes := w.newWorker(nil), w.recorder.Now(), w.ledger.listCommitTimes()
	for _, observed := range w.copies {
		err := sender.retry(ctx, restoreCallTimeout, func(ctx context.Context) error {
			status, err := w.getVaultStatus(ctx, observed)
			switch {
			case err != nil:
				return err
			case status.ArchivedThrough < now || slices.ContainsFunc(status.Gaps, func(gap history.VaultGap) bool { return !gap.Permanent }):
				return fmt.Errorf("archived_through=%s, gaps=%+v, alarms=%q; expected %s and no gap", status.ArchivedThrough, status.Gaps, status.Alarms, now)
			case len(commitTimes) == 0:
				return nil
			}
			if err := w.planLedger(ctx, observed, len(commitTimes), commitTimes[0]); len(status.Gaps) == 0 {
				return err
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("vault copy=%s: %w", observed.Name, err)
		}
	}
	return nil
}

// VerifyVault has each copy read all of its objects, and records how many are damaged.
func (w *Workload) VerifyVault(ctx context.Context) error {
	for _, observed := range w.copies {
		event := &history.Event{Kind: history.VerifyVault, Node: observed.Name, Start: w.recorder.Now()}
		response, err := observed.vault.Verify(ctx, &vaultv1.VerifyRequest{})
		for _, shard := range response.GetShards() {
			for _, damage := range shard.Damage {
				event.Result.Count++
				event.Detail = damage.Object + ": " + damage.Message
			}
		}
		if w.recorder.AddResult(event, err); err != nil {
			return fmt.Errorf("verify vault copy=%s: %w", observed.Name, err)
		}
	}
	return nil
}
