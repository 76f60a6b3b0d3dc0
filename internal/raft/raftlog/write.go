package raftlog

import (
	"fmt"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// maxFrameBytes ends a group commit. A single larger write still forms one frame.
	maxFrameBytes = 8 << 20
	// memoryOverhead approximates the memory of one request or entry, apart from entry data.
	memoryOverhead = 192
)

// Write is an atomic change to one group, applied in field order. The zero value changes nothing and
// completes once the earlier writes have. The log retains the entries and metadata.
type Write struct {
	HardState *HardState
	// Reset discards all entries and restarts the log after the given position.
	Reset *Position
	// Entries are consecutive, and replace any entries from the first one's index on.
	Entries []*raftpb.Entry
	// Metadata, if not nil, replaces the group's metadata.
	Metadata []byte
}

// request is a Write, a truncation or a relocation. Without a group it only waits for its turn.
type request struct {
	Write
	group    *Group
	truncate Position
	// isProbe forces a frame even if nothing changes.
	isProbe bool
	// isStaged lets the request wait for Flush or for a request that is not staged.
	isStaged bool
	// relocated are copies of entries that were read at relocatedGeneration.
	relocated           []*raftpb.Entry
	relocatedGeneration uint64
	done                func(error)
	bytes               int64

	// The writer sets the number of records that it encoded, and the group's resulting generation.
	recordCount int
	generation  uint64
}

// Enqueue queues write without blocking. done is called exactly once: with nil when the write is
// durable and visible, or with the log's error. It runs on the writer goroutine, so it must not
// block. If Enqueue returns an error, done is not called.
func (g *Group) Enqueue(write Write, done func(error)) error {
	return g.log.queue.push(&request{Write: write, group: g, done: done})
}

// Stage is Enqueue that starts no frame. The write joins the frame of the next Flush, or of any later
// write that is not staged.
func (g *Group) Stage(write Write, done func(error)) error {
	return g.log.queue.push(&request{Write: write, group: g, done: done, isStaged: true})
}

// Flush starts a frame for the staged writes, if there are any. It does not block.
func (l *Log) Flush() {
	l.queue.mutex.Lock()
	defer l.queue.mutex.Unlock()
	l.queue.markDue()
}

// Commit is Enqueue that waits for the result.
func (g *Group) Commit(write Write) error {
	return g.log.commitRequests(&request{Write: write, group: g})
}

// Truncate durably discards the entries of each group through the given index, which must be
// committed. An index outside the group's entries is ignored.
func (l *Log) Truncate(indexes map[*Group]uint64) error {
	var requests []*request
	for g, index := range indexes {
		if term, err := g.Term(index); err == nil {
			requests = append(requests, &request{group: g, truncate: Position{Index: index, Term: term}})
		}
	}
	return l.commitRequests(requests...)
}

// Probe syncs an empty frame, which refreshes SyncLatency while the log is idle.
func (l *Log) Probe() error { return l.commitRequests(&request{isProbe: true}) }

// WaitDurable returns once every write that was enqueued before the call is durable and visible.
func (l *Log) WaitDurable() error { return l.commitRequests(&request{}) }

func (l *Log) commitRequests(requests ...*request) error {
	results := make(chan error, len(requests))
	for _, r := range requests {
		r.done = func(err error) { results <- err }
		if err := l.queue.push(r); err != nil {
			return err
		}
	}
	for range requests {
		if err := <-results; err != nil {
			return err
		}
	}
	return nil
}

func estimateMemory(entries []*raftpb.Entry) int64 {
	var total int64
	for _, entry := range entries {
		total += memoryOverhead + int64(len(entry.GetData()))
	}
	return total
}

// pendingState is a group's state after the requests that the writer has encoded.
type pendingState struct {
	groupState
	metadata   []byte
	generation uint64
}

// advance applies r. An error means that the caller broke the contract of Write.
func (p *pendingState) advance(r *request) error {
	if r.HardState != nil {
		p.hardState = *r.HardState
	}
	if r.Reset != nil {
		p.truncated, p.lastIndex = *r.Reset, r.Reset.Index
		p.generation++
	}
	if r.truncate.Index > p.truncated.Index && r.truncate.Index <= p.lastIndex {
		p.truncated = r.truncate
	}
	if r.Metadata != nil {
		p.metadata = r.Metadata
	}
	if len(r.Entries) == 0 {
		return nil
	}
	first := r.Entries[0].GetIndex()
	if first <= p.truncated.Index || first > p.lastIndex+1 {
		return fmt.Errorf("first_index=%d, expected %d to %d", first, p.truncated.Index+1, p.lastIndex+1)
	}
	for i, entry := range r.Entries {
		if expected := first + uint64(i); entry.GetIndex() != expected || len(entry.GetData()) > MaxEntrySize {
			return fmt.Errorf("index=%d size=%d, expected index %d and at most %d bytes", entry.GetIndex(), len(entry.GetData()), expected, MaxEntrySize)
		}
	}
	if first <= p.lastIndex {
		p.generation++
	}
	p.lastIndex = first + uint64(len(r.Entries)) - 1
	return nil
}

type writeQueue struct {
	mutex    sync.Mutex
	ready    sync.Cond
	requests []*request
	// isDue is false while there is no request, or all are staged and unflushed.
	isDue bool
	err   error
	// bytes includes the batch that is being written.
	bytes atomic.Int64
	// acceptedBytes never decreases.
	acceptedBytes atomic.Int64
}

func (q *writeQueue) push(r *request) error {
	r.bytes = memoryOverhead + estimateMemory(r.Entries) + estimateMemory(r.relocated)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.err != nil {
		return q.err
	}
	q.requests = append(q.requests, r)
	q.bytes.Add(r.bytes)
	q.acceptedBytes.Add(r.bytes)
	if !r.isStaged {
		q.markDue()
	}
	return nil
}

// markDue requires q.mutex.
func (q *writeQueue) markDue() {
	if !q.isDue && len(q.requests) > 0 {
		q.isDue = true
		q.ready.Signal()
	}
}

// fail keeps the first error.
func (q *writeQueue) fail(err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.err == nil {
		q.err = err
	}
	q.ready.Signal()
}

// takeBatch waits for requests and appends a frame's worth to batch. With an error, it appends all.
func (q *writeQueue) takeBatch(batch []*request) ([]*request, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for !q.isDue && q.err == nil {
		q.ready.Wait()
	}
	count := 0
	for bytes := int64(0); count < len(q.requests) && (bytes < maxFrameBytes || q.err != nil); count++ {
		bytes += q.requests[count].bytes
	}
	batch = append(batch, q.requests[:count]...)
	remaining := copy(q.requests, q.requests[count:])
	clear(q.requests[remaining:])
	q.requests, q.isDue = q.requests[:remaining], remaining > 0
	return batch, q.err
}
