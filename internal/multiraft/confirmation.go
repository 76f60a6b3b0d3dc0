package multiraft

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/nodepb"
)

const (
	// MaxPendingClaims bounds the claims that await their outcome.
	MaxPendingClaims = 1 << 16
	// maxQueuedResponses bounds the responses that wait while a report callback runs.
	maxQueuedResponses = 1 << 16
	// roundTimeoutFactor election timeouts end a round. A late confirmation is as valid as a prompt one, and a
	// leader can outlast a round trip of several election timeouts.
	roundTimeoutFactor = 10
)

// Claim states that this store leads Group in Term.
type Claim struct {
	Group uint32
	Term  uint64
}

// Confirmation is the outcome of one Claim.
type Confirmation struct {
	Claim
	// Index is the claim's index in the call.
	Index int
	// Confirmed means that no later term had a leader when the call started. Otherwise the store does
	// not lead that term, or no quorum answered within ten election timeouts.
	Confirmed bool
}

// ConfirmLeadership checks claims with a quorum round that starts after the call. One message per
// peer covers all groups, concurrent calls share a round, and rounds do not wait for each other.
//
// Unless ConfirmLeadership returns an error, report is called until each claim has been reported
// exactly once; a group without a quorum does not delay the others. All calls' callbacks run on one
// goroutine, so report must return quickly. Neither claims nor report's argument is retained.
func (h *Host) ConfirmLeadership(claims []Claim, report func([]Confirmation)) error {
	c := h.confirmer
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if h.ctx.Err() != nil {
		return ErrStopped
	}
	if c.pendingCount+len(claims) > MaxPendingClaims {
		return ErrOverloaded
	}
	c.pendingCount += len(claims)
	c.queuedClaims = slices.Grow(c.queuedClaims, len(claims))
	for i, claim := range claims {
		c.queuedClaims = append(c.queuedClaims, pendingClaim{Confirmation: Confirmation{Claim: claim, Index: i}, report: &report})
	}
	sendSignal(c.signal)
	return nil
}

// answerConfirmation reads only the published terms. A term is published before the vote that could
// elect its leader leaves, so a quorum of confirmations excludes any later leader.
func (h *Host) answerConfirmation(request *nodepb.ConfirmationRequest) (*nodepb.ConfirmationResponse, error) {
	if len(request.Terms) != len(request.Groups) {
		return nil, fmt.Errorf("confirmation request has term_count=%d, expected %d", len(request.Terms), len(request.Groups))
	}
	response := &nodepb.ConfirmationResponse{Round: request.Round, Confirmed: make([]bool, len(request.Groups))}
	replicas := h.getReplicaMap()
	for i, group := range request.Groups {
		if r := replicas[group]; r != nil {
			view := r.view.Load()
			response.Confirmed[i] = view != nil && view.Term <= request.Terms[i]
		}
	}
	return response, nil
}

// voterMask is a subset of termView.voters, which has at most 2 * MaxMemberCount elements.
type voterMask uint64

type pendingClaim struct {
	Confirmation
	// report identifies the call. It is nil once the claim has been reported.
	report *func([]Confirmation)
	// view is the replica's state when the round started.
	view                  *termView
	confirmers, rejecters voterMask
}

func (p *pendingClaim) getVoterBit(storeID uint64) voterMask {
	return 1 << slices.Index(p.view.voters, storeID)
}

func (p *pendingClaim) HasQuorum(mask voterMask) bool {
	return p.view.configuration.HasQuorum(func(storeID uint64) bool { return mask&p.getVoterBit(storeID) != 0 })
}

type confirmationRound struct {
	deadline        time.Time
	claims          []pendingClaim
	unreportedCount int
	// claimsByPeer lists the claims in each peer's request.
	claimsByPeer map[uint64][]*pendingClaim
}

type peerResponse struct {
	storeID  uint64
	response *nodepb.ConfirmationResponse
}

// confirmer runs the rounds. It has its own goroutine so that callbacks cannot delay heartbeats.
type confirmer struct {
	host   *Host
	signal chan struct{}

	mutex           sync.Mutex
	queuedClaims    []pendingClaim
	queuedResponses []peerResponse
	pendingCount    int

	// The remaining fields belong to run. Round numbers start at random, so that a response meant for
	// an earlier process matches no round.
	nextNumber uint64
	rounds     map[uint64]*confirmationRound
	outcomes   []Confirmation
}

func newConfirmer(h *Host) *confirmer {
	return &confirmer{host: h, signal: make(chan struct{}, 1), nextNumber: rand.Uint64(), rounds: map[uint64]*confirmationRound{}}
}

func (c *confirmer) receiveResponse(storeID uint64, response *nodepb.ConfirmationResponse) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.queuedResponses) < maxQueuedResponses {
		c.queuedResponses = append(c.queuedResponses, peerResponse{storeID, response})
		sendSignal(c.signal)
	}
}

func (c *confirmer) run() {
	var nextExpiry time.Time
	c.host.repeatTask(c.host.tickInterval, c.signal, func() {
		c.processQueues()
		if now := time.Now(); now.After(nextExpiry) {
			nextExpiry = now.Add(c.host.tickInterval / 2)
			for number, round := range c.rounds {
				c.reportOutcomes(number, round, now.After(round.deadline))
			}
		}
	})
}

// failClaims reports the remaining claims once the host has stopped and run has returned.
func (c *confirmer) failClaims() {
	c.processQueues()
	for number, round := range c.rounds {
		c.reportOutcomes(number, round, true)
	}
}

func (c *confirmer) processQueues() {
	c.mutex.Lock()
	claims, responses := c.queuedClaims, c.queuedResponses
	c.queuedClaims, c.queuedResponses = nil, nil
	c.mutex.Unlock()
	if len(claims) > 0 {
		c.startRound(claims)
	}
	for _, response := range responses {
		c.countResponse(response.storeID, response.response)
	}
}

func (c *confirmer) startRound(claims []pendingClaim) {
	h, number := c.host, c.nextNumber
	c.nextNumber++
	round := &confirmationRound{
		deadline: time.Now().Add(roundTimeoutFactor * h.options.ElectionTimeout), claims: claims,
		unreportedCount: len(claims), claimsByPeer: map[uint64][]*pendingClaim{},
	}
	c.rounds[number] = round
	for i := range claims {
		claim := &claims[i]
		if claim.view = c.findLeaderView(claim.Claim); claim.view == nil {
			continue
		}
		for _, storeID := range claim.view.voters {
			if storeID == h.options.StoreID {
				claim.confirmers = claim.getVoterBit(storeID)
			} else {
				round.claimsByPeer[storeID] = append(round.claimsByPeer[storeID], claim)
			}
		}
	}
	for storeID, peerClaims := range round.claimsByPeer {
		request := &nodepb.ConfirmationRequest{Round: number, Groups: make([]uint32, len(peerClaims)), Terms: make([]uint64, len(peerClaims))}
		for i, claim := range peerClaims {
			request.Groups[i], request.Terms[i] = claim.Group, claim.Term
		}
		h.getPeer(storeID).controlLink.enqueue(outgoing{request: request})
	}
	h.metrics.confirmationRounds.Inc()
	c.reportOutcomes(number, round, false)
}

// findLeaderView returns nil unless the store currently leads the claimed term.
func (c *confirmer) findLeaderView(claim Claim) *termView {
	if r := c.host.Replica(claim.Group); r != nil {
		if view := r.view.Load(); view != nil && view.IsLeader && view.Term == claim.Term {
			return view
		}
	}
	return nil
}

func (c *confirmer) countResponse(storeID uint64, response *nodepb.ConfirmationResponse) {
	round := c.rounds[response.Round]
	if round == nil || len(response.Confirmed) != len(round.claimsByPeer[storeID]) {
		return
	}
	for i, claim := range round.claimsByPeer[storeID] {
		if response.Confirmed[i] {
			claim.confirmers |= claim.getVoterBit(storeID)
		} else {
			claim.rejecters |= claim.getVoterBit(storeID)
		}
	}
	c.reportOutcomes(response.Round, round, false)
}

// decideClaim sets claim.Confirmed, and reports whether that outcome is final.
func (c *confirmer) decideClaim(claim *pendingClaim) bool {
	if claim.view == nil || c.findLeaderView(claim.Claim) == nil {
		return true
	}
	claim.Confirmed = claim.HasQuorum(claim.confirmers)
	return claim.Confirmed || !claim.HasQuorum(^claim.rejecters)
}

// reportOutcomes reports the decided claims, or all if the round has expired, with one callback for
// each call. A call's claims are adjacent.
func (c *confirmer) reportOutcomes(number uint64, round *confirmationRound, isExpired bool) {
	var report *func([]Confirmation)
	for i := range round.claims {
		claim := &round.claims[i]
		if claim.report == nil || !c.decideClaim(claim) && !isExpired {
			continue
		}
		if claim.report != report {
			c.flushOutcomes(report)
		}
		if !claim.Confirmed {
			c.host.metrics.unconfirmedClaims.Inc()
		}
		c.outcomes = append(c.outcomes, claim.Confirmation)
		report, claim.report = claim.report, nil
		round.unreportedCount--
	}
	c.flushOutcomes(report)
	if round.unreportedCount == 0 {
		delete(c.rounds, number)
	}
}

func (c *confirmer) flushOutcomes(report *func([]Confirmation)) {
	if len(c.outcomes) == 0 {
		return
	}
	c.mutex.Lock()
	c.pendingCount -= len(c.outcomes)
	c.mutex.Unlock()
	(*report)(c.outcomes)
	c.outcomes = c.outcomes[:0]
}
