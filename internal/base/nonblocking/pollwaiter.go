package nonblocking

import (
	"errors"
	"os"
	"runtime"
	"syscall"
	"time"
)

// PollWaiter lets a goroutine yield until the runtime has polled the network. runtime.Gosched does not, because the runtime
// prefers any runnable goroutine to a poll. The zero value is ready. One goroutine at a time may use it.
type PollWaiter struct {
	// The pipe is nil until the first Wait.
	reader, writer *os.File
	raw            syscall.RawConn
}

// Wait returns after a poll, or after timeout. It only yields if it cannot get a pipe.
func (w *PollWaiter) Wait(timeout time.Duration) {
	if w.raw == nil && w.openPipe() != nil {
		runtime.Gosched()
		return
	}
	// A failure only ends the wait early.
	_ = w.reader.SetReadDeadline(time.Now().Add(timeout))
	var buffer [8]byte
	hasWritten := false
	_ = w.raw.Read(func(fileDescriptor uintptr) (isDone bool) {
		// The first read removes what a wait that timed out has left, so that the write is a new event.
		if _, _ = Read(fileDescriptor, buffer[:]); hasWritten {
			return true
		}
		_, err := w.writer.Write(buffer[:1])
		hasWritten = true
		return err != nil
	})
}

func (w *PollWaiter) openPipe() (err error) {
	if w.reader, w.writer, err = os.Pipe(); err != nil {
		return err
	}
	if w.raw, err = w.reader.SyscallConn(); err != nil {
		return errors.Join(err, w.reader.Close(), w.writer.Close())
	}
	return nil
}

// Close releases the pipe.
func (w *PollWaiter) Close() {
	if w.raw != nil {
		_, _ = w.reader.Close(), w.writer.Close() // A pipe has no buffered error.
	}
}
