package grpcstream

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http2"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// rejectionCodes is gRPC's mapping of the HTTP statuses with which a proxy refuses a credential. Any other status may pass
// with another attempt.
var rejectionCodes = map[string]codes.Code{"401": codes.Unauthenticated, "403": codes.PermissionDenied}

// Receive returns the next encoded message, which belongs to the caller. After the last one it returns io.EOF
// if the server's status is OK, and otherwise the cause of the call's end.
func (s *Stream) Receive() ([]byte, error) {
	for {
		if message, isComplete := s.takeMessage(); isComplete {
			return message, nil
		}
		if s.ctx.Err() != nil {
			return nil, context.Cause(s.ctx)
		}
		frame, err := s.reader.ReadFrame()
		if err == nil {
			err = s.handleFrame(frame)
		}
		if err != nil {
			s.fail(err)
		}
	}
}

func (s *Stream) takeMessage() (message []byte, isComplete bool) {
	input := s.input.Bytes()
	if len(input) < messagePrefixBytes {
		return nil, false
	}
	size := int64(binary.BigEndian.Uint32(input[1:]))
	switch {
	case input[0] != 0:
		s.fail(fmt.Errorf("response has compression_flag=%d, expected 0", input[0]))
	case size > int64(s.options.MaxResponseBytes):
		s.fail(fmt.Errorf("response has size=%d, expected at most %d", size, s.options.MaxResponseBytes))
	case int64(len(input)) >= messagePrefixBytes+size:
		return bytes.Clone(s.input.Next(messagePrefixBytes + int(size))[messagePrefixBytes:]), true
	}
	return nil, false
}

// handleFrame lets the call continue after a GOAWAY that accepts it, until the server ends it.
func (s *Stream) handleFrame(frame http2.Frame) error {
	if id := frame.Header().StreamID; id > streamID {
		return fmt.Errorf("frame has stream_id=%d, expected at most %d", id, streamID)
	}
	switch frame := frame.(type) {
	case *http2.DataFrame:
		return s.handleData(frame)
	case *http2.MetaHeadersFrame:
		return s.handleHeaders(frame)
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			s.respond(func() error { return s.applySettings(frame) })
		}
	case *http2.WindowUpdateFrame:
		s.respond(func() error { return s.extendWindow(frame) })
	case *http2.PingFrame:
		if !frame.IsAck() {
			s.respond(func() error { return s.writer.WritePing(true, frame.Data) })
		}
	case *http2.RSTStreamFrame:
		return fmt.Errorf("the server reset the stream: code=%s", frame.ErrCode)
	case *http2.GoAwayFrame:
		if frame.LastStreamID < streamID || frame.ErrCode != http2.ErrCodeNo {
			return fmt.Errorf("the server is closing the connection: code=%s", frame.ErrCode)
		}
	}
	return nil
}

func (s *Stream) respond(write func() error) {
	if s.writeFrames(write) {
		s.options.OnWritable()
	}
}

func (s *Stream) handleData(frame *http2.DataFrame) error {
	s.input.Write(frame.Data())
	if frame.StreamEnded() {
		return errors.New("the server ended the stream without a status")
	}
	if s.unacknowledgedBytes += int(frame.Length); s.unacknowledgedBytes >= receiveWindow/4 {
		increment := uint32(s.unacknowledgedBytes)
		s.unacknowledgedBytes = 0
		s.respond(func() error {
			return errors.Join(s.writer.WriteWindowUpdate(0, increment), s.writer.WriteWindowUpdate(streamID, increment))
		})
	}
	return nil
}

func (s *Stream) handleHeaders(frame *http2.MetaHeadersFrame) error {
	fields := make(map[string]string)
	for _, field := range frame.Fields {
		fields[field.Name] = field.Value
	}
	httpStatus, isFirst := fields[":status"]
	if isFirst && (httpStatus != "200" || !strings.HasPrefix(fields["content-type"], "application/grpc")) {
		err := fmt.Errorf("response has http_status=%q content_type=%q, expected gRPC", httpStatus, fields["content-type"])
		if code, isRejection := rejectionCodes[httpStatus]; isRejection {
			s.cancel(status.Errorf(code, "address=%s: %v", s.options.Address, err))
		}
		return err
	}
	if frame.StreamEnded() {
		result, err := decodeStatus(fields)
		if err != nil {
			return fmt.Errorf("decode the call's status: %w", err)
		}
		if result.Code() == codes.OK {
			s.cancel(io.EOF)
		}
		s.cancel(result.Err())
	}
	return nil
}

func decodeStatus(trailers map[string]string) (*status.Status, error) {
	code, codeErr := strconv.ParseInt(trailers["grpc-status"], 10, 32)
	message, err := url.PathUnescape(trailers["grpc-message"])
	if err != nil {
		message = trailers["grpc-message"] // gRPC forbids failing for an invalid percent-encoding.
	}
	details, detailsErr := base64.RawStdEncoding.DecodeString(strings.TrimRight(trailers["grpc-status-details-bin"], "="))
	var result statuspb.Status
	err = errors.Join(codeErr, detailsErr, proto.Unmarshal(details, &result))
	result.Code, result.Message = int32(code), message
	return status.FromProto(&result), err
}
