package raftlog

import (
	"fmt"
	"slices"
)

// cachedWrite is the entry cache's unit of eviction.
type cachedWrite struct {
	group     *Group
	lastIndex uint64
	bytes     int64
}

// writer is the goroutine that performs group commits. It needs no timer: the requests that arrive
// during one fsync form the next frame.
type writer struct {
	log    *Log
	active *segment
	// frameCount counts the frames of the active segment.
	frameCount       int
	hasRequestedFill bool
	encoder          frameEncoder
	// cachedWrites lists the cache's contents over all groups, oldest first.
	cachedWrites []cachedWrite
	cachedBytes  int64
}

func (w *writer) run() {
	l := w.log
	defer close(l.stopped)
	var batch []*request
	for {
		var queueErr error
		batch, queueErr = l.queue.takeBatch(batch[:0])
		err := queueErr
		if err == nil {
			if err = w.commitBatch(batch); err != nil {
				l.queue.fail(err)
			}
		}
		for _, r := range batch {
			l.queue.bytes.Add(-r.bytes)
			r.done(err)
		}
		clear(batch)
		if l.options.AfterCallbacks != nil {
			l.options.AfterCallbacks()
		}
		if queueErr != nil {
			break
		}
	}
	if w.active != nil && w.active.isEmpty() {
		_ = w.active.close() // Its first frame failed, and that error has been reported.
	}
}

func (r *request) isBarrier() bool {
	return r.HardState == nil && r.Reset == nil && len(r.Entries) == 0 && r.Metadata == nil &&
		r.truncate.Index == 0 && len(r.relocated) == 0 && !r.isProbe
}

func (w *writer) commitBatch(batch []*request) error {
	if !slices.ContainsFunc(batch, func(r *request) bool { return !r.isBarrier() }) {
		return nil
	}
	l := w.log
	l.latency.startSample()
	if err := w.startFrame(); err != nil {
		return err
	}
	checkpointCount := len(w.encoder.records)
	for _, r := range batch {
		if err := w.encodeRequest(r); err != nil {
			return fmt.Errorf("append to group=%d: %w", r.group.id, err)
		}
	}
	if err := w.syncFrame(); err != nil {
		return fmt.Errorf("write segment=%d: %w", w.active.number, err)
	}
	duration := l.latency.finishSample()
	if l.metrics.syncDuration.Observe(duration.Seconds()); l.options.ObserveSync != nil {
		l.options.ObserveSync(duration)
	}

	records := w.encoder.records[checkpointCount:]
	l.recordRanges(w.active, records)
	for _, r := range batch {
		if err := w.publishRequest(r, records[:r.recordCount]); err != nil {
			return err
		}
		records = records[r.recordCount:]
	}
	w.evictEntries()
	return nil
}

// continueSegment counts a frame, and reports whether the active segment takes it. A segment that was not filled, such as a
// process's first, ends as soon as the next one is. A quiet store would otherwise pay for its slower writes for days.
func (w *writer) continueSegment() bool {
	s, allocator := w.active, w.log.allocator
	size := s.size.Load()
	if w.frameCount++; !w.hasRequestedFill && w.frameCount >= fillFrameCount && size >= s.filledSize/fillStartDivisor {
		w.hasRequestedFill = true
		allocator.requestFill()
	}
	hasFasterSuccessor := w.hasRequestedFill && size > s.filledSize && allocator.filledNumber.Load() > s.number
	return size < w.log.options.SegmentSize && !hasFasterSuccessor
}

// startFrame switches to a new segment if the active one has ended. A segment's first frame repeats
// the state and metadata of every group, so that older segments matter only for their entries.
func (w *writer) startFrame() error {
	if w.active != nil && w.continueSegment() {
		w.encoder.startFrame(w.active.salt, w.active.size.Load())
		return nil
	}
	if w.active != nil {
		if err := w.active.closeWriter(); err != nil {
			return fmt.Errorf("close segment=%d: %w", w.active.number, err)
		}
	}
	var next *segment
	err := w.log.options.WaitForSpace.Repeat(func() (err error) {
		next, err = w.log.allocator.takeSegment()
		return err
	})
	if err != nil {
		return err
	}
	w.active, w.frameCount, w.hasRequestedFill, next.ringOrigin = next, 1, false, w.log.ring.end-blockSize
	w.encoder.startFrame(next.salt, blockSize)
	for _, g := range w.log.Groups() {
		w.encoder.addState(g.id, g.pending.groupState)
		w.encoder.addMetadata(g.id, g.pending.metadata)
	}
	return nil
}

func (w *writer) encodeRequest(r *request) error {
	g, initialCount := r.group, len(w.encoder.records)
	if g == nil {
		return nil
	}
	previous := g.pending.groupState
	if err := g.pending.advance(r); err != nil {
		return err
	}
	if g.pending.groupState != previous {
		w.encoder.addState(g.id, g.pending.groupState)
	}
	if r.Metadata != nil {
		w.encoder.addMetadata(g.id, r.Metadata)
	}
	for _, entry := range r.Entries {
		w.encoder.addEntry(g.id, entry)
	}
	for _, entry := range r.relocated {
		// The copy is obsolete if the entry may have been replaced or truncated since it was read.
		if r.relocatedGeneration == g.pending.generation && entry.GetIndex() > g.pending.truncated.Index {
			w.encoder.addEntry(g.id, entry)
		}
	}
	r.recordCount, r.generation = len(w.encoder.records)-initialCount, g.pending.generation
	return nil
}

func (w *writer) syncFrame() error {
	l, s := w.log, w.active
	sequence, offset := l.sequence.Load()+1, w.encoder.frameOffset
	encoded, blocks := w.encoder.finishFrame(sequence)
	l.waitForSyncDelay()
	if err := l.options.WaitForSpace.Repeat(func() error { return s.writer.writeBlocks(blocks, offset) }); err != nil {
		return err
	}
	l.ring.append(encoded, len(blocks)-len(encoded))
	l.metrics.writtenBytes.Add(float64(len(encoded)))
	s.size.Store(offset + int64(len(blocks)))
	l.sequence.Store(sequence)
	if offset == blockSize {
		l.mutex.Lock()
		l.segments = append(l.segments, s)
		l.mutex.Unlock()
	}
	if l.options.AfterSync != nil {
		return l.options.AfterSync(sequence)
	}
	return nil
}

// publishRequest makes a durable request visible, by the same steps as recovery.
func (w *writer) publishRequest(r *request, records []record) error {
	g := r.group
	if g == nil {
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for i := range records {
		if err := g.applyRecord(&records[i], w.active.number); err != nil {
			return err
		}
	}
	g.generation = r.generation
	g.updateCache(&r.Write)
	if len(r.Entries) > 0 {
		cached := cachedWrite{group: g, lastIndex: g.state.lastIndex, bytes: computeCacheCost(r)}
		w.cachedWrites, w.cachedBytes = append(w.cachedWrites, cached), w.cachedBytes+cached.bytes
	}
	return nil
}

// computeCacheCost returns the bytes that a request counts for in the entry cache.
func computeCacheCost(r *request) int64 {
	cost := r.bytes
	for _, entry := range r.Entries {
		if size := int64(len(entry.GetData())); size >= largeEntryBytes {
			cost -= size - size/entryCacheDivisor
		}
	}
	return cost
}

func (w *writer) evictEntries() {
	for w.cachedBytes > w.log.options.CacheSize/entryCacheDivisor {
		oldest := w.cachedWrites[0]
		w.cachedWrites = w.cachedWrites[1:]
		w.cachedBytes -= oldest.bytes
		oldest.group.mutex.Lock()
		oldest.group.evictThrough(oldest.lastIndex)
		oldest.group.mutex.Unlock()
	}
}
