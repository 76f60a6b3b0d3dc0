// Package logqueue separates a server from the reader of its output. A write to a full pipe would block its goroutine,
// together with any lock that it holds.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"time"
)

// maxQueuedBytes holds about 20,000 lines.
const maxQueuedBytes = 4 << 20

// Writer passes each write to its destination on another goroutine, in order. It drops whole writes while its queue is
// full, and those that the destination fails. It is safe for concurrent use.
type Writer struct {
	Destination io.Writer
	// ReportDropped is called once Destination has accepted the whole queue after a loss. It may call Write, and may be nil.
	ReportDropped func(writeCount int)

	mutex                     sync.Mutex
	queue                     [][]byte
	queuedBytes, droppedCount int
	// drained is closed, and becomes nil, when the goroutine that writes the queue ends.
	drained chan struct{}
}

// Write neither blocks nor fails.
func (w *Writer) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queuedBytes >= maxQueuedBytes {
		w.droppedCount++
		return len(data), nil
	}
	w.queue, w.queuedBytes = append(w.queue, bytes.Clone(data)), w.queuedBytes+len(data)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.writeQueue()
	}
	return len(data), nil
}

func (w *Writer) writeQueue() {
	for data, found := w.takeNext(); found; data, found = w.takeNext() {
		_, err := w.Destination.Write(data)
		if droppedCount := w.recordResult(err); droppedCount > 0 && w.ReportDropped != nil {
			w.ReportDropped(droppedCount)
		}
	}
}

// takeNext requires that its caller ends if found is false.
func (w *Writer) takeNext() (data []byte, found bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queue) == 0 {
		close(w.drained)
		w.queue, w.drained = nil, nil
		return nil, false
	}
	data, w.queue[0] = w.queue[0], nil
	w.queue, w.queuedBytes = w.queue[1:], w.queuedBytes-len(data)
	return data, true
}

// recordResult returns the number of dropped writes to report now.
func (w *Writer) recordResult(err error) (droppedCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err != nil {
		w.droppedCount++
	} else if len(w.queue) == 0 {
		droppedCount, w.droppedCount = w.droppedCount, 0
	}
	return droppedCount
}

// Flush returns when the queue is written, or after timeout.
func (w *Writer) Flush(timeout time.Duration) {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(timeout):
		}
	}
}
