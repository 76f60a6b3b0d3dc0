package lastuse

import (
	"context"
	"maps"
	"time"

	"github.com/tessaly/registry/internal/base/spin"
	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/topology"
)

const (
	reportInterval = 2 * time.Second
	stripeCount    = 64
	// maxStripeLength bounds the uses that wait for a report. It is enough for 8 million checks per second.
	maxStripeLength = 1 << 18
	// maxPendingBytes bounds the records, over all shards, that a majority has not taken yet.
	maxPendingBytes = 16 << 20
	filterLength    = 1 << 22
)

// TrackerOptions configure a gateway's Tracker.
type TrackerOptions struct {
	Topology *topology.Cache
	// DialStore returns a client of a store's Service.
	DialStore func(storeID uint64) (nodepb.LastUseServiceClient, error)
	ReadTime  func() time.Time
}

// Tracker reports a gateway's uses to the stores, and reads those of all gateways.
type Tracker struct {
	options TrackerOptions
	stripes [stripeCount]stripe

	// The remaining fields belong to Run.
	// filter has a tag for each token that was reported in its current period. A conflict only repeats a report.
	filter  []uint32
	pending map[uint32][]byte
}

type stripe struct {
	mutex spin.Mutex
	ids   []token.ID
	// collectedIDs belongs to Run, which swaps it with ids.
	collectedIDs []token.ID
	// The padding gives each stripe its own cache line.
	_ [8]byte
}

// NewTracker returns a tracker that reports nothing until Run.
func NewTracker(options TrackerOptions) *Tracker {
	return &Tracker{options: options, filter: make([]uint32, filterLength), pending: map[uint32][]byte{}}
}

// Record notes a use of the token. It only appends to a buffer.
func (t *Tracker) Record(id *token.ID) {
	selected := &t.stripes[id[token.IDSize-1]%stripeCount]
	selected.mutex.Lock()
	if len(selected.ids) < maxStripeLength {
		selected.ids = append(selected.ids, *id)
	}
	selected.mutex.Unlock()
}

// Run reports the uses until ctx ends, and then once more.
func (t *Tracker) Run(ctx context.Context) {
	for isRunning := true; isRunning; {
		isRunning = wakeup.Sleep(ctx, reportInterval)
		t.reportUses(context.WithoutCancel(ctx))
	}
}

func (t *Tracker) reportUses(ctx context.Context) {
	current := t.options.Topology.Get()
	if current.GetShardCount() == 0 {
		return
	}
	t.collectUses(current.GetShardCount())
	answers := t.callReplicas(ctx, current, t.pending, nodepb.LastUseServiceClient.ReportUses)
	maps.DeleteFunc(t.pending, func(shard uint32, _ []byte) bool { return len(answers[shard]) >= countMajority(current, shard) })
}

// collectUses moves to pending the first use of each token in its period.
func (t *Tracker) collectUses(shardCount uint32) {
	now := uint32(t.options.ReadTime().Unix())
	for index := range t.stripes {
		selected := &t.stripes[index]
		selected.mutex.Lock()
		selected.ids, selected.collectedIDs = selected.collectedIDs[:0], selected.ids
		selected.mutex.Unlock()
		for index := range selected.collectedIDs {
			t.collectUse(&selected.collectedIDs[index], now, shardCount)
		}
	}
}

func (t *Tracker) collectUse(id *token.ID, now, shardCount uint32) {
	const periodSeconds = uint32(Resolution / time.Second)
	used := newRecord(id, now)
	// Each token's periods start at its own offset, which spreads the reports over time.
	tag := uint32(used.key>>32) + (now+uint32(used.key)%periodSeconds)/periodSeconds
	if entry := &t.filter[used.key%filterLength]; *entry != tag {
		if shard := id.Slot().Shard(shardCount); len(t.pending[shard]) < maxPendingBytes/int(shardCount) {
			t.pending[shard], *entry = used.appendTo(t.pending[shard]), tag
		}
	}
}
