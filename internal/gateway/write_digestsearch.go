package gateway

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/core/token"
)

// digestSearcher finds the native tokens of one shard by their digests. That takes a pass over its index, so it runs one pass at
// a time, for all waiting requests. The zero value is ready to use, and it is safe for concurrent use. See
// journal/bug-native-token-revoked-by-digest.md.
type digestSearcher struct {
	mutex     sync.Mutex
	next      *digestPass
	isRunning bool
}

// digestPass is one pass. Admission bounds its size.
type digestPass struct {
	digestLists [][]token.Digest
	// matches and err are set before finished is closed.
	matches  []token.ID
	err      error
	finished chan struct{}
}

// queueDigestSearch does not wait. The pass finds the tokens that have the digests and exist throughout it.
func (g *Gateway) queueDigestSearch(target *shard, digests []token.Digest) *digestPass {
	s := &target.digestSearcher
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.next == nil {
		s.next = &digestPass{finished: make(chan struct{})}
	}
	s.next.digestLists = append(s.next.digestLists, digests)
	if !s.isRunning {
		s.isRunning = true
		go g.runDigestPasses(target)
	}
	return s.next
}

// waitForMatches returns those of all of the pass's digests. With an error, some may be missing.
func (p *digestPass) waitForMatches(ctx context.Context) ([]token.ID, error) {
	select {
	case <-p.finished:
	case <-ctx.Done():
	}
	// The caller may have spent its time on the pass of an unavailable shard.
	select {
	case <-p.finished:
		return p.matches, p.err
	default:
		return nil, errNotFresh
	}
}

// takePass returns nil if there is none, after which the caller must stop.
func (s *digestSearcher) takePass() (pass *digestPass) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pass, s.next, s.isRunning = s.next, nil, s.next != nil
	return pass
}

// runDigestPasses uses at most half of one core, together with the calls for the other shards.
func (g *Gateway) runDigestPasses(target *shard) {
	for pass := target.digestSearcher.takePass(); pass != nil; pass = target.digestSearcher.takePass() {
		proof := g.waitForCurrentIndex(context.Background(), target)
		g.digestScanSlot <- struct{}{}
		startTime, digests := time.Now(), slices.Concat(pass.digestLists...)
		slices.SortFunc(digests, func(left, right token.Digest) int { return bytes.Compare(left[:], right[:]) })
		matches, err := target.findDigests(slices.Compact(digests), g.readEarliestTime())
		if pass.matches, pass.err = matches, err; !g.isIndexCurrent(target, proof) {
			pass.err = errNotFresh
		}
		close(pass.finished)
		time.Sleep(min(time.Since(startTime), time.Second))
		<-g.digestScanSlot
	}
}

// findDigests holds the shard's lock for one partition at a time. It fails if the index is replaced meanwhile, or has evicted
// tokens that are unexpired at the time now.
func (s *shard) findDigests(digests []token.Digest, now int64) ([]token.ID, error) {
	s.mutex.RLock()
	searched := s.index
	isIncomplete := searched != nil && searched.LacksUnexpiredTokens(now)
	s.mutex.RUnlock()
	if searched == nil {
		return nil, errNotFresh
	}
	search := searched.NewDigestSearch(digests)
	for hasMore := true; hasMore; {
		s.mutex.RLock()
		isCurrent := s.index == searched
		hasMore = isCurrent && search.ScanPartition()
		s.mutex.RUnlock()
		if !isCurrent {
			return search.Matches, errNotFresh
		}
	}
	if isIncomplete {
		return search.Matches, errNotFresh
	}
	return search.Matches, nil
}
