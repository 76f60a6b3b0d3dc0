package loadgen

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	dialTimeout = 30 * time.Second
	// maxConcurrentDials keeps thousands of handshakes from overflowing the listener's backlog.
	maxConcurrentDials = 32
	// maxWriterCount goroutines share the system calls of a checker, which are too slow for a pacing thread.
	maxWriterCount = 8
	// checksPerWriter is the queue length per writer at which another starts. Waking a writer for each check
	// would cost about as much as the write.
	checksPerWriter = 8
	// minLoopConnections is the size from which a pool with one request in flight per connection uses event loops.
	minLoopConnections = 256
	// maxQueueTime leaves a check that is sent the rest of RequestTimeout. Without it, overload would fill the
	// queue until every check is sent just before its deadline, and none would succeed.
	maxQueueTime = RequestTimeout / 2
	// timeoutScanInterval is how often the connections are searched for an overdue answer.
	timeoutScanInterval = RequestTimeout / 4
)

var (
	errNoIdleConnection = fmt.Errorf("not sent: no connection was idle within timeout=%s", maxQueueTime)
	errNoAnswer         = fmt.Errorf("the connection was closed because a check had no answer within timeout=%s", RequestTimeout)
)

// UnaryOptions configures a checker that sends one request per check to one gateway.
type UnaryOptions struct {
	Address string
	TLS     *tls.Config
	// AdminToken authenticates gRPC requests if TLS has no client certificate.
	AdminToken      string
	ConnectionCount int
	// CheckRate and HasDedicatedCores are as in PoolOptions.
	CheckRate         int
	HasDedicatedCores bool
	// OmitSendTime selects the barrier path.
	OmitSendTime bool
	// FallbackAddresses are the gateways of other zones to which the callers of OpenFleetChecker fail over.
	FallbackAddresses []string
}

// getSendTime returns the send time of a request in Unix nanoseconds, or zero to omit it.
func (o *UnaryOptions) getSendTime(now time.Time) int64 {
	if o.OmitSendTime {
		return 0
	}
	return now.UnixNano()
}

// DialTLS opens one connection that negotiates the application protocol.
func (o *UnaryOptions) DialTLS(ctx context.Context, protocol string) (net.Conn, error) {
	config := o.TLS.Clone()
	config.NextProtos = []string{protocol}
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(o.Address) // The dial reports a malformed address.
	}
	findHandshakeLimit(ctx).waitForEntry()
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", o.Address)
	if err != nil {
		return nil, err
	}
	return newLoopSocket(ctx, socket, config)
}

// Session is the protocol state of one connection. AppendRequests and ReadAnswer run concurrently with each
// other, but neither with itself. An error from either ends the connection.
type Session interface {
	// AppendRequests encodes one request for each check. A connection's requests are indexed from zero.
	AppendRequests(buffer []byte, checks []*Check) ([]byte, error)
	// ReadAnswer waits for the answer to any request. The answer must stay valid until the next call.
	ReadAnswer() (requestIndex uint64, answer Answer, err error)
}

// DialFunc returns a connection that is ready for requests. index is below PoolOptions.ConnectionCount.
type DialFunc func(ctx context.Context, index int) (net.Conn, Session, error)

// PoolOptions describes the connections of a Pool.
type PoolOptions struct {
	Dial DialFunc
	// FallbackDials, unless empty, make each index a failoverCaller. They require a ReplacementPeriod.
	FallbackDials   []DialFunc
	ConnectionCount int
	// Concurrency is the number of batches in flight over all connections, and at least ConnectionCount.
	Concurrency int
	// BatchSize is the most requests in one write. Above 1, a connection's answers must arrive in order.
	BatchSize int
	// ReplacementPeriod, unless zero, is the mean time after which a connection is closed and opened again, between
	// two checks. Each connection then carries one check at a time.
	ReplacementPeriod time.Duration
	// CheckRate is the expected rate per second, or Peak. It selects the number of threads.
	CheckRate int
	// HasDedicatedCores selects fewer event loops, because each will have a core of its own.
	HasDedicatedCores bool
}

// Pool sends each check on the connection that has been idle longest, so that the checks spread evenly over all
// connections. Time in its queue counts as latency. Close requires that the load has stopped.
type Pool interface {
	Checker
	io.Closer
}

// unaryChecker is the Pool with a goroutine per connection.
type unaryChecker struct {
	options PoolOptions
	queue   chan *Check
	// idle has one element for each batch that a connection may still send.
	idle        chan *unaryConnection
	connections []*unaryConnection
	closed      chan struct{}
	writerCount atomic.Int32
	// senders counts the goroutines that may dial, and readers the others.
	senders, readers sync.WaitGroup
}

// unaryConnection is a socket, which is replaced after a failure, and its unanswered checks.
type unaryConnection struct {
	checker *unaryChecker
	index   int
	// writeMutex orders the requests, and is held during a dial. It is acquired before mutex.
	writeMutex   sync.Mutex
	session      Session
	requestCount uint64

	mutex sync.Mutex
	// socket is nil after a failure, until the next check dials again.
	socket  net.Conn
	pending []pendingCheck
}

type pendingCheck struct {
	*Check
	requestIndex uint64
	endsBatch    bool
}

// OpenPool opens every connection before it returns, so that no handshake is measured.
func OpenPool(ctx context.Context, options PoolOptions) (Pool, error) {
	hasOneInFlight := options.Concurrency == options.ConnectionCount && options.BatchSize == 1
	if options.ReplacementPeriod > 0 || hasOneInFlight && options.ConnectionCount >= minLoopConnections {
		switch checker, err := openLoopChecker(ctx, options); {
		case err == nil:
			return checker, nil
		case !errors.Is(err, errors.ErrUnsupported):
			return nil, err
		case options.ReplacementPeriod > 0:
			return nil, fmt.Errorf("replacing connections needs Linux 5.11 or later: %w", err)
		}
	}
	return openUnaryChecker(ctx, options)
}

func dialAll(ctx context.Context, connectionCount int, dial func(ctx context.Context, index int) error) error {
	return runInParallel(ctx, connectionCount, maxConcurrentDials, func(ctx context.Context, index int) error {
		if err := dial(ctx, index); err != nil {
			return fmt.Errorf("open connection %d of %d: %w", index+1, connectionCount, err)
		}
		return nil
	})
}

func openUnaryChecker(ctx context.Context, options PoolOptions) (Pool, error) {
	c := &unaryChecker{
		options: options, queue: make(chan *Check, maxInFlightChecks), idle: make(chan *unaryConnection, options.Concurrency), closed: make(chan struct{}),
	}
	for index := range options.ConnectionCount {
		c.connections = append(c.connections, &unaryConnection{checker: c, index: index})
	}
	if err := dialAll(ctx, options.ConnectionCount, func(ctx context.Context, index int) error {
		return c.connections[index].dial(ctx, dialTimeout)
	}); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	for index := range options.Concurrency {
		c.idle <- c.connections[index%options.ConnectionCount]
	}
	c.writerCount.Store(1)
	c.senders.Go(func() { c.sendQueuedChecks(func() *Check { return <-c.queue }) })
	c.readers.Go(c.closeOverdueConnections)
	return c, nil
}

// StartCheck implements Checker.
func (c *unaryChecker) StartCheck(check *Check) {
	select {
	case c.queue <- check:
		c.adjustWriters()
	default:
		check.Complete(Answer{Err: errTooManyChecks})
	}
}

// adjustWriters starts a writer if the queue is long. It ends when the queue is empty.
func (c *unaryChecker) adjustWriters() {
	count := c.writerCount.Load()
	if count < maxWriterCount && len(c.queue) >= int(count)*checksPerWriter && c.writerCount.CompareAndSwap(count, count+1) {
		c.senders.Go(func() {
			defer c.writerCount.Add(-1)
			c.sendQueuedChecks(c.tryTakeCheck)
		})
	}
}

// tryTakeCheck returns nil if the queue is empty.
func (c *unaryChecker) tryTakeCheck() *Check {
	select {
	case check := <-c.queue:
		return check
	default:
		return nil
	}
}

// sendQueuedChecks returns when takeCheck returns nil.
func (c *unaryChecker) sendQueuedChecks(takeCheck func() *Check) {
	var batch []*Check
	var buffer []byte
	for first := takeCheck(); first != nil; first = takeCheck() {
		connection := <-c.idle
		if batch = c.fillBatch(batch[:0], first); len(batch) == 0 {
			c.idle <- connection
		} else if connection.isOpen() {
			buffer = connection.sendBatch(batch, buffer[:0])
		} else {
			retained := slices.Clone(batch)
			c.senders.Go(func() { connection.sendBatch(retained, nil) })
		}
	}
}

// fillBatch adds next and the checks that are queued already, and fails those that have waited too long.
func (c *unaryChecker) fillBatch(batch []*Check, next *Check) []*Check {
	for now := time.Now(); next != nil; next = c.tryTakeCheck() {
		if next.hasWaitedTooLong(now) {
			next.Complete(Answer{Err: errNoIdleConnection})
		} else if batch = append(batch, next); len(batch) == c.options.BatchSize {
			break
		}
	}
	return batch
}

func (c *Check) hasWaitedTooLong(now time.Time) bool {
	return c.Deadline().Sub(now) < RequestTimeout-maxQueueTime
}

func (c *unaryChecker) closeOverdueConnections() {
	ticker := time.NewTicker(timeoutScanInterval)
	defer ticker.Stop()
	for {
		select {
		case <-c.closed:
			return
		case now := <-ticker.C:
			for _, connection := range c.connections {
				if socket := connection.findOverdueSocket(now); socket != nil {
					connection.fail(socket, errNoAnswer)
				}
			}
		}
	}
}

// Close closes the connections. The load must have stopped.
func (c *unaryChecker) Close() error {
	close(c.queue)
	c.senders.Wait()
	close(c.closed)
	for _, connection := range c.connections {
		connection.fail(connection.getSocket(), net.ErrClosed)
	}
	c.readers.Wait()
	return nil
}

func (c *unaryConnection) getSocket() net.Conn {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.socket
}

func (c *unaryConnection) isOpen() bool { return c.getSocket() != nil }

func (c *unaryConnection) findOverdueSocket(now time.Time) net.Conn {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.pending) > 0 && c.pending[0].Deadline().Before(now) {
		return c.socket
	}
	return nil
}

func (c *unaryConnection) dial(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	socket, session, err := c.checker.options.Dial(ctx, c.index)
	if err != nil {
		return err
	}
	c.session, c.requestCount = session, 0
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.socket = socket
	c.checker.readers.Go(func() { c.fail(socket, c.readAnswers(socket, session)) })
	return nil
}

// sendBatch dials if it must, and returns buffer for reuse.
func (c *unaryConnection) sendBatch(batch []*Check, buffer []byte) []byte {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	var err error
	if !c.isOpen() {
		err = c.dial(context.Background(), time.Until(batch[0].Deadline()))
	}
	if err == nil {
		buffer, err = c.session.AppendRequests(buffer, batch)
	}
	c.mutex.Lock()
	socket := c.socket
	for index, check := range batch {
		check.RecordSend()
		c.pending = append(c.pending, pendingCheck{check, c.requestCount, index == len(batch)-1})
		c.requestCount++
	}
	c.mutex.Unlock()
	if err == nil && socket == nil {
		err = net.ErrClosed
	} else if err == nil {
		_, err = socket.Write(buffer)
	}
	if err != nil {
		c.fail(socket, err)
	}
	return buffer
}

// readAnswers returns the error that ends the connection.
func (c *unaryConnection) readAnswers(socket net.Conn, session Session) error {
	for {
		requestIndex, answer, err := session.ReadAnswer()
		if err != nil {
			return err
		}
		c.mutex.Lock()
		position := slices.IndexFunc(c.pending, func(check pendingCheck) bool { return check.requestIndex == requestIndex })
		if position < 0 || c.socket != socket {
			c.mutex.Unlock()
			return fmt.Errorf("request_index=%d has an answer but is not pending", requestIndex)
		}
		answered := c.pending[position]
		c.pending = slices.Delete(c.pending, position, position+1)
		c.mutex.Unlock()
		c.complete(answered, answer)
	}
}

// fail closes socket, which may be nil, and fails its checks. It ignores a socket that has been replaced.
func (c *unaryConnection) fail(socket net.Conn, cause error) {
	c.mutex.Lock()
	var failed []pendingCheck
	if c.socket == socket {
		failed, c.socket, c.pending = c.pending, nil, nil
	}
	c.mutex.Unlock()
	if socket != nil {
		_ = socket.Close() // It may be closed already.
	}
	for _, check := range failed {
		c.complete(check, Answer{Err: cause})
	}
}

func (c *unaryConnection) complete(check pendingCheck, answer Answer) {
	check.Complete(answer)
	if check.endsBatch {
		c.checker.idle <- c
	}
}
