package history

import (
	"maps"
	"sync"
)

// The names of the background jobs that visit a shard's manifests.
const (
	jobIndexFiles   = "index_files"
	jobLocks        = "locks"
	jobLegalHolds   = "legal_holds"
	jobVerification = "verification"
)

// jobProgress is that of one shard. It is safe for concurrent use.
type jobProgress struct {
	mutex           sync.Mutex
	remainingCounts map[string]uint64
}

func newJobProgress() *jobProgress {
	return &jobProgress{remainingCounts: map[string]uint64{jobIndexFiles: 0, jobLocks: 0, jobLegalHolds: 0, jobVerification: 0}}
}

func (p *jobProgress) updateJob(name string, remainingCount uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.remainingCounts[name] = remainingCount
}

// CountRemainingManifests returns, by job, the manifests that it has yet to visit in its current pass.
func (s *Shard) CountRemainingManifests() map[string]uint64 {
	s.progress.mutex.Lock()
	defer s.progress.mutex.Unlock()
	return maps.Clone(s.progress.remainingCounts)
}
