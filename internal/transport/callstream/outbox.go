// Package callstream carries many concurrent calls on one bidirectional gRPC stream, so that calls which
// overlap share messages, system calls and wake-ups. Replies may come in any order.
//
// In both directions a message must have the calls or replies as its only field, `repeated T items = 1`.
package callstream

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessaly/registry/internal/base/wakeup"
)

const (
	// MaxItemBytes is the size above which a call should be unary, so that it delays no other call.
	MaxItemBytes = 128 << 10
	// A message takes further items up to targetMessageBytes.
	targetMessageBytes = 128 << 10
	// maxUnsentBytes is the backlog at which WaitForSpace blocks.
	maxUnsentBytes = 2 << 20
	// burstCount is how many sends may be ahead of an outbox's average interval.
	burstCount = 8
	// maxSpareCount bounds the sent messages whose buffers are kept for reuse.
	maxSpareCount = 4
	// A task sends at most maxTaskBytes. If that takes maxTaskDuration, the peer may not be reading, and no task sends
	// for taskSuspension.
	maxTaskBytes    = 16 << 10
	maxTaskDuration = 5 * time.Millisecond
	taskSuspension  = time.Second

	itemFieldNumber = 1
)

// Item is a call or a reply.
type Item interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

type urgentItem struct{ Item }

// MarkUrgent exempts an item from an outbox's interval if isUrgent is set. It then takes the earlier items along.
func MarkUrgent(isUrgent bool, item Item) Item {
	if isUrgent {
		return urgentItem{item}
	}
	return item
}

// Outbox encodes items into messages, which one goroutine at a time sends in order. It is safe for concurrent use.
// Lock order: sendMutex, mutex.
type Outbox struct {
	interval time.Duration
	added    chan struct{}
	// expedited has a value while an urgent item is unsent.
	expedited chan struct{}
	// ended is closed when Run returns.
	ended chan struct{}
	// schedule and isWritable are nil unless SendFromTasks has set them.
	schedule   func(task func())
	isWritable func(byteCount int) bool

	// sendMutex is held from taking messages until they are sent, and guards the fields up to mutex.
	sendMutex sync.Mutex
	// send is nil unless Run is running. sendErr is its first error.
	send                       func(message any) error
	sendErr                    error
	nextSendTime, nextTaskTime time.Time
	sending                    []*encodedMessage

	mutex            sync.Mutex
	messages, spares []*encodedMessage
	// unsentBytes includes the messages that are being sent, and the space reserved for items.
	unsentBytes int
	// sent is closed when a send ends. It is nil while nobody waits for that.
	sent chan struct{}
	// waiters holds a *waiter for each blocked call of addInTurn, oldest first.
	waiters list.List
}

// NewOutbox returns an outbox that sends at most once per interval on average. Items that arrive less
// often are sent at once.
func NewOutbox(interval time.Duration) *Outbox {
	return &Outbox{interval: interval, added: make(chan struct{}, 1), expedited: make(chan struct{}, 1), ended: make(chan struct{})}
}

// SendFromTasks lets a task send what Run would send at once, which saves waking that goroutine. schedule runs a task soon,
// without blocking its caller. isWritable reports whether a message is unlikely to wait for the peer. It must precede Add.
func (o *Outbox) SendFromTasks(schedule func(task func()), isWritable func(byteCount int) bool) {
	o.schedule, o.isWritable = schedule, isWritable
}

// Add encodes item, which the caller may change afterwards. It never waits for the stream.
func (o *Outbox) Add(item Item) { o.encodeItem(item, item.SizeVT(), 0) }

// encodeItem adds an item of the given size, for which unsentBytes already has reservedBytes.
func (o *Outbox) encodeItem(item Item, size, reservedBytes int) {
	o.mutex.Lock()
	isFirst := len(o.messages) == 0
	message := o.getOpenMessage()
	startSize := len(message.data)
	data := protowire.AppendVarint(protowire.AppendTag(message.data, itemFieldNumber, protowire.BytesType), uint64(size))
	message.data = slices.Grow(data, size)[:len(data)+size]
	_, err := item.MarshalToSizedBufferVT(message.data[len(data):])
	o.unsentBytes += len(message.data) - startSize - reservedBytes
	if _, isUrgent := item.(urgentItem); isUrgent {
		wakeup.Signal(o.expedited)
	}
	o.mutex.Unlock()
	if err != nil {
		panic(fmt.Sprintf("encode %T: size=%d: %v", item, size, err))
	}
	if isFirst && o.schedule != nil {
		o.schedule(o.runTask)
	} else if isFirst {
		o.wakeSender()
	}
}

func (o *Outbox) wakeSender() { wakeup.Signal(o.added) }

// computeDelay returns the time until the next send is due. It requires o.sendMutex.
func (o *Outbox) computeDelay(now time.Time) time.Duration {
	if len(o.expedited) > 0 {
		return 0
	}
	return o.nextSendTime.Sub(now)
}

// runTask sends the messages, or leaves them to Run.
func (o *Outbox) runTask() {
	if !o.sendMutex.TryLock() {
		o.wakeSender()
		return
	}
	defer o.sendMutex.Unlock()
	now, byteCount := time.Now(), o.getUnsentBytes()
	if o.send == nil || o.computeDelay(now) > 0 || now.Before(o.nextTaskTime) || byteCount > maxTaskBytes || !o.isWritable(byteCount) {
		o.wakeSender()
		return
	}
	if o.sendMessages(now); o.sendErr != nil {
		o.wakeSender()
	}
	if time.Since(now) >= maxTaskDuration {
		o.nextTaskTime = time.Now().Add(taskSuspension)
	}
}

func (o *Outbox) getUnsentBytes() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.unsentBytes
}

// HasSpace reports whether WaitForSpace would return at once.
func (o *Outbox) HasSpace() bool { return o.getUnsentBytes() <= maxUnsentBytes }

// getOpenMessage requires o.mutex.
func (o *Outbox) getOpenMessage() *encodedMessage {
	if count := len(o.messages); count == 0 || len(o.messages[count-1].data) >= targetMessageBytes {
		if last := len(o.spares) - 1; last >= 0 {
			o.messages, o.spares = append(o.messages, o.spares[last]), o.spares[:last]
		} else {
			o.messages = append(o.messages, new(encodedMessage))
		}
	}
	return o.messages[len(o.messages)-1]
}

// WaitForSpace blocks while the peer is maxUnsentBytes behind. Whoever causes calls of Add uses it to bound
// the outbox. It returns false if Run returns, ctx ends or abandoned is closed first.
func (o *Outbox) WaitForSpace(ctx context.Context, abandoned <-chan struct{}) bool {
	return o.waitForBacklog(ctx, abandoned, maxUnsentBytes)
}

// WaitUntilSent blocks until the outbox is empty. It returns false if Run returns or ctx ends first.
func (o *Outbox) WaitUntilSent(ctx context.Context) bool {
	return o.waitForBacklog(ctx, nil, 0)
}

func (o *Outbox) waitForBacklog(ctx context.Context, abandoned <-chan struct{}, maxBytes int) bool {
	for {
		o.mutex.Lock()
		if o.unsentBytes <= maxBytes {
			o.mutex.Unlock()
			return true
		}
		if o.sent == nil {
			o.sent = make(chan struct{})
		}
		sent := o.sent
		o.mutex.Unlock()
		select {
		case <-sent:
		case <-o.ended:
			return false
		case <-abandoned:
			return false
		case <-ctx.Done():
			return false
		}
	}
}

// Run passes each message to send, which is the SendMsg of a stream that uses codec.Codec. It returns the
// first error of send, or the cause of the end of ctx.
func (o *Outbox) Run(ctx context.Context, send func(message any) error) error {
	defer close(o.ended)
	o.setSend(send)
	defer o.setSend(nil)
	for {
		select {
		case <-o.added:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if err := o.sendWhenDue(); err != nil {
			return err
		}
	}
}

func (o *Outbox) setSend(send func(message any) error) {
	o.sendMutex.Lock()
	defer o.sendMutex.Unlock()
	o.send = send
}

func (o *Outbox) sendWhenDue() error {
	o.sendMutex.Lock()
	defer o.sendMutex.Unlock()
	now := time.Now()
	if delay := o.computeDelay(now); delay > 0 {
		select {
		case <-time.After(delay):
		case <-o.expedited:
		}
	}
	o.sendMessages(now)
	return o.sendErr
}

// sendMessages requires o.sendMutex.
func (o *Outbox) sendMessages(now time.Time) {
	o.mutex.Lock()
	o.sending, o.messages = o.messages, o.sending[:0]
	select {
	case <-o.expedited:
	default:
	}
	o.mutex.Unlock()
	if earliest := now.Add(-burstCount * o.interval); o.nextSendTime.Before(earliest) {
		o.nextSendTime = earliest
	}
	if len(o.sending) > 0 {
		// Urgent items must not accumulate a delay for the others.
		o.nextSendTime = now.Add(min(o.nextSendTime.Sub(now), o.interval) + o.interval)
	}
	for _, message := range o.sending {
		if o.sendErr == nil {
			o.sendErr = o.send(message)
		}
		if o.sendErr == nil {
			o.recycleMessage(message)
		}
	}
	clear(o.sending)
}

func (o *Outbox) recycleMessage(message *encodedMessage) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.unsentBytes -= len(message.data)
	if len(o.spares) < maxSpareCount {
		message.Reset()
		o.spares = append(o.spares, message)
	}
	o.admitWaiters()
	o.refuseLateWaiters()
	if o.sent != nil {
		close(o.sent)
		o.sent = nil
	}
}

// encodedMessage is a message in wire form, with the methods by which codec.Codec encodes a generated one.
type encodedMessage struct{ data []byte }

func (m *encodedMessage) Reset() { m.data = m.data[:0] }

func (m *encodedMessage) SizeVT() int { return len(m.data) }

func (m *encodedMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer[len(buffer)-len(m.data):], m.data), nil
}

func (*encodedMessage) UnmarshalVT([]byte) error {
	return errors.New("an outbox's message can only be sent")
}
