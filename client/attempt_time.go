package client

import (
	"context"
	"strconv"
	"time"

	"google.golang.org/grpc/metadata"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// attemptTimeSuspension is how long writes carry no attempt time after a gateway has refused one.
const attemptTimeSuspension = time.Minute

// readAttemptTime returns the time by which a gateway recognizes a delayed attempt, or zero during a suspension.
func (c *Client) readAttemptTime() int64 {
	if c.readElapsed() < time.Duration(c.attemptTimeResumption.Load()) {
		return 0
	}
	return time.Now().UnixNano()
}

// attachAttemptTime returns the context of one unary attempt of a write.
func (c *Client) attachAttemptTime(ctx context.Context) context.Context {
	if attemptTime := c.readAttemptTime(); attemptTime != 0 {
		return metadata.AppendToOutgoingContext(ctx, tessalyv1.AttemptTimeMetadataKey, strconv.FormatInt(attemptTime, 10))
	}
	return ctx
}

// suspendAttemptTimes keeps a slow clock from blocking every write. A delayed attempt has usually been abandoned
// before its refusal, so a refusal that the client receives points to the clock.
func (c *Client) suspendAttemptTimes(refusal *Error) {
	now := c.readElapsed()
	if previous := c.attemptTimeResumption.Swap(int64(now + attemptTimeSuspension)); time.Duration(previous) <= now {
		c.options.Logger.Warn("the clock seems to be behind the registry's, so writes are sent without an attempt time",
			"duration", attemptTimeSuspension, "error", refusal)
	}
}
