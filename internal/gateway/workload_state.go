package gateway

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/gateway/index"
	"github.com/tessaly/registry/internal/gateway/workload"
	"github.com/tessaly/registry/internal/nodepb"
)

// synchronizationTimeout leaves a revocation time to reach the available shards.
const synchronizationTimeout = time.Second

// GetWorkloadService returns the service behind the token endpoint.
func (g *Gateway) GetWorkloadService() *workload.Service { return g.workloads }

// workloadState implements workload.State.
type workloadState struct{ gateway *Gateway }

func (s workloadState) Lookup(id token.ID) (record *index.Record, shardNumber int) {
	record = new(index.Record)
	target, err := s.gateway.findShard(id.Slot())
	if err != nil {
		return record, workload.AllShards
	}
	target.visitLoadedIndex(func(loaded *index.Index) { loaded.Lookup(&id, record, new(index.Storage)) })
	return record, int(target.number)
}

func (s *shard) visitLoadedIndex(visit func(*index.Index)) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.index != nil {
		visit(s.index)
	}
}

func (s workloadState) FindRules(identity index.Identity) (rules []index.Rule) {
	for _, target := range s.gateway.getShards() {
		target.visitLoadedIndex(func(loaded *index.Index) { rules = loaded.AppendRules(rules, identity) })
	}
	return rules
}

func (s workloadState) ListRules() (rules []index.Rule) {
	for _, target := range s.gateway.getShards() {
		target.visitLoadedIndex(func(loaded *index.Index) { rules = loaded.AppendAllRules(rules) })
	}
	return rules
}

func (s workloadState) Synchronize(ctx context.Context, shardNumber int) error {
	shards := s.gateway.getShards()
	if len(shards) == 0 {
		return errNotFresh
	}
	if shardNumber != workload.AllShards {
		shards = shards[shardNumber : shardNumber+1]
	}
	ctx, cancel := context.WithTimeout(ctx, synchronizationTimeout)
	defer cancel()
	var group errgroup.Group
	for _, target := range shards {
		group.Go(func() error {
			barrier, release := make(sequenceQuery, 1), make(sequenceQuery, 1)
			target.submitBarrier(s.gateway.readClocks(), barrier)
			sequence, err := barrier.wait(ctx)
			if err == nil {
				target.awaitRelease(s.gateway.readClocks(), sequence, release)
				_, err = release.wait(ctx)
			}
			return err
		})
	}
	return group.Wait()
}

func (s workloadState) Write(ctx context.Context, principal *nodepb.Principal, operation *tessalyv1.Operation) (*tessalyv1.WriteResult, error) {
	begun, err := s.gateway.writer.BeginRequest(ctx, authenticatedCaller{principal})
	if err != nil {
		return nil, err
	}
	return begun.WriteOne(ctx, operation)
}

func (s workloadState) RecordUse(id token.ID) { s.gateway.uses.Record(&id) }

func (s workloadState) ReadTime() time.Time {
	return time.Unix(0, s.gateway.options.MajorityTime.ReadForWrites().Earliest)
}

// authenticatedCaller is a write.Caller whose credential the leader checks again: an issuance's parent, or an operator's certificate.
type authenticatedCaller struct{ principal *nodepb.Principal }

func (c authenticatedCaller) Authenticate(context.Context) (*nodepb.Principal, error) {
	return c.principal, nil
}

func (c authenticatedCaller) TryAuthenticate(context.Context) *nodepb.Principal { return c.principal }
