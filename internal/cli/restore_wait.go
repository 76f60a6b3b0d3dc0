package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/client"
)

const (
	restorePollInterval = 200 * time.Millisecond
	// restoreLineInterval is the time between two progress lines when stderr is not a terminal.
	restoreLineInterval = 2 * time.Second
	// restoreStallInterval is the time without progress after which the vault is asked for the reason.
	restoreStallInterval = 5 * time.Second
	restoreBarWidth      = 16
	// eraseLine moves a terminal's cursor to the start of its line, and clears that.
	eraseLine = "\r\x1b[K"
)

// errNoCopyCanApply ends the wait for a job that stays open.
var errNoCopyCanApply = errors.New("no copy of the vault can apply the job")

// restoreProgress shows a job's progress on stderr: as a bar on a terminal, and otherwise as lines.
type restoreProgress struct {
	app     *application
	planned restoreChangesOutput
	// first is the first sample, taken at startTime. Rates are averages since then.
	first, last                       restoreChangesOutput
	startTime, changeTime, outputTime time.Time
}

// waitForRestore returns the job once it is closed and no longer blocking on every shard. approval may be nil. An
// outage of either side only prolongs the wait.
func (s *restoreSession) waitForRestore(ctx context.Context, jobID string, approval *vaultv1.RestoreApproval) (*client.RestoreStatus, error) {
	progress := &restoreProgress{app: s.app, planned: newRestoreChangesOutput(approval.GetPlannedChanges()), changeTime: time.Now()}
	ticker := time.NewTicker(restorePollInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		job, err := s.getRestore(ctx, jobID)
		switch {
		case err != nil && getExitCode(err) != exitUnavailable:
			progress.erase()
			return nil, err
		// An interrupted cancellation leaves the job open on some shards.
		case job.GetCloseTime() != nil || checkNotCancelled(job) != nil && time.Since(progress.changeTime) >= restoreStallInterval:
			progress.erase()
			return job, nil
		case err == nil:
			progress.update(job, time.Now())
		}
		if time.Since(progress.changeTime) >= restoreStallInterval {
			stall := s.readApproval(ctx, jobID)
			if shards := stall.GetUnservableShards(); err == nil && len(shards) > 0 {
				progress.erase()
				return nil, fmt.Errorf("%w: job=%s shard=%d: %s", errNoCopyCanApply, jobID, shards[0], stall.GetProblems()[0])
			}
			progress.printProblems(err, stall.GetProblems())
		}
		<-ticker.C
	}
	progress.erase()
	return nil, fmt.Errorf("stopped waiting, but the job continues; see 'tessaly restore status %s' or cancel it: %w", jobID, ctx.Err())
}

func (s *restoreSession) printFinalReport(ctx context.Context, job *client.RestoreStatus) error {
	if err := s.app.printRestore(job, s.readApproval(ctx, job.GetJobId())); err != nil {
		return err
	}
	if err := checkNotCancelled(job); err != nil {
		return err
	}
	if count := job.GetReport().GetConflictCount(); count > 0 {
		return fmt.Errorf("restore job=%s left %d accounts as they are: each name was written during the restore, and has another UID than at the target time", job.GetJobId(), count)
	}
	return nil
}

func checkNotCancelled(job *client.RestoreStatus) error {
	if job.GetState() == tessalyv1.RestoreState_RESTORE_STATE_CANCELLED {
		return fmt.Errorf("restore job=%s was cancelled: %s", job.GetJobId(), job.GetCancelReason())
	}
	return nil
}

func (p *restoreProgress) update(job *client.RestoreStatus, now time.Time) {
	current := newRestoreChangesOutput(job.GetReport())
	if p.startTime.IsZero() {
		p.first, p.startTime, p.outputTime = current, now, now
	}
	if current != p.last {
		p.last, p.changeTime = current, now
	}
	fraction, text := p.describe(now)
	if isTerminal(p.app.stderr) {
		filled := int(fraction * restoreBarWidth)
		_, _ = fmt.Fprintf(p.app.stderr, "%s[%s%s] %s", eraseLine, strings.Repeat("=", filled), strings.Repeat(" ", restoreBarWidth-filled), text)
	} else if now.Sub(p.outputTime) >= restoreLineInterval {
		p.outputTime = now
		p.app.printProgress("%s, %d of %d shards finished", text, job.GetFinishedShardCount(), job.GetShardCount())
	}
}

// describe returns the completed fraction of the plan, which is zero without one, and a line that fits a terminal.
func (p *restoreProgress) describe(now time.Time) (fraction float64, text string) {
	doneCount, plannedCount := p.last.countRecords(), p.planned.countRecords()
	text = fmt.Sprintf("%d records", doneCount)
	if plannedCount > 0 {
		// Writes between the plan and the fence can add to the work.
		fraction = min(float64(doneCount)/float64(plannedCount), 1)
		text = fmt.Sprintf("%d%%, %s", int(100*fraction), text)
	}
	seconds := now.Sub(p.startTime).Seconds()
	if seconds <= 0 || doneCount <= p.first.countRecords() {
		return fraction, text
	}
	rate := float64(doneCount-p.first.countRecords()) / seconds
	text += fmt.Sprintf(", %.0f/s, %s/s", rate, formatRestoredBytes(float64(p.last.RestoredBytes-p.first.RestoredBytes)/seconds))
	if plannedCount > doneCount {
		text += fmt.Sprintf(", %s left", time.Duration(float64(plannedCount-doneCount)/rate+1)*time.Second)
	}
	return fraction, text
}

// printProblems prints why the job is stalled: the error of the last status call, or the first problem of the vault.
func (p *restoreProgress) printProblems(statusErr error, problems []string) {
	p.changeTime = time.Now()
	if statusErr != nil {
		problems = []string{statusErr.Error()}
	}
	if len(problems) > 0 {
		p.erase()
		p.app.printProgress("Waiting: %s", problems[0])
	}
}

func (p *restoreProgress) erase() {
	if isTerminal(p.app.stderr) {
		_, _ = fmt.Fprint(p.app.stderr, eraseLine)
	}
}
