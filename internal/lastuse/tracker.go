package lastuse

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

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
	// maxReportBytes bounds the records of one report, so that a backlog drains over a slow link too.
	maxReportBytes = 256 << 10
	filterLength   = 1 << 22
	// registrationInterval replaces reportInterval until a majority of every shard knows the session.
	registrationInterval = 100 * time.Millisecond
)

// TrackerOptions configure a gateway's Tracker.
type TrackerOptions struct {
	// Name is the gateway's. StateFile keeps its unreported uses from an orderly stop to the next start.
	Name, StateFile string
	FS              vfs.FS
	Logger          *slog.Logger
	Topology        *topology.Cache
	// DialStore returns a client of a store's Service.
	DialStore func(storeID uint64) (nodepb.LastUseServiceClient, error)
	// ReadTime returns an upper bound of the time.
	ReadTime func() time.Time
}

// Tracker reports a gateway's uses to the stores, and reads those of all gateways.
type Tracker struct {
	options TrackerOptions
	stripes [stripeCount]stripe
	// calls counts the calls to stores, which can outlast a report.
	calls sync.WaitGroup

	// The remaining fields belong to Run.
	// filter has a tag for each token that was reported in its current period. A conflict only repeats a report.
	filter []uint32
	state  *nodepb.UseTrackerState
	// completeTimes has, by shard, the nodepb.UseReporter.CompleteTime of the last report that a majority took.
	completeTimes map[uint32]int64
}

// recordedUse is a use that Run has not collected yet.
type recordedUse struct {
	id   token.ID
	time uint32
}

type stripe struct {
	mutex spin.Mutex
	// hasDropped is set if uses lacks one.
	hasDropped bool
	uses       []recordedUse
	// collectedUses belongs to Run, which swaps it with uses.
	collectedUses []recordedUse
	// The padding keeps two stripes out of one cache line.
	_ [64]byte
}

// NewTracker returns a tracker that reports nothing until Run.
func NewTracker(options TrackerOptions) *Tracker {
	return &Tracker{options: options, filter: make([]uint32, filterLength), completeTimes: map[uint32]int64{}}
}

// Cursor selects the stripe for RecordAt. The zero value is ready. A cursor that stays with one processor keeps its stripe in that
// processor's cache, and no token, however busy, has a stripe of its own to fill.
type Cursor struct{ stripeIndex, remainingCount uint8 }

// Record is RecordAt for a rare use.
func (t *Tracker) Record(id *token.ID, useTime int64) { t.RecordAt(new(Cursor), id, useTime) }

// RecordAt notes a use of the token at useTime, in Unix nanoseconds. It only appends to a buffer.
func (t *Tracker) RecordAt(cursor *Cursor, id *token.ID, useTime int64) {
	if cursor.remainingCount == 0 {
		cursor.stripeIndex = uint8(rand.Uint32N(stripeCount))
	}
	cursor.remainingCount--
	selected := &t.stripes[cursor.stripeIndex]
	selected.mutex.Lock()
	if len(selected.uses) < maxStripeLength {
		selected.uses = append(selected.uses, recordedUse{*id, uint32(useTime / int64(time.Second))})
	} else {
		selected.hasDropped = true
	}
	selected.mutex.Unlock()
}

// Run reports the uses until ctx ends, and then closes the session. No use may follow that.
func (t *Tracker) Run(ctx context.Context) {
	t.openSession()
	for pause := time.Duration(0); wakeup.Sleep(ctx, pause); {
		t.reportUses(ctx, false)
		if pause = reportInterval; len(t.completeTimes) < int(t.options.Topology.Get().GetShardCount()) {
			pause = registrationInterval
		}
	}
	t.closeSession(context.WithoutCancel(ctx))
}

// openSession continues the session of an orderly stop, if the last one was.
func (t *Tracker) openSession() {
	saved := new(nodepb.UseTrackerState)
	if takeState(t.options.FS, t.options.StateFile, saved) != nil {
		saved = &nodepb.UseTrackerState{SessionId: rand.Uint64()}
	}
	t.state = &nodepb.UseTrackerState{Records: map[uint32][]byte{}, LossTimes: map[uint32]int64{}}
	proto.Merge(t.state, saved)
}

func (t *Tracker) closeSession(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	t.reportUses(ctx, true)
	if err := saveState(t.options.FS, t.options.StateFile, t.state); err != nil {
		t.options.Logger.Warn("the unreported uses of tokens were not saved", "error", err)
	}
}

// reportUses sends the backlog in parts, until it is empty, no majority takes a part, or the next collection is due.
func (t *Tracker) reportUses(ctx context.Context, isClosing bool) {
	current, startTime := t.options.Topology.Get(), t.options.ReadTime()
	shardCount := current.GetShardCount()
	if shardCount == 0 {
		return
	}
	t.collectUses(shardCount)
	partSize := max(maxReportBytes/int(shardCount)/recordSize, 1) * recordSize
	remaining := make([]uint32, shardCount)
	for shard := range shardCount {
		remaining[shard] = shard
	}
	for len(remaining) > 0 && t.options.ReadTime().Sub(startTime) < reportInterval {
		request := &nodepb.UsesRequest{Gateway: t.options.Name, Records: map[uint32][]byte{}, Reporters: map[uint32]*nodepb.UseReporter{}}
		for _, shard := range remaining {
			pending := t.state.Records[shard]
			reporter := &nodepb.UseReporter{SessionId: t.state.SessionId, CompleteTime: t.completeTimes[shard], LossTime: t.state.LossTimes[shard]}
			if len(pending) <= partSize {
				reporter.CompleteTime, reporter.Closed = startTime.UnixNano(), isClosing
			}
			request.Records[shard], request.Reporters[shard] = pending[:min(len(pending), partSize)], reporter
		}
		answers := t.callReplicas(ctx, current, request, nodepb.LastUseServiceClient.ReportUses, func(answers map[uint32][]*nodepb.ShardUses) bool {
			// A replica that misses the end of a session later takes it for a crash.
			return !isClosing && !slices.ContainsFunc(remaining, func(shard uint32) bool { return len(answers[shard]) < countMajority(countReplicas(current, shard)) })
		})
		remaining = slices.DeleteFunc(remaining, func(shard uint32) bool {
			if len(answers[shard]) < countMajority(countReplicas(current, shard)) {
				return true
			}
			t.completeTimes[shard] = request.Reporters[shard].CompleteTime
			if t.state.Records[shard] = t.state.Records[shard][len(request.Records[shard]):]; len(t.state.Records[shard]) == 0 {
				delete(t.state.Records, shard)
			}
			return t.state.Records[shard] == nil
		})
	}
}

// collectUses moves to the backlog the first use of each token in its period.
func (t *Tracker) collectUses(shardCount uint32) {
	for index := range t.stripes {
		selected := &t.stripes[index]
		selected.mutex.Lock()
		selected.uses, selected.collectedUses = selected.collectedUses[:0], selected.uses
		hasDropped := selected.hasDropped
		selected.hasDropped = false
		selected.mutex.Unlock()
		for shard := uint32(0); hasDropped && shard < shardCount; shard++ {
			t.recordLoss(shard)
		}
		for index := range selected.collectedUses {
			t.collectUse(&selected.collectedUses[index], shardCount)
		}
	}
}

func (t *Tracker) collectUse(recorded *recordedUse, shardCount uint32) {
	const periodSeconds = uint32(Resolution / time.Second)
	used := newRecord(&recorded.id, recorded.time)
	// Each token's periods start at its own offset, which spreads the reports over time.
	tag := uint32(used.key>>32) + (used.time+uint32(used.key)%periodSeconds)/periodSeconds
	entry := &t.filter[used.key%filterLength]
	if *entry == tag {
		return
	}
	if shard := recorded.id.Slot().Shard(shardCount); len(t.state.Records[shard]) < maxPendingBytes/int(shardCount) {
		t.state.Records[shard], *entry = used.appendTo(t.state.Records[shard]), tag
	} else {
		t.recordLoss(shard)
	}
}

func (t *Tracker) recordLoss(shard uint32) {
	t.state.LossTimes[shard] = max(t.state.LossTimes[shard], t.options.ReadTime().UnixNano())
}
