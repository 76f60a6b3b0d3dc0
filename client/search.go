package client

import (
	"context"
	"iter"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// TokenFilter selects the tokens that match each of its fields that is not zero.
type TokenFilter struct {
	// Account must exist, and excludes Range.
	Account string
	Range   KeyRange
	// Scopes must all be among the token's effective scopes.
	Scopes []string
	// ExpiresWithin selects the unexpired tokens that expire within this time.
	ExpiresWithin time.Duration
	// UnusedFor selects the tokens that are at least this old, and are known not to have been used for this long.
	UnusedFor time.Duration
	// CountUnknown, unless nil, receives for each page the number of tokens that UnusedFor has left out because their use is unknown.
	CountUnknown func(count int)
}

// SearchTokens iterates over the matching tokens, without documents. The tokens of one account are adjacent, but the
// accounts are not in name order.
func (c *Client) SearchTokens(ctx context.Context, filter TokenFilter, options ...ReadOption) iter.Seq2[Token, error] {
	return iteratePages(convertToken, func(pageToken string) ([]*tessalyv1.Token, string, error) {
		request := &tessalyv1.SearchTokensRequest{
			Account: filter.Account, Range: &tessalyv1.KeyRange{Prefix: filter.Range.Prefix, Start: filter.Range.Start, End: filter.Range.End},
			Scopes: filter.Scopes, PageSize: listPageSize, PageToken: pageToken, AllowStale: resolveReadOptions(options).allowStale,
		}
		if filter.ExpiresWithin != 0 {
			request.ExpiresWithin = durationpb.New(filter.ExpiresWithin)
		}
		if filter.UnusedFor != 0 {
			request.UnusedFor = durationpb.New(filter.UnusedFor)
		}
		page, err := tessalyv1.NewRegistryServiceClient(c.Connection()).SearchTokens(ctx, request)
		if filter.CountUnknown != nil {
			filter.CountUnknown(int(page.GetUnknownUseCount()))
		}
		return page.GetTokens(), page.GetNextPageToken(), err
	})
}
