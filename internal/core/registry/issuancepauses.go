package registry

import (
	"errors"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/core/logentry"
)

// A prefix revocation commits on each shard at another time, and reports the last. That is exact only if no shard issues a token
// under the prefix between its own time and that one. See journal/bug-prefix-revocation-spares-earlier-tokens.md.

// MaxIssuancePause is how long a shard waits for the others to commit a prefix revocation.
const MaxIssuancePause = 5 * time.Second

// ErrIssuancePaused is wrapped by the error of an evaluation that must be repeated within MaxIssuancePause.
var ErrIssuancePaused = errors.New("the revocation of the account's prefix is still committing on other shards")

// isPauseActive also compares clock times, because commit times stand still while they are ahead of the clocks.
func (e Environment) isPauseActive(pause *logentry.IssuanceHold) bool {
	return e.CommitTime <= pause.GetEndTime() && e.getClockTime().Sub(time.Unix(0, pause.GetClockTime())).Abs() <= MaxIssuancePause
}

func (e *evaluator) listActivePauses(prefix string) []*logentry.IssuanceHold {
	var row logentry.IssuanceHoldsRow
	e.getRow(logentry.NameKey(logentry.KindIssuancePauses, prefix), &row)
	return slices.DeleteFunc(row.GetHolds(), func(pause *logentry.IssuanceHold) bool { return !e.isPauseActive(pause) })
}

func (e *evaluator) replacePauses(prefix string, pauses []*logentry.IssuanceHold) {
	if key := logentry.NameKey(logentry.KindIssuancePauses, prefix); len(pauses) == 0 {
		e.deleteRow(key)
	} else {
		e.putRow(key, &logentry.IssuanceHoldsRow{Holds: pauses})
	}
}

func (e *evaluator) startIssuancePause(prefix string) {
	if e.PausesIssuances {
		pause := &logentry.IssuanceHold{CommitTime: e.CommitTime, ClockTime: e.getClockTime().UnixNano(), EndTime: e.CommitTime + int64(MaxIssuancePause)}
		e.replacePauses(prefix, append(e.listActivePauses(prefix), pause))
	}
}

// checkIssuancePauses fails the whole evaluation if a prefix of the name has a pause.
func (e *evaluator) checkIssuancePauses(name string, account *cachedAccount) {
	if account.arePausesChecked {
		return
	}
	account.arePausesChecked = true
	for _, length := range e.getPrefixLengths() {
		if int(length) <= len(name) && len(e.listActivePauses(name[:length])) > 0 {
			e.recordError(ErrIssuancePaused)
		}
	}
}

// EndIssuancePause ends, at endTime, the pause of the revocation that the shard has committed at commitTime. A repeat needs no entry.
func EndIssuancePause(reader Reader, environment Environment, prefix string, commitTime, endTime int64) (Outcome, error) {
	e := &evaluator{transaction: transaction{reader: reader}, Environment: environment}
	pauses := e.listActivePauses(prefix)
	index := slices.IndexFunc(pauses, func(pause *logentry.IssuanceHold) bool { return pause.GetCommitTime() == commitTime })
	if index >= 0 && endTime < pauses[index].GetEndTime() {
		if pauses[index].EndTime = endTime; !e.isPauseActive(pauses[index]) {
			pauses = slices.Delete(pauses, index, index+1)
		}
		e.replacePauses(prefix, pauses)
	}
	return Outcome{Mutations: e.mutations, NeedsNoEntry: len(e.mutations) == 0}, e.err
}
