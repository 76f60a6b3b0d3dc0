package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessaly/registry/internal/nodepb"
)

const (
	// maxBatchBytes ends a batch; its last message may exceed it.
	maxBatchBytes = 1 << 20
	// maxRetainedValues bounds the messages, and the entries, that a batchBuilder keeps for reuse.
	maxRetainedValues = 256
)

// batchBuilder builds one link's batches in memory that it reuses. Its zero value is ready.
type batchBuilder struct {
	batch    nodepb.RaftBatch
	messages valuePool[nodepb.RaftMessage]
	entries  valuePool[nodepb.RaftEntry]
	// latestMessages holds the batch's last message of each group.
	latestMessages map[uint32]*nodepb.RaftMessage
}

// addItems moves a prefix of items into the batch and returns the rest.
func (b *batchBuilder) addItems(items []outgoing) []outgoing {
	for size := 0; len(items) > 0 && size < maxBatchBytes; items = items[1:] {
		item := items[0]
		size += item.estimateSize()
		switch {
		case item.request != nil:
			b.batch.ConfirmationRequests = append(b.batch.ConfirmationRequests, item.request)
		case item.response != nil:
			b.batch.ConfirmationResponses = append(b.batch.ConfirmationResponses, item.response)
		case item.health != nil:
			b.batch.Health = item.health
		case item.precedesOffer:
			b.batch.PrecedesOffer = true
		default:
			if item.previousProposal != nil {
				item.message.Context = encodeDigest(item.log, item.previousProposal)
			}
			// After an error the entries were truncated or replaced, or the log has failed and stops the host.
			if entries, err := item.log.Load(item.message.GetEntries()); err == nil {
				b.addMessage(item.log.ID(), item.message, entries)
			}
		}
	}
	return items
}

// addMessage takes the message's entries separately, because they may have had to be loaded. It extends
// the group's previous append if message continues it, so that the follower steps and acknowledges once.
func (b *batchBuilder) addMessage(group uint32, message *raftpb.Message, entries []*raftpb.Entry) {
	encoded := b.latestMessages[group]
	if !continuesAppend(encoded, message) {
		encoded = b.messages.takeValue()
		encoded.Group, encoded.Type, encoded.Term = group, int32(message.GetType()), message.GetTerm()
		encoded.Index, encoded.LogTerm, encoded.Context = message.GetIndex(), message.GetLogTerm(), message.GetContext()
		encoded.Reject, encoded.RejectHint = message.GetReject(), message.GetRejectHint()
		if b.latestMessages == nil {
			b.latestMessages = map[uint32]*nodepb.RaftMessage{}
		}
		b.batch.Messages, b.latestMessages[group] = append(b.batch.Messages, encoded), encoded
	}
	encoded.Commit = message.GetCommit()
	for _, entry := range entries {
		encodedEntry := b.entries.takeValue()
		encodedEntry.Term, encodedEntry.Type, encodedEntry.Data = entry.GetTerm(), int32(entry.GetType()), entry.GetData()
		encoded.Entries = append(encoded.Entries, encodedEntry)
	}
}

func continuesAppend(previous *nodepb.RaftMessage, next *raftpb.Message) bool {
	return previous != nil && raftpb.MessageType(previous.Type) == raftpb.MsgApp && next.GetType() == raftpb.MsgApp &&
		previous.Term == next.GetTerm() && previous.Index+uint64(len(previous.Entries)) == next.GetIndex()
}

// reset empties the batch, and releases the data that it referred to.
func (b *batchBuilder) reset() {
	clear(b.batch.Messages)
	b.batch = nodepb.RaftBatch{Messages: b.batch.Messages[:0]}
	b.messages.reset()
	b.entries.reset()
	clear(b.latestMessages)
}

// valuePool hands out zero values that stay valid until reset.
type valuePool[Value any] struct {
	values    []*Value
	usedCount int
}

func (p *valuePool[Value]) takeValue() *Value {
	if p.usedCount == maxRetainedValues {
		return new(Value)
	}
	if p.usedCount == len(p.values) {
		p.values = append(p.values, new(Value))
	}
	p.usedCount++
	return p.values[p.usedCount-1]
}

func (p *valuePool[Value]) reset() {
	for _, value := range p.values[:p.usedCount] {
		*value = *new(Value)
	}
	p.usedCount = 0
}
