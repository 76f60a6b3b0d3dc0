package history

import (
	"maps"
	"sync"
)

// The names of the background jobs that visit a shard's manifests.
const (
	JobIndexFiles   = "index_files"
	JobLocks        = "locks"
	JobLegalHolds   = "legal_holds"
	JobVerification = "verification"
)

// Job is one shard's background job.
type Job struct {
	Shard uint32
	Name  string
}

// jobProgress is safe for concurrent use, and its zero value is ready to use.
type jobProgress struct {
	mutex           sync.Mutex
	remainingCounts map[Job]uint64
}

func (p *jobProgress) updateJob(shard uint32, name string, remainingCount uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.remainingCounts == nil {
		p.remainingCounts = map[Job]uint64{}
	}
	p.remainingCounts[Job{shard, name}] = remainingCount
}

func (p *jobProgress) finishJob(shard uint32, name string) { p.updateJob(shard, name, 0) }

// CountRemainingManifests returns the manifests that each job has yet to visit in its current pass.
func (a *Archive) CountRemainingManifests() map[Job]uint64 {
	a.progress.mutex.Lock()
	defer a.progress.mutex.Unlock()
	return maps.Clone(a.progress.remainingCounts)
}
