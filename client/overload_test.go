package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThrottleSendsOnlyWhatTheClusterAccepts(t *testing.T) {
	var throttle writeThrottle
	for range 10 {
		require.True(t, throttle.startAttempt(0, false))
	}
	throttle.finishAttempt(0, true)
	require.False(t, throttle.startAttempt(0, false), "a refusal frees no slot")
	throttle.finishAttempt(0, false)
	require.True(t, throttle.startAttempt(0, false))
	require.False(t, throttle.startAttempt(0, false))

	require.True(t, throttle.startAttempt(0, true))
	throttle.finishAttempt(0, false)
	require.True(t, throttle.startAttempt(0, false), "a successful retry adds a slot")
	require.False(t, throttle.startAttempt(0, false))
	require.True(t, throttle.startAttempt(throttleDuration, false))
}

func TestThrottledAttemptIsNoReplyOfTheGateway(t *testing.T) {
	g := &gateway{client: &Client{}}
	_, err := g.runAttempt(t.Context(), time.Hour, false, func(context.Context, *attempt) error { return errThrottled })
	require.ErrorIs(t, err, errThrottled)
	require.Zero(t, g.lastReplyTime.Load())
}
