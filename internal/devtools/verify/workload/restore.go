package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

const (
	restoreInterval = 100 * time.Millisecond
	// restoreCallTimeout limits one call of a restore, which can involve every shard.
	restoreCallTimeout = 5 * time.Second

	restoredAccountCount = 5
	// restoreWriteCount random writes surround the target time.
	restoreWriteCount = 50
	fencedWriteCount  = 2
)

// restoreRound damages and restores a new range. One worker sends all of its requests, one at a time, so that
// the expected state is exact.
type restoreRound struct {
	*worker
	prefix string
	// names ends with two accounts just outside the range, which the restore must not change.
	names []string
	// imported are the tokens whose import was acknowledged. Every target time follows their imports.
	imported []credential
}

// runRestoreRound restores a range to a time in the middle of its writes. Half of the rounds then undo
// the restore with another, which needs the history that the first one followed.
func (w *worker) runRestoreRound(ctx context.Context) {
	w.primary = pick(w, w.gateways)
	parent := w.buildPrivatePrefix("restore") + w.generateValue()
	round := &restoreRound{worker: w, prefix: parent + "/range/"}
	for index := range restoredAccountCount {
		round.names = append(round.names, fmt.Sprintf("%s%d/account", round.prefix, index))
	}
	round.names = append(round.names, parent+"/range./account", parent+"/range0/account")
	commitTimes := round.writeRandomly(ctx)
	if len(commitTimes) == 0 {
		return
	}
	// The target time is a commit time or the nanosecond before one, because the boundary is inclusive.
	openTime, err := round.restore(ctx, pick(w, commitTimes)-history.Time(w.random.IntN(2)))
	if err == nil && w.hasChance(50) {
		_, _ = round.restore(ctx, openTime) // The history has the error.
	}
}

// send moves to the gateway that decided the write, so that a failed gateway delays the round only once.
func (r *restoreRound) send(ctx context.Context, kind history.Kind, account string) *history.Event {
	event := r.write(ctx, kind, r.buildRequest(kind, account), 0)
	r.primary = r.gateways[slices.IndexFunc(r.gateways, func(candidate *gateway) bool { return candidate.name == event.Node })]
	return event
}

// writeRandomly returns the commit times of its writes, except those that set up the accounts.
func (r *restoreRound) writeRandomly(ctx context.Context) (commitTimes []history.Time) {
	for index, account := range r.names {
		if r.accounts.addAccount(account, false); index > 0 { // The first account may be created later, or never.
			r.send(ctx, history.CreateAccount, account)
			if !r.hasChance(importPercent) {
				r.send(ctx, history.IssueToken, account)
			} else if token, request := r.generateImport(account, computeSecretIndex(account)); r.repeatWriteBySecret(ctx, history.IssueToken, request, token.secret) {
				r.imported = append(r.imported, token)
			}
		}
	}
	for count := 0; count < restoreWriteCount && ctx.Err() == nil; count++ {
		kind := r.pickWriteKind()
		if r.hasChance(20) {
			kind = pick(r.worker, []history.Kind{history.DeleteAccount, history.DeleteToken, history.RevokeToken, history.CreateAccount})
		}
		if event := r.send(ctx, kind, pick(r.worker, r.names)); event.Outcome == history.OK {
			commitTimes = append(commitTimes, event.Result.CommitTime)
		}
	}
	return commitTimes
}

// restore runs one job, reads the range, and returns the job's open time.
func (r *restoreRound) restore(ctx context.Context, targetTime history.Time) (history.Time, error) {
	request := history.Request{ID: client.GenerateRestoreJobID(), Prefix: r.prefix, TargetTime: targetTime}
	keyRange := client.KeyRange{Prefix: r.prefix}
	if r.hasChance(50) {
		keyRange = client.KeyRange{Start: r.prefix, End: strings.TrimSuffix(r.prefix, "/") + "0"}
	}
	specification := client.Restore{Range: keyRange, TargetTime: targetTime.AsTime()}.BuildSpecification()
	r.repeatImports(ctx)
	var job *tessalyv1.RestoreStatus
	opening := &history.Event{Kind: history.OpenRestore, Request: request, Start: r.recorder.Now()}
	err := r.retry(ctx, restoreCallTimeout, func(ctx context.Context) (err error) {
		job, err = pick(r.worker, r.gateways).restores.OpenRestore(ctx, &tessalyv1.OpenRestoreRequest{JobId: request.ID, Specification: specification})
		return err
	})
	if r.recorder.AddResult(opening, err); err != nil {
		return 0, err
	}
	for count := r.random.IntN(fencedWriteCount + 1); count > 0; count-- {
		r.send(ctx, pick(r.worker, []history.Kind{history.UpdateAccount, history.IssueToken}), pick(r.worker, r.names))
	}
	application := &history.Event{Kind: history.ApplyRestore, Request: request, Start: r.recorder.Now()}
	err = r.applyJob(ctx, &vaultv1.ApproveRestoreRequest{JobId: request.ID, Specification: specification})
	if r.recorder.AddResult(application, err); err == nil {
		r.repeatImports(ctx)
	}
	for _, account := range r.names {
		if err == nil {
			err = r.readAccount(ctx, account, [][]*gateway{r.gateways})
		}
	}
	return convertTime(job.OpenTime), err
}

func (r *restoreRound) repeatImports(ctx context.Context) {
	for _, token := range r.imported {
		r.repeatImport(ctx, token)
	}
}

// applyJob approves a job on every copy that it can reach, and waits until the job has finished.
// Meanwhile it checks and revokes tokens in the range.
func (r *restoreRound) applyJob(ctx context.Context, approval *vaultv1.ApproveRestoreRequest) error {
	unapproved, revocationCount := slices.Clone(r.copies), r.random.IntN(3)
	var approvalErr error
	return r.retry(ctx, restoreCallTimeout, func(attemptCtx context.Context) error {
		if len(unapproved) > 0 {
			index := r.random.IntN(len(unapproved))
			if _, approvalErr = unapproved[index].restores.ApproveRestore(attemptCtx, approval); approvalErr == nil {
				unapproved = slices.Delete(unapproved, index, index+1)
			}
		}
		if len(unapproved) < len(r.copies) && revocationCount > 0 {
			revocationCount--
			kinds := []history.Kind{history.RevokeToken, history.RevokeAccount, history.RevokeAccountTokens, history.RevokePrefix}
			r.send(ctx, pick(r.worker, kinds), pick(r.worker, r.names))
		}
		for _, account := range r.names {
			r.readWithTimeout(ctx, r.primary, query{kind: history.Check, credential: r.pickToken(account)}, shortTimeout)
		}
		statusCtx, cancel := context.WithTimeout(ctx, longTimeout)
		defer cancel()
		job, err := pick(r.worker, r.gateways).restores.GetRestore(statusCtx, &tessalyv1.GetRestoreRequest{JobId: approval.JobId})
		if err == nil && job.State == tessalyv1.RestoreState_RESTORE_STATE_FINISHED {
			return nil
		}
		return errors.Join(fmt.Errorf("state=%s, finished_shard_count=%d, cancel_reason=%q",
			job.GetState(), job.GetFinishedShardCount(), job.GetCancelReason()), err, approvalErr)
	})
}
