package grpcserver

import "github.com/tessaly/registry/internal/transport/poller"

// listWorkingSet is called by the reader, which alone changes these pointers after the handshake. isComplete is false if
// the connection has no TLS, or a library has renamed a field. That only costs cache misses.
func (c *connection) listWorkingSet() (set poller.WorkingSet, isComplete bool) {
	set.Add(c, "socket.ticket", "headers.decoder.entries", "headers.lastOrigin", "unstarted")
	c.mutex.Lock()
	for _, call := range c.streams {
		set.Add(call)
	}
	c.mutex.Unlock()
	return set, set.Add(c.secure, "rawInput.buf", "in.cipher.aead", "out.cipher.aead")
}
