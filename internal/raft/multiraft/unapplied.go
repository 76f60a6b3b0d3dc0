package multiraft

import (
	"github.com/tessaly/registry/internal/base/spin"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"
)

// maxTrackedBytes bounds the entries that a replica keeps for ReadUnappliedLog.
const maxTrackedBytes = 2 << 20

// UnappliedLog is the end of a replica's log, durable or not. It contains everything that the replica has acknowledged,
// other than what a later leader has replaced.
type UnappliedLog struct {
	// Entries follows the applied entry, which has AppliedIndex and AppliedTerm. Entry.Configuration is not set.
	Entries                   []Entry
	AppliedIndex, AppliedTerm uint64
	LastTerm                  uint64
	// Configuration is the applied one, and no entry of Entries changes it.
	Configuration Configuration
}

// unappliedEntries mirrors the end of Raft's log in memory.
type unappliedEntries struct {
	// entries is consecutive, and ends at the replica's last index. Its elements are never overwritten.
	entries   []Entry
	byteCount int
	// changeIndex is the last entry that may be a change of the configuration.
	changeIndex uint64
}

// append adds entries, which replace any from their first index on.
func (u *unappliedEntries) append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	firstIndex := entries[0].GetIndex()
	for len(u.entries) > 0 && u.entries[len(u.entries)-1].Index >= firstIndex {
		u.byteCount -= len(u.entries[len(u.entries)-1].Data)
		u.entries = slices.Clip(u.entries[:len(u.entries)-1])
	}
	u.changeIndex = min(u.changeIndex, firstIndex-1)
	for _, entry := range entries {
		converted := convertEntry(entry)
		if entry.GetType() != raftpb.EntryNormal {
			u.changeIndex = converted.Index
		}
		u.entries, u.byteCount = append(u.entries, converted), u.byteCount+len(converted.Data)
	}
	u.discardThrough(0)
}

// discardThrough drops the entries through index, and further ones beyond maxTrackedBytes.
func (u *unappliedEntries) discardThrough(index uint64) {
	for len(u.entries) > 0 && (u.entries[0].Index <= index || u.byteCount > maxTrackedBytes) {
		u.entries, u.byteCount = u.entries[1:], u.byteCount-len(u.entries[0].Data)
	}
	if len(u.entries) == 0 {
		u.entries = nil
	}
}

// countingMutex counts each Lock, before the critical section can change or acknowledge anything. So no change is left uncounted.
type countingMutex struct {
	uncounted spin.Mutex3
	// count is nil until CountChanges.
	count *atomic.Uint64
}

func (m *countingMutex) Lock() {
	if m.uncounted.Lock(); m.count != nil {
		m.count.Add(1)
	}
}

func (m *countingMutex) Unlock() { m.uncounted.Unlock() }

// CountChanges makes the replica increase count before anything that may change the result of ReadUnappliedLog. A result holds
// while count has the value that was read before that call.
func (r *Replica) CountChanges(count *atomic.Uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.mutex.count = count
}

// ReadUnappliedLog returns false if the replica cannot vouch for its log: it is unverified, may have lost entries that it
// once acknowledged, has unapplied entries that are not in memory, or has not applied a change of the configuration. It
// does no I/O.
func (r *Replica) ReadUnappliedLog() (UnappliedLog, bool) {
	r.mutex.uncounted.Lock()
	defer r.mutex.uncounted.Unlock()
	u, applied := &r.unapplied, r.applied
	if r.node == nil || applied.Index+uint64(len(u.entries)) != r.lastIndex || u.changeIndex > applied.Index || r.log.LastPosition().IsOlderThan(r.getVoteFloor()) {
		return UnappliedLog{}, false
	}
	log := UnappliedLog{Entries: u.entries, AppliedIndex: applied.Index, AppliedTerm: applied.Term, LastTerm: applied.Term, Configuration: applied.Configuration}
	if count := len(u.entries); count > 0 {
		log.LastTerm = u.entries[count-1].Term
	}
	return log, true
}
