package loadgen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"time"

	"golang.org/x/net/http2"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// FleetReplacementPeriod is the mean lifetime of a fleet's connection: 20 of 10,000 are replaced per second.
const FleetReplacementPeriod = 500 * time.Second

const checkStreamID = 1

// OpenFleetChecker returns a checker whose connections stand for separate callers. Each carries one check at a
// time: the even ones as unary calls, and the odd ones on a check stream, as the Go client does. It does not use
// that client, of which thousands would cost more than the servers under test.
func OpenFleetChecker(ctx context.Context, options UnaryOptions) (Pool, error) {
	var fallbackDials []DialFunc
	for _, address := range options.FallbackAddresses {
		fallback := options
		fallback.Address = address
		fallbackDials = append(fallbackDials, newFleetDial(fallback))
	}
	return OpenPool(ctx, PoolOptions{
		ConnectionCount: options.ConnectionCount, Concurrency: options.ConnectionCount, BatchSize: 1, CheckRate: options.CheckRate,
		ReplacementPeriod: FleetReplacementPeriod, Dial: newFleetDial(options), FallbackDials: fallbackDials, HasDedicatedCores: options.HasDedicatedCores,
	})
}

func newFleetDial(options UnaryOptions) DialFunc {
	headers := newGRPCHeaders(options)
	return func(ctx context.Context, index int) (net.Conn, Session, error) {
		return dialFleet(ctx, &options, headers, index)
	}
}

func isStreamCaller(index int) bool { return index%2 == 1 }

func dialFleet(ctx context.Context, options *UnaryOptions, headers *grpcHeaders, index int) (net.Conn, Session, error) {
	if !isStreamCaller(index) {
		return dialGRPC(ctx, options, headers)
	}
	return dialCheckStream(ctx, options)
}

// streamSession makes one CheckService.CheckStream call. Check ID 0 is the handshake's, and 1 is request 0.
type streamSession struct {
	*http2Client
	// AppendRequests uses nextCheckID, and ReadAnswer the other fields.
	nextCheckID uint64
	// unread is the end of input, after the message that the last answer refers to.
	input, unread []byte
	response      tessalyv1.CheckStreamResponse
}

func dialCheckStream(ctx context.Context, options *UnaryOptions) (net.Conn, Session, error) {
	return dialHTTP2(ctx, options, func(client *http2Client) (Session, []byte, error) {
		client.lastingStreamID = checkStreamID
		fields := options.listHeaderFields(tessalyv1.CheckService_CheckStream_FullMethodName)
		if sendTime := options.getSendTime(time.Now()); sendTime != 0 && options.AdminToken != "" {
			fields = append(fields, tessalyv1.SendTimeMetadataKey, strconv.FormatInt(sendTime, 10))
		}
		frame := append(append(make([]byte, frameHeaderBytes), hpackPostAndHTTPS...), encodeHeaderFields(fields)...)
		putFrameHeader(frame, http2.FrameHeaders, http2.FlagHeadersEndHeaders, checkStreamID)
		session := &streamSession{http2Client: client}
		frames, err := session.AppendRequests(frame, []*Check{{}})
		return session, frames, err
	})
}

func (s *streamSession) AppendRequests(buffer []byte, checks []*Check) (_ []byte, err error) {
	for index := 0; index < len(checks) && err == nil; index++ {
		request := tessalyv1.CheckStreamRequest{
			FirstCheckId: s.nextCheckID, Tokens: []string{checks[index].Token}, SendTimeUnixNanos: s.options.getSendTime(time.Now()),
		}
		if scopes := []string{checks[index].Scope}; scopes[0] != "" {
			request.Scopes = scopes
		}
		s.nextCheckID++
		var message []byte
		if buffer, message, err = s.appendMessageFrame(buffer, checkStreamID, 0, request.SizeVT()); err == nil {
			_, err = request.MarshalToSizedBufferVT(message)
		}
	}
	return buffer, err
}

var errStreamEnded = errors.New("the server ended the check stream")

func (s *streamSession) ReadAnswer() (requestIndex uint64, answer Answer, err error) {
	s.input = append(s.input[:0], s.unread...)
	message, unread, isComplete := cutMessage(s.input)
	for !isComplete {
		_, data, isEnded, err := s.readFrame()
		if err != nil {
			return 0, Answer{}, err
		} else if isEnded {
			return 0, Answer{}, cmp.Or(s.getStatus(), errStreamEnded)
		}
		s.input = append(s.input, data...)
		message, unread, isComplete = cutMessage(s.input)
	}
	s.unread = unread
	s.response.CheckIds, s.response.Results = s.response.CheckIds[:0], s.response.Results[:0]
	if err := s.response.UnmarshalVTUnsafe(message); err != nil {
		return 0, Answer{}, fmt.Errorf("decode the response: %w", err)
	}
	if len(s.response.CheckIds) != 1 || len(s.response.Results) != 1 {
		return 0, Answer{}, fmt.Errorf("the response has check_ids=%v and result_count=%d, expected one of each", s.response.CheckIds, len(s.response.Results))
	}
	return s.response.CheckIds[0] - 1, ConvertResponse(s.response.Results[0]), nil
}
