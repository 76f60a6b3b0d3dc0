package transport

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/base/memory"
	"github.com/tessaly/registry/internal/base/wakeup"
)

const (
	// idleStallCheckInterval bounds a stall on a node that sends nothing. Each send checks too.
	idleStallCheckInterval = 200 * time.Millisecond
	// A read that takes minIdleReadDuration has waited for its frame.
	minIdleReadDuration = 100 * time.Microsecond
)

// inboundLink is the receiving end of a shared link. One goroutine at a time reads it and runs the handlers of its
// records. If a handler stalls, another goroutine continues with the next record.
type inboundLink struct {
	multiplexer *Multiplexer
	stream      *directStream
	// ctx ends when the link is no longer read.
	ctx    context.Context
	result chan error
	// peerID is the Multiplexer ID in the peer's greeting, or zero.
	peerID atomic.Uint64

	mutex sync.Mutex
	// readerNumber identifies the current reader.
	readerNumber uint64
	// records is the rest of the current frame. The next one is read into buffer.
	records, buffer []byte
	// isInHandler is set while the current reader may use a record.
	isInHandler bool
	// deliveryTime is when the reader took its current record or began its tasks, or zero while it reads.
	deliveryTime time.Time
}

func (m *Multiplexer) serveLink(call grpc.ServerStream) error {
	stream := findDirectStream(call.Context())
	if err := stream.sendFrame(frameMessage, binary.LittleEndian.AppendUint64(make([]byte, frameHeaderSize), m.id)); err != nil {
		return err
	}
	return m.readLink(call.Context(), stream)
}

// findGreetedLink returns a connection that a process has opened and reads, or nil.
func (m *Multiplexer) findGreetedLink(key linkKey) *inboundLink {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, link := range slices.Backward(m.inboundLinks) {
		if key == (linkKey{link.stream.shared.peerName, link.peerID.Load()}) && link.ctx.Err() == nil {
			return link
		}
	}
	return nil
}

func (l *inboundLink) acceptGreeting(peerID uint64) {
	m := l.multiplexer
	l.peerID.Store(peerID)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if waiting := m.outboundLinks[linkKey{l.stream.shared.peerName, peerID}]; waiting != nil {
		wakeup.Signal(waiting.greeted)
	}
}

// readLink delivers the records of a link's connection until it fails. ctx must end once readLink has returned.
func (m *Multiplexer) readLink(ctx context.Context, stream *directStream) error {
	link := &inboundLink{multiplexer: m, stream: stream, ctx: ctx, result: make(chan error, 1)}
	m.mutex.Lock()
	m.inboundLinks = append(m.inboundLinks, link)
	m.mutex.Unlock()
	defer func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.inboundLinks = slices.DeleteFunc(m.inboundLinks, func(other *inboundLink) bool { return other == link })
	}()
	go link.runReader(0)
	ticker := clock.NewTicker(idleStallCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case err := <-link.result:
			return err
		case <-ticker.C:
			ticker.Advance()
			link.replaceStalledReader(time.Now())
		}
	}
}

func (l *inboundLink) runReader(number uint64) {
	memory.GrowStack()
	for idleTime := time.Now(); ; {
		err := l.handleFrame(number, time.Since(idleTime) > maxStallDuration)
		if !l.finishFrame(number) {
			return
		}
		readTime := time.Now()
		if err == nil {
			err = l.readFrame()
		}
		if err != nil {
			l.result <- err
			return
		}
		if now := time.Now(); now.Sub(readTime) >= minIdleReadDuration {
			idleTime = now
		}
	}
}

// handleFrame leaves the tasks to other goroutines if the link has a backlog, since one processor may not suffice for both.
func (l *inboundLink) handleFrame(number uint64, hasBacklog bool) error {
	if !hasBacklog {
		defer l.multiplexer.runTasks(l.multiplexer.addRunner())
	}
	defer l.multiplexer.Cork().Release()
	return l.deliverRecords(number)
}

// finishFrame returns false if the reader has been replaced.
func (l *inboundLink) finishFrame(number uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.readerNumber == number {
		l.deliveryTime = time.Time{}
	}
	return l.readerNumber == number
}

// readFrame uses l.buffer without the lock, because a reader is not replaced while it reads.
func (l *inboundLink) readFrame() error {
	kind, err := l.stream.readFrame(&l.buffer)
	if err != nil {
		return err
	}
	if kind != frameMessage {
		return status.Errorf(codes.Internal, "frame_kind=%d, expected %d", kind, frameMessage)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.records = l.buffer
	return nil
}

// deliverRecords leaves a malformed record in place, for a successor to find too.
func (l *inboundLink) deliverRecords(number uint64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for ; l.readerNumber == number; l.mutex.Lock() {
		records := l.records
		if l.deliveryTime, l.isInHandler = time.Now(), len(records) > 0; len(records) == 0 {
			return nil
		}
		if len(records) < recordHeaderSize || uint64(binary.LittleEndian.Uint32(records[16:])) > uint64(len(records)-recordHeaderSize) {
			return status.Errorf(codes.Internal, "a record exceeds the remaining frame_bytes=%d", len(records))
		}
		end := recordHeaderSize + int(binary.LittleEndian.Uint32(records[16:]))
		l.records = records[end:]
		// The record is queued under the lock, so that a successor cannot queue the stream's next one first.
		inboxID, ownCount := binary.LittleEndian.Uint64(records), binary.LittleEndian.Uint64(records[8:])
		target := l.multiplexer.findInbox(inboxID, l.stream.shared.peerName)
		mustDeliver := target != nil && target.addRecord(record{ownCount: ownCount, payload: records[recordHeaderSize:end]})
		l.mutex.Unlock()
		if mustDeliver {
			target.deliverRecords()
		} else if inboxID == greetingInboxID {
			l.acceptGreeting(ownCount)
		}
	}
	return nil
}

func (l *inboundLink) replaceStalledReader(now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.deliveryTime.IsZero() && now.Sub(l.deliveryTime) > maxStallDuration {
		if l.isInHandler {
			l.buffer = nil
		}
		l.readerNumber, l.deliveryTime = l.readerNumber+1, time.Time{}
		go l.runReader(l.readerNumber)
	}
}
