package store

import (
	"context"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store/ratelimit"
	"github.com/tessaly/registry/internal/transport"
)

func (s *shardService) ReportDebts(_ context.Context, request *nodepb.ReportDebtsRequest) (*nodepb.ReportDebtsResponse, error) {
	s.store.rateLimiter.MergeReport(s.store.options.Clock.Monotonic(), request)
	return &nodepb.ReportDebtsResponse{}, nil
}

// runDebtReports sends reports until the store stops. It sends none while no principal is near a limit.
func (s *Store) runDebtReports() {
	var calls sync.WaitGroup
	defer calls.Wait()
	ticker := time.NewTicker(ratelimit.ReportTimeout)
	defer ticker.Stop()
	for wakeup.Sleep(s.running, ratelimit.MinReportInterval) {
		var request *nodepb.ReportDebtsRequest
		select {
		case <-s.running.Done():
			return
		case <-ticker.C:
			request = s.rateLimiter.BuildFullReport(s.options.Clock.Monotonic())
		case <-s.rateLimiter.GetReportSignal():
			request = s.rateLimiter.TakeNewReport(s.options.Clock.Monotonic())
		}
		if request.SizeVT() == 0 {
			continue
		}
		request.PaidDigests = s.rateLimiter.TakeUnreportedDigests()
		for _, node := range s.options.Topology.Get().GetNodes() {
			if storeID := node.GetStoreId(); storeID != 0 && storeID != s.id {
				calls.Go(func() { s.sendDebtReport(storeID, request) })
			}
		}
	}
}

// sendDebtReport ignores a failure, which the next full report makes up for.
func (s *Store) sendDebtReport(storeID uint64, request *nodepb.ReportDebtsRequest) {
	ctx, cancel := context.WithTimeout(s.running, ratelimit.ReportTimeout)
	defer cancel()
	if connection, err := s.options.Raft.Dialer.DialStore(storeID, transport.LaneControl); err == nil {
		_, _ = nodepb.NewShardServiceClient(connection).ReportDebts(ctx, request)
	}
}
