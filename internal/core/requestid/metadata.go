package requestid

import (
	"context"
	"strconv"

	"google.golang.org/grpc/metadata"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
)

// ReadAttemptTime returns the attempt time in a call's metadata, or zero.
func ReadAttemptTime(ctx context.Context) (int64, error) {
	values := metadata.ValueFromIncomingContext(ctx, tessalyv1.AttemptTimeMetadataKey)
	if len(values) == 0 {
		return 0, nil
	}
	attemptTime, err := strconv.ParseInt(values[0], 10, 64)
	if err != nil || len(values) > 1 {
		return 0, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT, "%s must be one decimal integer", tessalyv1.AttemptTimeMetadataKey)
	}
	return attemptTime, nil
}

// ReadOrGenerate returns the request ID in a call's metadata, or a new one.
func ReadOrGenerate(ctx context.Context) string {
	if values := metadata.ValueFromIncomingContext(ctx, tessalyv1.RequestIDMetadataKey); len(values) > 0 && values[0] != "" {
		return values[0]
	}
	return Generate()
}
