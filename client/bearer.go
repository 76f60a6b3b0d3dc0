package client

import (
	"context"
	"strconv"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/clock"
)

// pinnedTokenKey is the context key of the admin token that a request began with.
type pinnedTokenKey struct{}

// pinAdminToken makes every call under the returned context use the current admin token, unless ctx has one. A shard
// remembers a request ID for one principal, so a write that was retried with another token would take effect twice.
func (c *Client) pinAdminToken(ctx context.Context) context.Context {
	if c.options.AdminToken == "" || getPinnedToken(ctx) != nil {
		return ctx
	}
	return context.WithValue(ctx, pinnedTokenKey{}, c.adminToken.Load())
}

// getPinnedToken returns nil if ctx has no token.
func getPinnedToken(ctx context.Context) *string {
	adminToken, _ := ctx.Value(pinnedTokenKey{}).(*string)
	return adminToken
}

// callMetadata is the metadata of every call.
type callMetadata struct {
	client *Client
}

// GetRequestMetadata adds the send time to an admin token, whose own check would otherwise cost a quorum round.
// Checks carry theirs in the request.
func (b callMetadata) GetRequestMetadata(ctx context.Context, _ ...string) (map[string]string, error) {
	values := map[string]string{tessalyv1.BootIDMetadataKey: clock.GetBootID()}
	if b.client.options.CheckOnly {
		values[tessalyv1.CheckOnlyMetadataKey] = "true"
	}
	if b.client.options.AdminToken == "" {
		return values, nil
	}
	adminToken := getPinnedToken(ctx)
	if adminToken == nil {
		adminToken = b.client.adminToken.Load()
	}
	values["authorization"] = "Bearer " + *adminToken
	if !b.client.options.OmitSendTime {
		values[tessalyv1.SendTimeMetadataKey] = strconv.FormatInt(time.Now().UnixNano(), 10)
	}
	return values, nil
}

func (callMetadata) RequireTransportSecurity() bool { return true }
