package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/transport/codec"
)

// maxInboxBytes of records that wait for a stalled handler fail its stream, since a shared link has no flow control.
const maxInboxBytes = 16 << 20

// ReceiveAll passes each remaining message of a stream to handle, in order and one at a time. It returns the first error
// of handle or of receive, which is the stream's Recv, and no call of handle is running or follows. The caller must then
// end the stream.
//
// On a direct stream, handle may run on the reader of a shared link. It should not block, because it then delays the
// link's other streams by up to maxStallDuration.
func ReceiveAll[Message any](streamContext context.Context, receive func() (*Message, error), handle func(*Message) error) error {
	stream := findDirectStream(streamContext)
	if stream == nil || stream.shared.multiplexer == nil {
		return receiveInLoop(receive, handle)
	}
	opened := stream.openInbox(func(payload []byte) error {
		if err := streamContext.Err(); err != nil {
			return status.FromContextError(err).Err()
		}
		message := new(Message)
		if err := codec.DecodeMessage(payload, message); err != nil {
			return stream.fail(status.Errorf(codes.Internal, "decode message: %v", err))
		}
		return handle(message)
	})
	go func() {
		opened.end(receiveInLoop(receive, func(message *Message) error {
			return opened.deliverOwnMessage(func() error { return handle(message) })
		}))
	}()
	return opened.waitForEnd()
}

func receiveInLoop[Message any](receive func() (*Message, error), handle func(*Message) error) error {
	for {
		message, err := receive()
		if err == nil {
			err = handle(message)
		}
		if err != nil {
			return err
		}
	}
}

// record is a stream's message on a shared link. It follows ownCount messages of the stream's own connection.
type record struct {
	ownCount uint64
	payload  []byte
}

// inbox merges the messages of a stream's own connection with its records, in the order in which they were sent.
type inbox struct {
	stream *directStream
	id     uint64
	handle func(payload []byte) error

	mutex sync.Mutex
	// progressed is broadcast after each delivery, and ended once err is set and no handler runs.
	progressed, ended sync.Cond
	records           []record
	queuedBytes       int
	// ownCount and sharedCount are the numbers of handled messages.
	ownCount, sharedCount uint64
	// isDelivering is set while a goroutine runs the handler, or is bound to.
	isDelivering bool
	err          error
}

// openInbox must not run concurrently with a receive.
func (s *directStream) openInbox(handle func(payload []byte) error) *inbox {
	m, opened := s.shared.multiplexer, &inbox{stream: s, handle: handle, ownCount: s.receivedCount}
	opened.progressed.L, opened.ended.L, s.inbox = &opened.mutex, &opened.mutex, opened
	m.inboxMutex.Lock()
	m.lastInboxID++
	opened.id, m.inboxes[m.lastInboxID] = m.lastInboxID, opened
	m.inboxMutex.Unlock()
	context.AfterFunc(s.ctx, func() {
		m.inboxMutex.Lock()
		delete(m.inboxes, opened.id)
		m.inboxMutex.Unlock()
		opened.mutex.Lock()
		defer opened.mutex.Unlock()
		opened.progressed.Broadcast()
	})
	offer := binary.LittleEndian.AppendUint64(append(make([]byte, frameHeaderSize), offerVersion), m.id)
	// The send may wait for the peer. An error ends the stream.
	go func() { _ = s.sendFrame(frameProbe, binary.LittleEndian.AppendUint64(offer, opened.id)) }()
	return opened
}

// findInbox returns nil if the stream has ended, or is another peer's.
func (m *Multiplexer) findInbox(id uint64, peerName string) *inbox {
	m.inboxMutex.RLock()
	defer m.inboxMutex.RUnlock()
	if found := m.inboxes[id]; found != nil && found.stream.shared.peerName == peerName {
		return found
	}
	return nil
}

func (i *inbox) getQueuedBytes() int {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.queuedBytes
}

// addRecord reports whether the caller must call deliverRecords. If not, it does not retain the payload.
func (i *inbox) addRecord(added record) (mustDeliver bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.err != nil {
		return false
	}
	if i.queuedBytes += recordHeaderSize + len(added.payload); i.queuedBytes > maxInboxBytes {
		i.setError(i.stream.fail(fmt.Errorf("the receiver has queued_bytes=%d, expected at most %d", i.queuedBytes, maxInboxBytes)))
		return false
	}
	if mustDeliver = !i.isDelivering && len(i.records) == 0 && added.ownCount == i.ownCount; mustDeliver {
		i.isDelivering = true
	} else {
		added.payload = bytes.Clone(added.payload)
	}
	i.records = append(i.records, added)
	return mustDeliver
}

// deliverRecords handles the records whose turn it is, and clears isDelivering, which its caller has set.
func (i *inbox) deliverRecords() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for i.err == nil && len(i.records) > 0 && i.records[0].ownCount == i.ownCount {
		payload := i.records[0].payload
		if i.records[0] = (record{}); len(i.records) == 1 {
			i.records = i.records[:0]
		} else {
			i.records = i.records[1:]
		}
		i.queuedBytes -= recordHeaderSize + len(payload)
		i.mutex.Unlock()
		err := i.handle(payload)
		i.mutex.Lock()
		i.sharedCount++
		i.setError(err)
	}
	i.isDelivering = false
	if i.progressed.Broadcast(); i.err != nil {
		i.ended.Broadcast()
	}
}

// waitForRecords blocks until sharedCount records have been handled.
func (i *inbox) waitForRecords(sharedCount uint64) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for i.err == nil && i.sharedCount < sharedCount {
		if i.stream.ctx.Err() != nil {
			return i.stream.getEndReason()
		}
		i.progressed.Wait()
	}
	return i.err
}

// deliverOwnMessage runs handle, and then the records that have waited for it.
func (i *inbox) deliverOwnMessage(handle func() error) error {
	i.mutex.Lock()
	for i.err == nil && i.isDelivering {
		i.progressed.Wait()
	}
	if i.err != nil {
		defer i.mutex.Unlock()
		return i.err
	}
	i.isDelivering = true
	i.mutex.Unlock()
	err := handle()
	i.mutex.Lock()
	i.ownCount++
	i.setError(err)
	i.mutex.Unlock()
	i.deliverRecords()
	return err
}

// setError keeps the first error. It requires i.mutex.
func (i *inbox) setError(err error) {
	if i.err == nil && err != nil {
		i.err, i.records = err, nil
		i.progressed.Broadcast()
		i.ended.Broadcast()
	}
}

func (i *inbox) end(err error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.setError(err)
}

func (i *inbox) waitForEnd() error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for i.err == nil || i.isDelivering {
		i.ended.Wait()
	}
	return i.err
}
