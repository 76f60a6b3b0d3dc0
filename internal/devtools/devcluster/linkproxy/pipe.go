package linkproxy

import (
	"errors"
	"math"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxTransferBytes bounds one read or write, and so the time for which a bulk connection delays
	// the other pipes of its event loop.
	maxTransferBytes = 64 << 10
	// maxQueuedBytes bounds one pipe's queue, as a TCP window does: at the limit the pipe stops
	// reading, and the sender blocks.
	maxQueuedBytes = 16 << 20
	// maxQueuedChunks bounds the queue when reads are small.
	maxQueuedChunks = 64 << 10

	// noDeadline is the deadline of a pipe that waits only for descriptors or for a new condition.
	noDeadline = time.Duration(math.MaxInt64)
)

var clockOrigin = time.Now()

// readClock returns the monotonic time in which due times and deadlines are expressed.
func readClock() time.Duration { return time.Since(clockOrigin) }

// chunk describes the result of one read. A byteCount of zero is the end of the stream, which is
// delayed and withheld like data.
type chunk struct {
	byteCount int
	dueTime   time.Duration
}

// pipe forwards one direction of a connection. One event loop owns it, and no method blocks.
type pipe struct {
	// source and destination are non-blocking sockets, which stay open until onFinish is called.
	source, destination int
	link                *link
	onFinish            func()

	// bytes holds dueByteCount bytes whose delay has passed, followed by the bytes of chunks.
	bytes        ring[byte]
	dueByteCount int
	chunks       ring[chunk]

	isEndReceived, isEndDue bool
	// isDestinationFull is set until the destination is reported writable.
	isDestinationFull bool
}

func (p *pipe) canReceive() bool {
	return !p.isEndReceived && p.bytes.length < maxQueuedBytes && p.chunks.length < maxQueuedChunks
}

// receiveChunk reads once from the source. A failed read ends the stream.
func (p *pipe) receiveChunk(reader *socketReader) {
	span := p.bytes.reserveFreeSpan()
	byteCount, arrivalTime, err := reader.readSocket(p.source, span[:min(len(span), maxTransferBytes)])
	if isTemporary(err) {
		return
	}
	if err != nil || byteCount == 0 {
		byteCount, arrivalTime, p.isEndReceived = 0, readClock(), true
	}
	p.bytes.commitElements(byteCount)
	p.chunks.reserveFreeSpan()[0] = chunk{byteCount: byteCount, dueTime: arrivalTime + p.link.getCondition().Delay}
	p.chunks.commitElements(1)
}

// getDeadline returns the time from which sendDueBytes can make progress.
func (p *pipe) getDeadline() time.Duration {
	switch {
	case p.isDestinationFull || p.link.getCondition().Blocked:
		return noDeadline
	case p.dueByteCount > 0:
		return 0
	case p.chunks.length > 0:
		return p.chunks.getFilledSpan()[0].dueTime
	}
	return noDeadline
}

// sendDueBytes writes once to the destination. It requires getDeadline() <= now. The pipe is finished
// when the end of the stream is next, or the destination has failed.
func (p *pipe) sendDueBytes(now time.Duration, lags *lagRecorder) (isFinished bool) {
	for p.chunks.length > 0 {
		oldest := p.chunks.getFilledSpan()[0]
		if oldest.dueTime > now {
			break
		}
		lags.recordLag(now - oldest.dueTime)
		p.dueByteCount += oldest.byteCount
		p.isEndDue = oldest.byteCount == 0
		p.chunks.discardElements(1)
	}
	if p.dueByteCount > 0 {
		span := p.bytes.getFilledSpan()
		byteCount, err := unix.Write(p.destination, span[:min(len(span), p.dueByteCount, maxTransferBytes)])
		if err != nil {
			p.isDestinationFull = true
			return !isTemporary(err)
		}
		p.bytes.discardElements(byteCount)
		p.dueByteCount -= byteCount
	}
	return p.isEndDue && p.dueByteCount == 0
}

// finish half-closes the destination and releases the sockets.
func (p *pipe) finish() {
	_ = unix.Shutdown(p.destination, unix.SHUT_WR) // The destination may have failed.
	p.onFinish()
}

func isTemporary(err error) bool {
	return err != nil && (errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR))
}
