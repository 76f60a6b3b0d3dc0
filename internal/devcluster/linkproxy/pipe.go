package linkproxy

import (
	"log/slog"
	"net"
	"sync"
	"time"
)

const (
	// blockBytes is the size of a receive buffer. Consecutive reads share one until it is full.
	blockBytes = 128 << 10
	// maxQueuedBytes bounds one pipe's queue, as a TCP window does: at the limit the pipe stops
	// reading, and the sender blocks.
	maxQueuedBytes = 16 << 20
	// maxQueuedChunks bounds the queue when reads are small.
	maxQueuedChunks = 64 << 10
)

type block [blockBytes]byte

var blockPool = sync.Pool{New: func() any { return new(block) }}

// chunk is the result of one read.
type chunk struct {
	data    []byte
	dueTime time.Time
	// completedBlock is set on a block's last chunk, after which the block can be reused.
	completedBlock *block
	// isLast marks the end of the stream, which is delayed and withheld like data.
	isLast bool
}

// pipe forwards one direction of a connection. Reading and writing are separate goroutines, so that
// a chunk's delay starts at its arrival however many chunks precede it.
type pipe struct {
	source, destination *net.TCPConn
	link                *link

	mutex       sync.Mutex
	changed     sync.Cond
	queue       []chunk
	queuedBytes int
	isStopped   bool
}

func newPipe(source, destination *net.TCPConn, link *link) *pipe {
	p := &pipe{source: source, destination: destination, link: link}
	p.changed.L = &p.mutex
	return p
}

// run returns when the end of the stream was forwarded, the destination failed, or canceled is closed.
func (p *pipe) run(canceled <-chan struct{}) {
	go p.readChunks()
	p.writeChunks(canceled)
	_ = p.destination.CloseWrite()
	p.mutex.Lock()
	p.isStopped = true
	p.mutex.Unlock()
	p.changed.Broadcast()
}

func (p *pipe) readChunks() {
	current, offset := blockPool.Get().(*block), 0
	for {
		count, err := p.source.Read(current[offset:])
		next := chunk{data: current[offset : offset+count], dueTime: time.Now().Add(p.link.getDelay()), isLast: err != nil}
		if offset += count; offset == blockBytes {
			next.completedBlock = current
			current, offset = blockPool.Get().(*block), 0
		}
		if !p.enqueueChunk(next) || next.isLast {
			return
		}
	}
}

// enqueueChunk waits for queue capacity. It returns false if the writer has stopped.
func (p *pipe) enqueueChunk(next chunk) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for !p.isStopped && (p.queuedBytes >= maxQueuedBytes || len(p.queue) >= maxQueuedChunks) {
		p.changed.Wait()
	}
	p.queue = append(p.queue, next)
	p.queuedBytes += len(next.data)
	p.changed.Broadcast()
	return !p.isStopped
}

func (p *pipe) writeChunks(canceled <-chan struct{}) {
	timer, err := newPreciseTimer()
	if err != nil {
		slog.Error("closing connection", "error", err)
		return
	}
	defer timer.close()
	var chunks []chunk
	var buffers net.Buffers
	for {
		if timer.sleepUntil(p.waitForDueTime()) != nil || !p.link.waitUntilUnblocked(canceled) {
			return
		}
		chunks, buffers = p.dequeueDueChunks(chunks[:0]), buffers[:0]
		for _, due := range chunks {
			buffers = append(buffers, due.data)
		}
		unwritten := buffers // WriteTo consumes its receiver.
		if _, err := unwritten.WriteTo(p.destination); err != nil {
			return
		}
		for _, due := range chunks {
			if due.isLast {
				return
			}
			if due.completedBlock != nil {
				blockPool.Put(due.completedBlock)
			}
		}
	}
}

// waitForDueTime waits for a chunk and returns the due time of the oldest one.
func (p *pipe) waitForDueTime() time.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.queue) == 0 {
		p.changed.Wait()
	}
	return p.queue[0].dueTime
}

// dequeueDueChunks moves the due prefix of the queue to chunks.
func (p *pipe) dequeueDueChunks(chunks []chunk) []chunk {
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.queue) > 0 && !p.queue[0].dueTime.After(now) {
		chunks = append(chunks, p.queue[0])
		p.queuedBytes -= len(p.queue[0].data)
		p.queue[0] = chunk{}
		p.queue = p.queue[1:]
	}
	p.changed.Broadcast()
	return chunks
}
