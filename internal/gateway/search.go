package gateway

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/lastuse"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

const (
	// A page ends after maxSearchRows rows or maxSearchDuration. One read scans at most maxShardSearchRows, about 5 ms of a store's time.
	maxSearchRows      = 200_000
	maxShardSearchRows = 10_000
	maxSearchDuration  = 500 * time.Millisecond
	// maxSearchAge keeps the times of a query within the range of Unix nanoseconds.
	maxSearchAge    = 50 * 365 * 24 * time.Hour
	maxSearchScopes = 32
	shardNumberSize = 4
)

func (g *Gateway) newUseTracker() *lastuse.Tracker {
	return lastuse.NewTracker(lastuse.TrackerOptions{
		Name: g.options.Name, StateFile: g.options.UnreportedUsesFile, FS: vfs.Default, Logger: g.options.Logger, Topology: g.options.Topology,
		ReadTime: func() time.Time { return time.Unix(0, g.options.MajorityTime.Read().Latest) },
		DialStore: func(storeID uint64) (nodepb.LastUseServiceClient, error) {
			connection, err := g.options.Dialer.DialStore(storeID, transport.LaneBulk)
			return nodepb.NewLastUseServiceClient(connection), err
		},
	})
}

// addLastUses sets the fields of listed tokens that describe their use.
func (g *Gateway) addLastUses(ctx context.Context, records []*tessalyv1.Token) (err error) {
	ids := make([]token.ID, len(records))
	for index, record := range records {
		if ids[index], err = token.ParseID(record.GetTokenId()); err != nil {
			return err
		}
	}
	for index, use := range g.uses.ReadUses(ctx, ids) {
		if !use.LastTime.IsZero() {
			records[index].LastUsedTime = timestamppb.New(use.LastTime)
		}
		if !use.TrackedSince.IsZero() {
			records[index].UseTrackingStartTime = timestamppb.New(use.TrackedSince)
		}
	}
	return nil
}

func (s registryService) SearchTokens(ctx context.Context, request *tessalyv1.SearchTokensRequest) (*tessalyv1.ListTokensResponse, error) {
	g := s.gateway
	read, err := g.beginRead(ctx, 1)
	if err != nil {
		return nil, err
	}
	defer read.Release()
	query, err := buildSearchQuery(request, time.Unix(0, g.options.MajorityTime.Read().Earliest))
	if err != nil {
		return nil, err
	}
	identity := fmt.Sprintf("search %q %q %q %s %s", query.GetStart(), query.GetEnd(), query.GetScopes(),
		request.GetExpiresWithin().AsDuration(), request.GetUnusedFor().AsDuration())
	listing, err := g.beginListing(identity, request.GetPageSize(), request.GetPageToken())
	if err != nil {
		return nil, err
	}
	response, err := read.searchShards(ctx, listing, query, request.GetAllowStale())
	if err == nil {
		err = g.addLastUses(ctx, response.GetTokens())
	}
	if err != nil {
		return nil, err
	} else if request.GetUnusedFor() != nil {
		keepUnusedTokens(response, time.Unix(0, query.GetLatestCreateTime()))
	}
	return holdResponse(ctx, read, response)
}

func buildSearchQuery(request *tessalyv1.SearchTokensRequest, now time.Time) (*nodepb.SearchTokensQuery, error) {
	names, err := registry.ResolveKeyRange(request.GetRange())
	if account := request.GetAccount(); err == nil && account != "" {
		if names != (registry.NameRange{}) {
			return nil, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT, "account and range are both set, expected at most one")
		}
		// No name contains a byte below 2, so this range holds one name.
		names, err = registry.NameRange{Start: account, End: account + "\x01"}, registry.ValidateName(account)
	}
	if err != nil {
		return nil, err
	}
	if count := len(request.GetScopes()); count > maxSearchScopes {
		return nil, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT, "scopes: count=%d, expected at most %d", count, maxSearchScopes)
	}
	for _, scope := range request.GetScopes() {
		if err := registry.ValidateScope(scope); err != nil {
			return nil, err
		}
	}
	for _, duration := range []*durationpb.Duration{request.GetExpiresWithin(), request.GetUnusedFor()} {
		if duration != nil && (duration.AsDuration() <= 0 || duration.AsDuration() > maxSearchAge) {
			return nil, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT,
				"expires_within or unused_for is %s, expected a positive duration of at most 50 years", duration.AsDuration())
		}
	}
	query := &nodepb.SearchTokensQuery{
		Start: []byte(names.Start), End: []byte(names.End), Account: request.GetAccount(), Scopes: request.GetScopes(), MaxScannedRows: maxShardSearchRows,
	}
	if request.GetExpiresWithin() != nil {
		query.LatestExpireTime = now.Add(request.GetExpiresWithin().AsDuration()).UnixNano()
	}
	if request.GetUnusedFor() != nil {
		query.LatestCreateTime = now.Add(-request.GetUnusedFor().AsDuration()).UnixNano()
	}
	return query, nil
}

// searchShards returns the page at the listing's position, which is a shard's number and a row key.
func (r *admittedRead) searchShards(ctx context.Context, listing listing, query *nodepb.SearchTokensQuery, isStale bool) (*tessalyv1.ListTokensResponse, error) {
	shards, response := r.gateway.getShards(), new(tessalyv1.ListTokensResponse)
	number, endNumber := uint32(0), uint32(len(shards))
	if account := query.GetAccount(); account != "" {
		number = token.SlotOf(account).Shard(endNumber)
		endNumber = number + 1
	}
	if position := []byte(listing.after); len(position) >= shardNumberSize {
		number, query.AfterKey = binary.BigEndian.Uint32(position), position[shardNumberSize:]
	}
	deadline, rowCount := r.gateway.options.Clock.Monotonic()+maxSearchDuration, uint32(0)
	for number < endNumber {
		query.Limit = listing.pageSize - uint32(len(response.GetTokens()))
		result, err := r.readShard(ctx, shards[number], &nodepb.ReadRequest{
			Stale: isStale, MaxListSize: registry.MaxPageBytes / 4, Query: &nodepb.ReadRequest_SearchTokens{SearchTokens: query},
		})
		if err != nil {
			return nil, err
		}
		response.Tokens, rowCount = append(response.Tokens, result.GetTokens()...), rowCount+result.GetScannedRowCount()
		if query.AfterKey = result.GetResumeKey(); len(query.GetAfterKey()) == 0 {
			number++
		}
		isFull := len(response.GetTokens()) >= int(listing.pageSize) || response.SizeVT() >= registry.MaxPageBytes/2
		if number < endNumber && (isFull || rowCount >= maxSearchRows || r.gateway.options.Clock.Monotonic() >= deadline) {
			response.NextPageToken = listing.encodePageToken(string(append(binary.BigEndian.AppendUint32(nil, number), query.GetAfterKey()...)))
			break
		}
	}
	return response, nil
}

// keepUnusedTokens keeps the tokens that are known to have had no use since start.
func keepUnusedTokens(response *tessalyv1.ListTokensResponse, start time.Time) {
	response.Tokens = slices.DeleteFunc(response.GetTokens(), func(record *tessalyv1.Token) bool {
		if record.GetLastUsedTime() != nil && record.GetLastUsedTime().AsTime().Add(lastuse.Resolution).After(start) {
			return true
		}
		isUnknown := record.GetUseTrackingStartTime() == nil || record.GetUseTrackingStartTime().AsTime().After(start)
		if isUnknown {
			response.UnknownUseCount++
		}
		return isUnknown
	})
}
