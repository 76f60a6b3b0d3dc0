package multiraft

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessaly/registry/internal/nodepb"
)

// protocolVersion is the version of RaftService's messages.
const protocolVersion = 1

func (h *Host) newHeader(toStoreID uint64) *nodepb.RaftHeader {
	storeID, known := h.options.StoreID, h.GetKnownIncarnations().ByStoreID
	return &nodepb.RaftHeader{
		ProtocolVersion: protocolVersion, FromStoreId: storeID, ToStoreId: toStoreID, ProcessId: h.processID,
		Incarnation: known[storeID], KnownIncarnations: known, WasSuperseded: h.incarnations.wasSuperseded.Load(),
	}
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
	case raftpb.MsgVote, raftpb.MsgVoteResp:
		message.Context = encoded.Context
	case raftpb.MsgApp:
		message.Context = encoded.Context
		return message, decodeEntries(encoded, message)
	case raftpb.MsgAppResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp,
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
