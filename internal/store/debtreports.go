package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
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
	// bytes is the debt under this store's part of the byte limit, and peerBytes the largest one of another store.
	bytes, peerBytes debtTable
	// adoptionEndTime is the monotonic time until which reported byte debts become this store's own.
	adoptionEndTime atomic.Int64
	// grown has a value if a debt is worth a report.
	grown chan struct{}
}

func (d *rateDebts) requestReport(debtSeconds float64) {
	if debtSeconds > minReportedDebtSeconds {
		wakeup.Signal(d.grown)
	}
}

// adoptByteDebts is called when the store begins to lead a shard. The predecessor's last report may still be in transit.
func (d *rateDebts) adoptByteDebts(now time.Duration) {
	d.adoptionEndTime.Store(int64(now + debtReportTimeout))
	d.bytes.raiseDebts(now, d.peerBytes.listDebts(now))
}

func (d *rateDebts) removeEndedDebts(now time.Duration) {
	for _, table := range []*debtTable{&d.revocations, &d.bytes, &d.peerBytes} {
		table.removeEndedDebts(now)
	}
}

// buildFullReport includes what other stores have reported. It describes the latest time of its arrival, so that a debt
// does not grow by the latency of each relay.
func (d *rateDebts) buildFullReport(now time.Duration) *nodepb.ReportDebtsRequest {
	arrivalTime := now + debtReportTimeout
	byteDebts := d.bytes.listDebts(arrivalTime)
	for principal, seconds := range d.peerBytes.listDebts(arrivalTime) {
		byteDebts[principal] = max(byteDebts[principal], seconds)
	}
	return &nodepb.ReportDebtsRequest{RevocationDebts: d.revocations.listDebts(arrivalTime), ByteDebts: byteDebts}
}

func (s *shardService) ReportDebts(_ context.Context, request *nodepb.ReportDebtsRequest) (*nodepb.ReportDebtsResponse, error) {
	debts, now := &s.store.debts, s.store.options.Clock.Monotonic()
	debts.revocations.raiseDebts(now, request.GetRevocationDebts())
	debts.peerBytes.raiseDebts(now, request.GetByteDebts())
	if now < time.Duration(debts.adoptionEndTime.Load()) {
		debts.bytes.raiseDebts(now, request.GetByteDebts())
	}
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
			request = &nodepb.ReportDebtsRequest{RevocationDebts: s.debts.revocations.takeUnreportedDebts(now), ByteDebts: s.debts.bytes.takeUnreportedDebts(now)}
		}
		if request.SizeVT() == 0 {
			continue
		}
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
