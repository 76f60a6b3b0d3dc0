package multiraft

import (
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessaly/registry/internal/raft/raftlog"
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

// publishingMutex publishes the replica's log at each Unlock, so that no change is left out and no reader needs the lock.
type publishingMutex struct {
	mutex   sync.Mutex
	replica *Replica
}

func (m *publishingMutex) Lock() { m.mutex.Lock() }

func (m *publishingMutex) Unlock() {
	m.replica.publishLog()
	m.mutex.Unlock()
}

// logPublication has what ReadUnappliedLog needs.
type logPublication struct {
	// current is nil while the replica cannot vouch for its log.
	current atomic.Pointer[publishedLog]
	// The replica's mutex guards the remaining fields. changeCount is nil until CountChanges.
	changeCount *atomic.Uint64
	version     logVersion
}

// logVersion identifies a publishedLog. The zero value is that of none.
type logVersion struct {
	isComplete              bool
	applied, last, required raftlog.Position
}

type publishedLog struct {
	UnappliedLog
	// required is the position that the log must reach, or zero if the applied entry has.
	required raftlog.Position
}

// publishLog requires r.mutex. It must precede the acknowledgement of an entry.
func (r *Replica) publishLog() {
	u, applied, version := &r.unapplied, &r.applied, logVersion{}
	if r.node != nil && applied.Index+uint64(len(u.entries)) == r.lastIndex && u.changeIndex <= applied.Index {
		position := raftlog.Position{Index: applied.Index, Term: applied.Term}
		version = logVersion{isComplete: true, applied: position, last: position, required: r.getRequiredPosition()}
		if count := len(u.entries); count > 0 {
			version.last = raftlog.Position{Index: r.lastIndex, Term: u.entries[count-1].Term}
		}
	}
	publication := &r.logPublication
	if version == publication.version {
		return
	}
	var next *publishedLog
	if publication.version = version; version.isComplete {
		next = &publishedLog{UnappliedLog: UnappliedLog{
			Entries: u.entries, AppliedIndex: applied.Index, AppliedTerm: applied.Term, LastTerm: version.last.Term, Configuration: applied.Configuration,
		}}
		if version.applied.IsOlderThan(version.required) {
			next.required = version.required
		}
	}
	if publication.current.Store(next); publication.changeCount != nil {
		publication.changeCount.Add(1)
	}
}

// CountChanges makes the replica increase count after each change of a result of ReadUnappliedLog other than false, and before it
// acknowledges that change. A result holds while count has the value that was read before that call.
func (r *Replica) CountChanges(count *atomic.Uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.logPublication.changeCount = count
	count.Add(1)
}

// ReadUnappliedLog returns false if the replica cannot vouch for its log: it is unverified, may have lost entries that it
// once acknowledged, has unapplied entries that are not in memory, or has not applied a change of the configuration. It
// does no I/O, and does not take the replica's lock.
func (r *Replica) ReadUnappliedLog() (UnappliedLog, bool) {
	published := r.logPublication.current.Load()
	if published == nil || published.required != (raftlog.Position{}) && r.log.LastPosition().IsOlderThan(published.required) {
		return UnappliedLog{}, false
	}
	return published.UnappliedLog, true
}
