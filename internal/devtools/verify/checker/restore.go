package checker

import (
	"encoding/json"
	"slices"

	"github.com/tessaly/registry/internal/devtools/verify/history"
	"github.com/tessaly/registry/internal/devtools/verify/model"
)

// version is an account's state from a commit time on.
type version struct {
	commitTime history.Time
	state      model.State
}

// restoreReplay applies the operations of one account in a restored range. One client sends them, one at a
// time, so their order is known.
type restoreReplay struct {
	state    model.State
	versions []version
	// fencedWrites are the committed writes since the latest job was opened, other than revocations.
	fencedWrites []*history.Event
	// job is the latest ApplyRestore, and stateBeforeJob the state at its start.
	job            *history.Event
	stateBeforeJob model.State
}

// checkRestoreResult requires that a restored account has its state at the target time, under all later
// revocations and the writes that followed the fence.
func checkRestoreResult(x *index, result *Result) {
	for _, account := range x.partitions {
		if len(account.restores) == 0 {
			continue
		}
		var replay restoreReplay
		var changes []*history.Event
		for _, event := range sortByStart(account.writes, account.reads, account.restores) {
			if event.Outcome == history.Unknown {
				break // The recovery checker reports the operation that did not complete.
			}
			if event.Kind.IsRead() && replay.job != nil {
				result.ObservationCount++
			}
			if !replay.step(event) {
				expected := []byte("the opposite outcome")
				if event.Kind.IsRead() {
					expected, _ = json.Marshal(replay.state.Predict(event.Kind, event.Request.TokenID)) // No field can fail to encode.
				}
				result.addViolation(append(changes, event), "account=%s: expected %s for the last operation", account.name, expected)
				break
			}
			if !event.Kind.IsRead() && event.Outcome == history.OK {
				changes = append(changes, event)
			}
		}
	}
}

// step applies one operation, and reports whether its response is allowed.
func (r *restoreReplay) step(event *history.Event) (isAllowed bool) {
	switch {
	case event.Kind == history.OpenRestore:
		r.fencedWrites = nil
		return true
	case event.Kind == history.ApplyRestore:
		r.applyJob(event)
		return true
	case event.Kind == history.Check && r.job != nil && event.Start < r.job.End:
		// While the job runs, a token has the validity of one of the two end states.
		tokenID, isValid := event.Request.TokenID, event.Result.State.IsLive()
		hasRequirement := event.Request.Scope+event.Request.Audience != ""
		return hasRequirement && event.Result.State == history.StateInvalid || isValid == (r.stateBeforeJob.GetTokenState(tokenID) == history.StateActive) ||
			isValid == (r.state.GetTokenState(tokenID) == history.StateActive)
	}
	next, isAllowed := r.state.Step(event)
	if !isAllowed {
		return false
	}
	if r.state = next; event.Outcome == history.OK && event.Kind.IsWrite() && !event.Kind.IsRevocation() {
		r.versions = append(r.versions, version{event.Result.CommitTime, next})
		r.fencedWrites = append(r.fencedWrites, event)
	}
	return true
}

func (r *restoreReplay) applyJob(job *history.Event) {
	r.job, r.stateBeforeJob = job, r.state
	var target model.State
	for _, candidate := range r.versions {
		if candidate.commitTime > job.Request.TargetTime {
			break
		}
		target = candidate.state
	}
	if !r.state.HasSameAccount(target) {
		if slices.ContainsFunc(r.fencedWrites, func(write *history.Event) bool { return write.Kind != history.IssueToken }) {
			return // A conflict leaves the whole account as it is.
		}
		// The tokens that were issued after the fence stay with the account that the job removes.
		r.state = r.state.Restore(target)
		for _, write := range r.fencedWrites {
			r.state = r.state.KeepToken(write.Request.NewTokenID, r.stateBeforeJob)
		}
		return
	}
	r.state = r.state.Restore(target)
	for _, write := range r.fencedWrites {
		r.state = r.state.Apply(&history.Event{Kind: write.Kind, Request: write.Request})
	}
	r.state = r.state.RestrictAccess(r.stateBeforeJob, target).KeepDeletions(r.stateBeforeJob, target)
}
