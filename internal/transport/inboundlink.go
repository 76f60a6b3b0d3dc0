package transport

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/clock"
	"github.com/tessaly/registry/internal/nonblocking"
)

// idleStallCheckInterval bounds a stall on a node that sends nothing. Each send checks too.
const idleStallCheckInterval = 200 * time.Millisecond

// inboundLink is the receiving end of a shared link. One goroutine at a time reads it and runs the handlers of its
// records. If a handler stalls, another goroutine continues with the next record.
type inboundLink struct {
	multiplexer *Multiplexer
	stream      *directStream
	result      chan error
	// isInLoop is set before the first reader starts. Without it, the reader waits for input.
	isInLoop bool

	mutex sync.Mutex
	// readerNumber identifies the current reader.
	readerNumber uint64
	// isReading is set while there is one. Only a link in the loop is ever without. hasInput is set if the loop has
	// reported input since the reader last began to read.
	isReading, hasInput bool
	// frame belongs to the reader. records is its undelivered rest.
	frame   *[]byte
	records []byte
	// deliveryTime is when the reader took its current record or began its tasks, or zero while it reads.
	deliveryTime time.Time
}

func (m *Multiplexer) serveLink(call grpc.ServerStream) error {
	stream := findDirectStream(call.Context())
	if err := stream.sendFrame(frameMessage, binary.LittleEndian.AppendUint64(make([]byte, frameHeaderSize), m.id)); err != nil {
		return err
	}
	link := &inboundLink{multiplexer: m, stream: stream, result: make(chan error, 1), isReading: true, frame: new([]byte)}
	m.mutex.Lock()
	m.inboundLinks = append(m.inboundLinks, link)
	m.mutex.Unlock()
	defer func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.inboundLinks = slices.DeleteFunc(m.inboundLinks, func(other *inboundLink) bool { return other == link })
	}()
	link.isInLoop = m.loop.Adopt(stream.socket, link.handleInput) == nil
	go link.runReader(0)
	ticker := clock.NewTicker(idleStallCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case err := <-link.result:
			return err
		case <-stream.ctx.Done():
			return stream.getEndReason()
		case <-ticker.C:
			ticker.Advance()
			link.replaceStalledReader(time.Now())
		}
	}
}

// handleInput makes the caller the link's reader, unless it has one.
func (l *inboundLink) handleInput() {
	l.mutex.Lock()
	wasReading, number := l.isReading, l.readerNumber
	l.isReading, l.hasInput = true, true
	l.mutex.Unlock()
	if !wasReading {
		l.runReader(number)
	}
}

// runReader returns when the link has failed, has another reader, or has no input and is in the loop.
func (l *inboundLink) runReader(number uint64) {
	for startTime := time.Now(); ; {
		frame, hasRecords := l.beginRead(number)
		var err error
		switch {
		case frame == nil:
			return
		case hasRecords && l.isInLoop && time.Since(startTime) > maxStallDuration:
			// The link has a backlog, so other goroutines run the tasks.
			cork := l.multiplexer.Cork()
			err = l.deliverRecords(number)
			cork.Release()
		case hasRecords:
			l.multiplexer.runWithTasks(func() { err = l.deliverRecords(number) })
		default:
			err = l.readFrame(frame)
		}
		if errors.Is(err, nonblocking.ErrNoInput) {
			if l.stopReading() {
				return
			}
		} else if err != nil {
			select {
			case l.result <- err:
			default:
			}
			return
		}
	}
}

// beginRead returns a nil frame if the reader has been replaced.
func (l *inboundLink) beginRead(number uint64) (frame *[]byte, hasRecords bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.readerNumber != number {
		return nil, false
	}
	l.deliveryTime, l.hasInput = time.Time{}, false
	return l.frame, len(l.records) > 0
}

// stopReading returns false if the last read may have missed input.
func (l *inboundLink) stopReading() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isReading = l.hasInput
	return !l.isReading
}

func (l *inboundLink) readFrame(frame *[]byte) error {
	kind, err := l.stream.readFrame(frame)
	if err != nil {
		return err
	}
	if kind != frameMessage {
		return status.Errorf(codes.Internal, "frame_kind=%d, expected %d", kind, frameMessage)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.records = *frame
	return nil
}

// deliverRecords leaves a malformed record in place, for a successor to find too.
func (l *inboundLink) deliverRecords(number uint64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for ; l.readerNumber == number; l.mutex.Lock() {
		records := l.records
		if l.deliveryTime = time.Now(); len(records) == 0 {
			return nil
		}
		if len(records) < recordHeaderSize || uint64(binary.LittleEndian.Uint32(records[16:])) > uint64(len(records)-recordHeaderSize) {
			return status.Errorf(codes.Internal, "a record exceeds the remaining frame_bytes=%d", len(records))
		}
		end := recordHeaderSize + int(binary.LittleEndian.Uint32(records[16:]))
		l.records = records[end:]
		// The record is queued under the lock, so that a successor cannot queue the stream's next one first.
		target := l.multiplexer.findInbox(binary.LittleEndian.Uint64(records), l.stream.shared.peerName)
		mustDeliver := target != nil && target.addRecord(record{ownCount: binary.LittleEndian.Uint64(records[8:]), payload: records[recordHeaderSize:end]})
		l.mutex.Unlock()
		if mustDeliver {
			target.deliverRecords()
		}
	}
	return nil
}

func (l *inboundLink) replaceStalledReader(now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.deliveryTime.IsZero() && now.Sub(l.deliveryTime) > maxStallDuration {
		// The stalled handler may still use its frame.
		l.readerNumber, l.deliveryTime, l.frame = l.readerNumber+1, time.Time{}, new([]byte)
		go l.runReader(l.readerNumber)
	}
}
