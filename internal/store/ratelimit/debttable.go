package ratelimit

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/nodepb"
)

const (
	// burstSeconds is the debt at which a rate limit is used up.
	burstSeconds = 60
	// maxDebtors bounds the principals that have used part of a limit at one store.
	maxDebtors = 100_000
	// A report to the other stores has the largest maxReportedDebts debts above minReportedDebtSeconds.
	maxReportedDebts       = 1024
	minReportedDebtSeconds = 1
	// maxChargeCounters bounds debt.charges, which gains a counter with each store process that charges.
	maxChargeCounters = 256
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
	// isUnreported is set if the debt has gained a charge since takeUnreportedDebts.
	isUnreported bool
	// charges is nodepb.ChargeCounters. ownKey is the key under which chargeCount counts.
	charges map[uint64]float64
	ownKey  uint64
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
		found = &debt{charges: map[uint64]float64{}, ownKey: rand.Uint64()}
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

// chargeCount debits count operations, or none if fewer remain of the principal's limit.
func (t *debtTable) chargeCount(now time.Duration, principal string, perMinute, count uint32) (isAllowed bool, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	seconds := float64(count) * time.Minute.Seconds() / float64(perMinute)
	totalSeconds := t.debts[principal].getSeconds(now) + seconds
	if totalSeconds > burstSeconds {
		return false, nil
	} else if t.debts[principal] == nil && len(t.debts) >= maxDebtors {
		// Evicting a debt would refill its limit.
		return false, status.Errorf(codes.ResourceExhausted, "store has reached max_rate_limited_principals=%d", maxDebtors)
	}
	charged := t.findOrAdd(principal)
	charged.endSeconds, charged.isUnreported = now.Seconds()+totalSeconds, true
	charged.charges[charged.ownKey] += seconds
	return true, nil
}

// raiseDebts lowers no debt, and a repeated report adds nothing. charges may be nil. It reports whether a charge was new.
func (t *debtTable) raiseDebts(now time.Duration, secondsByPrincipal map[string]float64, charges map[string]*nodepb.ChargeCounters) (hasNewCharges bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for principal, seconds := range secondsByPrincipal {
		if t.debts[principal] != nil || len(t.debts) < maxDebtors {
			hasNewCharges = t.findOrAdd(principal).mergeReport(now, seconds, charges[principal].GetSeconds()) || hasNewCharges
		}
	}
	return hasNewCharges
}

// mergeReport takes the larger debt, and adds the charges if each side has some that the other lacks.
func (d *debt) mergeReport(now time.Duration, reportedSeconds float64, reported map[uint64]float64) (hasNewCharges bool) {
	ownSeconds, onlyReported, onlyOwn := d.getSeconds(now), subtractCharges(reported, d.charges), subtractCharges(d.charges, reported)
	mergedSeconds := max(ownSeconds, reportedSeconds)
	if len(reported) > 0 && onlyReported == 0 {
		// The report of known charges exceeds the own debt by its time in transit.
		mergedSeconds = ownSeconds
	} else if onlyReported > 0 && onlyOwn > 0 {
		// Either sum is too high if it has charges that the other side forgot when its debt ended. A full report understates its debt.
		mergedSeconds = max(mergedSeconds, min(ownSeconds+onlyReported, reportedSeconds+ReportTimeout.Seconds()+onlyOwn))
	}
	if len(d.charges) > maxChargeCounters {
		d.charges, d.ownKey = map[uint64]float64{}, rand.Uint64()
	} else if len(reported) <= maxChargeCounters {
		for key, seconds := range reported {
			d.charges[key] = max(d.charges[key], seconds)
		}
		hasNewCharges = onlyReported > 0
	}
	d.endSeconds, d.isUnreported = now.Seconds()+mergedSeconds, d.isUnreported || hasNewCharges
	return hasNewCharges
}

// subtractCharges returns the seconds that minuend includes and subtrahend does not.
func subtractCharges(minuend, subtrahend map[uint64]float64) (seconds float64) {
	for key, charged := range minuend {
		seconds += max(charged-subtrahend[key], 0)
	}
	return seconds
}

// debtSelection is a consistent copy of debts, by principal.
type debtSelection struct {
	seconds map[string]float64
	charges map[string]*nodepb.ChargeCounters
}

// listDebts returns the debts that are worth a report as of now, which may be in the future.
func (t *debtTable) listDebts(now time.Duration) debtSelection {
	return t.selectDebts(now, func(*debt) bool { return true })
}

// takeUnreportedDebts is listDebts for the debts that have gained a charge since the last call.
func (t *debtTable) takeUnreportedDebts(now time.Duration) debtSelection {
	return t.selectDebts(now, func(candidate *debt) (wasUnreported bool) {
		wasUnreported, candidate.isUnreported = candidate.isUnreported, false
		return wasUnreported
	})
}

func (t *debtTable) selectDebts(now time.Duration, isSelected func(*debt) bool) debtSelection {
	t.mutex.Lock()
	selected, charges := map[string]float64{}, map[string]*nodepb.ChargeCounters{}
	for principal, candidate := range t.debts {
		if seconds := candidate.getSeconds(now); isSelected(candidate) && seconds > minReportedDebtSeconds {
			selected[principal], charges[principal] = seconds, &nodepb.ChargeCounters{Seconds: maps.Clone(candidate.charges)}
		}
	}
	t.mutex.Unlock()
	descending := slices.SortedFunc(maps.Keys(selected), func(left, right string) int { return cmp.Compare(selected[right], selected[left]) })
	for _, principal := range descending[min(len(descending), maxReportedDebts):] {
		delete(selected, principal)
		delete(charges, principal)
	}
	return debtSelection{selected, charges}
}

func (t *debtTable) removeEndedDebts(now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.debts, func(_ string, candidate *debt) bool { return candidate.getSeconds(now) == 0 })
}
