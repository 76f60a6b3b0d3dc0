package grpcserver

import "time"

// recallInterval is the period at which a connection checks that its borrower still reads. A borrower that
// does not delays the connection's frames by up to two periods.
const recallInterval = 100 * time.Millisecond

// loan lets an inline streaming call that is alone on its connection be the reader from inside RecvMsg, which
// saves a goroutine hand-off for each message. The connection's mutex guards it.
type loan struct {
	// borrower is nil while the connection has a reader of its own.
	borrower  *stream
	isReading bool
	// hasRead is set after each frame, and cleared by recallTimer.
	hasRead        bool
	recallTimer    *time.Timer
	isTimerRunning bool
}

// canBorrow excludes a call with a deadline, which could not interrupt a read. It requires the mutex.
func (s *stream) canBorrow() bool {
	c := s.connection
	return s.method.isInline && len(c.streams) == 1 && len(c.output.blockedSenders) == 0 && s.deadline.IsZero() && !s.isRequestEnded && !s.isClosed
}

// lendReader makes a call that waits in RecvMsg the reader, in place of the caller. It requires the mutex.
func (c *connection) lendReader(borrower *stream) {
	c.loan.borrower = borrower
	c.recordBorrowedRead()
}

// recallReader starts a new reader, unless there is one or the borrower is reading. It requires the mutex.
func (c *connection) recallReader() {
	if c.loan.borrower != nil && !c.loan.isReading {
		c.loan.borrower = nil
		c.server.workers.start(c.readFrames)
	}
}

// isFlushDeferred reports whether queued frames may wait until the borrower next reads from the socket. Requests
// that arrived together then share one write. It requires the mutex.
func (c *connection) isFlushDeferred() bool {
	return c.loan.borrower != nil && !c.loan.isReading && c.output.size() < maxFrameBytes
}

// readBorrowedFrame releases the mutex while the borrower reads and handles one frame.
func (c *connection) readBorrowedFrame(thread *readerThread) {
	c.loan.isReading = true
	c.mutex.Unlock()
	c.borrowerThread = thread
	frame, err := c.framer.ReadFrame()
	c.borrowerThread = nil
	complete, isOpen := c.handleRead(frame, err)
	if complete != nil {
		complete.start()
	}
	c.mutex.Lock()
	c.loan.isReading = false
	switch {
	case !isOpen:
		c.loan.borrower = nil
	case c.loan.borrower.canBorrow():
		c.recordBorrowedRead()
	default:
		c.recallReader()
	}
}

func (c *connection) recordBorrowedRead() {
	c.loan.hasRead = true
	switch {
	case c.loan.isTimerRunning:
	case c.loan.recallTimer == nil:
		c.loan.recallTimer = time.AfterFunc(recallInterval, c.checkBorrower)
	default:
		c.loan.recallTimer.Reset(recallInterval)
	}
	c.loan.isTimerRunning = true
}

// checkBorrower lets the timer stop while the borrower waits for a frame, so an idle connection costs nothing.
func (c *connection) checkBorrower() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.loan.isTimerRunning = c.loan.hasRead; c.loan.hasRead {
		c.loan.hasRead = false
		c.loan.recallTimer.Reset(recallInterval)
	} else {
		c.recallReader()
	}
}
