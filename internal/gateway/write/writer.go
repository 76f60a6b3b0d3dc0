// Package write is a gateway's write path. It validates a request (validate.go), resolves what the request names
// indirectly (resolve.go), and has the leaders of its shards commit it (commit.go).
package write

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/cpushare"
	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/gateway/admit"
	"github.com/tessaly/registry/internal/gateway/index"
	"github.com/tessaly/registry/internal/gateway/routing"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/topology"
	"github.com/tessaly/registry/internal/transport"
)

// TickInterval is the period of Writer.Tick.
const TickInterval = 20 * time.Millisecond

// State is what writes read of the registry.
type State interface {
	// MeasureIndexUsage returns the memory that a shard takes in the gateway.
	MeasureIndexUsage(shard uint32) *nodepb.IndexUsage
	// MayBeImported is false only for a native token. It does not wait.
	MayBeImported(id token.ID) bool
	// ProveAliases returns the current alias of each digest.
	ProveAliases(ctx context.Context, digests []token.Digest) ([]index.Alias, error)
	// FindDigests returns the tokens that have the digests, and possibly others. With an error, some may be missing.
	FindDigests(ctx context.Context, digests []token.Digest) ([]token.ID, error)
	// ReadTokenTimes returns a token's ID and times to a principal that may rotate it, even without the permission to read.
	ReadTokenTimes(ctx context.Context, principal *nodepb.Principal, id token.ID) (*tessalyv1.Token, error)
}

// Options configures a Writer. Only Multiplexer and Metrics may be nil.
type Options struct {
	Topology     *topology.Cache
	Clock        *clock.Clock
	MajorityTime *clock.Majority
	Multiplexer  *transport.Multiplexer
	Metrics      prometheus.Registerer
	Admission    *admit.Controller
	Leaders      *routing.Router
	State        State
	// RecordDenials counts operations that were not permitted.
	RecordDenials func(principal string, count int, message string)
}

// Writer runs the writes of one gateway. It is safe for concurrent use.
type Writer struct {
	writeClock
	options     Options
	admission   admission
	revocations revocationLimiter
	metrics     *metrics
	workers     workerPool
	samples     timeSamples
	// shards is empty until Start.
	shards atomic.Pointer[[]*shard]
	// draining is closed by DrainStreams.
	draining chan struct{}
}

// admission adds the limits that only writes have.
type admission struct {
	*admit.Controller
	largeRequests  cpushare.Share
	batches        batchLimits
	promptRefusals *rate.Limiter
	// forwardedBytes is the part of Writes that waits for a shard.
	forwardedBytes atomic.Int64
}

type shard struct {
	number  uint32
	backlog *shardBacklog
}

func newShard(number uint32) *shard { return &shard{number: number, backlog: newShardBacklog()} }

// NewWriter returns a writer that refuses every write until Start.
func NewWriter(options Options) *Writer {
	w := &Writer{
		writeClock: writeClock{majorityTime: options.MajorityTime}, options: options, admission: admission{Controller: options.Admission},
		metrics: newMetrics(options), draining: make(chan struct{}),
	}
	w.revocations.writer = w
	w.admission.promptRefusals = rate.NewLimiter(promptRefusalsPerSecond, promptRefusalsPerSecond)
	w.admission.batches.revocations.TargetLatency, w.admission.batches.writes.TargetLatency = targetBatchLatency, targetBatchLatency
	w.admission.batches.bulkRevocations.TargetLatency = targetBatchLatency
	w.shards.Store(new([]*shard))
	return w
}

// Start may be called once, when Options.Leaders and Options.State know the shards.
func (w *Writer) Start(shardCount uint32) {
	shards := make([]*shard, shardCount)
	for number := range shardCount {
		shards[number] = newShard(number)
	}
	w.shards.Store(&shards)
}

// Tick drives the timeouts.
func (w *Writer) Tick() {
	now := w.options.Clock.Monotonic()
	w.revocations.credits.removeExpired(now)
	w.recordTimeSample()
	w.pauses.recordTick(w.stampWrite(0))
	for _, ticked := range w.getShards() {
		if ticked.backlog.tick(now); ticked.backlog.waiting.getUnansweredTickCount() >= longStallTicks {
			w.admission.batches.revocations.ExpireShares(stalledBatchAge)
			w.admission.batches.bulkRevocations.ExpireShares(stalledBatchAge)
		}
	}
}

// Close ends the idle goroutines. Later writes still get a result.
func (w *Writer) Close() { w.workers.close() }

func (w *Writer) getShards() []*shard { return *w.shards.Load() }

func (w *Writer) findShard(slot token.Slot) (*shard, error) {
	shards := w.getShards()
	if len(shards) == 0 {
		return nil, routing.ErrNotFresh
	}
	return shards[slot.Shard(uint32(len(shards)))], nil
}
