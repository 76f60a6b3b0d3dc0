package follow

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

// ChangeCounts has a counter for each shard. They are adjacent, so a round compares eight shards per cache line, and
// reads the state of only those that may have changed (rule 19). See journal/single-barrier.md.
type ChangeCounts [token.MaxShardCount]atomic.Uint64

// unknownCount differs from every change count. A refusal has it, because nothing is counted when one ends.
const unknownCount = math.MaxUint64

// probeResponder answers the rounds of one stream.
type probeResponder struct {
	hub *Hub
	// shards has every shard that the stream has probed, and positions the index of each in it.
	shards    []countedShard
	positions map[uint32]int
	// conditionVersion is that of the last round.
	conditionVersion uint64
	// sentIncarnations are those of the last response that had any.
	sentIncarnations *multiraft.KnownIncarnations
}

type countedShard struct {
	number uint32
	// changeCount was read before the state that the last reply describes.
	changeCount uint64
	probed      *probedShard
}

type probedShard struct {
	freshness.StandingProbe
	// logTail and voters are those of the last reply. A recovery can replace them without appending to the log.
	logTail *LogTail
	voters  []uint64
}

// NewProbeResponder returns a function that answers one gateway's requests, one at a time. The gateway must read the
// responses in that order. Each log is read after the request has arrived (rule 13).
func (h *Hub) NewProbeResponder() func(*nodepb.LogProbeRequest) *nodepb.LogProbeResponse {
	return (&probeResponder{hub: h, positions: make(map[uint32]int)}).answerRequest
}

func (r *probeResponder) answerRequest(request *nodepb.LogProbeRequest) *nodepb.LogProbeResponse {
	options, response := &r.hub.options, &responseBuilder{LogProbeResponse: nodepb.LogProbeResponse{Round: request.GetRound()}}
	// A gateway whose clocks were paused decides expiry by the time of the responses that it counts.
	response.isTimeKnown = options.MajorityTime.IsKnown()
	for _, message := range request.GetProbes() {
		r.replaceProbe(message)
	}
	r.appendChangedReplies(response)
	if known := options.GetKnownIncarnations(); known != r.sentIncarnations {
		r.sentIncarnations, response.KnownIncarnations = known, known.ByStoreID
	}
	if response.isTimeKnown {
		response.WallTime = options.MajorityTime.Read().Earliest
	}
	return &response.LogProbeResponse
}

// responseBuilder is a response whose replies have byteCount bytes of changes so far.
type responseBuilder struct {
	nodepb.LogProbeResponse
	isTimeKnown bool
	byteCount   int
}

// replaceProbe ignores a shard that no cluster has.
func (r *probeResponder) replaceProbe(message *nodepb.LogProbe) {
	number := message.GetShard()
	if number >= token.MaxShardCount {
		return
	}
	position, isKnown := r.positions[number]
	if !isKnown {
		position = len(r.shards)
		r.positions[number], r.shards = position, append(r.shards, countedShard{number: number, probed: new(probedShard)})
	}
	replaced := &r.shards[position]
	replaced.changeCount = unknownCount
	replaced.probed.Replace(freshness.Probe{
		Holder: freshness.HolderID(message.GetHolderId()), Number: message.GetNumber(),
		Base: freshness.Position{Sequence: message.GetBaseSequence(), Hash: message.GetBaseHash()},
		Term: message.GetTerm(), Received: message.GetReceivedSequence(),
	})
}

func (r *probeResponder) appendChangedReplies(response *responseBuilder) {
	version, counts := r.hub.options.ReadConditionVersion(), r.hub.options.ChangeCounts
	readsAll := !response.isTimeKnown || version == 0 || version != r.conditionVersion
	r.conditionVersion = version
	for position := range r.shards {
		if shard := &r.shards[position]; readsAll || shard.changeCount != counts[shard.number].Load() {
			r.appendReply(response, shard)
		}
	}
}

// appendReply appends nothing if the shard's last reply still holds.
func (r *probeResponder) appendReply(response *responseBuilder, shard *countedShard) {
	shard.changeCount = r.hub.options.ChangeCounts[shard.number].Load()
	if reply := r.answerProbe(shard.number, shard.probed, response.isTimeKnown && response.byteCount < maxResponseBytes); reply != nil {
		probe := shard.probed.GetProbe()
		reply.Shard, reply.HolderId, reply.Number = shard.number, uint64(probe.Holder), probe.Number
		response.Replies, response.byteCount = append(response.Replies, reply), response.byteCount+len(reply.GetChanges())
	}
	if shard.probed.IsRefused() {
		shard.changeCount = unknownCount
	}
}

// answerProbe returns nil if the shard's last reply still holds. It refuses unless mayAnswer is set.
func (r *probeResponder) answerProbe(number uint32, probed *probedShard, mayAnswer bool) *nodepb.ProbeReply {
	if log, logTail := r.hub.options.ReadLog(number); logTail != nil && mayAnswer {
		state := freshness.LogState{
			IsVouched: true, LastTerm: log.LastTerm, LastIndex: log.AppliedIndex + uint64(len(log.Entries)),
		}
		var released releasedEntry
		if publisher := r.hub.findTermPublisher(number, log.LastTerm); publisher != nil {
			released = *cmp.Or(publisher.releasedEntry.Load(), &releasedEntry{})
			state.Released, state.ReleasedFloor = released.sequence, publisher.releasedFloor.Load()
		}
		if probed.IsCurrent(state) && logTail == probed.logTail && slices.Equal(log.Configuration.Voters, probed.voters) {
			return nil
		}
		reply := &nodepb.ProbeReply{
			ReleasedFloor: state.ReleasedFloor, ReleasedSequence: released.sequence, ReleasedHash: released.hash, ReleasedCommitTime: released.commitTime,
		}
		if logTail.AnswerProbe(probed.GetProbe(), log, reply) {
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
	if publisher := h.findTermPublisher(shard, term); publisher != nil {
		return publisher.releasedFloor.Load()
	}
	return 0
}

// findTermPublisher returns nil unless the store leads the shard in term.
func (h *Hub) findTermPublisher(shard uint32, term uint64) *Publisher {
	if publisher := h.findPublisher(shard); publisher != nil && publisher.term.Claim.Term == term {
		return publisher
	}
	return nil
}
