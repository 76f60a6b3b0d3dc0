package store

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

const (
	// minDebtReportInterval separates two reports of new debts.
	minDebtReportInterval = 10 * time.Millisecond
	// debtReportTimeout bounds a report's call. It is also the period of the reports of all debts, from which a
	// restarted store learns them.
	debtReportTimeout = time.Second
)

// rateDebts is a store's part of the principals' rate limits. The stores report their debts to each other, so that
// a new leader continues from those of its predecessor. See journal/bug-rate-limits-depended-on-one-leader.md.
type rateDebts struct {
	// revocations is the same on all stores, so any of them can charge a principal.
	revocations debtTable
	bytes       byteDebts
	// paid has the requests whose revocations a store has charged.
	paid requestid.RecentSet
	// digestMutex guards unreportedDigests.
	digestMutex       sync.Mutex
	unreportedDigests [][]byte
	// grown has a value if a debt is worth a report.
	grown chan struct{}
}

func (d *rateDebts) requestReport(debtSeconds float64) {
	if debtSeconds > minReportedDebtSeconds {
		wakeup.Signal(d.grown)
	}
}

// recordPayments adds the new digests to paid and to the next report, which has only the latest ones.
func (d *rateDebts) recordPayments(now time.Duration, digests ...[]byte) {
	d.digestMutex.Lock()
	defer d.digestMutex.Unlock()
	for _, digest := range digests {
		if len(digest) > 0 && !d.paid.Contains(now, digest) {
			d.paid.Add(now, digest)
			d.unreportedDigests = append(d.unreportedDigests, bytes.Clone(digest))
		}
	}
	d.unreportedDigests = d.unreportedDigests[max(len(d.unreportedDigests)-maxReportedDebts, 0):]
}

func (d *rateDebts) takeUnreportedDigests() (digests [][]byte) {
	d.digestMutex.Lock()
	defer d.digestMutex.Unlock()
	digests, d.unreportedDigests = d.unreportedDigests, nil
	return digests
}

func (d *rateDebts) removeEndedDebts(now time.Duration) {
	d.revocations.removeEndedDebts(now)
	d.bytes.removeEndedDebts(now)
}

// buildFullReport includes the revocation debts that other stores have reported. It gives those at the latest time of its
// arrival, so that a debt does not grow by the latency of each relay.
func (d *rateDebts) buildFullReport(now time.Duration) *nodepb.ReportDebtsRequest {
	arrivalTime := now + debtReportTimeout
	return d.buildReport(d.revocations.listDebts(arrivalTime), d.bytes.listDebts(now))
}

func (d *rateDebts) buildReport(revocations, writes debtSelection) *nodepb.ReportDebtsRequest {
	writes = d.bytes.buildReport(writes)
	return &nodepb.ReportDebtsRequest{RevocationDebts: revocations.seconds, RevocationCharges: revocations.charges, ByteDebts: writes.seconds, ByteCharges: writes.charges}
}

func (s *shardService) ReportDebts(_ context.Context, request *nodepb.ReportDebtsRequest) (*nodepb.ReportDebtsResponse, error) {
	debts, now := &s.store.debts, s.store.options.Clock.Monotonic()
	debts.recordPayments(now, request.GetPaidDigests()...)
	if debts.revocations.raiseDebts(now, request.GetRevocationDebts(), request.GetRevocationCharges()) {
		// The caller may be cut off from another store that charges the same principal.
		wakeup.Signal(debts.grown)
	}
	debts.bytes.mergeReport(now, request.GetByteDebts(), request.GetByteCharges())
	return &nodepb.ReportDebtsResponse{}, nil
}

// runDebtReports sends reports until the store stops. It sends none while no principal is near a limit.
func (s *Store) runDebtReports() {
	var calls sync.WaitGroup
	defer calls.Wait()
	ticker := time.NewTicker(debtReportTimeout)
	defer ticker.Stop()
	for wakeup.Sleep(s.running, minDebtReportInterval) {
		var request *nodepb.ReportDebtsRequest
		select {
		case <-s.running.Done():
			return
		case <-ticker.C:
			request = s.debts.buildFullReport(s.options.Clock.Monotonic())
		case <-s.debts.grown:
			now := s.options.Clock.Monotonic()
			request = s.debts.buildReport(s.debts.revocations.takeUnreportedDebts(now), s.debts.bytes.takeUnreportedDebts(now))
		}
		if request.SizeVT() == 0 {
			continue
		}
		request.PaidDigests = s.debts.takeUnreportedDigests()
		for _, node := range s.options.Topology.Get().GetNodes() {
			if storeID := node.GetStoreId(); storeID != 0 && storeID != s.id {
				calls.Go(func() { s.sendDebtReport(storeID, request) })
			}
		}
	}
}

// sendDebtReport ignores a failure, which the next full report makes up for.
func (s *Store) sendDebtReport(storeID uint64, request *nodepb.ReportDebtsRequest) {
	ctx, cancel := context.WithTimeout(s.running, debtReportTimeout)
	defer cancel()
	if connection, err := s.options.Raft.Dialer.DialStore(storeID, transport.LaneControl); err == nil {
		_, _ = nodepb.NewShardServiceClient(connection).ReportDebts(ctx, request)
	}
}
