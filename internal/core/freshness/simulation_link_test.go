package freshness_test

import (
	"time"

	"github.com/tessaly/registry/internal/core/freshness"
)

// simulatedLink is both ends of one ordered stream of rounds. A loss ends it, as it would end a TCP connection.
type simulatedLink struct {
	gateway *simulatedGateway
	voterID uint64
	link    *freshness.Link
	// unsent is the probe for the next round. No round is sent before hasProbe.
	unsent   *freshness.Probe
	hasProbe bool
	isBroken bool
	// Messages arrive in order, so none arrives before these times.
	requestTime, responseTime time.Duration
	// responses have arrived, and wait for the end of the gateway's pause.
	responses []*freshness.ProbeReply[change]

	// standing belongs to the voter.
	standing freshness.StandingProbe
}

// reopenLinks replaces some of the broken links.
func (g *simulatedGateway) reopenLinks() {
	for _, voterID := range voterIDs {
		if previous := g.links[voterID]; previous == nil || previous.isBroken && g.simulator.random.IntN(2) == 0 {
			g.links[voterID] = &simulatedLink{gateway: g, voterID: voterID, link: g.linkSet.Open(voterID)}
			g.isProbeOutdated = true
		}
	}
}

// delayProbe sometimes lets rounds repeat the probe of an earlier holder or subscription. No answer may depend on when it is replaced.
func (g *simulatedGateway) delayProbe() {
	if w := g.simulator; w.hasFaults() && w.random.IntN(2) == 0 {
		g.probeTime = w.now + w.drawDuration(time.Second)
	}
}

// requestRound sends a round soon, which later requests share.
func (g *simulatedGateway) requestRound() {
	if w := g.simulator; !g.isRoundScheduled {
		g.isRoundScheduled = true
		w.schedule(time.Microsecond+w.drawDuration(200*time.Microsecond), func() { g.execute(g.sendRound) })
	}
}

func (g *simulatedGateway) sendRound() {
	w, now := g.simulator, g.readClocks()
	if g.isRoundScheduled = false; w.now >= g.probeTime && (g.isProbeOutdated || g.holder.NeedsProbe()) {
		probe := g.holder.CreateProbe()
		for _, target := range g.links {
			target.unsent, target.hasProbe = &probe, true
		}
		g.isProbeOutdated = false
	}
	// A stall that all responses share lets the gateway's state change while they are under way.
	stall := g.drawLinkDelay()
	for _, target := range g.links {
		// A cut leaves the gateway with at most the lagging voter.
		isReachable := w.now >= g.isolatedUntil || int(target.voterID) == w.laggingVoter
		if isReachable && target.hasProbe && !target.isBroken && target.link.StartRound(now.Monotonic) {
			target.sendRound(stall)
		}
	}
}

// drawLinkDelay is rarely long, because a long delay holds up every later message of the link.
func (g *simulatedGateway) drawLinkDelay() time.Duration {
	w := g.simulator
	if w.random.IntN(32) == 0 {
		return w.drawDelay()
	}
	return w.drawDuration(2 * time.Millisecond)
}

func (l *simulatedLink) sendRound(stall time.Duration) {
	w, probe := l.gateway.simulator, l.unsent
	l.unsent = nil
	if w.hasFaults() && w.random.Float64() < w.lossRate/4 {
		l.isBroken = true
		return
	}
	l.requestTime = max(l.requestTime, w.now+l.gateway.drawLinkDelay())
	w.schedule(l.requestTime-w.now, func() {
		if probe != nil {
			l.standing.Replace(*probe)
		}
		reply := w.answerProbe(l.voterID, &l.standing)
		l.responseTime = max(l.responseTime, w.now+stall+l.gateway.drawLinkDelay())
		w.schedule(l.responseTime-w.now, func() {
			l.responses = append(l.responses, reply)
			l.gateway.execute(l.receiveOldestResponse)
		})
	})
}

// receiveOldestResponse lets checks run before the reply is delivered, as those of other goroutines do.
func (l *simulatedLink) receiveOldestResponse() {
	g, reply := l.gateway, l.responses[0]
	if l.responses = l.responses[1:]; g.links[l.voterID] != l {
		return
	}
	l.link.ReceiveResponse(nil, func() bool {
		if reply != nil {
			g.holder.ObserveRound()
			g.holder.ReceiveProbeReply(l.link, *reply)
		}
		return true
	})
	g.holder.ObserveRound()
	g.sendRequests()
}
