package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/apierror"
	"github.com/tessaly/registry/internal/callstream"
	"github.com/tessaly/registry/internal/registry"
	"github.com/tessaly/registry/internal/transport"
	"github.com/tessaly/registry/internal/transport/connlimit"
)

const (
	// maxStreamWrites bounds one stream's running revocations and its other writes that are not yet authenticated.
	// Beyond it the gateway stops reading the stream.
	maxStreamWrites = transport.MaxPublicStreams
	// writeReplyInterval is the shortest average time between two messages with replies on one stream.
	writeReplyInterval = 500 * time.Microsecond
)

func (s registryService) WriteStream(stream tessalyv1.RegistryService_WriteStreamServer) error {
	caller, err := s.gateway.identifyGRPCCaller(stream.Context())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	served := &writeStream{
		caller: caller, ctx: ctx, charge: connlimit.GetCharge(ctx), replies: callstream.NewOutbox(writeReplyInterval), slots: semaphore.NewWeighted(maxStreamWrites),
	}
	go func() { cancel(served.receiveCalls(stream)) }()
	go func() {
		select {
		case <-s.gateway.stopped:
			cancel(errStopping)
		case <-ctx.Done():
		}
	}()
	if err := served.replies.Run(ctx, stream.SendMsg); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// writeStream serves one WriteStream call.
type writeStream struct {
	caller  *caller
	ctx     context.Context
	charge  *connlimit.Charge
	replies *callstream.Outbox
	slots   *semaphore.Weighted
	// running counts the calls that have no reply yet.
	running sync.WaitGroup
}

// receiveCalls returns io.EOF once the caller has closed its side and every reply is sent.
func (s *writeStream) receiveCalls(stream tessalyv1.RegistryService_WriteStreamServer) error {
	for s.replies.WaitForSpace(s.ctx, nil) {
		message, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			s.running.Wait()
			s.replies.WaitUntilSent(s.ctx)
		}
		if err != nil {
			return err
		}
		for _, call := range message.GetCalls() {
			if err := s.slots.Acquire(s.ctx, 1); err != nil {
				return err
			}
			byteCount := connlimit.CallOverheadBytes + call.SizeVT()
			if err := s.charge.Add(byteCount); err != nil {
				s.slots.Release(1)
				s.replies.Add(&tessalyv1.WriteReply{CallId: call.GetCallId(), Result: &tessalyv1.WriteResult{Error: apierror.ToProto(err)}})
				continue
			}
			s.running.Add(1)
			s.caller.gateway.writeWorkers.start(func() { s.serveCall(call, byteCount) })
		}
	}
	return s.ctx.Err()
}

// serveCall authenticates the caller again, since its credential may have been revoked. It removes
// chargedBytes from the stream's charge once admission takes over.
func (s *writeStream) serveCall(call *tessalyv1.WriteCall, chargedBytes int) {
	defer s.running.Done()
	ctx, cancel := context.WithTimeout(s.ctx, cmp.Or(time.Duration(call.GetTimeoutMillis())*time.Millisecond, leaderTimeout))
	defer cancel()
	var result *tessalyv1.WriteResult
	arrival := s.caller.gateway.stampWrite(call.GetAttemptTimeUnixNanos())
	principal, err := s.caller.authenticate(ctx, s.caller.filterSendTime(call.GetSendTimeUnixNanos()))
	s.charge.Remove(chargedBytes)
	if registry.IsRevocation(call.GetOperation()) {
		// A stream that sends too many revocations is slowed down instead of refused.
		defer s.slots.Release(1)
	} else {
		// Admission bounds the write from here on. Those that wait for a slow shard must not stop the stream.
		s.slots.Release(1)
	}
	if err == nil {
		result, err = s.caller.gateway.writeOne(ctx, principal, arrival, call.GetOperation())
	}
	if err != nil {
		result = &tessalyv1.WriteResult{Error: apierror.ToProto(err)}
	}
	s.replies.Add(&tessalyv1.WriteReply{CallId: call.GetCallId(), Result: result})
}
