package nonblocking

import (
	"net"
	"sync"
	"sync/atomic"
)

const (
	// maxBacklogBytes that the kernel has not accepted make Cork wait.
	maxBacklogBytes = 256 << 10
	// maxRetainedBacklogBytes bounds the capacity of a socket's empty backlog.
	maxRetainedBacklogBytes = 2 << 20
)

// Socket is the TCP connection beneath TLS. After EnableBacklog its Write never blocks: what the
// kernel does not accept at once is written by a temporary goroutine.
type Socket struct {
	net.Conn
	descriptor Descriptor
	// silentIntervals is reset whenever data arrives.
	silentIntervals atomic.Int32

	mutex      sync.Mutex
	hasBacklog bool
	// isCorked holds the TLS records of one message back, so that they share a system call.
	isCorked bool
	backlog  []byte
	// drained is set while a goroutine writes the backlog, and is closed when it ends.
	drained       chan struct{}
	drainingBytes int
	writeErr      error
}

// Descriptor is a connection with the TryWrite of Connection.
type Descriptor interface {
	net.Conn
	TryWrite(data []byte) (int, error)
}

// NewSocket wraps connection, which must not be read or written otherwise.
func NewSocket(connection Descriptor) *Socket {
	return &Socket{Conn: connection, descriptor: connection}
}

func (s *Socket) Read(buffer []byte) (int, error) {
	count, err := s.descriptor.Read(buffer)
	if count > 0 {
		s.silentIntervals.Store(0)
	}
	return count, err
}

// CountSilentInterval is called once per probeInterval, and returns the number of whole intervals
// without received data.
func (s *Socket) CountSilentInterval() int32 { return s.silentIntervals.Add(1) - 1 }

// EnableBacklog makes later writes non-blocking. A handshake needs blocking ones.
func (s *Socket) EnableBacklog() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasBacklog = true
}

func (s *Socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	if !s.hasBacklog {
		s.mutex.Unlock()
		return s.Conn.Write(data)
	}
	defer s.mutex.Unlock()
	if s.writeErr == nil {
		s.backlog = append(s.backlog, data...)
		s.flush()
	}
	if s.writeErr != nil {
		return 0, s.writeErr
	}
	return len(data), nil
}

// Cork waits until the backlog is within its limit, and then holds all writes back until Uncork.
func (s *Socket) Cork() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.drained != nil && len(s.backlog)+s.drainingBytes > maxBacklogBytes {
		drained := s.drained
		s.mutex.Unlock()
		<-drained
		s.mutex.Lock()
	}
	s.isCorked = true
}

// Uncork writes what was held back.
func (s *Socket) Uncork() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isCorked = false
	s.flush()
	return s.writeErr
}

// IsDrained reports whether the kernel has accepted everything that was flushed.
func (s *Socket) IsDrained() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.drained == nil
}

// flush requires s.mutex. It never blocks.
func (s *Socket) flush() {
	if s.isCorked || s.drained != nil || s.writeErr != nil || len(s.backlog) == 0 {
		return
	}
	var count int
	if count, s.writeErr = s.descriptor.TryWrite(s.backlog); s.writeErr == nil && count < len(s.backlog) {
		remainder := s.backlog[count:]
		s.backlog, s.drained, s.drainingBytes = nil, make(chan struct{}), len(remainder)
		go s.drain(remainder)
	} else if s.backlog = s.backlog[:0]; cap(s.backlog) > maxRetainedBacklogBytes {
		s.backlog = nil
	}
}

// drain ends when data is written or the socket is closed.
func (s *Socket) drain(data []byte) {
	_, err := s.Conn.Write(data)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.drained)
	s.drained, s.drainingBytes, s.writeErr = nil, 0, err
	s.flush()
}
