package linkproxy

import (
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// yieldInterval is less than the 10 ms after which the Go runtime preempts a goroutine. Preempting a
	// locked thread takes two thread wake-ups, and makes the runtime's monitor thread poll every 20 µs.
	yieldInterval = 4 * time.Millisecond
	// wakeLatency is how long an idle virtual CPU takes to run a thread whose timeout has expired. A wait
	// of at least minEarlyWakeWait ends this much early, and the loop polls for the remainder. A busy
	// loop's waits are shorter, so it does not poll continuously.
	wakeLatency      = 60 * time.Microsecond
	minEarlyWakeWait = 5 * wakeLatency
)

// eventLoop runs pipes on one thread, outside the Go poller. A single system call waits for all their
// sockets and for the earliest due time. See journal/link-proxy.md.
type eventLoop struct {
	// A byte that is written to wakeWriter interrupts the wait.
	wakeReader, wakeWriter int

	lags lagRecorder

	mutex      sync.Mutex
	addedPipes []*pipe
	isStopped  bool

	// The following belong to the goroutine that calls run.
	pipes  []*pipe
	reader socketReader
	// pollSet holds the source and the destination of each pipe, and then wakeReader.
	pollSet []unix.PollFd
	// earlyWakeDeadline is the latest deadline for which the loop chose to wake early.
	earlyWakeDeadline time.Duration
}

func newEventLoop() (*eventLoop, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("create wake-up pipe: %w", err)
	}
	loop := &eventLoop{}
	loop.wakeReader, loop.wakeWriter, err = detachDescriptors(reader, writer)
	return loop, err
}

// addPipe transfers added to the loop. A stopped loop finishes it at once.
func (l *eventLoop) addPipe(added *pipe) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isStopped {
		added.finish()
		return
	}
	l.addedPipes = append(l.addedPipes, added)
	l.interruptWaitLocked()
}

// notifyConditionChange makes the loop read the conditions of its links again.
func (l *eventLoop) notifyConditionChange() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.interruptWaitLocked()
}

// stop makes run finish all pipes and return.
func (l *eventLoop) stop() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.interruptWaitLocked()
	l.isStopped = true
}

func (l *eventLoop) interruptWaitLocked() {
	if !l.isStopped {
		_, _ = unix.Write(l.wakeWriter, []byte{0}) // A full pipe is readable already.
	}
}

func (l *eventLoop) run() {
	for isRunning := true; isRunning; runtime.Gosched() {
		runtime.LockOSThread()
		minimizeTimerSlack()
		for yieldTime := readClock() + yieldInterval; isRunning && readClock() < yieldTime; {
			isRunning = l.processEvents()
		}
		runtime.UnlockOSThread()
	}
	for _, remaining := range l.pipes {
		remaining.finish()
	}
	closeDescriptors(l.wakeReader, l.wakeWriter)
}

// processEvents waits once, and then lets each pipe read once and write once. All reads come first,
// because a write takes several times as long and a late read postpones a due time.
func (l *eventLoop) processEvents() (isRunning bool) {
	if err := waitForEvents(l.pollSet, l.chooseWakeTime(l.buildPollSet())); err != nil {
		if !isTemporary(err) {
			slog.Error("poll failed", "descriptor_count", len(l.pollSet), "error", err)
			time.Sleep(retryInterval)
		}
		return l.receiveRequests()
	}
	for index, current := range l.pipes {
		if l.pollSet[2*index].Revents != 0 {
			current.receiveChunk(&l.reader)
		}
		if l.pollSet[2*index+1].Revents != 0 {
			current.isDestinationFull = false
		}
	}
	now := readClock()
	l.pipes = slices.DeleteFunc(l.pipes, func(current *pipe) (isFinished bool) {
		if current.getDeadline() <= now {
			if isFinished = current.sendDueBytes(now, &l.lags); isFinished {
				current.finish()
			}
			now = readClock()
		}
		return isFinished
	})
	return l.pollSet[len(l.pollSet)-1].Revents == 0 || l.receiveRequests()
}

// buildPollSet fills pollSet and returns the earliest deadline of any pipe.
func (l *eventLoop) buildPollSet() (deadline time.Duration) {
	l.pollSet, deadline = l.pollSet[:0], noDeadline
	for _, current := range l.pipes {
		// poll ignores a negative descriptor. With an empty event mask it would still report a hang-up.
		source, destination := unix.PollFd{Fd: -1, Events: unix.POLLIN}, unix.PollFd{Fd: -1, Events: unix.POLLOUT}
		if current.canReceive() {
			source.Fd = int32(current.source)
		}
		if current.isDestinationFull {
			destination.Fd = int32(current.destination)
		}
		l.pollSet = append(l.pollSet, source, destination)
		deadline = min(deadline, current.getDeadline())
	}
	l.pollSet = append(l.pollSet, unix.PollFd{Fd: int32(l.wakeReader), Events: unix.POLLIN})
	return deadline
}

func (l *eventLoop) chooseWakeTime(deadline time.Duration) time.Duration {
	if deadline != noDeadline && deadline-readClock() >= minEarlyWakeWait {
		l.earlyWakeDeadline = deadline
	}
	if deadline == l.earlyWakeDeadline {
		return deadline - wakeLatency
	}
	return deadline
}

// receiveRequests applies the calls of addPipe and stop.
func (l *eventLoop) receiveRequests() (isRunning bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, _ = unix.Read(l.wakeReader, make([]byte, 256)) // Unread bytes cause another call.
	l.pipes, l.addedPipes = append(l.pipes, l.addedPipes...), nil
	return !l.isStopped
}
