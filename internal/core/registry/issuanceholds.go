package registry

import (
	"errors"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/core/logentry"
)

// A prefix revocation commits on each shard at another time, and reports the last. That is exact only if no shard issues a token
// under the prefix between its own time and that one. See journal/bug-prefix-revocation-spares-earlier-tokens.md.

// MaxIssuanceHold is how long a shard waits for the others to commit a prefix revocation.
const MaxIssuanceHold = 5 * time.Second

// ErrIssuanceHeld is wrapped by the error of an evaluation that must be repeated within MaxIssuanceHold.
var ErrIssuanceHeld = errors.New("the revocation of the account's prefix is still committing on other shards")

// isHoldActive also compares clock times, because commit times stand still while they are ahead of the clocks.
func (e Environment) isHoldActive(hold *logentry.IssuanceHold) bool {
	return e.CommitTime <= hold.GetEndTime() && e.getClockTime().Sub(time.Unix(0, hold.GetClockTime())).Abs() <= MaxIssuanceHold
}

func (e *evaluator) listActiveHolds(prefix string) []*logentry.IssuanceHold {
	var row logentry.IssuanceHoldsRow
	e.getRow(logentry.NameKey(logentry.KindIssuanceHolds, prefix), &row)
	return slices.DeleteFunc(row.GetHolds(), func(hold *logentry.IssuanceHold) bool { return !e.isHoldActive(hold) })
}

func (e *evaluator) replaceHolds(prefix string, holds []*logentry.IssuanceHold) {
	if key := logentry.NameKey(logentry.KindIssuanceHolds, prefix); len(holds) == 0 {
		e.deleteRow(key)
	} else {
		e.putRow(key, &logentry.IssuanceHoldsRow{Holds: holds})
	}
}

func (e *evaluator) startIssuanceHold(prefix string) {
	if e.HoldsIssuances {
		hold := &logentry.IssuanceHold{CommitTime: e.CommitTime, ClockTime: e.getClockTime().UnixNano(), EndTime: e.CommitTime + int64(MaxIssuanceHold)}
		e.replaceHolds(prefix, append(e.listActiveHolds(prefix), hold))
	}
}

// checkIssuanceHolds fails the whole evaluation if a prefix of the name has a hold.
func (e *evaluator) checkIssuanceHolds(name string, account *cachedAccount) {
	if account.areHoldsChecked {
		return
	}
	account.areHoldsChecked = true
	for _, length := range e.getPrefixLengths() {
		if int(length) <= len(name) && len(e.listActiveHolds(name[:length])) > 0 {
			e.recordError(ErrIssuanceHeld)
		}
	}
}

// EndIssuanceHold ends, at endTime, the hold of the revocation that the shard has committed at commitTime. A repeat needs no entry.
func EndIssuanceHold(reader Reader, environment Environment, prefix string, commitTime, endTime int64) (Outcome, error) {
	e := &evaluator{transaction: transaction{reader: reader}, Environment: environment}
	holds := e.listActiveHolds(prefix)
	index := slices.IndexFunc(holds, func(hold *logentry.IssuanceHold) bool { return hold.GetCommitTime() == commitTime })
	if index >= 0 && endTime < holds[index].GetEndTime() {
		if holds[index].EndTime = endTime; !e.isHoldActive(holds[index]) {
			holds = slices.Delete(holds, index, index+1)
		}
		e.replaceHolds(prefix, holds)
	}
	return Outcome{Mutations: e.mutations, NeedsNoEntry: len(e.mutations) == 0}, e.err
}
