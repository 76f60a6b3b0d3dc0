package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/base/parallel"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/gateway/index"
	"github.com/tessaly/registry/internal/gateway/workload"
	"github.com/tessaly/registry/internal/nodepb"
)

// allShardsTimeout leaves a request time to use the available shards.
const allShardsTimeout = time.Second

var errCredentialExpired = apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAUTHENTICATED, "the credential may have expired")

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

func (s workloadState) GetIndexTime(shardNumber int) (commitTime time.Time) {
	if shards := s.gateway.getShards(); shardNumber < len(shards) {
		target := shards[shardNumber]
		target.visitLoadedIndex(func(*index.Index) { commitTime = time.Unix(0, target.observed.latestCommitTime) })
	}
	return commitTime
}

func (s workloadState) IsImported(ctx context.Context, digests []token.Digest) (bool, error) {
	aliases, err := s.gateway.proveAliases(ctx, digests)
	if slices.ContainsFunc(aliases, func(alias index.Alias) bool { return alias.Exists }) {
		return true, nil
	}
	if err != nil || slices.ContainsFunc(aliases, func(alias index.Alias) bool { return alias.IsQuarantined }) {
		return false, errNotFresh
	}
	return false, nil
}

func (s workloadState) Synchronize(ctx context.Context, shardNumber int) workload.Proof {
	shards := s.gateway.getShards()
	if shardNumber == workload.AllShards {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, allShardsTimeout)
		defer cancel()
	}
	proofs := make(map[int]indexProof)
	var mutex sync.Mutex
	parallel.ForEach(selectShards(shards, shardNumber), func(target *shard) {
		proof := s.gateway.waitForCurrentIndex(ctx, target)
		mutex.Lock()
		defer mutex.Unlock()
		proofs[int(target.number)] = proof
	})
	return func(shardNumber int) error {
		if len(shards) == 0 || slices.ContainsFunc(selectShards(shards, shardNumber), func(target *shard) bool {
			return !s.gateway.isIndexCurrent(target, proofs[int(target.number)])
		}) {
			return errNotFresh
		}
		return nil
	}
}

func selectShards(shards []*shard, shardNumber int) []*shard {
	if shardNumber == workload.AllShards {
		return shards
	}
	return shards[shardNumber : shardNumber+1]
}

func (s workloadState) Write(ctx context.Context, principal *nodepb.Principal, operation *tessalyv1.Operation) (result *tessalyv1.WriteResult, err error) {
	begun, err := s.gateway.writer.BeginRequest(ctx, authenticatedCaller{principal, s.gateway.options.MajorityTime})
	if err == nil {
		result, err = begun.WriteOne(ctx, operation)
	}
	// The clocks may only disagree, so the service decides whether the credential has expired.
	if apierror.ReasonOf(err) == tessalyv1.ErrorReason_ERROR_REASON_UNAUTHENTICATED {
		err = apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "%v", err)
	}
	return result, err
}

func (s workloadState) RecordUse(id token.ID) {
	s.gateway.uses.Record(&id, s.gateway.options.MajorityTime.Read().Earliest)
}

func (s workloadState) ReadTime() time.Time {
	return time.Unix(0, s.gateway.options.MajorityTime.ReadForWrites().Earliest)
}

func (s workloadState) HasExpired(id token.ID) bool {
	return id.Expiry().Time().UnixNano() <= s.gateway.readEarliestTime()
}

// authenticatedCaller is the write.Caller of a workload. Its credential is an issuance's parent, which the leader checks again, or
// allows only the revocation of a token that the caller holds.
type authenticatedCaller struct {
	principal    *nodepb.Principal
	majorityTime *clock.Majority
}

// Authenticate ends the attempts of a write that every leader would refuse.
func (c authenticatedCaller) Authenticate(context.Context) (*nodepb.Principal, error) {
	if expireTime := c.principal.GetCredentialExpireTime(); expireTime != 0 && expireTime <= c.majorityTime.ReadForExpiry().Latest {
		return nil, errCredentialExpired
	}
	return c.principal, nil
}

func (c authenticatedCaller) TryAuthenticate(ctx context.Context) *nodepb.Principal {
	principal, _ := c.Authenticate(ctx)
	return principal
}
