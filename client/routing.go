package client

import (
	"math/rand/v2"
	"slices"
)

// routing is an immutable view of the gateways, replaced when membership or health changes.
type routing struct {
	gateways []*gateway
	// preferredGateways are those with the best rank. It is never empty.
	preferredGateways []*gateway
}

func buildRouting(gateways []*gateway) *routing {
	next := &routing{gateways: gateways}
	bestRank := 0
	for index, g := range gateways {
		switch rank := g.computeRank(); {
		case index == 0 || rank < bestRank:
			bestRank, next.preferredGateways = rank, []*gateway{g}
		case rank == bestRank:
			next.preferredGateways = append(next.preferredGateways, g)
		}
	}
	return next
}

// computeRank orders gateways by health and then by zone. Lower is better.
func (g *gateway) computeRank() int {
	rank := 2 * int(g.loadHealth())
	if !g.isLocal {
		rank++
	}
	return rank
}

// computeRetryRank lowers the health of a gateway by one level if its zone has one of triedGateways, since zones fail as a whole.
func (g *gateway) computeRetryRank(triedGateways uint64) int {
	if triedGateways != 0 && slices.ContainsFunc(g.client.routing.Load().gateways, func(other *gateway) bool {
		return triedGateways&other.bit != 0 && other.endpoint.Zone == g.endpoint.Zone
	}) {
		return g.computeRank() + 2
	}
	return g.computeRank()
}

// rankPenalty exceeds every result of computeRank and computeRetryRank.
const rankPenalty = 2 * (int(disconnected) + 2)

// isFinal reports whether no other gateway should be tried after failure. A certificate is rejected only once most gateways have
// done so, because one may have an outdated CA or a wrong clock. rejectingGateways collects their bits.
func (g *gateway) isFinal(failure *Error, rejectingGateways *uint64) bool {
	if !failure.isCertificateRejected {
		return !failure.isRetryable()
	}
	*rejectingGateways |= g.bit
	gateways, rejectingCount := g.client.routing.Load().gateways, 0
	for _, other := range gateways {
		if *rejectingGateways&other.bit != 0 {
			rejectingCount++
		}
	}
	return 2*rejectingCount > len(gateways)
}

// selectGateway returns a random one of the gateways for which computeRank is lowest.
func (r *routing) selectGateway(computeRank func(*gateway) int) *gateway {
	var best *gateway
	var bestRank, tieCount int
	for _, g := range r.gateways {
		switch rank := computeRank(g); {
		case best == nil || rank < bestRank:
			best, bestRank, tieCount = g, rank, 1
		case rank == bestRank:
			if tieCount++; rand.IntN(tieCount) == 0 {
				best = g
			}
		}
	}
	return best
}

// hasFailover reports whether there is more than one gateway.
func (c *Client) hasFailover() bool { return len(c.routing.Load().gateways) > 1 }

func (c *Client) setHealth(g *gateway, level health) {
	c.routingMutex.Lock()
	defer c.routingMutex.Unlock()
	if g.health.Swap(int32(level)) != int32(level) {
		c.routing.Store(buildRouting(c.routing.Load().gateways))
	}
}

// setEndpoints makes endpoints, which must not be empty, the client's gateways. Of several with one
// address the first counts. The checks of a removed gateway move to the others.
func (c *Client) setEndpoints(endpoints []Endpoint) error {
	c.routingMutex.Lock()
	defer c.routingMutex.Unlock()
	existing := make(map[Endpoint]*gateway)
	for _, g := range c.routing.Load().gateways {
		existing[g.endpoint] = g
	}
	return c.installGateways(endpoints, existing)
}

// installGateways routes to endpoints, starts a gateway for each that reusable lacks, and stops the gateways that
// are no longer used. The caller holds routingMutex.
func (c *Client) installGateways(endpoints []Endpoint, reusable map[Endpoint]*gateway) error {
	if c.lifetime.Err() != nil {
		return nil
	}
	var gateways []*gateway
	seenAddresses := make(map[string]bool)
	for _, endpoint := range endpoints {
		if seenAddresses[endpoint.Address] {
			continue
		}
		seenAddresses[endpoint.Address] = true
		g := reusable[endpoint]
		if g == nil {
			var err error
			if g, err = c.startGateway(endpoint, c.startedGatewayCount); err != nil {
				return err
			}
			c.startedGatewayCount++
		}
		gateways = append(gateways, g)
	}
	for _, g := range c.routing.Swap(buildRouting(gateways)).gateways {
		if !slices.Contains(gateways, g) {
			g.endLifetime()
		}
	}
	return nil
}
