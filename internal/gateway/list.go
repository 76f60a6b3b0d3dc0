package gateway

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

const (
	pageTokenVersion = 1
	// shardLimitSlack is added to twice a shard's even share of a page. Names spread over the shards by
	// hash, so a page is then almost always full, and a listing reads about twice what it returns.
	shardLimitSlack = 8
	// firstDocumentCount is the number of accounts whose documents a listing reads first. A later page starts with as many as the
	// one before had, and its page token has that number after the name and a zero byte.
	firstDocumentCount = 2
)

// ListAccounts merges the shards. Each is read at its own time, so a page is not one snapshot.
func (s registryService) ListAccounts(ctx context.Context, request *tessalyv1.ListAccountsRequest) (*tessalyv1.ListAccountsResponse, error) {
	names, err := registry.ResolveKeyRange(request.GetRange())
	if err != nil {
		return nil, err
	}
	listing, err := s.gateway.beginListing("accounts "+names.String(), request.GetPageSize(), request.GetPageToken())
	if err != nil {
		return nil, err
	}
	after, countText, _ := strings.Cut(listing.after, "\x00")
	if after != "" {
		names.Start = max(names.Start, after+"\x00")
	}
	documentCount := firstDocumentCount
	if count, err := strconv.ParseUint(countText, 10, 16); err == nil && request.GetIncludeDocuments() {
		documentCount = max(int(count), 1)
		listing.pageSize = min(listing.pageSize, uint32(2*documentCount+shardLimitSlack))
	}
	shards := s.gateway.getShards()
	read, err := s.gateway.beginRead(ctx, len(shards))
	if err != nil {
		return nil, err
	}
	defer read.Release()

	limit := min(listing.pageSize, 2*listing.pageSize/uint32(len(shards))+shardLimitSlack)
	listSize := uint64(min(registry.MaxPageBytes, 2*registry.MaxPageBytes/len(shards)))
	lists := make([]shardList, len(shards))
	group, groupContext := errgroup.WithContext(ctx)
	for number, target := range shards {
		group.Go(func() error {
			response, err := read.readShard(groupContext, target, &nodepb.ReadRequest{
				Stale: request.GetAllowStale(), MaxListSize: listSize,
				Query: &nodepb.ReadRequest_ListAccounts{
					ListAccounts: &nodepb.ListAccountsQuery{Start: []byte(names.Start), End: []byte(names.End), Limit: limit},
				},
			})
			lists[number] = shardList{response.GetAccounts(), response.GetTruncated() || len(response.GetAccounts()) == int(limit)}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	accounts, hasMore := mergeAccounts(lists, int(listing.pageSize))
	response := &tessalyv1.ListAccountsResponse{Accounts: accounts, IncludesDocuments: request.GetIncludeDocuments()}
	if len(accounts) == 0 {
		return holdResponse(ctx, read, response)
	}
	position := accounts[len(accounts)-1].GetName()
	if request.GetIncludeDocuments() {
		page := &documentPage{read: read, isStale: request.GetAllowStale()}
		if err := page.fill(ctx, accounts, documentCount); err != nil {
			return nil, err
		}
		response.Accounts, hasMore = page.accounts, hasMore || page.lastName < position
		position = fmt.Sprint(page.lastName, "\x00", len(page.accounts))
	}
	if hasMore {
		response.NextPageToken = listing.encodePageToken(position)
	}
	return holdResponse(ctx, read, response)
}

func compareAccountNames(left, right *tessalyv1.Account) int {
	return strings.Compare(left.GetName(), right.GetName())
}

// shardList is one shard's first accounts, sorted.
type shardList struct {
	accounts    []*tessalyv1.Account
	mayContinue bool
}

// mergeAccounts merges the lists into a page, which ends at the latest with the last name of one that may continue.
func mergeAccounts(lists []shardList, pageSize int) (page []*tessalyv1.Account, hasMore bool) {
	for _, list := range lists {
		page = append(page, list.accounts...)
	}
	slices.SortFunc(page, compareAccountNames)
	count := countFittingMessages(page[:min(len(page), pageSize)], registry.MaxPageBytes)
	hasMore = count < len(page)
	for _, list := range lists {
		if list.mayContinue {
			hasMore, count = true, min(count, slices.Index(page, list.accounts[len(list.accounts)-1])+1)
		}
	}
	return slices.Clone(page[:count]), hasMore
}

// countFittingMessages returns how many of the first messages fit in maxBytes, but at least one if there is one.
func countFittingMessages[Message interface{ SizeVT() int }](messages []Message, maxBytes int) int {
	for index, message := range messages {
		if maxBytes -= message.SizeVT(); maxBytes < 0 {
			return max(index, 1)
		}
	}
	return len(messages)
}

func (s registryService) ListTokens(ctx context.Context, request *tessalyv1.ListTokensRequest) (*tessalyv1.ListTokensResponse, error) {
	if err := registry.ValidateName(request.GetAccount()); err != nil {
		return nil, err
	}
	listing, err := s.gateway.beginListing("tokens "+request.GetAccount(), request.GetPageSize(), request.GetPageToken())
	if err != nil {
		return nil, err
	}
	query := &nodepb.ReadRequest{
		Stale: request.GetAllowStale(), MaxListSize: registry.MaxPageBytes,
		Query: &nodepb.ReadRequest_ListTokens{
			ListTokens: &nodepb.ListTokensQuery{Account: request.GetAccount(), AfterTokenId: listing.after, Limit: listing.pageSize},
		},
	}
	return readSlot(ctx, s.gateway, token.SlotOf(request.GetAccount()), query, func(_ *admittedRead, result *nodepb.ReadResponse) (*tessalyv1.ListTokensResponse, error) {
		tokens := result.GetTokens()
		count := countFittingMessages(tokens, registry.MaxPageBytes)
		response := &tessalyv1.ListTokensResponse{Tokens: slices.Clone(tokens[:count])}
		if count == int(listing.pageSize) || count < len(tokens) || result.GetTruncated() {
			response.NextPageToken = listing.encodePageToken(tokens[count-1].GetTokenId())
		}
		return response, s.gateway.addLastUses(ctx, response.GetTokens())
	})
}

// listing is the position of a paged request. A page token grants no access; its checksum only detects one
// that is damaged or belongs to another query or cluster.
type listing struct {
	// identity names the cluster and the query.
	identity string
	pageSize uint32
	// after is the last key of the previous page.
	after string
}

func (g *Gateway) beginListing(query string, requestedPageSize int32, pageToken string) (listing, error) {
	pageSize, err := registry.ResolvePageSize(requestedPageSize)
	if err != nil {
		return listing{}, err
	}
	if len(g.getShards()) == 0 {
		return listing{}, errNotFresh
	}
	begun := listing{identity: g.options.Topology.Get().GetClusterId() + " " + query, pageSize: pageSize}
	if pageToken == "" {
		return begun, nil
	}
	var isValid bool
	if begun.after, isValid = begun.decodePageToken(pageToken); isValid {
		return begun, nil
	}
	return listing{}, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT,
		"page_token is damaged, or belongs to another query or cluster")
}

func (l listing) buildHeader(after string) []byte {
	return binary.BigEndian.AppendUint64([]byte{pageTokenVersion}, xxhash.Sum64String(fmt.Sprintf("%q %q", l.identity, after)))
}

func (l listing) encodePageToken(after string) string {
	return base64.RawURLEncoding.EncodeToString(append(l.buildHeader(after), after...))
}

func (l listing) decodePageToken(pageToken string) (after string, isValid bool) {
	decoded, err := base64.RawURLEncoding.DecodeString(pageToken)
	headerSize := len(l.buildHeader(""))
	if err != nil || len(decoded) <= headerSize {
		return "", false
	}
	after = string(decoded[headerSize:])
	return after, bytes.HasPrefix(decoded, l.buildHeader(after))
}
