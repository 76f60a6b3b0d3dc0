package gateway

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/gateway/index"
	"github.com/tessaly/registry/internal/nodepb"
)

// This file translates between a shard's freshness.Holder and the messages of the Follow streams.

// isSubscribedTo reports whether an update or grant from source is of the holder's term (rule 12). A store serves a subscription
// in its current term, but announces a new one before any of its messages. It requires s.mutex.
func (s *shard) isSubscribedTo(source *session) bool {
	leader := s.leader.Load()
	return leader != nil && leader.session == source && leader.isSubscribed
}

// receiveUpdate consumes a part of the validity stream.
func (s *shard) receiveUpdate(source *session, message *nodepb.ShardUpdate, messageTime clock.Interval) error {
	// The voters may have reported the changes. The others are decoded outside the lock.
	known := s.readKnownSequence()
	changes, err := decodeChanges(message.GetChanges(), known)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.holder == nil || !s.isSubscribedTo(source) {
		return nil
	}
	if s.holder.GetKnownSequence() < known {
		changes, err = decodeChanges(message.GetChanges(), 0)
	}
	if err != nil || message.GetSnapshotRequired() {
		s.isSnapshotTooOld.Store(s.holder.Base().Sequence == s.snapshotSequence)
		s.observed.isContradicted = message.GetDiverged()
		s.reloadLocked(message.GetDiverged())
		return err
	}
	s.observeTime(messageTime)
	s.observed.latestCommitTime = max(s.observed.latestCommitTime, message.GetCommitTime())
	received := s.holder.Received()
	s.holder.Receive(freshness.Update[*index.Change]{
		After: message.GetAfterSequence(), Through: message.GetThroughSequence(), Changes: changes,
		Released: freshness.Position{Sequence: message.GetReleasedSequence(), Hash: message.GetReleasedHash()},
	})
	if s.holder.Received() > received {
		if s.receivedHash = message.GetThroughHash(); source.needsAcknowledgements() {
			s.scheduleMessage()
		}
	}
	return nil
}

// decodeChanges decodes the entries of a nodepb.ValidityChanges that follow the sequence after. The result aliases encoded.
func decodeChanges(encoded []byte, after uint64) (decoded []freshness.SequencedChange[*index.Change], err error) {
	if encoded = skipChanges(encoded, after); len(encoded) == 0 {
		return nil, nil
	}
	var entries nodepb.ValidityChanges
	if err := entries.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, fmt.Errorf("decode validity changes: %w", err)
	}
	for _, entry := range entries.GetChanges() {
		changes := make([]index.Change, len(entry.GetMutations()))
		for position, mutation := range entry.GetMutations() {
			if err := changes[position].DecodeMutation(mutation); err != nil {
				return nil, fmt.Errorf("sequence=%d: %w", entry.GetSequence(), err)
			}
			decoded = append(decoded, freshness.SequencedChange[*index.Change]{Sequence: entry.GetSequence(), Change: &changes[position]})
		}
	}
	return decoded, nil
}

// skipChanges removes the leading entries through sequence. It stops at one that does not start with its sequence.
func skipChanges(encoded []byte, sequence uint64) []byte {
	const changesTag, sequenceTag = byte(1<<3 | protowire.BytesType), byte(1<<3 | protowire.VarintType)
	for len(encoded) > 0 && encoded[0] == changesTag {
		entry, size := protowire.ConsumeBytes(encoded[1:])
		if len(entry) == 0 || entry[0] != sequenceTag {
			break
		}
		if found, foundSize := protowire.ConsumeVarint(entry[1:]); foundSize < 0 || found > sequence {
			break
		}
		encoded = encoded[1+size:]
	}
	return encoded
}

// readKnownSequence returns freshness.Holder.GetKnownSequence, or zero.
func (s *shard) readKnownSequence() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.holder == nil {
		return 0
	}
	return s.holder.GetKnownSequence()
}

func (s *shard) receiveGrant(source *session, message *nodepb.Grant, messageTime clock.Interval) {
	s.updateHolder(func() {
		if !s.isSubscribedTo(source) {
			return
		}
		s.observeTime(messageTime)
		if duration := message.GetLeaseDuration(); duration > 0 {
			s.prober.leaseEndTime.Store(source.lastMessageTime.Load() + duration)
		}
		s.holder.ReceiveGrant(freshness.Grant{
			Holder: freshness.HolderID(message.GetHolderId()), Number: message.GetRequestNumber(),
			Sequence: message.GetSequence(), LeaseDuration: time.Duration(message.GetLeaseDuration()),
		}, message.GetLeaderTime())
	})
}

// receiveProbeReply treats a reply that it cannot decode as a refusal.
func (s *shard) receiveProbeReply(link *freshness.Link, message *nodepb.ProbeReply) {
	reply := freshness.ProbeReply[*index.Change]{
		Holder: freshness.HolderID(message.GetHolderId()), Number: message.GetNumber(),
		IsRefused: len(message.GetVoters()) == 0, Voters: message.GetVoters(), OutgoingVoters: message.GetOutgoingVoters(),
		LastTerm: message.GetLastTerm(), LastSequence: message.GetLastSequence(), After: message.GetAfterSequence(),
		ReleasedFloor: message.GetReleasedFloor(), Released: freshness.Position{Sequence: message.GetReleasedSequence(), Hash: message.GetReleasedHash()},
	}
	s.updateHolder(func() {
		// The stream or another voter has usually delivered the changes.
		var known uint64
		if reply.LastTerm == s.holder.Term() {
			known = s.holder.GetKnownSequence()
		}
		var err error
		reply.Changes, err = decodeChanges(message.GetChanges(), known)
		reply.IsRefused = reply.IsRefused || err != nil
		if !reply.IsRefused && (!slices.Equal(s.voters, reply.Voters) || !slices.Equal(s.outgoingVoters, reply.OutgoingVoters)) {
			s.voters, s.outgoingVoters = reply.Voters, reply.OutgoingVoters
			s.replaceProbe(s.holder)
		}
		base := s.holder.Base()
		if s.holder.ReceiveProbeReply(link, reply); s.holder.Base() != base {
			s.observed.latestCommitTime = max(s.observed.latestCommitTime, message.GetReleasedCommitTime())
		}
	})
}

// createProbe returns nil if no snapshot is loaded. It appends the stores that it knows as voters to storeIDs.
func (s *shard) createProbe(storeIDs *[]uint64) (message *nodepb.LogProbe) {
	s.updateHolder(func() {
		*storeIDs = append(append(*storeIDs, s.voters...), s.outgoingVoters...)
		if leader := s.leader.Load(); leader != nil {
			*storeIDs = append(*storeIDs, leader.session.storeID)
		}
		probe := s.holder.CreateProbe()
		message = &nodepb.LogProbe{
			Shard: s.number, HolderId: uint64(probe.Holder), Number: probe.Number,
			BaseSequence: probe.Base.Sequence, BaseHash: probe.Base.Hash, Term: probe.Term, ReceivedSequence: probe.Received,
		}
	})
	return message
}

// appendMessages adds what the shard has to tell its leader, if that is the target session's store. It
// returns true if it held back a grant request because mayRequest is false.
func (s *shard) appendMessages(message *nodepb.FollowRequest, target *session, now freshness.Instant, mayRequest, leaseRequested bool) (isHeldBack bool) {
	s.updateHolder(func() {
		leader, holderID := s.leader.Load(), uint64(s.holder.ID())
		switch {
		case leader == nil || leader.session != target:
			return
		case leader.isSubscribed:
			if received := s.holder.Received(); received > leader.acknowledged && target.needsAcknowledgements() {
				message.Acknowledgements = append(message.Acknowledgements,
					&nodepb.Acknowledgement{Shard: s.number, HolderId: holderID, ReceivedSequence: received})
			}
		case !s.holder.Subscribe(leader.term):
			return
		default:
			base := s.holder.Base()
			message.Subscriptions = append(message.Subscriptions, &nodepb.Subscription{
				Shard: s.number, HolderId: holderID, ReceivedSequence: base.Sequence, ReceivedHash: base.Hash, AcceptsUncommitted: true,
			})
			s.receivedHash, mayRequest = base.Hash, true
		}
		leader.isSubscribed, leader.acknowledged = true, s.holder.Received()
		if isHeldBack = s.holder.NeedsRequest(); isHeldBack && mayRequest {
			request := s.holder.CreateRequest(now, leaseRequested)
			message.GrantRequests = append(message.GrantRequests, &nodepb.GrantRequest{
				Shard: s.number, HolderId: holderID, RequestNumber: request.Number, LeaseRequested: request.LeaseRequested, WitnessTerm: request.LocalStoreTerm,
				IsDeferrable: request.IsDeferrable,
			})
			isHeldBack = false
		}
	})
	return isHeldBack
}

// scheduleMessage makes the leader's session call appendMessages soon.
func (s *shard) scheduleMessage() {
	if leader := s.leader.Load(); leader != nil {
		leader.session.schedule(s)
	}
}
