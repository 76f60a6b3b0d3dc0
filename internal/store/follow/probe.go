package follow

import (
	"github.com/tessaly/registry/internal/freshness"
	"github.com/tessaly/registry/internal/nodepb"
)

// maxQueuedReplies bounds the probe replies that wait for a slow gateway. It repeats a dropped probe.
const maxQueuedReplies = 1024

// reportEnd is the sequence through which a stream has reported the log of a term to a holder that followed that term.
type reportEnd struct{ holderID, term, sequence uint64 }

// answerProbes reads each log after the probes have arrived (rule 13).
func (s *stream) answerProbes(probes []*nodepb.LogProbe) {
	replies := make([]nodepb.ProbeReply, len(probes))
	for index, probe := range probes {
		s.answerProbe(probe, &replies[index])
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := 0; index < len(replies) && len(s.probeReplies) < maxQueuedReplies && s.replyBytes < maxResponseBytes; index++ {
		reply := &replies[index]
		s.probeReplies, s.replyBytes = append(s.probeReplies, reply), s.replyBytes+len(reply.GetChanges())
		if len(reply.GetVoters()) > 0 && reply.GetLastTerm() == probes[index].GetTerm() {
			s.reports[reply.GetShard()] = reportEnd{reply.GetHolderId(), reply.GetLastTerm(), reply.GetLastSequence()}
		}
	}
	s.scheduleResponse()
}

// answerProbe omits what an earlier reply has reported, which the gateway reads first. Otherwise each reply would grow with
// the gateway's lag, and decoding it would add to that lag.
func (s *stream) answerProbe(message *nodepb.LogProbe, reply *nodepb.ProbeReply) {
	shard := message.GetShard()
	reply.Shard, reply.HolderId, reply.Number = shard, message.GetHolderId(), message.GetNumber()
	probe := freshness.Probe{
		Base: freshness.Position{Sequence: message.GetBaseSequence(), Hash: message.GetBaseHash()}, Term: message.GetTerm(), Received: message.GetReceivedSequence(),
	}
	if end := s.reports[shard]; end.holderID == message.GetHolderId() && end.term == probe.Term {
		probe.Received = max(probe.Received, end.sequence)
	}
	if log, logTail := s.hub.options.ReadLog(shard); logTail != nil && logTail.AnswerProbe(probe, log, reply) {
		reply.ReleasedFloor = s.hub.ReadReleasedFloor(shard, log.LastTerm)
	} else {
		reply.Voters, reply.Changes = nil, nil
	}
}

// ReadReleasedFloor returns freshness.Leader.GetReleasedFloor if the store leads the shard in term, and otherwise zero. It does
// not wait for the publisher's lock.
func (h *Hub) ReadReleasedFloor(shard uint32, term uint64) uint64 {
	if publisher := h.findPublisher(shard); publisher != nil && publisher.term.Claim.Term == term {
		return publisher.releasedFloor.Load()
	}
	return 0
}
