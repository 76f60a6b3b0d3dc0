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
	// roundTimeoutFactor election timeouts end a round. A late confirmation is as valid as a prompt one, and a
	// leader can outlast a round trip of several election timeouts.
	roundTimeoutFactor = 10
)

// Claim states that this store leads Group in Term.
type Claim struct {
	Group uint32
	Term  uint64
	// GatewayStoreID, if not zero, is a store whose ReadConfirmableTerm returned between 1 and Term. If it forms
	// a quorum with this store, the claim is decided at once. The outcome then holds for the earlier of that
	// reading and the ConfirmLeadership call. It does not count toward a larger quorum, because the claim lacks what it knew
	// of the other members' incarnations.
	GatewayStoreID uint64
	// GatewayStoreIncarnation is the gateway store's incarnation, and LeaderIncarnation the highest one of this store that the
	// gateway store knew after that reading. The gateway store does not count if either process has been superseded.
	GatewayStoreIncarnation, LeaderIncarnation uint64
	// IsComparison means that the outcome will prove no gateway current, so that replicas in their cold-start wait may confirm.
	IsComparison bool
	// IsDeferrable lets a busy store's request, and then the response, wait up to deferralTimeout for another message.
	IsDeferrable bool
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
// peer covers all groups, and rounds do not wait for each other.
//
// Unless ConfirmLeadership returns an error, report is called until each claim has been reported
// exactly once; a group without a quorum does not delay the others. report may be called before
// ConfirmLeadership returns, concurrently, and on goroutines that handle heartbeats, so it must not
// block. Neither claims nor report's argument is retained.
func (h *Host) ConfirmLeadership(claims []Claim, report func([]Confirmation)) error {
	outcomes, err := h.confirmer.startRound(claims, report)
	if len(outcomes) < len(claims) {
		h.Flush()
	}
	if len(outcomes) > 0 {
		report(outcomes)
	}
	return err
}

// ReadConfirmableTerm returns the store's term in group, or zero if it has no verified replica. A term is
// published before the vote that could elect its leader leaves, so a quorum of readings that are at most
// a given term excludes any later leader.
func (h *Host) ReadConfirmableTerm(group uint32) uint64 {
	if r := h.Replica(group); r != nil {
		if view := r.view.Load(); view != nil {
			return max(view.Term, bootstrapPosition.Term)
		}
	}
	return 0
}

func (h *Host) answerConfirmation(request *nodepb.ConfirmationRequest) (*nodepb.ConfirmationResponse, error) {
	if len(request.Terms) != len(request.Groups) {
		return nil, fmt.Errorf("confirmation request has term_count=%d, expected %d", len(request.Terms), len(request.Groups))
	}
	response := &nodepb.ConfirmationResponse{Round: request.Round, Confirmed: make([]bool, len(request.Groups))}
	for i, group := range request.Groups {
		term := h.ConfirmTerm(group)
		response.Confirmed[i] = term != 0 && term <= request.Terms[i] &&
			(!h.options.IsInColdStartWait(group) || slices.Contains(request.ComparisonIndexes, uint32(i)))
	}
	return response, nil
}

// voterMask is a subset of termView.voters, which has at most 2 * MaxMemberCount elements.
type voterMask uint64

type pendingClaim struct {
	Confirmation
	isReported bool
	// view is the replica's state when the round started.
	view                  *termView
	confirmers, rejecters voterMask
}

// getVoterBit returns zero for a store that is no voter.
func (p *pendingClaim) getVoterBit(storeID uint64) voterMask {
	if index := slices.Index(p.view.voters, storeID); index >= 0 {
		return 1 << index
	}
	return 0
}

func (p *pendingClaim) HasQuorum(mask voterMask) bool {
	return p.view.configuration.HasQuorum(func(storeID uint64) bool { return mask&p.getVoterBit(storeID) != 0 })
}

// confirmationRound holds the claims of one call that need a peer's answer.
type confirmationRound struct {
	deadline        time.Time
	report          func([]Confirmation)
	claims          []pendingClaim
	unreportedCount int
	// checkedIncarnations are those of the last discardSupersededConfirmations.
	checkedIncarnations *KnownIncarnations
}

// confirmer runs the rounds on the goroutines of its callers. It calls no callback under its mutex.
type confirmer struct {
	host *Host

	mutex        sync.Mutex
	pendingCount int
	// Round numbers start at random, so that a response meant for an earlier process matches no round.
	nextNumber uint64
	rounds     map[uint64]*confirmationRound
}

func newConfirmer(h *Host) *confirmer {
	return &confirmer{host: h, nextNumber: rand.Uint64(), rounds: map[uint64]*confirmationRound{}}
}

// startRound returns the outcomes that need no round, and stages the requests for the other claims.
func (c *confirmer) startRound(claims []Claim, report func([]Confirmation)) ([]Confirmation, error) {
	h := c.host
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if h.ctx.Err() != nil {
		return nil, ErrStopped
	}
	if c.pendingCount+len(claims) > MaxPendingClaims {
		return nil, ErrOverloaded
	}
	var outcomes []Confirmation
	var undecided []pendingClaim
	for i, claim := range claims {
		h.ConfirmTerm(claim.Group)
		pending := pendingClaim{Confirmation: Confirmation{Claim: claim, Index: i}, view: c.findLeaderView(claim)}
		if pending.view != nil {
			pending.confirmers = pending.getVoterBit(h.options.StoreID)
			if withGatewayStore := pending.confirmers | pending.getVoterBit(claim.GatewayStoreID); pending.HasQuorum(withGatewayStore) &&
				!h.incarnations.isSuperseded(claim.GatewayStoreID, claim.GatewayStoreIncarnation) && claim.LeaderIncarnation <= h.incarnations.getOwn() {
				pending.confirmers = withGatewayStore
			}
		}
		if c.decideClaim(&pending, false) {
			outcomes = append(slices.Grow(outcomes, len(claims)-i), pending.Confirmation)
		} else {
			undecided = append(slices.Grow(undecided, len(claims)-i), pending)
		}
	}
	if len(undecided) > 0 {
		c.rounds[c.nextNumber] = &confirmationRound{
			deadline: time.Now().Add(roundTimeoutFactor * h.options.ElectionTimeout),
			report:   report, claims: undecided, unreportedCount: len(undecided), checkedIncarnations: h.GetKnownIncarnations(),
		}
		c.stageRequests(c.nextNumber, undecided)
		c.nextNumber++
		c.pendingCount += len(undecided)
		h.metrics.confirmationRounds.Inc()
	}
	return outcomes, nil
}

// stageRequests asks each peer about the claims in whose groups it votes, in the order of claims.
func (c *confirmer) stageRequests(number uint64, claims []pendingClaim) {
	requests := map[uint64]*nodepb.ConfirmationRequest{}
	isDeferrable := c.host.output.expectsFrame() && !slices.ContainsFunc(claims, func(claim pendingClaim) bool { return !claim.IsDeferrable })
	for i := range claims {
		for _, storeID := range claims[i].view.voters {
			if storeID == c.host.options.StoreID {
				continue
			}
			request := requests[storeID]
			if request == nil {
				request = &nodepb.ConfirmationRequest{
					Round: number, IsDeferrable: isDeferrable, Groups: make([]uint32, 0, len(claims)-i), Terms: make([]uint64, 0, len(claims)-i),
				}
				requests[storeID] = request
			}
			if claims[i].IsComparison {
				request.ComparisonIndexes = append(request.ComparisonIndexes, uint32(len(request.Groups)))
			}
			request.Groups, request.Terms = append(request.Groups, claims[i].Group), append(request.Terms, claims[i].Term)
		}
	}
	for storeID, request := range requests {
		c.host.getPeer(storeID).controlLink.enqueue(outgoing{request: request, isDeferrable: isDeferrable})
	}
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

func (c *confirmer) receiveResponse(storeID, incarnation uint64, response *nodepb.ConfirmationResponse) {
	var outcomes []Confirmation
	c.mutex.Lock()
	round := c.rounds[response.Round]
	if round != nil {
		round.discardSupersededConfirmations(c.host.GetKnownIncarnations())
		if !round.checkedIncarnations.supersedes(storeID, incarnation) && round.countAnswers(storeID, response.Confirmed) {
			outcomes = c.takeOutcomes(response.Round, round, false)
		}
	}
	c.mutex.Unlock()
	if len(outcomes) > 0 {
		round.report(outcomes)
	}
}

// countAnswers ignores, and returns false for, answers whose number is not that of the peer's request.
func (r *confirmationRound) countAnswers(storeID uint64, answers []bool) bool {
	expectedCount := 0
	for i := range r.claims {
		if r.claims[i].getVoterBit(storeID) != 0 {
			expectedCount++
		}
	}
	if len(answers) != expectedCount {
		return false
	}
	for i := range r.claims {
		claim := &r.claims[i]
		bit := claim.getVoterBit(storeID)
		if bit == 0 {
			continue
		}
		if answers[0] {
			claim.confirmers |= bit
		} else {
			claim.rejecters |= bit
		}
		answers = answers[1:]
	}
	return true
}

func (c *confirmer) runExpiry() {
	c.host.repeatTask(c.host.options.ElectionTimeout/2, nil, func() { c.expireRounds(false) })
}

// expireRounds reports the claims whose term has ended or whose deadline has passed, or all of them.
func (c *confirmer) expireRounds(isStopping bool) {
	now, outcomesByRound := time.Now(), map[*confirmationRound][]Confirmation{}
	c.mutex.Lock()
	for number, round := range c.rounds {
		if outcomes := c.takeOutcomes(number, round, isStopping || now.After(round.deadline)); len(outcomes) > 0 {
			outcomesByRound[round] = outcomes
		}
	}
	c.mutex.Unlock()
	for round, outcomes := range outcomesByRound {
		round.report(outcomes)
	}
}

// decideClaim sets claim.Confirmed, and reports whether that outcome is final.
func (c *confirmer) decideClaim(claim *pendingClaim, isExpired bool) bool {
	isLeading := claim.view != nil && c.findLeaderView(claim.Claim) != nil
	if claim.Confirmed = isLeading && claim.HasQuorum(claim.confirmers); claim.Confirmed {
		return true
	}
	if isLeading && !isExpired && claim.HasQuorum(^claim.rejecters) {
		return false
	}
	c.host.metrics.unconfirmedClaims.Inc()
	return true
}

// takeOutcomes returns the newly decided claims, which the caller must report. It requires c.mutex.
func (c *confirmer) takeOutcomes(number uint64, round *confirmationRound, isExpired bool) []Confirmation {
	var outcomes []Confirmation
	for i := range round.claims {
		if claim := &round.claims[i]; !claim.isReported && c.decideClaim(claim, isExpired) {
			claim.isReported = true
			outcomes = append(slices.Grow(outcomes, len(round.claims)-i), claim.Confirmation)
		}
	}
	c.pendingCount -= len(outcomes)
	if round.unreportedCount -= len(outcomes); round.unreportedCount == 0 {
		delete(c.rounds, number)
	}
	return outcomes
}
