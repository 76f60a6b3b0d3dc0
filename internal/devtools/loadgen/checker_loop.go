package loadgen

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxRatePerLoop keeps a loop's thread half busy at 33 µs per check, so that it can take over from a stalled one.
	maxRatePerLoop = 15_000
	// maxRatePerDedicatedLoop does the same for a loop that never sleeps.
	maxRatePerDedicatedLoop = 20_000
	// coresPerPeakLoop leaves cores to the other callers' loops.
	coresPerPeakLoop = 4
	// maxSendsBetweenPolls keeps a loop that is behind its schedule from leaving answers unread.
	maxSendsBetweenPolls = 8
	// One connection in readLagSamplingPeriod measures Answer.readLag. The period is odd, so that both kinds of callers do.
	readLagSamplingPeriod = 15
	// redialDelay follows a failed dial.
	redialDelay = 100 * time.Millisecond
)

var errLoopBehind = fmt.Errorf("not sent: the generator's scheduling lag exceeded timeout=%s", maxQueueTime)

// loopChecker is the Pool for thousands of connections with one check in flight each. Every eventLoop has a part of
// the connections, and a checkSender that runs it. One thread thus schedules, writes, reads and verifies a check,
// with no hand-off. journal/fleet-load.md has the measurements.
type loopChecker struct {
	options PoolOptions
	loops   []*eventLoop
	origin  time.Time
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc
	// dialSlots has one element per redial in progress.
	dialSlots chan struct{}
	dialers   sync.WaitGroup
}

// eventLoop belongs to its checkSender's goroutine. Other goroutines send to dialed, and other loops may read its answers.
type eventLoop struct {
	checker *loopChecker
	events  *eventSet
	// connections is indexed like the pool's, and nil where a dial is in progress or another loop is responsible.
	connections []atomic.Pointer[loopConnection]
	dialed      chan *loopConnection

	// failover is nil without PoolOptions.FallbackDials. Otherwise it replaces idle and waiting.
	failover *callerSet

	// mutex guards idle and lastFailure. It is acquired after a connection's, and never held during a system call.
	mutex sync.Mutex
	// idle may contain closed connections, which lockIdleConnection skips.
	idle []*loopConnection
	// lastFailure explains why connections are missing.
	lastFailure error

	// beforePoll is set by StartSpinning.
	beforePoll func()
	// waiting holds the checks that found no idle connection.
	waiting []*Check
	// spareReader, unless nil, is not in the middle of an answer.
	spareReader *answerReader

	buffer                    []byte
	eventBuffer               eventBuffer
	batch                     [1]*Check
	sendCount                 int
	replacementInterval       time.Duration
	nextScan, nextReplacement time.Time
}

// loopConnection is one socket. Its replacement is a new value with the same index.
type loopConnection struct {
	index int
	// caller is nil without failover.
	caller    *failoverCaller
	slotIndex int
	// mutex guards the remaining fields, and the use of the socket. It is the caller's, if there is one.
	mutex    *sync.Mutex
	isClosed bool
	socket   *loopSocket
	session  Session
	// check is nil if none is in flight, and always with failover.
	check        *Check
	requestCount uint64
	// reader is set while a read waits for the rest of an answer.
	reader *answerReader
}

func (c *loopConnection) hasPendingRequest() bool {
	return c.check != nil || c.caller != nil && c.caller.slots[c.slotIndex].pendingSerial != 0
}

func countLoops(options PoolOptions) int {
	count := divideRoundingUp(options.CheckRate, maxRatePerLoop)
	if options.CheckRate == Peak {
		count = divideRoundingUp(runtime.GOMAXPROCS(0), coresPerPeakLoop)
	} else if options.HasDedicatedCores {
		count = divideRoundingUp(options.CheckRate, maxRatePerDedicatedLoop)
	}
	return min(max(count, 1), options.ConnectionCount)
}

func openLoopChecker(ctx context.Context, options PoolOptions) (*loopChecker, error) {
	c := &loopChecker{options: options, origin: time.Now(), dialSlots: make(chan struct{}, maxConcurrentDials)}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	loopCount, indexCount := countLoops(options), options.ConnectionCount
	if len(options.FallbackDials) > 0 {
		indexCount *= 2
	}
	for range loopCount {
		events, err := newEventSet()
		if err != nil {
			return nil, errors.Join(err, c.Close())
		}
		c.loops = append(c.loops, &eventLoop{
			checker: c, events: events, connections: make([]atomic.Pointer[loopConnection], indexCount),
			dialed:              make(chan *loopConnection, indexCount),
			replacementInterval: options.ReplacementPeriod * time.Duration(loopCount) / time.Duration(options.ConnectionCount),
		})
	}
	dial := func(ctx context.Context, index int) error { return c.getLoop(index).dial(ctx, index, dialTimeout) }
	if len(options.FallbackDials) > 0 {
		callers := createFailoverCallers(c)
		dial = func(ctx context.Context, index int) error { return callers[index].dialAllSlots(ctx) }
	}
	if err := dialAll(ctx, options.ConnectionCount, dial); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// getLoop gives consecutive indexes one loop, so that each has every kind of connection.
func (c *loopChecker) getLoop(index int) *eventLoop {
	return c.loops[index*len(c.loops)/c.options.ConnectionCount]
}

func (c *loopChecker) getElapsed() time.Duration { return time.Since(c.origin) }

// Loop is an event loop of a Pool.
type Loop interface {
	// StartSpinning makes the loop poll without sleeping, and call beforePoll each time. It must precede Start.
	StartSpinning(beforePoll func())
}

// ListLoops returns the event loops of the callers' checkers.
func ListLoops(callers []Caller) (loops []Loop) {
	for _, caller := range callers {
		if pool, hasLoops := caller.Checker.(*loopChecker); hasLoops {
			for _, loop := range pool.loops {
				loops = append(loops, loop)
			}
		}
	}
	return loops
}

// StartSpinning implements Loop.
func (l *eventLoop) StartSpinning(beforePoll func()) { l.beforePoll = beforePoll }

// StartCheck is never called: newCheckSenders passes each check to one of the loops.
func (c *loopChecker) StartCheck(check *Check) {
	check.Complete(Answer{Err: errors.New("the check was not sent through an event loop")})
}

// Close closes the connections. The load must have stopped.
func (c *loopChecker) Close() (err error) {
	c.cancel()
	c.dialers.Wait()
	for _, loop := range c.loops {
		loop.adoptDialed()
		loop.closeConnectionsIf(net.ErrClosed, func(*loopConnection) bool { return true })
		err = errors.Join(err, loop.events.close())
	}
	c.dialers.Wait()
	return err
}

// dial may be called by any goroutine.
func (l *eventLoop) dial(ctx context.Context, index int, timeout time.Duration) error {
	return l.openConnection(ctx, &loopConnection{index: index, mutex: new(sync.Mutex)}, l.checker.options.Dial, timeout)
}

// openConnection completes connection, and passes it to the loop.
func (l *eventLoop) openConnection(ctx context.Context, connection *loopConnection, dial DialFunc, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	socket, session, err := dial(ctx, connection.index%l.checker.options.ConnectionCount)
	if err != nil {
		return err
	}
	detachable, isDetachable := socket.(*loopSocket)
	if !isDetachable {
		err = fmt.Errorf("socket=%T, expected one from UnaryOptions.DialTLS: %w", socket, errors.ErrUnsupported)
	} else if err = detachable.transport.detach(); err == nil {
		detachable.transport.hasArrivalTimes = connection.index%readLagSamplingPeriod == 0 && enableArrivalTimes(detachable.transport.descriptor)
		connection.socket, connection.session = detachable, session
		l.dialed <- connection
		return nil
	}
	return errors.Join(err, socket.Close())
}

// redial retries until it succeeds or the checker is closed.
func (l *eventLoop) redial(index int) {
	for c := l.checker; c.ctx.Err() == nil; {
		c.dialSlots <- struct{}{}
		err := l.dial(c.ctx, index, RequestTimeout)
		<-c.dialSlots
		if err == nil || SleepUntil(c.ctx, time.Now().Add(redialDelay)) != nil {
			return
		}
	}
}

func (l *eventLoop) adoptDialed() {
	for len(l.dialed) > 0 {
		connection := <-l.dialed
		connection.mutex.Lock()
		l.connections[connection.index].Store(connection)
		if connection.caller != nil {
			connection.caller.handleDialed(connection)
		} else {
			l.addIdleConnection(connection)
		}
		if err := l.events.add(connection.socket.transport.descriptor, connection.index); err != nil {
			l.closeConnection(connection, err)
		}
		l.advanceCaller(connection)
		connection.mutex.Unlock()
	}
}

// advanceCaller requires the connection's mutex.
func (l *eventLoop) advanceCaller(connection *loopConnection) {
	if connection.caller != nil {
		connection.caller.advance(l)
	}
}

// closeConnection requires the connection's mutex. It fails the connection's check with cause, and starts its replacement.
func (l *eventLoop) closeConnection(connection *loopConnection, cause error) {
	if connection.reader != nil {
		connection.reader.stop()
	}
	_ = connection.socket.Close() // The cause is what matters.
	connection.isClosed = true
	l.connections[connection.index].Store(nil)
	if connection.caller != nil {
		connection.caller.handleClose(connection, cause)
		return
	}
	if connection.check != nil {
		connection.check.Complete(Answer{Err: cause})
	}
	if !errors.Is(cause, net.ErrClosed) {
		l.mutex.Lock()
		l.lastFailure = cause
		l.mutex.Unlock()
	}
	l.checker.dialers.Go(func() { l.redial(connection.index) })
}

// closeConnectionsIf skips a connection from which another loop is reading.
func (l *eventLoop) closeConnectionsIf(cause error, isSelected func(*loopConnection) bool) {
	for index := range l.connections {
		if connection := l.tryLockConnection(index); connection != nil {
			if isSelected(connection) {
				l.closeConnection(connection, cause)
			}
			connection.mutex.Unlock()
		}
	}
}

// tryLockConnection returns nil if the connection is closed or in use.
func (l *eventLoop) tryLockConnection(index int) *loopConnection {
	connection := l.connections[index].Load()
	if connection == nil || !connection.mutex.TryLock() {
		return nil
	} else if connection.isClosed {
		connection.mutex.Unlock()
		return nil
	}
	return connection
}

func (l *eventLoop) addIdleConnection(connection *loopConnection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.idle = append(l.idle, connection)
}

// lockIdleConnection removes and returns the connection that has been idle longest, or nil.
func (l *eventLoop) lockIdleConnection() *loopConnection {
	for {
		l.mutex.Lock()
		if len(l.idle) == 0 {
			l.mutex.Unlock()
			return nil
		}
		connection := l.idle[0]
		l.idle = l.idle[1:]
		l.mutex.Unlock()
		if connection.mutex.Lock(); !connection.isClosed {
			return connection
		}
		connection.mutex.Unlock()
	}
}

func (l *eventLoop) getLastFailure() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lastFailure
}

// StartCheck implements Checker.
func (l *eventLoop) StartCheck(check *Check) {
	if check.lag > maxQueueTime {
		check.Complete(Answer{Err: errLoopBehind})
	} else if l.failover != nil {
		l.failover.startCheck(l, check)
	} else if len(l.waiting) > 0 || !l.trySend(check) {
		l.waiting = append(l.waiting, check)
	}
	if l.sendCount++; l.sendCount >= maxSendsBetweenPolls {
		l.poll(0)
	}
}

// trySend returns false if no connection is idle.
func (l *eventLoop) trySend(check *Check) bool {
	connection := l.lockIdleConnection()
	if connection == nil {
		return false
	}
	defer connection.mutex.Unlock()
	connection.check = check
	if err := l.writeRequest(connection, check); err != nil {
		l.closeConnection(connection, err)
	}
	return true
}

// writeRequest requires the connection's mutex.
func (l *eventLoop) writeRequest(connection *loopConnection, check *Check) (err error) {
	l.batch[0] = check
	connection.requestCount++
	if l.buffer, err = connection.session.AppendRequests(l.buffer[:0], l.batch[:]); err == nil {
		check.RecordSend()
		_, err = connection.socket.Write(l.buffer)
	}
	return err
}

// poll reads the answers that have arrived. If there are none, it waits for one for up to timeout.
func (l *eventLoop) poll(timeout time.Duration) {
	if l.beforePoll != nil {
		l.beforePoll()
		timeout = 0
	}
	l.sendCount = 0
	l.readAnswers(l, timeout)
	now := time.Now()
	l.adoptDialed()
	l.sendWaiting(now)
	l.replaceConnection(now)
	if l.failover != nil {
		l.failover.advanceDueCallers(l)
	} else if now.After(l.nextScan) {
		l.nextScan = now.Add(timeoutScanInterval)
		l.closeConnectionsIf(errNoAnswer, func(connection *loopConnection) bool {
			return connection.check != nil && connection.check.Deadline().Before(now)
		})
	}
}

func (l *eventLoop) sendWaiting(now time.Time) {
	for ; len(l.waiting) > 0; l.waiting = l.waiting[1:] {
		if check := l.waiting[0]; check.hasWaitedTooLong(now) {
			check.Complete(Answer{Err: errors.Join(errNoIdleConnection, l.getLastFailure())})
		} else if !l.trySend(check) {
			return
		}
	}
}

// replaceConnection starts at a random phase, so that the loops of one load do not dial at the same instants.
func (l *eventLoop) replaceConnection(now time.Time) {
	switch {
	case l.replacementInterval == 0:
	case l.nextReplacement.IsZero():
		l.nextReplacement = now.Add(rand.N(l.replacementInterval))
	case now.After(l.nextReplacement) && l.tryReplaceConnection():
		l.nextReplacement = l.nextReplacement.Add(l.replacementInterval)
	}
}

func (l *eventLoop) tryReplaceConnection() bool {
	if l.failover != nil {
		return l.failover.tryReplaceConnection()
	}
	connection := l.lockIdleConnection()
	if connection != nil {
		l.closeConnection(connection, net.ErrClosed)
		connection.mutex.Unlock()
	}
	return connection != nil
}

// readAnswers reads from the connections of owner, which may be another loop.
func (l *eventLoop) readAnswers(owner *eventLoop, timeout time.Duration) {
	for _, index := range owner.events.wait(&l.eventBuffer, timeout) {
		if connection := owner.tryLockConnection(index); connection != nil {
			l.readAnswer(owner, connection)
			l.advanceCaller(connection)
			connection.mutex.Unlock()
		}
	}
}

func (l *eventLoop) readAnswer(owner *eventLoop, connection *loopConnection) {
	reader := connection.reader
	if reader == nil {
		if reader, l.spareReader = l.spareReader, nil; reader == nil {
			reader = newAnswerReader()
		}
	}
	if !reader.resume(connection) {
		connection.reader = reader
		return
	}
	if connection.reader = nil; l.spareReader != nil {
		l.spareReader.stop()
	}
	l.spareReader, reader.answer.readLag = reader, connection.socket.transport.readLag
	switch check := connection.check; {
	case reader.err != nil:
		owner.closeConnection(connection, reader.err)
	case !connection.hasPendingRequest() || reader.requestIndex != connection.requestCount-1:
		owner.closeConnection(connection, fmt.Errorf("request_index=%d has an answer but is not pending", reader.requestIndex))
	case connection.caller != nil:
		connection.caller.handleAnswer(connection, reader.answer)
	default:
		connection.check = nil
		owner.addIdleConnection(connection)
		check.Complete(reader.answer)
	}
}

// stopReaders ends the coroutines. No check may be in flight.
func (l *eventLoop) stopReaders() {
	l.closeConnectionsIf(net.ErrClosed, func(connection *loopConnection) bool { return connection.reader != nil })
	if l.spareReader != nil {
		l.spareReader.stop()
	}
	l.spareReader, l.nextReplacement = nil, time.Time{}
}

// answerReader calls Session.ReadAnswer on a coroutine, which is suspended where a goroutine would block. An answer
// nearly always arrives whole, so one reader and its stack serve all connections of a loop.
type answerReader struct {
	next         func() (isComplete, isRunning bool)
	stop         func()
	connection   *loopConnection
	requestIndex uint64
	answer       Answer
	err          error
}

func newAnswerReader() *answerReader {
	r := &answerReader{}
	r.next, r.stop = iter.Pull(func(yield func(isComplete bool) bool) {
		waitForInput := func() bool { return yield(false) }
		for isRunning := true; isRunning; isRunning = yield(true) {
			r.connection.socket.transport.waitForInput = waitForInput
			r.requestIndex, r.answer, r.err = r.connection.session.ReadAnswer()
		}
	})
	return r
}

// resume reads from a connection that has input. It returns true once ReadAnswer has returned.
func (r *answerReader) resume(connection *loopConnection) bool {
	r.connection, connection.socket.transport.isReadable = connection, true
	isComplete, _ := r.next()
	return isComplete
}
