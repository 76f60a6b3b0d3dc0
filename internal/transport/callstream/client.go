package callstream

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var errAbandoned = status.Error(codes.Unavailable, "the call was abandoned, or its stream has ended")

// ErrBacklog reports that a call was not sent, because the peer reads more slowly than calls are made.
var ErrBacklog = errors.New("the peer is too far behind")

// Reply is the answer to the call with the same ID.
type Reply interface{ GetCallId() uint64 }

// Stream is the calling side of an open stream.
type Stream[R Reply] struct {
	// Send is the stream's SendMsg.
	Send func(message any) error
	// ReceiveAll passes the replies of each message to deliver, which does not block, until the stream fails.
	ReceiveAll func(deliver func([]R)) error
	// TrySend, if set, may send an item without the outbox, and reports whether it did. It must not wait for the peer.
	// otherCount is the number of the stream's other calls that have no reply.
	TrySend func(item Item, otherCount int) bool
}

// Client makes calls on a stream that it opens on first use, and again after a failure. It is safe for
// concurrent use.
type Client[R Reply] struct {
	// MaxSendWait, if set before the first call, is how long a call waits for a peer that is reading earlier
	// ones. It then fails with ErrBacklog.
	MaxSendWait time.Duration

	interval   time.Duration
	open       func(context.Context) (Stream[R], error)
	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex      sync.Mutex
	current    *connection[R]
	lastCallID uint64
}

// connection is one stream and its calls.
type connection[R Reply] struct {
	outbox *Outbox
	// opened is closed once the stream is open, and ended once it has failed with err.
	opened, ended chan struct{}
	err           error
	// trySend is set before opened is closed.
	trySend func(item Item, otherCount int) bool
	// callbacks has one for each waiting call. Client.mutex guards it.
	callbacks map[uint64]func(R, error)
}

// NewClient returns a client whose streams come from open, and must end with the context passed to it.
// NewOutbox describes interval. The caller must call Close.
func NewClient[R Reply](interval time.Duration, open func(context.Context) (Stream[R], error)) *Client[R] {
	c := &Client[R]{interval: interval, open: open}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	return c
}

// Close fails the calls in progress and all later ones, and waits for the client's goroutines.
func (c *Client[R]) Close() {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	c.goroutines.Wait()
}

// Call sends the item that build returns for a new call ID, and waits for its reply until ctx ends or
// abandoned is closed. The peer is not told that the caller has stopped waiting.
//
// After an error, mayHaveArrived is false if the item was certainly not sent. The failure of an open stream
// is UNAVAILABLE, because it says nothing about each call. UNAUTHENTICATED and PERMISSION_DENIED are kept,
// so a server may end a stream with those only before it reads a call.
func (c *Client[R]) Call(ctx context.Context, abandoned <-chan struct{}, build func(callID uint64) Item) (reply R, mayHaveArrived bool, err error) {
	replied := make(chan R, 1)
	current, callID, otherCount := c.registerCall(func(reply R, err error) {
		if err == nil {
			replied <- reply
		} else {
			close(replied)
		}
	})
	if current == nil {
		return reply, false, status.Error(codes.Unavailable, "the call stream is closed")
	}
	if current.waitUntilOpen(ctx, abandoned) {
		if item := build(callID); current.trySend == nil || !current.trySend(item, otherCount) {
			err = current.outbox.addInTurn(ctx, abandoned, item, c.MaxSendWait)
		}
		mayHaveArrived = err == nil
	}
	if mayHaveArrived {
		select {
		case reply, isReplied := <-replied:
			if isReplied {
				return reply, true, nil
			}
		case <-abandoned:
		case <-ctx.Done():
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(current.callbacks, callID)
	return reply, mayHaveArrived, cmp.Or(current.err, status.FromContextError(ctx.Err()).Err(), err, errAbandoned)
}

// TryStart is Call for a caller that does not wait. It returns nil, and sends nothing, if the stream is not open or has a
// backlog. Otherwise it calls done once, unless cancel is called first. done must not block.
func (c *Client[R]) TryStart(build func(callID uint64) Item, done func(R, error)) (cancel func()) {
	current, callID, otherCount := c.registerCall(done)
	if current == nil {
		return nil
	}
	cancel = func() { c.takeCallback(current, callID) }
	select {
	case <-current.opened:
		if item := build(callID); current.trySend != nil && current.trySend(item, otherCount) || current.outbox.tryAdd(item) {
			return cancel
		}
	default:
	}
	if c.takeCallback(current, callID) == nil {
		return cancel // The stream has failed the call.
	}
	return nil
}

// takeCallback returns nil if the call has ended.
func (c *Client[R]) takeCallback(current *connection[R], callID uint64) func(R, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	done := current.callbacks[callID]
	delete(current.callbacks, callID)
	return done
}

// registerCall returns a nil connection after Close.
func (c *Client[R]) registerCall(done func(R, error)) (current *connection[R], callID uint64, otherCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil {
		if c.lifetime.Err() != nil {
			return nil, 0, 0
		}
		created := &connection[R]{outbox: NewOutbox(c.interval), opened: make(chan struct{}), ended: make(chan struct{}), callbacks: make(map[uint64]func(R, error))}
		c.current = created
		c.goroutines.Go(func() { c.endConnection(created, c.runConnection(created)) })
	}
	c.lastCallID++
	c.current.callbacks[c.lastCallID] = done
	return c.current, c.lastCallID, len(c.current.callbacks) - 1
}

func (c *connection[R]) waitUntilOpen(ctx context.Context, abandoned <-chan struct{}) bool {
	select {
	case <-c.opened:
		return ctx.Err() == nil
	default:
	}
	select {
	case <-c.opened:
		return true
	case <-c.ended:
	case <-abandoned:
	case <-ctx.Done():
	}
	return false
}

// runConnection delivers replies until the stream fails.
func (c *Client[R]) runConnection(current *connection[R]) error {
	ctx, cancel := context.WithCancel(c.lifetime)
	defer cancel()
	stream, err := c.open(ctx)
	if err != nil {
		return err
	}
	current.trySend = stream.TrySend
	close(current.opened)
	c.goroutines.Go(func() {
		// After io.EOF, ReceiveAll returns the stream's status.
		if !errors.Is(current.outbox.Run(ctx, stream.Send), io.EOF) {
			cancel()
		}
	})
	err = stream.ReceiveAll(func(replies []R) {
		for _, reply := range replies {
			if done := c.takeCallback(current, reply.GetCallId()); done != nil {
				done(reply, nil)
			}
		}
	})
	if code := status.Code(err); code == codes.Unauthenticated || code == codes.PermissionDenied {
		return err
	}
	return status.Errorf(codes.Unavailable, "the call stream ended: %s", status.Convert(err).Message())
}

func (c *Client[R]) endConnection(current *connection[R], cause error) {
	c.mutex.Lock()
	callbacks := current.callbacks
	c.current, current.err, current.callbacks = nil, cause, nil
	close(current.ended)
	c.mutex.Unlock()
	for _, done := range callbacks {
		done(*new(R), cause)
	}
}
