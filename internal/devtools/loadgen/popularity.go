package loadgen

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/tessaly/registry/internal/devtools/dataset"
)

const (
	zipfExponent = 0.99
	// hotSetPeriod is how long a rank stays at one position.
	hotSetPeriod = 30 * time.Second
)

// zipf samples ranks 1 to n with probability proportional to rank^-zipfExponent, by rejection-inversion
// (Hörmann and Derflinger, 1996). The standard library's generator needs an exponent above 1.
type zipf struct {
	rankCount               float64
	lowerBound, upperBound  float64
	immediateAcceptDistance float64
}

func newZipf(rankCount int) zipf {
	return zipf{
		rankCount:               float64(rankCount),
		lowerBound:              integrateDensity(1.5) - 1,
		upperBound:              integrateDensity(float64(rankCount) + 0.5),
		immediateAcceptDistance: 2 - invertIntegral(integrateDensity(2.5)-math.Pow(2, -zipfExponent)),
	}
}

func integrateDensity(x float64) float64 {
	return math.Expm1((1-zipfExponent)*math.Log(x)) / (1 - zipfExponent)
}

func invertIntegral(area float64) float64 {
	return math.Exp(math.Log1p(area*(1-zipfExponent)) / (1 - zipfExponent))
}

func (z zipf) sampleRank(random *rand.Rand) uint64 {
	for {
		area := z.lowerBound + random.Float64()*(z.upperBound-z.lowerBound)
		x := invertIntegral(area)
		rank := min(max(math.Round(x), 1), z.rankCount)
		if rank-x <= z.immediateAcceptDistance || area >= integrateDensity(rank+0.5)-math.Pow(rank, -zipfExponent) {
			return uint64(rank)
		}
	}
}

// popularity maps Zipf ranks to positions. Each rank moves to a new pseudorandom position once per
// hotSetPeriod, at its own phase, so the hot set changes continuously.
type popularity struct {
	ranks         zipf
	positionCount uint64
	seed          uint64
}

func newPopularity(positionCount int, seed uint64) popularity {
	return popularity{ranks: newZipf(positionCount), positionCount: uint64(positionCount), seed: seed}
}

func (p popularity) samplePosition(random *rand.Rand, now time.Duration) int {
	return p.locateRank(p.ranks.sampleRank(random), now)
}

func (p popularity) locateRank(rank uint64, now time.Duration) int {
	rankHash := dataset.Hash(p.seed, rank)
	epoch := (uint64(now) + rankHash%uint64(hotSetPeriod)) / uint64(hotSetPeriod)
	return int(dataset.Hash(rankHash, epoch) % p.positionCount)
}
