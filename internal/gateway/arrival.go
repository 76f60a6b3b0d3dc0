package gateway

import (
	"context"
	"strconv"

	"google.golang.org/grpc/metadata"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/apierror"
	"github.com/tessaly/registry/internal/registry"
)

// stampWrite returns the arrival time of a write, or refuses one that left its caller too long before. It must precede
// every wait of the write. A zero attemptTime is not checked.
//
// The leader compares the result with the commit time. A gateway whose clocks have stopped may therefore accept a late
// attempt, but then its arrival time is as old, and the leader refuses it. See journal/delayed-writes.md.
func (g *Gateway) stampWrite(attemptTime int64) (arrivalTime int64, err error) {
	// Commit times are ahead of the clocks after those have stepped back.
	arrivalTime = max(g.readExpiryTime().UnixNano(), g.newestCommitTime.Load())
	if err := registry.CheckWriteDelay(attemptTime, arrivalTime); err != nil {
		return 0, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_ATTEMPT_EXPIRED,
			"the write has attempt_time_unix_nanos=%d and %v; if the caller's clock is slow, repeat the write without an attempt time", attemptTime, err)
	}
	return arrivalTime, nil
}

// stampUnaryWrite is stampWrite for the attempt time in a call's metadata.
func (g *Gateway) stampUnaryWrite(ctx context.Context) (arrivalTime int64, err error) {
	var attemptTime int64
	if values := metadata.ValueFromIncomingContext(ctx, tessalyv1.AttemptTimeMetadataKey); len(values) > 0 {
		if attemptTime, err = strconv.ParseInt(values[0], 10, 64); err != nil || len(values) > 1 {
			return 0, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT, "%s must be one decimal integer", tessalyv1.AttemptTimeMetadataKey)
		}
	}
	return g.stampWrite(attemptTime)
}
