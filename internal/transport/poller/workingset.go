package poller

import (
	"crypto/tls"
	"net"

	"github.com/tessaly/registry/internal/base/prefetch"
)

// workingSet is memory that a connection's turns use. Among thousands of connections it has left the processor's caches by the
// next message, and the reader would miss its objects one after another. A runner requests them together first.
type workingSet struct {
	owner, secure prefetch.Range
	input         [3]prefetch.Range
	output        [2]prefetch.Range
}

// SetWorkingSet is called by the reader. owner is the reader's own state, and stream is c or a wrapper of it, such as TLS.
func (c *Connection) SetWorkingSet(owner prefetch.Range, stream net.Conn) {
	set := workingSet{owner: owner}
	if secure := findTLS(stream); secure != nil {
		// Only a read changes these fields. If Go renames one, that only costs cache misses.
		locate := func(path string) prefetch.Range { return prefetch.LocateField(secure, path) }
		set.secure = prefetch.LocateObject(secure)
		set.input = [...]prefetch.Range{locate("rawInput.buf"), locate("in.cipher"), locate("in.cipher.aead")}
		set.output = [...]prefetch.Range{locate("out.cipher"), locate("out.cipher.aead")}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.workingSet = set
}

// findTLS returns nil if stream neither is nor wraps a TLS connection.
func findTLS(stream net.Conn) *tls.Conn {
	switch wrapper := stream.(type) {
	case *tls.Conn:
		return wrapper
	case interface{ NetConn() net.Conn }:
		return findTLS(wrapper.NetConn())
	default:
		return nil
	}
}

func (s *workingSet) load(hasInput bool) {
	if hasInput {
		prefetch.Load(s.owner, s.secure, s.input[0], s.input[1], s.input[2])
	} else {
		prefetch.Load(s.owner, s.secure, s.output[0], s.output[1])
	}
}
