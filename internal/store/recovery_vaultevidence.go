package store

import (
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store/statedb"
	"github.com/tessaly/registry/internal/topology"
)

// vaultEvidence holds what the vault nodes have reported against this store's histories. The zero value is ready to use, and
// it is safe for concurrent use.
type vaultEvidence struct {
	mutex     sync.Mutex
	byWitness map[string][]*nodepb.Contradiction
	// openTimes has the latest of nodepb.AcknowledgeArchiveRequest.EpochOpenTimes.
	openTimes map[uint32]int64
}

func (s *Store) recordContradictions(witness string, request *nodepb.AcknowledgeArchiveRequest) {
	if slices.ContainsFunc(request.GetContradictions(), isMissedFirstRecovery) {
		originTime, hasEntries := s.readOriginTime()
		request.Contradictions = demoteFormerRecoveries(request.GetContradictions(), originTime, hasEntries)
	}
	if err := s.copyReports.evidence.recordReport(s.options.Topology, witness, request, s.options.MajorityTime.Read().Latest); err != nil {
		s.options.Logger.Error("the evidence against a shard's history was not stored", "witness", witness, "error", err)
	}
	if len(request.GetUncomparedShards()) == 0 {
		s.copyReports.isAwaited.Store(true)
	}
}

// isMissedFirstRecovery reports whether the vault knows of a recovery of a shard that has had none here.
func isMissedFirstRecovery(listed *nodepb.Contradiction) bool {
	return !listed.GetProvisional() && listed.GetEpoch() == 0
}

// demoteFormerRecoveries turns a recovery from before the cluster's first entry into a fork, which a vault operator can settle. It
// left out no store of this cluster, which was bootstrapped again. A store without entries cannot tell, and leaves that to the others.
func demoteFormerRecoveries(reported []*nodepb.Contradiction, originTime int64, hasEntries bool) []*nodepb.Contradiction {
	if !hasEntries {
		return slices.DeleteFunc(reported, isMissedFirstRecovery)
	}
	for _, listed := range reported {
		if isMissedFirstRecovery(listed) && listed.GetCommitTime() < originTime {
			listed.Provisional, listed.Fork, listed.CommitTime = true, true, originTime
		}
	}
	return reported
}

// readOriginTime returns the commit time of the earliest first entry of the store's shards, or zero if that of one is unknown.
func (s *Store) readOriginTime() (originTime int64, hasEntries bool) {
	if s.openViews.Acquire(s.running, 1) != nil {
		return 0, false
	}
	defer s.openViews.Release(1)
	originTime = math.MaxInt64
	for shard := range s.options.Topology.Get().GetShardCount() {
		view, err := s.db.NewView(shard)
		if err != nil {
			return 0, true
		}
		state, stateErr := view.ReadAppliedState()
		origin, _, _ := view.Get(logentry.SingletonKey(logentry.KindOrigin)) // After an error, the time is unknown.
		if state.GetPosition().GetSequence() > 0 || stateErr != nil && !errors.Is(stateErr, statedb.ErrShardNotFound) {
			originTime, hasEntries = min(originTime, logentry.DecodeOrigin(origin)), true
		}
		view.Close()
	}
	return originTime, hasEntries
}

// recordReport replaces the evidence of one witness, and passes that of all to cache. It ignores a later epoch that begins after
// now, since no recovery could start a yet later one and so end the stop.
func (e *vaultEvidence) recordReport(cache *topology.Cache, witness string, request *nodepb.AcknowledgeArchiveRequest, now int64) (err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.byWitness == nil {
		e.byWitness, e.openTimes = map[string][]*nodepb.Contradiction{}, map[uint32]int64{}
	}
	for shard, openTime := range request.GetEpochOpenTimes() {
		if shard < cache.Get().GetShardCount() && openTime <= now {
			e.openTimes[shard] = max(e.openTimes[shard], openTime)
		}
	}
	reported := slices.Clone(request.GetContradictions())
	for _, earlier := range e.byWitness[witness] {
		hasShard := func(listed *nodepb.Contradiction) bool { return listed.GetShard() == earlier.GetShard() }
		if slices.Contains(request.GetUncomparedShards(), earlier.GetShard()) && !slices.ContainsFunc(reported, hasShard) {
			reported = append(reported, earlier)
		}
	}
	for _, listed := range reported {
		listed.Witness = witness
	}
	e.byWitness[witness] = reported
	for name, contradictions := range e.byWitness {
		contradictions = slices.DeleteFunc(contradictions, func(listed *nodepb.Contradiction) bool {
			return !listed.GetProvisional() && listed.GetCommitTime() > now || listed.GetFork() && listed.GetCommitTime() < e.openTimes[listed.GetShard()]
		})
		if e.byWitness[name] = contradictions; len(contradictions) == 0 {
			delete(e.byWitness, name)
		}
		err = errors.Join(err, cache.RecordContradictions(name, contradictions))
	}
	return err
}
