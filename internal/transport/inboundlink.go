package transport

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/base/clock"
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
	result      chan error

	mutex sync.Mutex
	// readerNumber identifies the current reader.
	readerNumber uint64
	// records is the rest of the current frame.
	records []byte
	// deliveryTime is when the reader took its current record or began its tasks, or zero while it reads.
	deliveryTime time.Time
}

func (m *Multiplexer) serveLink(call grpc.ServerStream) error {
	stream := findDirectStream(call.Context())
	if err := stream.sendFrame(frameMessage, binary.LittleEndian.AppendUint64(make([]byte, frameHeaderSize), m.id)); err != nil {
		return err
	}
	link := &inboundLink{multiplexer: m, stream: stream, result: make(chan error, 1)}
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
	// A successor may still use the frame of a reader that it has replaced.
	var frame []byte
	for idleTime := time.Now(); ; {
		err := l.handleFrame(number, time.Since(idleTime) > maxStallDuration)
		if !l.finishFrame(number) {
			return
		}
		readTime := time.Now()
		if err == nil {
			err = l.readFrame(&frame)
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
		l.readerNumber, l.deliveryTime = l.readerNumber+1, time.Time{}
		go l.runReader(l.readerNumber)
	}
}
