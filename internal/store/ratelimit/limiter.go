// Package ratelimit enforces each principal's limits on revocations and written bytes across the stores.
package ratelimit

import (
	"bytes"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/nodepb"
)

// ReportTimeout bounds a report's call. It is also the period of the reports of all debts, from which a restarted store learns them.
const ReportTimeout = time.Second

// MinReportInterval separates two reports of new debts.
const MinReportInterval = 10 * time.Millisecond

// Limiter is a store's part of the principals' rate limits. The stores report their debts to each other, so that
// a new leader continues from those of its predecessor. See journal/bug-rate-limits-depended-on-one-leader.md.
type Limiter struct {
	// revocations is the same on all stores, so any of them can charge a principal.
	revocations debtTable
	bytes       byteDebts
	// chargedRequests has the requests whose revocations a store has charged.
	chargedRequests requestid.RecentSet
	// digestMutex guards unreportedDigests.
	digestMutex       sync.Mutex
	unreportedDigests [][]byte
	// grown has a value if a debt is worth a report.
	grown chan struct{}
}

// NewLimiter returns a Limiter without debts.
func NewLimiter() *Limiter { return &Limiter{grown: make(chan struct{}, 1)} }

func (l *Limiter) requestReport(debtSeconds float64) {
	if debtSeconds > minReportedDebtSeconds {
		wakeup.Signal(l.grown)
	}
}

// recordChargedRequests adds the new digests to chargedRequests and to the next report, which has only the latest ones.
func (l *Limiter) recordChargedRequests(now time.Duration, digests ...[]byte) {
	l.digestMutex.Lock()
	defer l.digestMutex.Unlock()
	for _, digest := range digests {
		if len(digest) > 0 && !l.chargedRequests.Contains(now, digest) {
			l.chargedRequests.Add(now, digest)
			l.unreportedDigests = append(l.unreportedDigests, bytes.Clone(digest))
		}
	}
	l.unreportedDigests = l.unreportedDigests[max(len(l.unreportedDigests)-maxReportedDebts, 0):]
}

// TakeUnreportedDigests returns the requests that were charged since the last call, for the next report.
func (l *Limiter) TakeUnreportedDigests() (digests [][]byte) {
	l.digestMutex.Lock()
	defer l.digestMutex.Unlock()
	digests, l.unreportedDigests = l.unreportedDigests, nil
	return digests
}

// RemoveEndedDebts must be called periodically.
func (l *Limiter) RemoveEndedDebts(now time.Duration) {
	l.revocations.removeEndedDebts(now)
	l.bytes.removeEndedDebts(now)
}

// BuildFullReport includes the revocation debts that other stores have reported. It gives those at the latest time of its
// arrival, so that a debt does not grow by the latency of each relay.
func (l *Limiter) BuildFullReport(now time.Duration) *nodepb.ReportDebtsRequest {
	arrivalTime := now + ReportTimeout
	return l.buildReport(l.revocations.listDebts(arrivalTime), l.bytes.listDebts(now))
}

func (l *Limiter) buildReport(revocations, writes debtSelection) *nodepb.ReportDebtsRequest {
	writes = l.bytes.buildReport(writes)
	return &nodepb.ReportDebtsRequest{RevocationDebts: revocations.seconds, RevocationCharges: revocations.charges, ByteDebts: writes.seconds, ByteCharges: writes.charges}
}

// TakeNewReport returns the debts that have grown since the last call.
func (l *Limiter) TakeNewReport(now time.Duration) *nodepb.ReportDebtsRequest {
	return l.buildReport(l.revocations.takeUnreportedDebts(now), l.bytes.takeUnreportedDebts(now))
}

// GetReportSignal returns a channel that has a value when TakeNewReport is due.
func (l *Limiter) GetReportSignal() <-chan struct{} { return l.grown }

// MergeReport consumes another store's report.
func (l *Limiter) MergeReport(now time.Duration, report *nodepb.ReportDebtsRequest) {
	l.recordChargedRequests(now, report.GetPaidDigests()...)
	if l.revocations.raiseDebts(now, report.GetRevocationDebts(), report.GetRevocationCharges()) {
		// The sender may be cut off from another store that charges the same principal.
		wakeup.Signal(l.grown)
	}
	l.bytes.mergeReport(now, report.GetByteDebts(), report.GetByteCharges())
}

// ChargeRevocations debits the request's revocations, or none if fewer remain of perMinute. A repeat is not charged again.
func (l *Limiter) ChargeRevocations(now time.Duration, request *nodepb.ChargeRevocationsRequest, perMinute uint32) (isAllowed bool, err error) {
	if l.chargedRequests.Contains(now, request.GetRequestDigest()) {
		return true, nil
	}
	principal := request.GetPrincipal().GetName()
	if isAllowed, err = l.revocations.chargeCount(now, principal, perMinute, request.GetCount()); isAllowed {
		l.recordChargedRequests(now, request.GetRequestDigest())
		l.requestReport(l.revocations.getSeconds(now, principal))
	}
	return isAllowed, err
}

// HasExceededBytes reports whether the principal has used up this store's part of its byte limit.
func (l *Limiter) HasExceededBytes(now time.Duration, principal string) bool {
	return l.bytes.getSeconds(now, principal) >= burstSeconds
}

// ChargeBytes adds seconds to the principal's debt under the byte limit.
func (l *Limiter) ChargeBytes(now time.Duration, principal string, shard uint32, seconds float64) {
	l.requestReport(l.bytes.addDebt(now, principal, shard, seconds))
}

// StartLeading adopts the shard's part of the byte debts. The previous leader counts them until it has a report.
func (l *Limiter) StartLeading(now time.Duration, shard uint32) {
	l.bytes.startLeading(now, shard)
	wakeup.Signal(l.grown)
}

// StopLeading ends the store's share of the byte limit for the shard.
func (l *Limiter) StopLeading(now time.Duration, shard uint32) { l.bytes.stopLeading(now, shard) }
