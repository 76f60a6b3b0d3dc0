package loadgen

import (
	"bufio"
	"crypto/tls"
	"errors"
	"net"

	"github.com/tessaly/registry/internal/poller"
)

// socketBufferBytes holds a typical answer. It is small because there may be 10,000 connections.
const socketBufferBytes = 256

// secureSocket is a TLS connection whose reader can pause between two answers.
type secureSocket struct {
	*tls.Conn
	transport *poller.Connection
	input     *bufio.Reader
}

func newSecureSocket(socket net.Conn, config *tls.Config) *secureSocket {
	transport := poller.NewConnection(socket)
	secure := tls.Client(transport, config)
	return &secureSocket{Conn: secure, transport: transport, input: bufio.NewReaderSize(transport.WrapReader(secure), socketBufferBytes)}
}

func (s *secureSocket) Read(buffer []byte) (int, error) { return s.input.Read(buffer) }

// waitOrPause returns once there is input, or with isPaused if the poller will resume the reader instead.
func (s *secureSocket) waitOrPause() (isPaused bool, err error) {
	for s.input.Buffered() == 0 {
		s.transport.BeginMessage()
		if _, err := s.input.Peek(1); err == nil {
			s.transport.SuggestDetach()
		} else if !errors.Is(err, poller.ErrNoInput) {
			return false, err
		} else if s.transport.Pause() {
			return true, nil
		}
	}
	return false, nil
}
