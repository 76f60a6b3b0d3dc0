package grpcserver

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/transport/codec"
)

// maxPooledMessageBytes holds a full message of a check stream.
const maxPooledMessageBytes = 2 << 20

// blockedStreamBytes estimates the responses that a streaming handler queues behind one that its client does not read.
const blockedStreamBytes = 4 << 20

var messagePool = sync.Pool{New: func() any { return new([]byte) }}

var errHeaderSent = status.Error(codes.Internal, "the response's header has been sent")

// These blocks have no spare capacity, so appending to one copies it.
var (
	okHeaderBlock = slices.Clip(encodeHeader(http.StatusOK))
	okStatusBlock = slices.Clip(appendField(nil, "grpc-status", "0"))
)

func encodeHeader(httpStatus int) []byte {
	// These are indexes into the static table. The second exceeds its 4-bit prefix.
	const statusOKIndex, contentTypeIndex, maxPrefix = 8, 31, 15
	block := []byte{indexedPattern | statusOKIndex}
	if httpStatus != http.StatusOK {
		block = appendField(nil, ":status", strconv.Itoa(httpStatus))
	}
	return appendString(append(block, maxPrefix, contentTypeIndex-maxPrefix), contentType)
}

// encodedError is an error with the result of encodeStatus.
type encodedError struct {
	error
	statusBlock []byte
}

func (e *encodedError) Unwrap() error { return e.error }

// PrepareError returns err in a form that a Server sends without encoding it each time.
func PrepareError(err error) error { return &encodedError{err, slices.Clip(encodeStatus(err))} }

// encodeStatus returns the trailer fields for a handler's result.
func encodeStatus(result error) []byte {
	if result == nil {
		return okStatusBlock
	} else if encoded, isEncoded := result.(*encodedError); isEncoded { //nolint:errorlint // A wrapper has another message.
		return encoded.statusBlock
	}
	failure, isStatus := status.FromError(result)
	if !isStatus {
		failure = status.FromContextError(result)
	}
	block := appendField(nil, "grpc-status", strconv.Itoa(int(failure.Code())))
	block = appendField(block, "grpc-message", encodeStatusMessage(failure.Message()))
	if message := failure.Proto(); len(message.GetDetails()) > 0 {
		message.Message = strings.ToValidUTF8(message.GetMessage(), "?")
		if encoded, err := proto.Marshal(message); err == nil {
			block = appendField(block, "grpc-status-details-bin", base64.RawStdEncoding.EncodeToString(encoded))
		}
	}
	return block
}

// encodeStatusMessage applies gRPC's percent-encoding. HTTP/2 also forbids a space at either end of a value.
func encodeStatusMessage(message string) string {
	encoded := make([]byte, 0, len(message))
	for index, character := range []byte(message) {
		if character < ' ' || character > '~' || character == '%' || character == ' ' && (index == 0 || index == len(message)-1) {
			encoded = fmt.Appendf(encoded, "%%%02X", character)
		} else {
			encoded = append(encoded, character)
		}
	}
	return string(encoded)
}

func appendMetadata(block []byte, values metadata.MD) []byte {
	for key, list := range values {
		for _, value := range list {
			if strings.HasSuffix(key, binarySuffix) {
				value = base64.RawStdEncoding.EncodeToString([]byte(value))
			}
			block = appendField(block, key, value)
		}
	}
	return block
}

// SetHeader implements grpc.ServerStream.
func (s *stream) SetHeader(values metadata.MD) error {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	if s.hasSentHeader {
		return errHeaderSent
	}
	s.header = metadata.Join(s.header, values)
	return nil
}

// SendHeader implements grpc.ServerStream.
func (s *stream) SendHeader(values metadata.MD) error {
	if err := s.SetHeader(values); err != nil {
		return err
	}
	s.connection.mutex.Lock()
	defer s.connection.flushAndUnlock()
	if s.isClosed {
		return errStreamClosed
	}
	s.queueHeader()
	return nil
}

// SetTrailer implements grpc.ServerStream.
func (s *stream) SetTrailer(values metadata.MD) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.trailer = metadata.Join(s.trailer, values)
}

// SendMsg implements grpc.ServerStream. It encodes message before it returns, and waits for flow control.
func (s *stream) SendMsg(message any) error {
	err := s.queueMessage(message)
	s.connection.mutex.Lock()
	if !s.isInline() {
		s.connection.flushAndUnlock()
		return err
	}
	// The reader flushes before it next reads from the socket, so requests that arrived together share one write.
	if s.connection.output.size() > maxReaderWriteBytes {
		s.connection.flushInBackground()
	}
	s.connection.mutex.Unlock()
	return err
}

func (s *stream) queueHeader() {
	if !s.hasSentHeader {
		s.hasSentHeader = true
		s.connection.output.addHeaders(s.id, 0, appendMetadata(okHeaderBlock, s.header))
	}
}

// queueMessage leaves the last frames for the caller to flush.
func (s *stream) queueMessage(message any) error {
	c := s.connection
	storage := messagePool.Get().(*[]byte)
	defer func() { messagePool.Put(storage) }()
	payload, err := codec.AppendMessage((*storage)[:0], message)
	if err != nil {
		return status.Errorf(codes.Internal, "encode the response: %v", err)
	}
	if *storage = nil; cap(payload) <= maxPooledMessageBytes {
		*storage = payload
	}
	prefix := binary.BigEndian.AppendUint32(make([]byte, 1, messagePrefixBytes), uint32(len(payload)))

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !s.isClosed && !s.canQueueAtOnce(len(prefix)+len(payload)) {
		// A small response must not keep a large buffer of the pool.
		if cap(payload) > 2*len(payload) {
			payload = slices.Clone(payload)
			messagePool.Put(storage)
			storage = new([]byte)
		}
		byteCount := connlimit.CallOverheadBytes + cap(payload)
		if s.method.handleUnary == nil {
			byteCount += blockedStreamBytes
		}
		if s.charge.Add(byteCount) != nil {
			// The status OVERLOADED would say that the call had no effect.
			s.reset(http2.ErrCodeEnhanceYourCalm)
			return errStreamClosed
		}
		defer s.charge.Remove(byteCount)
	}
	for len(prefix)+len(payload) > 0 {
		size, err := s.acquireWindow(min(len(prefix)+len(payload), maxFrameBytes))
		if err != nil {
			return err
		}
		s.queueHeader()
		prefixSize := min(size, len(prefix))
		c.output.addFrame(http2.FrameData, 0, s.id, prefix[:prefixSize], payload[:size-prefixSize])
		prefix, payload, s.isMessageIncomplete = prefix[prefixSize:], payload[size-prefixSize:], true
	}
	s.isMessageIncomplete = false
	return nil
}

// canQueueAtOnce reports whether acquireWindow would not wait for a message of that size.
func (s *stream) canQueueAtOnce(size int) bool {
	return int64(size) <= min(s.sendWindow, s.connection.sendWindow) && s.connection.output.reserveSpace(size)
}

// acquireWindow waits until some DATA may be queued, and takes up to maxSize bytes from both windows.
func (s *stream) acquireWindow(maxSize int) (int, error) {
	c := s.connection
	for !s.isClosed {
		if size := min(int64(maxSize), s.sendWindow, c.sendWindow); size > 0 && (c.output.reserveSpace(int(size)) || c.output.reserveSpace(1)) {
			size = min(size, int64(c.output.getDataLimit()-c.output.size()))
			s.sendWindow, c.sendWindow = s.sendWindow-size, c.sendWindow-size
			return int(size), nil
		}
		// A client may open a stream's window only once it has the header.
		s.queueHeader()
		if c.output.blockedSenders == nil {
			c.output.blockedSenders = map[*stream]struct{}{}
		}
		c.output.blockedSenders[s] = struct{}{}
		err := s.waitFor(&s.sendSignal)
		delete(c.output.blockedSenders, s)
		if err != nil {
			return 0, err
		}
	}
	return 0, errStreamClosed
}

// sendStatus queues the last frames of the stream, unless it is closed. The caller holds the mutex.
func (s *stream) sendStatus(httpStatus int, statusBlock []byte) {
	if s.isClosed {
		return
	}
	if len(s.header) > 0 {
		s.queueHeader()
	}
	if !s.hasSentHeader {
		statusBlock = append(encodeHeader(httpStatus), statusBlock...)
	}
	s.connection.output.addHeaders(s.id, http2.FlagHeadersEndStream, appendMetadata(statusBlock, s.trailer))
	if !s.isRequestEnded {
		s.reset(http2.ErrCodeNo)
	}
	s.close()
}
