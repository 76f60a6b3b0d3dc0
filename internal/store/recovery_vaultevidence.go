package store

import (
	"errors"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/topology"
)

// vaultEvidence holds what the vault nodes have reported against this store's histories. The zero value is ready to use, and
// it is safe for concurrent use.
type vaultEvidence struct {
	mutex      sync.Mutex
	byObserver map[string][]*nodepb.Contradiction
}

func (s *Store) recordContradictions(observer string, request *nodepb.AcknowledgeArchiveRequest) {
	if err := s.copyReports.evidence.recordReport(s.options.Topology, observer, request, s.options.MajorityTime.Read().Latest); err != nil {
		s.options.Logger.Error("the evidence against a shard's history was not stored", "witness", observer, "error", err)
	}
	if len(request.GetUncomparedShards()) == 0 {
		s.copyReports.isAwaited.Store(true)
	}
}

// recordReport replaces the evidence of one observer, and passes that of all to cache. It ignores a later epoch that begins after
// now, since no recovery could start a yet later one and so end the stop.
func (e *vaultEvidence) recordReport(cache *topology.Cache, observer string, request *nodepb.AcknowledgeArchiveRequest, now int64) (err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.byObserver == nil {
		e.byObserver = map[string][]*nodepb.Contradiction{}
	}
	reported := slices.Clone(request.GetContradictions())
	for _, earlier := range cache.ListReportableContradictions() {
		hasShard := func(listed *nodepb.Contradiction) bool { return listed.GetShard() == earlier.GetShard() }
		isUncompared := earlier.GetWitness() == observer && slices.Contains(request.GetUncomparedShards(), earlier.GetShard())
		if isUncompared && !slices.ContainsFunc(reported, hasShard) {
			reported = append(reported, proto.CloneOf(earlier))
		}
	}
	for _, listed := range reported {
		listed.Witness = observer
	}
	e.byObserver[observer] = reported
	for name, contradictions := range e.byObserver {
		contradictions = slices.DeleteFunc(contradictions, func(listed *nodepb.Contradiction) bool {
			return !listed.GetProvisional() && listed.GetCommitTime() > now
		})
		if e.byObserver[name] = contradictions; len(contradictions) == 0 {
			delete(e.byObserver, name)
		}
		err = errors.Join(err, cache.RecordContradictions(name, contradictions))
	}
	return err
}
