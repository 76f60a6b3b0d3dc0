package poller

import "time"

// inputAge bounds how long a connection's input has waited. A backlog that outlasts a turn is measured with a mark: once the
// bytes that the socket held at markTime are read, the rest has arrived after that time. So the bound is at most twice the true age.
type inputAge struct {
	// readyTime is not later than the time at which the poller would have seen the input that is read next.
	readyTime time.Duration
	// markTime is zero if the socket has been emptied since.
	markTime    time.Duration
	markedBytes int
}

func (a *inputAge) beginTurn(readyTime time.Duration) {
	if a.markTime == 0 {
		a.readyTime = readyTime
	}
}

func (a *inputAge) countRead(byteCount int, isEmptied bool) {
	if a.markedBytes -= byteCount; isEmptied {
		a.markTime, a.markedBytes = 0, 0
	}
}

// interruptTurn ends a turn that has not emptied the socket.
func (a *inputAge) interruptTurn(now time.Duration, countUnreadBytes func() int) {
	if a.markedBytes <= 0 {
		a.readyTime = max(a.readyTime, a.markTime)
		a.markTime, a.markedBytes = now, countUnreadBytes()
	}
}
