package registry

import (
	"bytes"

	"github.com/tessaly/registry/internal/core/logentry"
)

// maxInspectedDeletions bounds the deletions that one step inspects while a restore is open.
const maxInspectedDeletions = 4096

// fencedScan is the position of removeUnneededAccounts. It passes over deletions that must stay, so it starts again at its end.
type fencedScan struct{ deletionKey, tokenKey []byte }

// removeUnneededAccounts is the early sweep while a restore is open. It removes the deleted accounts that no job can bring back.
func (s *sweepStep) removeUnneededAccounts(scan *fencedScan) {
	jobs := map[*logentry.RestoreFence]*logentry.RestoreJobRow{}
	for _, fence := range s.getFences() {
		jobs[fence] = new(logentry.RestoreJobRow)
		s.getRow(logentry.NameKey(logentry.KindRestoreJob, fence.GetJobId()), jobs[fence])
	}
	start, end := logentry.SingletonKey(logentry.KindDeletedAccount), logentry.SingletonKey(logentry.KindDeletedAccount+1)
	if bytes.Compare(scan.deletionKey, s.cursor.GetDeletedAccountKey()) < 0 {
		*scan = fencedScan{deletionKey: s.cursor.GetDeletedAccountKey()}
	}
	rows, budget := s.collectRows(start, scan.deletionKey, end, maxInspectedDeletions), s.recordLimit
	for _, row := range rows {
		if !bytes.Equal(row.GetKey(), scan.deletionKey) {
			*scan = fencedScan{deletionKey: row.GetKey()}
		}
		key := s.parseKey(row.GetKey())
		name := string(key.Name)
		if job := jobs[s.findFence(name)]; job != nil && name >= job.GetCursorAccount() && key.DeleteTime > job.GetSpecification().GetTargetTime().AsTime().UnixNano() {
			continue
		}
		// Scan may still see a deletion that an unapplied step has completed.
		if _, isPending := s.getValue(row.GetKey()); !isPending {
			continue
		}
		if !s.isSweepObsolete(key) {
			if budget -= s.removeAccountTokens(name, key.UID, &scan.tokenKey, budget); budget == 0 {
				s.hasMore = true
				return
			}
			s.removeAccountRows(name, key.UID)
		}
		s.deleteRow(row.GetKey())
		if bytes.Equal(row.GetKey(), s.cursor.GetDeletedAccountKey()) {
			s.cursor.TokenKey = nil
		}
		if budget--; budget == 0 {
			s.hasMore = true
			return
		}
	}
	if len(rows) < maxInspectedDeletions {
		*scan = fencedScan{}
	} else {
		s.hasMore = true
	}
}
