package middleware

import "io"

// maxTransferBytes bounds one read or write of a body, and so what can still pass after a refusal.
const maxTransferBytes = 64 << 10

// watchedBody is a request body whose reads fail after a refusal. Deadlines cannot ensure that, because an outer wrapper of the
// response may hide them. So it reads on another goroutine, and into a buffer of its own.
type watchedBody struct {
	body  io.ReadCloser
	watch *watch
	// idleBuffer is empty while a read is in progress.
	idleBuffer chan []byte
}

func newWatchedBody(body io.ReadCloser, watch *watch) *watchedBody {
	b := &watchedBody{body: body, watch: watch, idleBuffer: make(chan []byte, 1)}
	b.idleBuffer <- nil
	return b
}

func (b *watchedBody) Read(data []byte) (int, error) {
	if err := b.watch.getRefusal(); err != nil {
		return 0, err
	}
	buffer, size := <-b.idleBuffer, min(len(data), maxTransferBytes)
	if len(buffer) < size {
		buffer = make([]byte, size)
	}
	var count int
	err := b.watch.runUntilRefused(func() (err error) {
		defer func() { b.idleBuffer <- buffer }()
		count, err = b.body.Read(buffer[:size])
		return err
	})
	if refusal := b.watch.getRefusal(); refusal != nil {
		return 0, refusal
	}
	return copy(data, buffer[:count]), err
}

// Close does nothing after a refusal, because closing an HTTP/1 body waits for more of it.
func (b *watchedBody) Close() error {
	if err := b.watch.getRefusal(); err != nil {
		return err
	}
	return b.body.Close()
}

// waitUntilIdle waits for a read that a refusal has abandoned.
func (b *watchedBody) waitUntilIdle() { b.idleBuffer <- <-b.idleBuffer }
