//go:build !linux

package linkproxy

import (
	"time"

	"golang.org/x/sys/unix"
)

// maxSleepDuration bounds a sleep during which no descriptor is watched.
const maxSleepDuration = 100 * time.Microsecond

// minimizeTimerSlack does nothing, because timer slack is specific to Linux.
func minimizeTimerSlack() {}

// waitForEvents returns when a descriptor of pollSet has an event, and no later than deadline. The
// timeout of poll is in whole milliseconds, so the last fraction is spent in short sleeps.
func waitForEvents(pollSet []unix.PollFd, deadline time.Duration) error {
	timeoutMilliseconds := -1
	if deadline != noDeadline {
		remaining := max(deadline-readClock(), 0)
		if timeoutMilliseconds = int(remaining.Milliseconds()); timeoutMilliseconds == 0 && remaining > 0 {
			timeout := unix.NsecToTimeval(int64(min(remaining, maxSleepDuration)))
			if _, err := unix.Select(0, nil, nil, nil, &timeout); err != nil {
				return err
			}
		}
	}
	_, err := unix.Poll(pollSet, timeoutMilliseconds)
	return err
}

// enableArrivalTimes does nothing, because only Linux has receive timestamps for TCP.
func enableArrivalTimes(int) {}

type socketReader struct{}

// readSocket reads into a non-empty buffer. No byte reached the socket after arrivalTime.
func (*socketReader) readSocket(socket int, buffer []byte) (byteCount int, arrivalTime time.Duration, err error) {
	byteCount, err = unix.Read(socket, buffer)
	return byteCount, readClock(), err
}
