package multiraft

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessaly/registry/internal/nodepb"
)

// protocolVersion is the version of RaftService's messages.
const protocolVersion = 1

func (h *Host) newHeader(toStoreID uint64) *nodepb.RaftHeader {
	return &nodepb.RaftHeader{ProtocolVersion: protocolVersion, FromStoreId: h.options.StoreID, ToStoreId: toStoreID}
}

// encodeMessage takes the message's entries separately, because they may have had to be loaded.
func encodeMessage(group uint32, message *raftpb.Message, entries []*raftpb.Entry) *nodepb.RaftMessage {
	encoded := &nodepb.RaftMessage{
		Group:      group,
		Type:       int32(message.GetType()),
		Term:       message.GetTerm(),
		LogTerm:    message.GetLogTerm(),
		Index:      message.GetIndex(),
		Commit:     message.GetCommit(),
		Reject:     message.GetReject(),
		RejectHint: message.GetRejectHint(),
		Context:    message.GetContext(),
		Entries:    make([]*nodepb.RaftEntry, len(entries)),
	}
	for i, entry := range entries {
		encoded.Entries[i] = &nodepb.RaftEntry{Term: entry.GetTerm(), Type: int32(entry.GetType()), Data: entry.GetData()}
	}
	return encoded
}

// mergeAppend extends previous with next if next continues it, so that the follower steps and
// acknowledges once. Both are messages of one group.
func mergeAppend(previous, next *nodepb.RaftMessage) bool {
	if previous == nil || raftpb.MessageType(next.Type) != raftpb.MsgApp || previous.Type != next.Type ||
		previous.Term != next.Term || previous.Index+uint64(len(previous.Entries)) != next.Index {
		return false
	}
	previous.Entries, previous.Commit = append(previous.Entries, next.Entries...), next.Commit
	return true
}

// decodeMessage accepts only what one host sends to another. The result shares encoded's memory.
func decodeMessage(header *nodepb.RaftHeader, encoded *nodepb.RaftMessage) (*raftpb.Message, error) {
	message := &raftpb.Message{
		Type: (*raftpb.MessageType)(&encoded.Type), From: &header.FromStoreId, To: &header.ToStoreId,
		Term: &encoded.Term, LogTerm: &encoded.LogTerm, Index: &encoded.Index, Commit: &encoded.Commit,
		Reject: &encoded.Reject, RejectHint: &encoded.RejectHint,
	}
	if encoded.Term == 0 {
		return nil, fmt.Errorf("group=%d term=0, expected at least 1", encoded.Group)
	}
	switch message.GetType() {
	case raftpb.MsgVote:
		message.Context = encoded.Context
	case raftpb.MsgApp:
		return message, decodeEntries(encoded, message)
	case raftpb.MsgAppResp, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp,
		raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgTimeoutNow:
	default:
		return nil, fmt.Errorf("group=%d message_type=%s is not sent between stores", encoded.Group, message.GetType())
	}
	return message, nil
}

func decodeEntries(encoded *nodepb.RaftMessage, message *raftpb.Message) error {
	message.Entries = make([]*raftpb.Entry, len(encoded.Entries))
	for i, entry := range encoded.Entries {
		index, entryType := encoded.Index+1+uint64(i), raftpb.EntryType(entry.Type)
		if entryType != raftpb.EntryNormal && entryType != raftpb.EntryConfChangeV2 || len(entry.Data) > MaxProposalSize {
			return fmt.Errorf("group=%d index=%d has entry_type=%s size=%d, expected a known type and at most %d bytes",
				encoded.Group, index, entryType, len(entry.Data), MaxProposalSize)
		}
		message.Entries[i] = &raftpb.Entry{Index: &index, Term: &entry.Term, Type: (*raftpb.EntryType)(&entry.Type), Data: entry.Data}
	}
	return nil
}
