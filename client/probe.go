package client

import (
	"math/rand/v2"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/token"
)

const (
	probeTimeout = time.Second
	// The interval between probes is a probeIntervalDivisor-th of the time since the first, so the checks return at
	// once after a brief stall, and only after a while to a gateway that has failed for long.
	probeIntervalDivisor = 4
	maxProbeInterval     = 250 * time.Millisecond
	// A slow answer to a probe costs a hedge. The next probe waits for that budget, for at most unbudgetedProbeDelay.
	unbudgetedProbeDelay = 2 * time.Second
	// requiredProbeCount is the number of consecutive prompt answers that make a gateway usable again.
	requiredProbeCount = 3
)

// runProber probes the gateway after each signal, until its lifetime ends.
func (g *gateway) runProber() {
	for waitForSignal(g.lifetime, g.probeSignal) {
		if g.loadHealth() == healthy {
			startTime := g.client.readElapsed()
			if isAnswered, _ := g.sendProbe(); isAnswered {
				// A standby has too few samples for a moving estimate.
				g.checkLatency.lowerTo(g.client.readElapsed() - startTime)
				continue
			}
			g.markUnhealthy(degraded)
		}
		g.probeUntilHealthy()
	}
}

func (g *gateway) probeUntilHealthy() {
	startTime := time.Now()
	for responsiveCount := 0; g.loadHealth() != healthy; {
		if !wakeup.Sleep(g.lifetime, min(max(time.Since(startTime)/probeIntervalDivisor, time.Millisecond), maxProbeInterval)) {
			return
		}
		isAnswered, isResponsive := g.sendProbe()
		if responsiveCount++; !isResponsive {
			responsiveCount = 0
		}
		switch {
		case responsiveCount >= requiredProbeCount && g.fetchPreference() != preferenceOther:
			g.client.setHealth(g, healthy)
		case responsiveCount >= requiredProbeCount:
			g.client.setHealth(g, discouraged)
		case isAnswered && g.loadHealth() == disconnected:
			g.client.setHealth(g, degraded)
		case !isResponsive:
			g.markUnhealthy(degraded)
		}
		if isAnswered && !isResponsive {
			g.waitForProbeBudget()
		}
	}
}

func (g *gateway) waitForProbeBudget() {
	for endTime := g.client.readElapsed() + unbudgetedProbeDelay; !g.client.hedgeBudget.takeLateHedge(0); {
		if g.client.readElapsed() >= endTime || !wakeup.Sleep(g.lifetime, scanInterval) {
			return
		}
	}
}

// sendProbe checks a random token that was never issued, because a gateway can call it invalid only with the same
// proof of freshness that a real check needs. A rejection of the caller counts as a prompt answer, except in the handshake.
func (g *gateway) sendProbe() (isAnswered, isResponsive bool) {
	secret, _ := token.Generate(token.Slot(rand.Uint32()), token.ExpiryAt(time.Now().Add(DefaultTTL)))
	startTime, errs := g.client.readElapsed(), make(chan error, 1)
	g.checkStreams.streams[0].enqueue(&pendingCheck{
		token: secret, deadline: startTime + probeTimeout, isProbe: true,
		handler: CheckHandlerFunc(func(_ CheckResult, err error) { errs <- err }),
	}, startTime)
	if err := <-errs; err != nil {
		failure := convertError(err)
		isRejected := !failure.isRetryable() && !failure.isCertificateRejected
		return isRejected, isRejected
	}
	return true, g.client.readElapsed()-startTime < g.loadHedgeDelay()
}
