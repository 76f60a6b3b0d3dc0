package follow

import (
	"bytes"
	"slices"
	"sync"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

const (
	// maxCommittedTailBytes holds about ten seconds of one shard's validity changes at the standard load.
	maxCommittedTailBytes = 512 << 10
	// A voter omits changes of over maxReplyBytes if the gateway's stream is going to deliver them, and otherwise refuses.
	maxReplyBytes = 64 << 10
	// A probe leaves the hash of a proposal above maxHashedBytes to its commit, because it would delay the event loop.
	maxHashedBytes = 32 << 10
)

// DecodeProposal returns the entries of a Raft entry that follows position, and the position after them.
type DecodeProposal func(position *logentry.Position, term uint64, data []byte) ([]*logentry.Entry, *logentry.Position, error)

// DecodeEntries is DecodeProposal that neither computes nor compares positions.
type DecodeEntries func(term uint64, data []byte) ([]*logentry.Entry, error)

// LogTail holds the validity changes at the end of one replica's log, on the leader and on followers. It answers
// probes, and lets a new leader stream without reading the log. It is safe for concurrent use.
type LogTail struct {
	decode        DecodeProposal
	decodeEntries DecodeEntries

	mutex sync.Mutex
	// committed has the entries through position, which is the state after the Raft entry at index. It starts no earlier
	// than the last change of the configuration.
	committed tail
	index     uint64
	position  *logentry.Position
	// decoded caches the consecutive Raft entries after index that a probe has read.
	decoded []decodedEntry
}

type decodedEntry struct {
	term uint64
	// position has only a sequence unless isHashed is set.
	position *logentry.Position
	isHashed bool
	changes  *chunk
}

// NewLogTail returns an empty tail, which needs a Reset.
func NewLogTail(decode DecodeProposal, decodeEntries DecodeEntries) *LogTail {
	return &LogTail{decode: decode, decodeEntries: decodeEntries}
}

// Reset discards everything before the state after the Raft entry at index. The replica calls it when it opens, installs a
// snapshot or applies a configuration (rule 14).
func (t *LogTail) Reset(index uint64, position *logentry.Position) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.committed, t.index, t.position, t.decoded = newTail(position, maxCommittedTailBytes), index, position, nil
}

// Commit adds the next Raft entry, after which the history is at position.
func (t *LogTail) Commit(index, term uint64, entries []*logentry.Entry, position *logentry.Position) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.decoded) > 0 && index == t.index+1 && t.decoded[0].term == term && t.decoded[0].position.GetSequence() == position.GetSequence() {
		t.decoded = slices.Delete(t.decoded, 0, 1)
	} else {
		t.decoded = nil
	}
	t.committed.append(entries, position.GetHash())
	t.index, t.position = index, position
}

// cloneCommitted returns the committed entries for a term that starts at position.
func (t *LogTail) cloneCommitted(position *logentry.Position) tail {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.position.GetSequence() != position.GetSequence() {
		return newTail(position, maxTailBytes)
	}
	return t.committed.clone(maxTailBytes)
}

// AnswerProbe fills reply from a reading of the Raft log that was taken after the probe arrived, and before this call. It
// returns false if the replica must refuse.
func (t *LogTail) AnswerProbe(probe freshness.Probe, log multiraft.UnappliedLog, reply *nodepb.ProbeReply) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if log.AppliedIndex > t.index || !t.decodeUncommitted(log.Entries[min(t.index-log.AppliedIndex, uint64(len(log.Entries))):], probe.Base.Sequence) {
		return false
	}
	base, start := probe.Base, probe.SelectStart(log.LastTerm)
	hash, hasBase := t.committed.findHash(base.Sequence)
	reply.LastSequence, reply.Changes = t.position.GetSequence(), t.committed.appendChanges(nil, start, maxReplyBytes)
	for _, entry := range t.decoded {
		if entry.changes.contains(base.Sequence) {
			hash, hasBase = entry.changes.getHash(base.Sequence), true
		}
		reply.LastSequence, reply.Changes = entry.position.GetSequence(), entry.changes.appendChanges(reply.Changes, start, maxReplyBytes)
	}
	if reply.AfterSequence = start; len(reply.Changes) > maxReplyBytes && log.LastTerm == probe.Term {
		reply.AfterSequence, reply.Changes = reply.GetLastSequence(), nil
	}
	reply.LastTerm, reply.Voters, reply.OutgoingVoters = log.LastTerm, log.Configuration.Voters, log.Configuration.OutgoingVoters
	// Rule 14: a log without the base may be another history, or have another configuration.
	return hasBase && (base.Hash == hash || base.Hash == 0) && len(reply.Changes) <= maxReplyBytes
}

// decodeUncommitted makes t.decoded describe exactly these entries, with their hashes at least through baseSequence. Two entries
// with one index and term are the same.
func (t *LogTail) decodeUncommitted(entries []multiraft.Entry, baseSequence uint64) bool {
	previous, count := decodedEntry{position: t.position, isHashed: true}, 0
	for ; count < min(len(entries), len(t.decoded)) && entries[count].Term == t.decoded[count].term; count++ {
		if !t.decoded[count].isHashed && previous.position.GetSequence() < baseSequence {
			break
		}
		previous = t.decoded[count]
	}
	t.decoded = t.decoded[:count]
	for _, entry := range entries[count:] {
		next := decodedEntry{term: entry.Term, position: previous.position, isHashed: previous.isHashed, changes: new(chunk)}
		if len(entry.Data) > 0 {
			next.isHashed = previous.isHashed && (len(entry.Data) <= maxHashedBytes || previous.position.GetSequence() < baseSequence)
			decode := t.decode
			if !next.isHashed {
				decode = t.decodeWithoutHashes
			}
			decoded, position, err := decode(previous.position, entry.Term, entry.Data)
			if err != nil {
				return false
			}
			next.position = position
			next.changes.append(decoded, position.GetHash())
		}
		t.decoded, previous = append(t.decoded, next), next
	}
	return true
}

// decodeWithoutHashes is a DecodeProposal whose position has no hash. It accepts a proposal that its commit will skip only if a
// faulty leader has broken the chain within its own term. Reporting its changes then only delays checks.
func (t *LogTail) decodeWithoutHashes(position *logentry.Position, term uint64, data []byte) ([]*logentry.Entry, *logentry.Position, error) {
	entries, err := t.decodeEntries(term, data)
	if err != nil {
		return nil, nil, err
	}
	sequence, hash := position.GetSequence(), position.GetHash()
	for _, entry := range entries {
		if sequence++; entry.GetSequence() != sequence || hash != nil && !bytes.Equal(entry.GetPreviousHash(), hash) {
			return nil, nil, logentry.ErrChainMismatch
		}
		hash = nil
	}
	return entries, &logentry.Position{Sequence: sequence}, nil
}
