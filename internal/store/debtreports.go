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

// computeShardWeight returns one shard's fraction of the store's part of the byte limit, once the store leads its usual number.
func (s *Store) computeShardWeight() float64 {
	current, storeCount := s.options.Topology.Get(), 0
	for _, node := range current.GetNodes() {
		if node.GetStoreId() != 0 {
			storeCount++
		}
	}
	return 1 / float64(max(int(s.ledShardCount.Load()), int(current.GetShardCount())/max(storeCount, 1), 1))
}

// adoptByteDebts is called when the store begins to lead a shard. It moves each debt toward the largest reported one by
// shardWeight, so that the same bytes do not count in full on every store. The predecessor's last report may still be in transit.
func (d *rateDebts) adoptByteDebts(now time.Duration, shardWeight float64) {
	d.adoptionEndTime.Store(int64(now + debtReportTimeout))
	adopted := d.peerBytes.listDebts(now).seconds
	for principal, seconds := range adopted {
		adopted[principal] = shardWeight*seconds + (1-shardWeight)*d.bytes.getSeconds(now, principal)
	}
	d.bytes.raiseDebts(now, adopted, nil)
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
	revocations, byteDebts := d.revocations.listDebts(arrivalTime), d.bytes.listDebts(arrivalTime).seconds
	for principal, seconds := range d.peerBytes.listDebts(arrivalTime).seconds {
		byteDebts[principal] = max(byteDebts[principal], seconds)
	}
	return &nodepb.ReportDebtsRequest{RevocationDebts: revocations.seconds, RevocationCharges: revocations.charges, ByteDebts: byteDebts}
}

func (s *shardService) ReportDebts(_ context.Context, request *nodepb.ReportDebtsRequest) (*nodepb.ReportDebtsResponse, error) {
	debts, now := &s.store.debts, s.store.options.Clock.Monotonic()
	if debts.revocations.raiseDebts(now, request.GetRevocationDebts(), request.GetRevocationCharges()) {
		// The caller may be cut off from another store that charges the same principal.
		wakeup.Signal(debts.grown)
	}
	debts.peerBytes.raiseDebts(now, request.GetByteDebts(), nil)
	if now < time.Duration(debts.adoptionEndTime.Load()) {
		adopted, shardWeight := map[string]float64{}, s.store.computeShardWeight()
		for principal, seconds := range request.GetByteDebts() {
			adopted[principal] = shardWeight * seconds
		}
		debts.bytes.raiseDebts(now, adopted, nil)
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
			revocations, bytes := s.debts.revocations.takeUnreportedDebts(now), s.debts.bytes.takeUnreportedDebts(now)
			request = &nodepb.ReportDebtsRequest{RevocationDebts: revocations.seconds, RevocationCharges: revocations.charges, ByteDebts: bytes.seconds}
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
