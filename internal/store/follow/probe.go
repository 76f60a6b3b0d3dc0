package follow

import (
	"slices"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

// probeResponder answers the rounds of one stream.
type probeResponder struct {
	hub *Hub
	// shards and byNumber have every shard that the stream has probed.
	shards   []*probedShard
	byNumber map[uint32]*probedShard
	// sentIncarnations are those of the last response that had any.
	sentIncarnations *multiraft.KnownIncarnations
}

type probedShard struct {
	freshness.StandingProbe
	number uint32
	// logTail and voters are those of the last reply. A recovery can replace them without appending to the log.
	logTail *LogTail
	voters  []uint64
}

// NewProbeResponder returns a function that answers one gateway's requests, one at a time. The gateway must read the
// responses in that order. Each log is read after the request has arrived (rule 13).
func (h *Hub) NewProbeResponder() func(*nodepb.LogProbeRequest) *nodepb.LogProbeResponse {
	return (&probeResponder{hub: h, byNumber: make(map[uint32]*probedShard)}).answerRequest
}

func (r *probeResponder) answerRequest(request *nodepb.LogProbeRequest) *nodepb.LogProbeResponse {
	shards := r.replaceProbes(request.GetProbes())
	if request.GetRound() != 0 {
		shards = r.shards
	}
	// A gateway whose clocks were paused decides expiry by the time of the responses that it counts.
	isTimeKnown := r.hub.options.MajorityTime.IsKnown()
	response, byteCount := &nodepb.LogProbeResponse{Round: request.GetRound()}, 0
	for _, probed := range shards {
		if reply := r.answerProbe(probed, isTimeKnown && byteCount < maxResponseBytes); reply != nil {
			probe := probed.GetProbe()
			reply.Shard, reply.HolderId, reply.Number = probed.number, uint64(probe.Holder), probe.Number
			response.Replies, byteCount = append(response.Replies, reply), byteCount+len(reply.GetChanges())
		}
	}
	if known := r.hub.options.GetKnownIncarnations(); known != r.sentIncarnations {
		r.sentIncarnations, response.KnownIncarnations = known, known.ByStoreID
	}
	if isTimeKnown {
		response.WallTime = r.hub.options.MajorityTime.Read().Earliest
	}
	return response
}

func (r *probeResponder) replaceProbes(messages []*nodepb.LogProbe) (replaced []*probedShard) {
	for _, message := range messages {
		probed := r.byNumber[message.GetShard()]
		if probed == nil {
			probed = &probedShard{number: message.GetShard()}
			r.byNumber[probed.number], r.shards = probed, append(r.shards, probed)
		}
		probed.Replace(freshness.Probe{
			Holder: freshness.HolderID(message.GetHolderId()), Number: message.GetNumber(),
			Base: freshness.Position{Sequence: message.GetBaseSequence(), Hash: message.GetBaseHash()},
			Term: message.GetTerm(), Received: message.GetReceivedSequence(),
		})
		replaced = append(replaced, probed)
	}
	return replaced
}

// answerProbe returns nil if the shard's last reply still holds. It refuses unless mayAnswer is set.
func (r *probeResponder) answerProbe(probed *probedShard, mayAnswer bool) *nodepb.ProbeReply {
	if log, logTail := r.hub.options.ReadLog(probed.number); logTail != nil && mayAnswer {
		state := freshness.LogState{
			IsVouched: true, LastTerm: log.LastTerm, LastIndex: log.AppliedIndex + uint64(len(log.Entries)),
			ReleasedFloor: r.hub.ReadReleasedFloor(probed.number, log.LastTerm),
		}
		if probed.IsCurrent(state) && logTail == probed.logTail && slices.Equal(log.Configuration.Voters, probed.voters) {
			return nil
		}
		if reply := (&nodepb.ProbeReply{ReleasedFloor: state.ReleasedFloor}); logTail.AnswerProbe(probed.GetProbe(), log, reply) {
			probed.RecordReply(state, reply.GetLastSequence())
			probed.logTail, probed.voters = logTail, reply.GetVoters()
			return reply
		}
	}
	if probed.RecordRefusal() {
		return new(nodepb.ProbeReply)
	}
	return nil
}

// ReadReleasedFloor returns freshness.Leader.GetReleasedFloor if the store leads the shard in term, and otherwise zero. It does
// not wait for the publisher's lock.
func (h *Hub) ReadReleasedFloor(shard uint32, term uint64) uint64 {
	if publisher := h.findPublisher(shard); publisher != nil && publisher.term.Claim.Term == term {
		return publisher.releasedFloor.Load()
	}
	return 0
}
