package gateway

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

const (
	// maxDocumentPageBytes is below the default limit of gRPC clients, 4 MiB.
	maxDocumentPageBytes = 3 << 20
	// documentRoundBytes is what the shards of one round may return together, beyond their shardReadSize.
	documentRoundBytes = 2 * registry.MaxPageBytes
	// A page has at most maxDocumentRounds, each for at most maxDocumentRoundGrowth times the accounts that the page has.
	maxDocumentRounds      = 6
	maxDocumentRoundGrowth = 16
)

// documentPage reads the documents of the first listed accounts, in rounds whose lengths follow the sizes that it has seen. It asks
// only the shards of those accounts, so its cost follows the page and not the number of shards. See journal/bug-slow-listings.md.
type documentPage struct {
	read    *admittedRead
	isStale bool
	// accounts are the accounts through the name lastName, with their documents.
	accounts []*tessalyv1.Account
	lastName string
	// storedBytes is their size before decompression.
	storedBytes, byteCount int
}

// fill takes accounts without documents, in name order. Its first round is for count of them.
func (p *documentPage) fill(ctx context.Context, listed []*tessalyv1.Account, count int) error {
	if err := p.read.Add(responseCopyCount * documentRoundBytes); err != nil {
		return err
	}
	for round := 0; round < maxDocumentRounds && len(listed) > 0 && count > len(p.accounts)/3; round++ {
		accounts, lastName, err := p.readRound(ctx, listed[:min(count, len(listed))])
		if err != nil {
			return err
		} else if isFull, err := p.addAccounts(accounts); isFull || err != nil {
			return err
		}
		for p.lastName = lastName; len(listed) > 0 && listed[0].GetName() <= lastName; {
			listed = listed[1:]
		}
		if length := len(p.accounts); length > 0 {
			count = min(maxDocumentRoundGrowth*length,
				(registry.MaxPageBytes-p.storedBytes)*length/p.storedBytes, (maxDocumentPageBytes-p.byteCount)*length/p.byteCount)
		}
	}
	return nil
}

// addAccounts decompresses documents until one does not fit.
func (p *documentPage) addAccounts(accounts []*tessalyv1.Account) (isFull bool, err error) {
	for _, account := range accounts {
		p.storedBytes += account.SizeVT()
		if account.Document, err = registry.DecompressDocument(account.GetDocument()); err != nil {
			return false, err
		}
		if p.byteCount += account.SizeVT(); len(p.accounts) > 0 && (p.byteCount > maxDocumentPageBytes || p.read.Add(int64(len(account.GetDocument()))) != nil) {
			return true, nil
		}
		p.accounts, p.lastName = append(p.accounts, account), account.GetName()
	}
	return false, nil
}

// readRound returns the accounts through lastName, which is at least the first listed name. Only that name's shard may exceed its
// share of documentRoundBytes. If another would, the round ends before that shard's first name.
func (p *documentPage) readRound(ctx context.Context, listed []*tessalyv1.Account) (accounts []*tessalyv1.Account, lastName string, err error) {
	shards := p.read.gateway.getShards()
	indexesByShard := map[uint32][]int{}
	for index, account := range listed {
		number := token.SlotOf(account.GetName()).Shard(uint32(len(shards)))
		indexesByShard[number] = append(indexesByShard[number], index)
	}
	lists, lastNames := make([][]*tessalyv1.Account, len(shards)), slices.Repeat([]string{listed[len(listed)-1].GetName()}, len(shards))
	group, ctx := errgroup.WithContext(ctx)
	for number, indexes := range indexesByShard {
		group.Go(func() error {
			first, last := listed[indexes[0]].GetName(), listed[indexes[len(indexes)-1]].GetName()
			share := uint64(documentRoundBytes * len(indexes) / len(listed))
			read := *p.read
			read.shardReadSize, read.hasFixedSize = read.shardReadSize+share, indexes[0] > 0
			response, err := read.readShard(ctx, shards[number], &nodepb.ReadRequest{
				Stale: p.isStale, MaxListSize: share, Query: &nodepb.ReadRequest_ListAccounts{ListAccounts: &nodepb.ListAccountsQuery{
					Start: []byte(first), End: []byte(last + "\x00"), Limit: uint32(len(indexes)), IncludeDocuments: true,
				}},
			})
			found := response.GetAccounts()
			if lists[number] = found; errors.Is(err, errResponseTooLarge) {
				lastNames[number], err = listed[indexes[0]-1].GetName(), nil
			} else if mayContinue := response.GetTruncated() || len(found) == len(indexes); mayContinue && found[len(found)-1].GetName() != last {
				lastNames[number] = found[len(found)-1].GetName()
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, "", err
	}
	lastName = slices.Min(lastNames)
	accounts = slices.DeleteFunc(slices.Concat(lists...), func(account *tessalyv1.Account) bool { return account.GetName() > lastName })
	slices.SortFunc(accounts, compareAccountNames)
	return accounts, lastName, nil
}
