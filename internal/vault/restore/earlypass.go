package restore

import (
	"context"
	"errors"
	"slices"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

// errLowSpace ends an attempt whose steps would use the disks' reserve before every shard has freed what it can.
var errLowSpace = errors.New("the stores are below store.minimum_free_space, so the job first applies the steps that free space")

// mayUseReserve reports whether every shard has finished its early pass, or the job. A shard's growth could otherwise take the
// space that another one needs for a moment, to replace a large document with a smaller one.
func (r *runner) mayUseReserve(ctx context.Context, job *logentry.RestoreJobRow) (bool, error) {
	if !job.GetHasFinishedEarlyPass() {
		return false, nil
	}
	jobs, err := r.manager.readJobs(ctx, job.GetJobId())
	return !slices.ContainsFunc(jobs, func(other *logentry.RestoreJobRow) bool {
		return registry.IsRestoreJobOpen(other) && !other.GetHasFinishedEarlyPass()
	}), err
}

// runWithinSpace is run from the job's cursor on, followed by the early pass if the leader stops it at the reserve.
func (t *transfer) runWithinSpace(ctx context.Context, job *logentry.RestoreJobRow) error {
	err := t.run(ctx, job.GetCursorAccount())
	if !t.stopsAtReserve || apierror.ReasonOf(err) != tessalyv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED {
		return err
	}
	if !job.GetHasFinishedEarlyPass() {
		if err := t.runEarlyPass(ctx, job.GetCursorAccount()); err != nil {
			return err
		}
	}
	return errLowSpace
}

// runEarlyPass sends the steps that may free space, of the accounts from start on. Those without a large document go first,
// because a store accepts them however full it is.
func (t *transfer) runEarlyPass(ctx context.Context, start string) error {
	for _, sendsDocuments := range []bool{false, true} {
		pass := &earlyPass{transfer: t, sendsDocuments: sendsDocuments}
		for account, err := range t.scanAccounts(ctx, start) {
			if err == nil {
				err = pass.addAccount(ctx, account)
			}
			if err != nil {
				return err
			}
		}
		if err := pass.sendBatch(ctx, sendsDocuments); err != nil {
			return err
		}
	}
	return nil
}

// earlyPass collects the batches of one scan of runEarlyPass.
type earlyPass struct {
	*transfer
	sendsDocuments bool

	steps     []step
	stepBytes int
	obsolete  []*nodepb.ObsoleteDocument
}

// mayFreeSpace reports whether the step removes or replaces a record that can have a document.
func (s *step) mayFreeSpace() bool {
	if account := s.message.GetRestoreAccount(); account != nil {
		return s.liveAccount != nil && (s.liveAccount.GetUid() != s.message.GetTargetUid() || account.Document != nil)
	}
	return s.message.GetRemoveToken() != nil || s.isLiveToken
}

// addAccount adds the account's steps that may free space, and then its obsolete documents.
func (p *earlyPass) addAccount(ctx context.Context, account *accountChanges) error {
	err := p.emitSteps(ctx, account, func(s step) error {
		isLarge := s.document != nil && s.document.Size > registry.MaxSmallStepBytes
		if !s.mayFreeSpace() || isLarge && !p.sendsDocuments {
			return nil
		}
		p.steps, p.stepBytes = append(p.steps, s), p.stepBytes+s.getSize()
		return p.sendFullBatch(ctx)
	})
	if err != nil {
		return err
	}
	for change, err := range p.scanKind(ctx, account, logentry.KindAccountDocument) {
		if err == nil && change.target == nil && change.key.UID != account.target.GetUid() {
			p.obsolete = append(p.obsolete, &nodepb.ObsoleteDocument{Account: account.name, Uid: change.key.UID})
			err = p.sendFullBatch(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *earlyPass) sendFullBatch(ctx context.Context) error {
	if len(p.steps)+len(p.obsolete) < registry.MaxRestoreBatchSteps && p.stepBytes < maxBatchSize {
		return nil
	}
	return p.sendBatch(ctx, false)
}

func (p *earlyPass) sendBatch(ctx context.Context, isLast bool) error {
	messages, err := p.loadBatch(ctx, p.steps)
	if err != nil {
		return err
	}
	request := &nodepb.ApplyRestoreStepsRequest{
		Shard: p.shard.GetNumber(), JobId: p.jobID, Steps: messages, EarlyPass: &nodepb.EarlyPass{ObsoleteDocuments: p.obsolete, IsLastBatch: isLast},
	}
	p.steps, p.stepBytes, p.obsolete = nil, 0, nil
	_, err = p.commitBatch(ctx, request)
	return err
}
