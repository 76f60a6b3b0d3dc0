package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/core/apierror"
)

func TestThrottleSendsOnlyWhatTheGatewayAccepts(t *testing.T) {
	refusal := newError(ReasonOverloaded, "refused")
	var throttle writeThrottle
	for range 10 {
		require.True(t, throttle.startAttempt(0, false))
	}
	throttle.finishAttempt(0, 0, refusal)
	require.False(t, throttle.startAttempt(0, false), "a refusal frees no slot")
	throttle.finishAttempt(0, unqueuedWriteLatency, nil)
	require.True(t, throttle.startAttempt(0, false))
	require.False(t, throttle.startAttempt(0, false))

	require.True(t, throttle.startAttempt(0, true))
	throttle.finishAttempt(0, unqueuedWriteLatency, nil)
	require.True(t, throttle.startAttempt(0, false), "a successful retry adds a slot")
	require.False(t, throttle.startAttempt(0, false))
	require.True(t, throttle.startAttempt(throttleDuration, false))
}

func TestThrottledAttemptIsNoReplyOfTheGateway(t *testing.T) {
	g := &gateway{client: &Client{}}
	_, err := g.runAttempt(t.Context(), time.Hour, time.Hour, func(context.Context, *attempt) error { return errThrottled })
	require.ErrorIs(t, err, errThrottled)
	require.Zero(t, g.lastReplyTime.Load())
}

func TestPromptWriteAfterTheLastRefusalEndsTheThrottle(t *testing.T) {
	const refusalTime = time.Minute
	var throttle writeThrottle
	for range 2 {
		require.True(t, throttle.startAttempt(refusalTime-1, false))
	}
	throttle.finishAttempt(refusalTime-1, refusalTime, newError(ReasonOverloaded, "refused"))
	throttle.finishAttempt(refusalTime-1, refusalTime, nil)
	require.True(t, throttle.startAttempt(refusalTime, false))
	require.False(t, throttle.startAttempt(refusalTime, false), "the prompt write was sent before the refusal")

	throttle.finishAttempt(refusalTime, refusalTime+1, nil)
	for range 1000 {
		require.True(t, throttle.startAttempt(refusalTime+1, false))
	}
}

func TestRefusalByOneShardThrottlesNoWrite(t *testing.T) {
	refusal := apierror.NewShardOverloaded(0, "the disk is full")
	for name, failure := range map[string]*Error{
		"result": convertResultError(apierror.ToProto(refusal)),
		"status": convertError(status.Convert(apierror.FromProto(apierror.ToProto(refusal))).Err()),
	} {
		require.Equal(t, ReasonOverloaded, failure.Reason, name)
		var throttle writeThrottle
		require.True(t, throttle.startAttempt(0, false), name)
		throttle.finishAttempt(0, 0, failure)
		require.True(t, throttle.startAttempt(0, false), name)
	}
}
