package store

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// burstSeconds is the debt at which a rate limit is used up.
	burstSeconds = 60
	// maxDebtors bounds the principals that have used part of a limit at one store.
	maxDebtors = 100_000
	// A report to the other stores has the largest maxReportedDebts debts above minReportedDebtSeconds.
	maxReportedDebts       = 1024
	minReportedDebtSeconds = 1
)

// debtTable holds each principal's debt under one rate limit: the seconds after which its limit is whole again. Times
// are monotonic readings. The zero value is ready to use, and it is safe for concurrent use.
type debtTable struct {
	mutex sync.Mutex
	debts map[string]*debt
}

type debt struct {
	// endSeconds is the monotonic time at which the debt is zero.
	endSeconds float64
	// isUnreported is set if this store has added to the debt since takeUnreportedDebts.
	isUnreported bool
}

// getSeconds accepts a nil debt.
func (d *debt) getSeconds(now time.Duration) float64 {
	if d == nil {
		return 0
	}
	return max(d.endSeconds-now.Seconds(), 0)
}

// findOrAdd requires t.mutex.
func (t *debtTable) findOrAdd(principal string) *debt {
	found := t.debts[principal]
	if found == nil {
		if t.debts == nil {
			t.debts = make(map[string]*debt)
		}
		found = new(debt)
		// The name may alias a request.
		t.debts[strings.Clone(principal)] = found
	}
	return found
}

func (t *debtTable) getSeconds(now time.Duration, principal string) float64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.debts[principal].getSeconds(now)
}

// addDebt returns the principal's new debt.
func (t *debtTable) addDebt(now time.Duration, principal string, seconds float64) (totalSeconds float64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	totalSeconds = t.debts[principal].getSeconds(now) + seconds
	*t.findOrAdd(principal) = debt{endSeconds: now.Seconds() + totalSeconds, isUnreported: true}
	return totalSeconds
}

// chargeCount debits count operations, or none if fewer remain of the principal's limit.
func (t *debtTable) chargeCount(now time.Duration, principal string, perMinute, count uint32) (isAllowed bool, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	totalSeconds := t.debts[principal].getSeconds(now) + float64(count)*time.Minute.Seconds()/float64(perMinute)
	if totalSeconds > burstSeconds {
		return false, nil
	} else if t.debts[principal] == nil && len(t.debts) >= maxDebtors {
		// Evicting a debt would refill its limit.
		return false, status.Errorf(codes.ResourceExhausted, "store has reached max_rate_limited_principals=%d", maxDebtors)
	}
	*t.findOrAdd(principal) = debt{endSeconds: now.Seconds() + totalSeconds, isUnreported: true}
	return true, nil
}

// raiseDebts lowers no debt, so a repeated report adds nothing.
func (t *debtTable) raiseDebts(now time.Duration, secondsByPrincipal map[string]float64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for principal, seconds := range secondsByPrincipal {
		if own := t.debts[principal]; seconds > own.getSeconds(now) && (own != nil || len(t.debts) < maxDebtors) {
			t.findOrAdd(principal).endSeconds = now.Seconds() + seconds
		}
	}
}

// listDebts returns the debts that are worth a report as of now, which may be in the future.
func (t *debtTable) listDebts(now time.Duration) map[string]float64 {
	return t.selectDebts(now, func(*debt) bool { return true })
}

// takeUnreportedDebts is listDebts for the debts that this store has added to since the last call.
func (t *debtTable) takeUnreportedDebts(now time.Duration) map[string]float64 {
	return t.selectDebts(now, func(candidate *debt) (wasUnreported bool) {
		wasUnreported, candidate.isUnreported = candidate.isUnreported, false
		return wasUnreported
	})
}

func (t *debtTable) selectDebts(now time.Duration, isSelected func(*debt) bool) map[string]float64 {
	t.mutex.Lock()
	selected := map[string]float64{}
	for principal, candidate := range t.debts {
		if seconds := candidate.getSeconds(now); isSelected(candidate) && seconds > minReportedDebtSeconds {
			selected[principal] = seconds
		}
	}
	t.mutex.Unlock()
	descending := slices.SortedFunc(maps.Keys(selected), func(left, right string) int { return cmp.Compare(selected[right], selected[left]) })
	for _, principal := range descending[min(len(descending), maxReportedDebts):] {
		delete(selected, principal)
	}
	return selected
}

func (t *debtTable) removeEndedDebts(now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.debts, func(_ string, candidate *debt) bool { return candidate.getSeconds(now) == 0 })
}
