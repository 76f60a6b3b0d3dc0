package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

func TestWriteLatencyDoesNotShortenTheLifetimeOfLaterRotations(t *testing.T) {
	const writeLatency = 150 * time.Millisecond
	sendTime, lifetime := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), time.Minute
	for range 25 {
		_, tokenID := client.GenerateToken("a", sendTime.Add(lifetime))
		id, err := token.ParseID(tokenID)
		require.NoError(t, err)
		commitTime := sendTime.Add(writeLatency)
		lifetime = registry.ComputeReplacementLifetime(id, &tessalyv1.Token{CreateTime: timestamppb.New(commitTime)}, commitTime, 0)
		sendTime = commitTime
	}
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.InDelta(t, 60, lifetime.Seconds(), 1) })
}
