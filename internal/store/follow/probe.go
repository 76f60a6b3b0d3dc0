package follow

import (
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

// probeResponder answers the probes of one stream.
type probeResponder struct {
	hub *Hub
	// reports has the end of each shard's last reply.
	reports map[uint32]reportEnd
	// sentIncarnations are those of the last response that had any.
	sentIncarnations *multiraft.KnownIncarnations
}

// reportEnd is the sequence through which the log of a term was reported to a holder that followed that term.
type reportEnd struct{ holderID, term, sequence uint64 }

// NewProbeResponder returns a function that answers one gateway's requests, one at a time. The gateway must read the
// responses in that order. Each log is read after the request has arrived (rule 13).
func (h *Hub) NewProbeResponder() func(*nodepb.LogProbeRequest) *nodepb.LogProbeResponse {
	return (&probeResponder{hub: h, reports: make(map[uint32]reportEnd)}).answerRequest
}

func (r *probeResponder) answerRequest(request *nodepb.LogProbeRequest) *nodepb.LogProbeResponse {
	probes, byteCount := request.GetProbes(), 0
	replies, response := make([]nodepb.ProbeReply, len(probes)), &nodepb.LogProbeResponse{Replies: make([]*nodepb.ProbeReply, 0, len(probes))}
	for index := 0; index < len(probes) && byteCount < maxResponseBytes; index++ {
		reply := &replies[index]
		r.answerProbe(probes[index], reply)
		response.Replies, byteCount = append(response.Replies, reply), byteCount+len(reply.GetChanges())
	}
	if known := r.hub.options.GetKnownIncarnations(); known != r.sentIncarnations {
		r.sentIncarnations, response.KnownIncarnations = known, known.ByStoreID
	}
	response.WallTime = r.hub.options.MajorityTime.Read().Earliest
	return response
}

// answerProbe omits what an earlier reply has reported, which the gateway reads first. Otherwise each reply would grow with
// the gateway's lag, and decoding it would add to that lag.
func (r *probeResponder) answerProbe(message *nodepb.LogProbe, reply *nodepb.ProbeReply) {
	shard := message.GetShard()
	reply.Shard, reply.HolderId, reply.Number = shard, message.GetHolderId(), message.GetNumber()
	probe := freshness.Probe{
		Base: freshness.Position{Sequence: message.GetBaseSequence(), Hash: message.GetBaseHash()}, Term: message.GetTerm(), Received: message.GetReceivedSequence(),
	}
	if end := r.reports[shard]; end.holderID == message.GetHolderId() && end.term == probe.Term {
		probe.Received = max(probe.Received, end.sequence)
	}
	log, logTail := r.hub.options.ReadLog(shard)
	// A gateway whose clocks were paused decides expiry by the time of the replies that it counts.
	if logTail == nil || !r.hub.options.MajorityTime.IsKnown() || !logTail.AnswerProbe(probe, log, reply) {
		reply.Voters, reply.Changes = nil, nil
		return
	}
	if reply.ReleasedFloor = r.hub.ReadReleasedFloor(shard, log.LastTerm); log.LastTerm == probe.Term {
		r.reports[shard] = reportEnd{message.GetHolderId(), probe.Term, reply.GetLastSequence()}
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
