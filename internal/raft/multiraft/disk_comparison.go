package multiraft

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessaly/registry/internal/raft/raftlog"
)

// Raft takes two entries with one index and term to be equal. Disks that were rolled back unnoticed can elect a second leader
// of a term, whose entries differ. So a leader's first append has the digest of the proposal before it. A follower compares that,
// and the entries that it already has, before it acknowledges. A shard's proposal contains the hash of all earlier ones.

// maxEntriesWithoutData bounds the search for that proposal.
const maxEntriesWithoutData = 64

// entryDigest is the context of an append, as three little-endian integers.
type entryDigest struct{ Index, Term, Checksum uint64 }

func computeDigest(entry *raftpb.Entry) entryDigest {
	return entryDigest{entry.GetIndex(), entry.GetTerm(), xxhash.Sum64(entry.GetData())}
}

// encodeDigest may read the disk. It returns nil if there is no such entry any more.
func encodeDigest(log *raftlog.Group, proposal []*raftpb.Entry) []byte {
	loaded, err := log.Load(proposal)
	if err != nil || len(loaded) == 0 {
		return nil
	}
	encoded, _ := binary.Append(nil, binary.LittleEndian, computeDigest(loaded[0])) // The type has a fixed size.
	return encoded
}

// logComparer is guarded by the replica's mutex.
type logComparer struct {
	replica *Replica
	// hasAccepted holds the followers whose last response in this term accepted an append.
	hasAccepted map[uint64]bool
	isComparing bool
	// queuedAppends keeps the order of those that arrive during a comparison.
	queuedAppends []*raftpb.Message
	queuedBytes   int
}

// findPreviousProposal returns the last proposal before an append, unless the follower has accepted one.
func (c *logComparer) findPreviousProposal(message *raftpb.Message) []*raftpb.Entry {
	if c.hasAccepted[message.GetTo()] {
		return nil
	}
	log := c.replica.log
	lastIndex := min(message.GetIndex(), log.LastPosition().Index)
	for index := lastIndex; lastIndex-index < maxEntriesWithoutData; index-- {
		if entries, err := log.DeferredEntries(index, index+1, 0); err != nil || len(convertEntry(entries[0]).Data) > 0 {
			return entries
		}
	}
	return nil
}

// listComparableDigests returns the leader's digests of the entries that the log has too.
func (c *logComparer) listComparableDigests(message *raftpb.Message) (digests []entryDigest) {
	r := c.replica
	if message.GetTerm() < r.hardState.Term {
		return nil
	}
	if encoded := message.GetContext(); len(encoded) > 0 {
		digests = make([]entryDigest, 1)
		_, _ = binary.Decode(encoded, binary.LittleEndian, digests) // No log has the index that an error leaves.
	}
	for _, entry := range message.GetEntries() {
		if entry.GetIndex() > r.lastIndex {
			break
		}
		digests = append(digests, computeDigest(entry))
	}
	return slices.DeleteFunc(digests, func(digest entryDigest) bool {
		return digest.Index < r.log.FirstIndex() || !r.log.Contains(raftlog.Position{Index: digest.Index, Term: digest.Term})
	})
}

// receiveAppend steps a leader's append once the entries that the log already has are found equal.
func (c *logComparer) receiveAppend(message *raftpb.Message) {
	if c.replica.lacksSpaceForAppend(message) {
		return
	}
	if c.isComparing {
		if c.queuedBytes < maxInflightBytes { // The leader repeats a dropped append.
			c.queuedAppends, c.queuedBytes = append(c.queuedAppends, message), c.queuedBytes+outgoing{message: message}.estimateSize()
		}
	} else if digests := c.listComparableDigests(message); len(digests) == 0 {
		c.stepAppend(message)
	} else {
		c.isComparing = true
		c.replica.tasks.Go(func() { c.compareEntries(message, digests) })
	}
}

// compareEntries reads the disk, so it is called without the replica's mutex.
func (c *logComparer) compareEntries(message *raftpb.Message, digests []entryDigest) {
	r := c.replica
	different := slices.IndexFunc(digests, func(digest entryDigest) bool {
		// After an error the entry was truncated or replaced, or the log has failed and stops the host.
		own, err := r.log.ReadEntries(digest.Index, digest.Index+1, 0)
		return err == nil && own[0].GetTerm() == digest.Term && computeDigest(own[0]) != digest
	})
	defer r.host.Flush()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	queued := c.queuedAppends
	c.isComparing, c.queuedAppends, c.queuedBytes = false, nil, 0
	if different >= 0 && r.node != nil {
		r.markDiverged(fmt.Errorf("leader=%016x has other data at index=%d term=%d", message.GetFrom(), digests[different].Index, digests[different].Term))
	}
	if r.mayStep(message) {
		c.stepAppend(message)
	}
	for _, next := range queued {
		if r.mayStep(next) {
			c.receiveAppend(next)
		}
	}
	r.stageOutput()
}

// stepAppend handles the part of an append that precedes the commit index. Raft would ignore the whole message, and
// acknowledge the commit index although the leader may have other entries up to there, or none.
func (c *logComparer) stepAppend(message *raftpb.Message) {
	r := c.replica
	if message.GetIndex() < r.lastIndex {
		r.stageOutput()
	}
	if message.GetIndex() >= r.hardState.Commit || message.GetTerm() < r.hardState.Term {
		r.stepMessage(message)
		return
	}
	entries, committedCount := message.GetEntries(), r.hardState.Commit-message.GetIndex()
	if uint64(len(entries)) >= committedCount {
		message.Index, message.LogTerm, message.Entries = new(r.hardState.Commit), entries[committedCount-1].Term, entries[committedCount:]
		r.stepMessage(message)
		return
	}
	// The leader of the term that has committed a truncated entry knows that, unless the message is outdated.
	lastIndex := message.GetIndex() + uint64(len(entries))
	if lastIndex < r.log.FirstIndex() && r.applied.Term == message.GetTerm() {
		lastIndex = min(lastIndex, message.GetCommit())
	}
	response := &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: message.To, To: message.From, Term: message.Term, Index: &lastIndex}
	if len(entries) == 0 && len(message.GetContext()) == 0 {
		// Nothing was compared. Unless the message is outdated, the leader now sends entries.
		response.Index, response.Reject, response.RejectHint = message.Index, new(true), new(r.lastIndex)
	}
	// In a later term, the leader's heartbeat comes first.
	if message.GetTerm() == r.hardState.Term {
		r.writer.submitAppend(storageAppend{responses: []*raftpb.Message{response}})
	}
}
