// Package follow is the store's side of ShardService.Follow. It streams the validity changes of the
// shards that the store leads to every gateway, drives one freshness.Leader per shard with the
// gateways' acknowledgements and grant requests, and answers their probes. It never waits for the state database.
//
// Lock order: Hub.mutex or stream.sendMutex, then stream.mutex or Publisher.mutex, then dispatcher.mutex.
// LogTail.mutex, probations.mutex and grantQueue.mutex are leaves.
package follow

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/transport"
)

// Options configures a Hub. Every field but Multiplexer is required.
type Options struct {
	Lease        freshness.LeaderConfig
	Clock        *clock.Clock
	MajorityTime *clock.Majority
	Logger       *slog.Logger
	Multiplexer  *transport.Multiplexer
	// ConfirmLeadership has the contract of multiraft.Host.ConfirmLeadership.
	ConfirmLeadership func(claims []multiraft.Claim, report func([]multiraft.Confirmation)) error
	// ReadLog returns a reading of the shard's Raft log and its LogTail, or nil if the store cannot vouch for that log.
	ReadLog func(shard uint32) (multiraft.UnappliedLog, *LogTail)
	// ChangeCounts increases for a shard before a result of ReadLog, other than nil, can change. The hub adds its own changes.
	ChangeCounts *ChangeCounts
	// ReadConditionVersion covers the changes of ReadLog that ChangeCounts omits. There is none while it stays the same, and is not zero.
	ReadConditionVersion func() uint64
	// IsInColdStartWait reports whether the shard's leader must send no grant (rule 18).
	IsInColdStartWait func(shard uint32) bool
	// GetKnownIncarnations is the method of multiraft.Host.
	GetKnownIncarnations func() *multiraft.KnownIncarnations
}

// Hub connects a store's publishers with its gateways' streams. It is safe for concurrent use.
type Hub struct {
	options    Options
	dispatcher dispatcher
	probations probations
	grants     grantQueue
	// fanOutInterval is updated at each ping.
	fanOutInterval atomic.Int64

	// publishers is indexed by shard, and changes only under mutex.
	publishers [token.MaxShardCount]atomic.Pointer[Publisher]

	mutex        sync.Mutex
	streams      map[*stream]struct{}
	nextPingTime time.Duration
}

// NewHub returns a hub that leads no shard.
func NewHub(options Options) *Hub {
	return &Hub{
		options: options, dispatcher: dispatcher{multiplexer: options.Multiplexer}, probations: probations{gateways: make(map[string]*gatewayRecord)},
		streams: make(map[*stream]struct{}),
	}
}

// ListGatewaysOnProbation returns the names of the nodes whose gateway gets no lease from this store.
func (h *Hub) ListGatewaysOnProbation() []string {
	return h.probations.listNames(h.options.Clock.Monotonic())
}

// NewPublisher starts a term. The shard's previous Publisher must have been stopped.
func (h *Hub) NewPublisher(term Term) *Publisher {
	publisher := &Publisher{
		hub:             h,
		term:            term,
		leader:          freshness.NewLeader(h.options.Lease, h.options.Clock.Monotonic(), term.ConfirmationTime, term.Inherited.GetSequence(), term.Roster),
		committed:       term.Inherited.GetSequence(),
		tail:            term.LogTail.cloneCommitted(term.Inherited),
		subscriptions:   make(map[*subscription]struct{}),
		releaseDeadline: freshness.Never,
	}
	publisher.releaseTimer = time.AfterFunc(freshness.Never, publisher.handleReleaseDeadline)
	publisher.handleReleaseDeadline()
	return publisher
}

// Announce tells the gateways about the term, and lets them subscribe.
func (p *Publisher) Announce() {
	p.hub.mutex.Lock()
	defer p.hub.mutex.Unlock()
	p.hub.publishers[p.term.Shard].Store(p)
	p.hub.options.ChangeCounts[p.term.Shard].Add(1)
	p.hub.queueLeadership(p.term, true)
}

func (h *Hub) removePublisher(publisher *Publisher) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.publishers[publisher.term.Shard].Store(nil)
	h.options.ChangeCounts[publisher.term.Shard].Add(1)
	h.queueLeadership(publisher.term, false)
}

func (h *Hub) queueLeadership(term Term, isLeading bool) {
	leadership := &nodepb.Leadership{Shard: term.Shard, Term: term.Claim.Term, Leading: isLeading}
	for stream := range h.streams {
		stream.queueLeadership(leadership)
	}
}

func (h *Hub) findPublisher(shard uint32) *Publisher {
	if shard >= token.MaxShardCount {
		return nil
	}
	return h.publishers[shard].Load()
}

func (h *Hub) addStream(stream *stream) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.streams[stream] = struct{}{}
	for shard := range uint32(len(h.publishers)) {
		if publisher := h.findPublisher(shard); publisher != nil {
			stream.queueLeadership(&nodepb.Leadership{Shard: shard, Term: publisher.term.Claim.Term, Leading: true})
		}
	}
}

func (h *Hub) removeStream(stream *stream) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.streams, stream)
}

// CountStreams returns the number of connected gateways.
func (h *Hub) CountStreams() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.streams)
}
