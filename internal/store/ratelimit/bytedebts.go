package ratelimit

import (
	"maps"
	"strings"
	"time"

	"github.com/tessaly/registry/internal/nodepb"
)

// byteDebts holds the debts under a store's part of the byte limit. The charges of each debt are keyed by shard, so that a
// shard's part can follow the shard to its next leader. The table's mutex guards all fields.
type byteDebts struct {
	debtTable
	ledShards map[uint64]bool
	// reported has the other stores' debts for the shards that this one does not lead.
	reported map[debtPartKey]reportedDebtPart
}

type debtPartKey struct {
	principal string
	shard     uint64
}

type reportedDebtPart struct {
	// endSeconds is that of the whole debt. Times weight, that gives the part in seconds of one shard's share of the limit.
	endSeconds, weight float64
}

// updatePart replaces the charges of one shard, after those of all shards have been lowered to the present debt.
func (d *debt) updatePart(now time.Duration, shard uint64, computeSeconds func(previousSeconds float64) float64) {
	seconds, chargedSeconds := d.getSeconds(now), subtractCharges(d.charges, nil)
	for key := range d.charges {
		d.charges[key] *= seconds / chargedSeconds
	}
	previousSeconds := d.charges[shard]
	d.charges[shard] = computeSeconds(previousSeconds)
	d.endSeconds = now.Seconds() + seconds + d.charges[shard] - previousSeconds
	d.isUnreported = d.isUnreported || d.charges[shard] > previousSeconds
	maps.DeleteFunc(d.charges, func(_ uint64, charged float64) bool { return charged <= 0 })
}

// addDebt returns the principal's new debt.
func (b *byteDebts) addDebt(now time.Duration, principal string, shard uint32, seconds float64) (totalSeconds float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	charged := b.findOrAdd(principal)
	charged.updatePart(now, uint64(shard), func(previousSeconds float64) float64 { return previousSeconds + seconds })
	return charged.getSeconds(now)
}

// getShareCount returns the number of shards whose shares of the limit the store enforces. It requires b.mutex.
func (b *byteDebts) getShareCount() float64 { return float64(max(len(b.ledShards), 1)) }

// rescaleDebts keeps the bytes of each debt the same after a change of the share count. It requires b.mutex.
func (b *byteDebts) rescaleDebts(now time.Duration, previousShareCount float64) {
	for _, rescaled := range b.debts {
		rescaled.endSeconds = now.Seconds() + rescaled.getSeconds(now)*previousShareCount/b.getShareCount()
	}
}

// buildReport replaces the charges of selected with their reportedDebtPart.weight.
func (b *byteDebts) buildReport(selected debtSelection) debtSelection {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, counters := range selected.charges {
		factor := b.getShareCount() / subtractCharges(counters.GetSeconds(), nil)
		for shard := range counters.GetSeconds() {
			counters.Seconds[shard] *= factor
		}
	}
	return selected
}

// adoptPart requires b.mutex. A repeat adds nothing.
func (b *byteDebts) adoptPart(now time.Duration, key debtPartKey, part reportedDebtPart) {
	b.findOrAdd(key.principal).updatePart(now, key.shard, func(previousSeconds float64) float64 {
		return max(previousSeconds, part.weight*(part.endSeconds-now.Seconds())/b.getShareCount())
	})
}

func (b *byteDebts) startLeading(now time.Duration, shard uint32) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.ledShards == nil {
		b.ledShards = map[uint64]bool{}
	}
	previousShareCount := b.getShareCount()
	b.ledShards[uint64(shard)] = true
	b.rescaleDebts(now, previousShareCount)
	for key, part := range b.reported {
		if key.shard == uint64(shard) {
			b.adoptPart(now, key, part)
			delete(b.reported, key)
		}
	}
}

// stopLeading keeps the shard's parts until a report shows that another store has them.
func (b *byteDebts) stopLeading(now time.Duration, shard uint32) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	previousShareCount := b.getShareCount()
	delete(b.ledShards, uint64(shard))
	b.rescaleDebts(now, previousShareCount)
}

func (b *byteDebts) mergeReport(now time.Duration, secondsByPrincipal map[string]float64, charges map[string]*nodepb.ChargeCounters) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.reported == nil {
		b.reported = map[debtPartKey]reportedDebtPart{}
	}
	for principal, counters := range charges {
		// The name may alias a request.
		principal := strings.Clone(principal)
		for shard, weight := range counters.GetSeconds() {
			key, part := debtPartKey{principal, shard}, reportedDebtPart{now.Seconds() + secondsByPrincipal[principal], weight}
			if b.ledShards[shard] {
				b.adoptPart(now, key, part)
				continue
			}
			b.reported[key] = part
			if own := b.debts[principal]; own != nil && own.charges[shard] > 0 {
				own.updatePart(now, shard, func(float64) float64 { return 0 })
			}
		}
	}
}

func (b *byteDebts) removeEndedDebts(now time.Duration) {
	b.debtTable.removeEndedDebts(now)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	maps.DeleteFunc(b.reported, func(_ debtPartKey, part reportedDebtPart) bool { return part.endSeconds <= now.Seconds() })
}
