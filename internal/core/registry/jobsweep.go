package registry

import (
	"time"

	"github.com/tessaly/registry/internal/core/logentry"
)

const (
	// ClosedJobRetention is how long the status and report of a finished or cancelled restore job stay readable.
	ClosedJobRetention = 30 * 24 * time.Hour
	// jobScanInterval is the commit time between two passes over a shard's job rows.
	jobScanInterval = time.Hour
)

// jobScan is a leader's progress through the restore job rows. It is not replicated, because a pass is short and a
// new leader can start another.
type jobScan struct {
	dueTime int64
	cursor  []byte
}

// removeClosedJobs deletes the rows of the jobs that closed over ClosedJobRetention ago. The vault's approval of a
// job names its fence sequences, so it cannot authorize a later job that reuses the ID.
func (s *sweepStep) removeClosedJobs(scan *jobScan) {
	if s.CommitTime < scan.dueTime {
		return
	}
	rows := s.collectRows(logentry.SingletonKey(logentry.KindRestoreJob), scan.cursor, logentry.SingletonKey(logentry.KindRestoreJob+1), MaxSweepRecords)
	for _, row := range rows {
		// The scanned value may predate an entry that is not applied yet.
		job := new(logentry.RestoreJobRow)
		if s.getRow(row.GetKey(), job) && !IsRestoreJobOpen(job) && !job.GetBlocking() && job.GetCloseTime() < s.CommitTime-int64(ClosedJobRetention) {
			s.deleteRow(row.GetKey())
		}
		scan.cursor = computeSuccessor(row.GetKey())
	}
	if len(rows) == MaxSweepRecords {
		s.hasMore = true
	} else {
		*scan = jobScan{dueTime: s.CommitTime + int64(jobScanInterval)}
	}
}
