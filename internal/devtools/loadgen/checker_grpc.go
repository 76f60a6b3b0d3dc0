package loadgen

import (
	"context"
	"fmt"
	"math"
	"net"
	"slices"
	"time"

	"golang.org/x/net/http2"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// minGRPCConcurrency is the number of concurrent calls when there are fewer connections than that.
const minGRPCConcurrency = 1024

// OpenGRPCChecker returns a checker that makes one CheckService.Check call per check. It sends what
// grpc-go sends, but does not use grpc-go, whose client costs more than the server under test.
func OpenGRPCChecker(ctx context.Context, options UnaryOptions) (Pool, error) {
	headers := newGRPCHeaders(options)
	return OpenPool(ctx, PoolOptions{
		ConnectionCount: options.ConnectionCount, Concurrency: max(options.ConnectionCount, minGRPCConcurrency), BatchSize: 1, CheckRate: options.CheckRate,
		Dial: func(ctx context.Context, _ int) (net.Conn, Session, error) { return dialGRPC(ctx, &options, headers) },
	})
}

// grpcSession makes unary calls. Stream 1 is the handshake's call, and stream 3 is request 0.
type grpcSession struct {
	*http2Client
	headers *grpcHeaders
	// AppendRequests uses nextStreamID, and ReadAnswer the other fields.
	nextStreamID uint32
	// responses holds the DATA of the streams whose status has not arrived.
	responses []grpcResponse
	// answered is the buffer that the last answer refers to.
	answered []byte
	response tessalyv1.CheckResponse
}

type grpcResponse struct {
	streamID uint32
	data     []byte
}

func dialGRPC(ctx context.Context, options *UnaryOptions, headers *grpcHeaders) (net.Conn, Session, error) {
	return dialHTTP2(ctx, options, func(client *http2Client) (Session, []byte, error) {
		session := &grpcSession{http2Client: client, headers: headers, nextStreamID: 1}
		frames, err := session.appendCall(nil, &Check{}, time.Now().Add(dialTimeout))
		return session, frames, err
	})
}

func (s *grpcSession) AppendRequests(buffer []byte, checks []*Check) (_ []byte, err error) {
	for index := 0; index < len(checks) && err == nil; index++ {
		buffer, err = s.appendCall(buffer, checks[index], checks[index].Deadline())
	}
	return buffer, err
}

func (s *grpcSession) appendCall(buffer []byte, check *Check, deadline time.Time) ([]byte, error) {
	now, streamID := time.Now(), s.nextStreamID
	if streamID > math.MaxInt32 {
		return buffer, fmt.Errorf("the connection is used up: stream_id=%d", streamID)
	}
	s.nextStreamID += 2
	start := len(buffer)
	buffer = s.headers.appendBlock(append(buffer, make([]byte, frameHeaderBytes)...), int(streamID/2), deadline.Sub(now))
	putFrameHeader(buffer[start:], http2.FrameHeaders, http2.FlagHeadersEndHeaders, streamID)

	request := tessalyv1.CheckRequest{Token: check.Token, Scope: check.Scope, SendTimeUnixNanos: s.options.getSendTime(now)}
	buffer, message, err := s.appendMessageFrame(buffer, streamID, http2.FlagDataEndStream, request.SizeVT())
	if err == nil {
		_, err = request.MarshalToSizedBufferVT(message)
	}
	return buffer, err
}

func (s *grpcSession) ReadAnswer() (requestIndex uint64, answer Answer, err error) {
	for {
		streamID, data, isEnded, err := s.readFrame()
		if err != nil {
			return 0, Answer{}, err
		}
		if len(data) > 0 {
			response := &s.responses[s.findResponse(streamID)]
			response.data = append(response.data, data...)
		}
		if isEnded {
			return uint64(streamID/2 - 1), s.takeAnswer(streamID), nil
		}
	}
}

// findResponse returns an index into s.responses, and adds the element if it is absent.
func (s *grpcSession) findResponse(streamID uint32) int {
	if index := slices.IndexFunc(s.responses, func(response grpcResponse) bool { return response.streamID == streamID }); index >= 0 {
		return index
	}
	s.responses, s.answered = append(s.responses, grpcResponse{streamID: streamID, data: s.answered[:0]}), nil
	return len(s.responses) - 1
}

func (s *grpcSession) takeAnswer(streamID uint32) Answer {
	index := s.findResponse(streamID)
	s.answered = s.responses[index].data
	s.responses = slices.Delete(s.responses, index, index+1)
	if err := s.getStatus(); err != nil {
		return Answer{Err: err}
	}
	message, rest, isComplete := cutMessage(s.answered)
	if !isComplete || len(rest) > 0 {
		return Answer{Err: fmt.Errorf("the response has %d bytes, expected one complete message", len(s.answered))}
	}
	return decodeAnswer(&s.response, message)
}

// decodeAnswer reuses the lists of response. The answer refers to both arguments.
func decodeAnswer(response *tessalyv1.CheckResponse, message []byte) Answer {
	*response = tessalyv1.CheckResponse{Scopes: response.Scopes[:0], Audiences: response.Audiences[:0]}
	if err := response.UnmarshalVTUnsafe(message); err != nil {
		return Answer{Err: fmt.Errorf("decode the response: %w", err)}
	}
	return ConvertResponse(response)
}

// ConvertResponse returns an answer that refers to response.
func ConvertResponse(response *tessalyv1.CheckResponse) Answer {
	return Answer{
		Result: response.GetResult(), Reason: response.GetInvalidReason(), Account: response.GetAccount(),
		Scopes: response.GetScopes(), Audiences: response.GetAudiences(), IsRequirementMet: response.GetRequirementMet(),
	}
}
