package grpcserver

import (
	"encoding/binary"
	"io"
	"net/http"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/transport/codec"
)

// messagePrefixBytes precede each message: a compression flag and a big-endian length.
const messagePrefixBytes = 5

// maxUnchargedBytes is the largest buffer, or metadata, that a call holds without a charge for it. It exceeds a check's.
const maxUnchargedBytes = 2 << 10

// receiveBuffer holds DATA contiguously, so that its memory is at most twice the bytes received, whatever the
// frames' sizes and the length that a message claims. The zero value is empty.
type receiveBuffer struct {
	// storage is from acquireStorage, and unread is a part of it.
	storage *[]byte
	unread  []byte
}

func (b *receiveBuffer) add(data []byte) {
	if size := len(b.unread) + len(data); size > cap(b.unread) {
		storage := acquireStorage(size)
		unread := append(*storage, b.unread...)
		b.release()
		b.storage, b.unread = storage, unread
	}
	b.unread = append(b.unread, data...)
}

// take moves the first size bytes to a buffer of their own.
func (b *receiveBuffer) take(size int) (taken receiveBuffer) {
	if size == len(b.unread) {
		taken, *b = *b, receiveBuffer{}
		return taken
	}
	taken.add(b.unread[:size])
	b.unread = b.unread[size:]
	return taken
}

func (b *receiveBuffer) release() {
	releaseStorage(b.storage)
	*b = receiveBuffer{}
}

// RecvMsg implements grpc.ServerStream. It may still be running when the handler returns, and then fails.
func (s *stream) RecvMsg(message any) error {
	encoded, err := s.takeMessage()
	if err != nil {
		return err
	}
	defer encoded.release()
	if err := codec.DecodeMessage(encoded.unread[messagePrefixBytes:], message); err != nil {
		return status.Errorf(codes.Internal, "decode the request: %v", err)
	}
	return nil
}

// takeMessage waits for the next message, and returns it with its prefix.
func (s *stream) takeMessage() (receiveBuffer, error) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	for !s.isClosed {
		size, err := s.getNextMessageSize()
		switch available := len(s.received.unread); {
		case err != nil:
			return receiveBuffer{}, err
		case available >= size:
			taken := s.received.take(size)
			s.extendWindow(0)
			s.updateInputCharge()
			return taken, nil
		case s.isRequestEnded && available == 0:
			return receiveBuffer{}, io.EOF
		case s.isRequestEnded:
			return receiveBuffer{}, status.Errorf(codes.Internal, "the request ends after %d bytes of a message, expected %d", available, size)
		}
		s.extendWindow(size)
		if err := s.waitFor(&s.receiveSignal); err != nil {
			return receiveBuffer{}, err
		}
	}
	return receiveBuffer{}, errStreamClosed
}

// updateInputCharge charges the call for its receive buffer, or ends it. A unary call's handler has then not received
// the request. The caller holds the mutex.
func (s *stream) updateInputCharge() {
	byteCount := 0
	if storage := s.received.storage; storage != nil && cap(*storage) > maxUnchargedBytes {
		byteCount = cap(*storage)
	}
	// A unary call holds its decoded request until it ends.
	if byteCount == s.chargedInputBytes || byteCount < s.chargedInputBytes && s.method.handleUnary != nil {
		return
	}
	if err := s.charge.Add(byteCount - s.chargedInputBytes); err == nil {
		s.chargedInputBytes = byteCount
	} else if s.received.release(); s.isMessageIncomplete {
		s.reset(http2.ErrCodeEnhanceYourCalm)
	} else {
		s.sendStatus(http.StatusOK, encodeStatus(err))
	}
}

// getNextMessageSize includes the prefix, and returns only the prefix's size until that has arrived.
func (s *stream) getNextMessageSize() (int, error) {
	prefix, limit := s.received.unread, s.connection.server.options.MaxRequestBytes
	if len(prefix) < messagePrefixBytes {
		return messagePrefixBytes, nil
	}
	switch size := int64(binary.BigEndian.Uint32(prefix[1:])); {
	case prefix[0] != 0:
		return 0, status.Errorf(codes.Internal, "compression_flag=%d, expected 0", prefix[0])
	case size > int64(limit):
		// Clients recognize grpc-go's wording, and do not retry.
		return 0, status.Errorf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. %d)", size, limit)
	default:
		return messagePrefixBytes + int(size), nil
	}
}

// extendWindow lets the client send until the buffer holds Options.StreamWindow bytes, or awaitedBytes if
// that is more. It omits a small update that no wait depends on.
func (s *stream) extendWindow(awaitedBytes int) {
	window, permittedBytes := s.connection.server.options.StreamWindow, len(s.received.unread)+s.receiveWindow
	increment := max(window, awaitedBytes) - permittedBytes
	if !s.isRequestEnded && (increment >= window/4 || permittedBytes < awaitedBytes) {
		s.receiveWindow += increment
		s.connection.output.addWindowUpdate(s.id, increment)
		s.connection.flushInBackground()
	}
}

func (s *stream) waitForRequestEnd() error {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	for len(s.received.unread) == 0 {
		if s.isRequestEnded {
			return nil
		}
		if err := s.waitFor(&s.receiveSignal); err != nil {
			return err
		}
	}
	return status.Error(codes.Internal, "a unary call has more than one request message")
}
