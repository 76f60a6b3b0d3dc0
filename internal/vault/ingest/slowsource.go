package ingest

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/vault/history"
)

const (
	// A stream of entries is slow if it is behind, and sends less than minCatchUpSpeed seconds of history per second for
	// entryRateWindow. A store's pacer allows at least 7.
	entryRateWindow = 3 * time.Second
	minCatchUpSpeed = 2
	// An image is slow if it has averaged less than minImageRate bytes per second, after at least imageRateWindow.
	imageRateWindow = 10 * time.Second
	minImageRate    = 2 << 20
	// minRateGain is the factor by which a source that was slow must have exceeded the current one to replace it. If this node's
	// own link is the bottleneck, it thus tries each source once and then stays.
	minRateGain = 2
	// slowSourceExpiry is how long a slow source ranks after the others.
	slowSourceExpiry = 5 * time.Minute
	// failedSourceRetryDelay is the age at which a slow stream of entries may end for a source that had failed before it.
	failedSourceRetryDelay = 15 * time.Second
)

var errSlowSource = status.Error(codes.Unavailable, "the source is slow, and another one may be faster")

type sourceID struct {
	name   string
	isPeer bool
}

// slowSources has the sources that a follower has left because they were slow. It is safe for concurrent use.
type slowSources struct {
	mutex        sync.Mutex
	measurements map[sourceID]rateMeasurement
}

type rateMeasurement struct {
	bytesPerSecond float64
	// expiryTime is monotonic.
	expiryTime time.Duration
}

// getSourceRate returns the bytes per second at which a source was left, or infinity.
func (f *follower) getSourceRate(source sourceID) float64 {
	f.slowSources.mutex.Lock()
	defer f.slowSources.mutex.Unlock()
	if measurement, found := f.slowSources.measurements[source]; found && f.options.Clock.Monotonic() < measurement.expiryTime {
		return measurement.bytesPerSecond
	}
	return math.Inf(1)
}

// sortByRate moves the slow sources to the end, with the slowest one last.
func sortByRate[T any](f *follower, sources []T, getID func(T) sourceID) {
	slices.SortStableFunc(sources, func(left, right T) int {
		return cmp.Compare(f.getSourceRate(getID(right)), f.getSourceRate(getID(left)))
	})
}

// listReplicas is Stores.ListReplicas, with the slow stores last among those that are up to date.
func (f *follower) listReplicas() (replicas []Replica, complete bool) {
	replicas, complete = f.options.Stores.ListReplicas(f.shard.GetNumber())
	currentCount := slices.IndexFunc(replicas, func(replica Replica) bool { return replica.isLagging })
	if currentCount < 0 {
		currentCount = len(replicas)
	}
	sortByRate(f, replicas[:currentCount], Replica.getID)
	return replicas, complete
}

func (r Replica) getID() sourceID     { return sourceID{name: r.Store.Name} }
func (p Peer) getID() sourceID        { return sourceID{name: p.Name, isPeer: true} }
func (s entrySource) getID() sourceID { return sourceID{name: s.name, isPeer: s.isPeer} }

// listStoreIDs returns the stores of replicas that are up to date, and that isUsable accepts.
func listStoreIDs(replicas []Replica, isUsable func(Replica) bool) (sources []sourceID) {
	for _, replica := range replicas {
		if !replica.isLagging && isUsable(replica) {
			sources = append(sources, replica.getID())
		}
	}
	return sources
}

func listPeerIDs(peers []Peer) (sources []sourceID) {
	for _, peer := range peers {
		sources = append(sources, peer.getID())
	}
	return sources
}

// listOtherSources returns the other copies for a copy, and for a store the other stores that have sequence.
func (f *follower) listOtherSources(current sourceID, sequence uint64) []sourceID {
	replicas, _ := f.listReplicas()
	sources := listStoreIDs(replicas, func(replica Replica) bool { return replica.GetFirstSequence() <= sequence })
	if current.isPeer {
		peers, _ := f.listPeers()
		sources = listPeerIDs(peers)
	}
	return slices.DeleteFunc(sources, func(source sourceID) bool { return source == current })
}

// findBestRate returns the highest getSourceRate of sources, or zero.
func (f *follower) findBestRate(sources []sourceID) (rate float64) {
	for _, source := range sources {
		rate = max(rate, f.getSourceRate(source))
	}
	return rate
}

// streamMeter measures one stream since startTime.
type streamMeter struct {
	startTime time.Time
	// consumerTime is the time in which this node did not read the stream.
	consumerTime time.Duration
	byteCount    int
}

func (m *streamMeter) computeRate() float64 {
	return float64(m.byteCount) / time.Since(m.startTime).Seconds()
}

// runConsumer returns the result of consume, and counts its duration as consumerTime.
func (m *streamMeter) runConsumer(consume func() bool) bool {
	startTime := time.Now()
	defer func() { m.consumerTime += time.Since(startTime) }()
	return consume()
}

// demoteSource records a slow stream's rate and returns true, unless this node is the bottleneck or alternativeRate is no gain.
func (f *follower) demoteSource(source sourceID, meter *streamMeter, alternativeRate float64) bool {
	rate := meter.computeRate()
	if 2*meter.consumerTime > time.Since(meter.startTime) || alternativeRate <= minRateGain*rate {
		return false
	}
	f.options.Logger.Warn("leaving a slow source", "shard", f.shard.GetNumber(), "source", source.name, "bytes_per_second", int64(rate))
	f.slowSources.mutex.Lock()
	defer f.slowSources.mutex.Unlock()
	if f.slowSources.measurements == nil {
		f.slowSources.measurements = map[sourceID]rateMeasurement{}
	}
	f.slowSources.measurements[source] = rateMeasurement{bytesPerSecond: rate, expiryTime: f.options.Clock.Monotonic() + slowSourceExpiry}
	return true
}

// isBehindStores reports whether a store had applied much later entries than entry at the last poll.
func (f *follower) isBehindStores(entry *logentry.Entry) bool {
	replicas, _ := f.options.Stores.ListReplicas(f.shard.GetNumber())
	return slices.ContainsFunc(replicas, func(replica Replica) bool {
		return time.Duration(replica.GetApplied().GetCommitTime()-entry.GetCommitTime()) > maxReplicaLag
	})
}

// pullMeteredFrames is pullFrames, and ends with errSlowSource if another source should take over.
func (f *follower) pullMeteredFrames(ctx context.Context, source entrySource, request *nodepb.PullEntriesRequest, flushRequests <-chan struct{}) iter.Seq2[[][]byte, error] {
	source.meterBatches = func(batches entryBatches) entryBatches { return f.meterEntries(source, request, batches) }
	return pullFrames(ctx, source, request, f.options.FlushInterval, flushRequests)
}

// meterEntries passes on batches. It evaluates the stream only after entries or an error, so it never interrupts a large entry.
func (f *follower) meterEntries(source entrySource, request *nodepb.PullEntriesRequest, batches entryBatches) entryBatches {
	// A run that must reach required_sequence cannot resume. Like an image, it is judged by its average and by the alternatives at its start.
	isResumable := request.GetRequiredSequence() == 0 || request.GetSkipsMissingEntries()
	startTime, initialAlternativeRate := time.Now(), f.findBestRate(source.alternatives)
	findAlternativeRate := func(sequence uint64) float64 {
		if isResumable && time.Since(startTime) >= failedSourceRetryDelay {
			return f.findBestRate(f.listOtherSources(source.getID(), sequence))
		}
		return initialAlternativeRate
	}
	return func(yield func(*nodepb.EntryBatch, error) bool) {
		meter := &streamMeter{startTime: time.Now()}
		// first and last are the encoded entries that bound the measured history.
		var first, last []byte
		nextEvaluationTime := meter.startTime.Add(entryRateWindow)
		for batch, err := range batches {
			for _, entry := range batch.GetEntries() {
				if meter.byteCount, last = meter.byteCount+len(entry), entry; first == nil {
					first = entry
				}
			}
			isDemoted := false
			if last != nil && (err != nil || len(batch.GetEntries()) > 0) && !time.Now().Before(nextEvaluationTime) {
				if sequence, isSlow := f.isSlowRun(first, last, time.Since(meter.startTime)); isSlow {
					isDemoted = f.demoteSource(source.getID(), meter, findAlternativeRate(sequence+1))
				}
				if nextEvaluationTime = time.Now().Add(entryRateWindow); isResumable {
					meter, first = &streamMeter{startTime: time.Now()}, last
				}
			}
			if !meter.runConsumer(func() bool { return yield(batch, err) }) || err != nil {
				return
			} else if isDemoted {
				yield(nil, errSlowSource)
				return
			}
		}
	}
}

// isSlowRun reports whether the encoded entries from first to last, which took duration, are too few to catch up with the stores.
func (f *follower) isSlowRun(first, last []byte, duration time.Duration) (lastSequence uint64, isSlow bool) {
	firstEntry, firstErr := logentry.Decode(first)
	lastEntry, lastErr := logentry.Decode(last)
	// The archive reports an entry that cannot be decoded.
	return lastEntry.GetSequence(), firstErr == nil && lastErr == nil &&
		time.Duration(lastEntry.GetCommitTime()-firstEntry.GetCommitTime()) < minCatchUpSpeed*duration && f.isBehindStores(lastEntry)
}

// meterImage returns store, whose rows end with errSlowSource if one of alternatives should take over. An image cannot resume, so it is
// judged by its average rate and by the alternatives at its start: neither a brief delay nor an expired measurement discards a long transfer.
func (f *follower) meterImage(source sourceID, alternatives []sourceID, store imageStoreFunc) imageStoreFunc {
	alternativeRate := f.findBestRate(alternatives)
	return func(ctx context.Context, image history.ImageContent) error {
		rows := image.Rows
		image.Rows = func(yield func([]*logentry.Row, error) bool) {
			meter := &streamMeter{startTime: time.Now()}
			for batch, err := range rows {
				for _, row := range batch {
					meter.byteCount += len(row.GetKey()) + len(row.GetValue())
				}
				if err == nil && time.Since(meter.startTime) >= imageRateWindow && meter.computeRate() < minImageRate && f.demoteSource(source, meter, alternativeRate) {
					yield(nil, errSlowSource)
					return
				}
				if !meter.runConsumer(func() bool { return yield(batch, err) }) {
					return
				}
			}
		}
		return store(ctx, image)
	}
}
