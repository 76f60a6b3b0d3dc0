package gateway

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessaly/registry/internal/core/token"
)

// digestSearcher finds native tokens by their digests, which select no shard. That takes a pass over every index, so it
// runs one pass at a time, for all waiting requests. The zero value is ready to use, and it is safe for concurrent use. See
// journal/bug-native-token-revoked-by-digest.md.
type digestSearcher struct {
	mutex     sync.Mutex
	next      *digestPass
	isRunning bool
}

// digestPass is one pass. Admission bounds its size.
type digestPass struct {
	// matches has a key for each searched digest. Its values and err are set before finished is closed.
	matches  map[token.Digest][]token.ID
	err      error
	finished chan struct{}
}

// findTokens returns the tokens that have the digests and exist throughout the call. With an error, some may be missing.
func (s *digestSearcher) findTokens(ctx context.Context, r *router, digests []token.Digest) (map[token.Digest][]token.ID, error) {
	s.mutex.Lock()
	if s.next == nil {
		s.next = &digestPass{matches: make(map[token.Digest][]token.ID), finished: make(chan struct{})}
	}
	pass := s.next
	for _, digest := range digests {
		pass.matches[digest] = nil
	}
	if !s.isRunning {
		s.isRunning = true
		go s.runPasses(r)
	}
	s.mutex.Unlock()
	select {
	case <-pass.finished:
		return pass.matches, pass.err
	case <-ctx.Done():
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

// runPasses uses at most half of one core.
func (s *digestSearcher) runPasses(r *router) {
	for pass := s.takePass(); pass != nil; pass = s.takePass() {
		pass.err = r.waitForCurrentIndexes()
		startTime, digests := time.Now(), slices.Collect(maps.Keys(pass.matches))
		for _, target := range r.getShards() {
			matches, err := target.findDigests(digests)
			for _, match := range matches {
				pass.matches[match.Digest()] = append(pass.matches[match.Digest()], match)
			}
			pass.err = cmp.Or(pass.err, err)
		}
		close(pass.finished)
		time.Sleep(min(time.Since(startTime), time.Second))
	}
}

// waitForCurrentIndexes returns once each index has every write that was acknowledged before the call, or cannot prove that.
func (r *router) waitForCurrentIndexes() error {
	ctx, cancel := context.WithTimeout(context.Background(), leaderTimeout)
	defer cancel()
	var group errgroup.Group
	for _, target := range r.getShards() {
		group.Go(func() error {
			barrier, release := make(sequenceQuery, 1), make(sequenceQuery, 1)
			target.submitBarrier(r.readClocks(), barrier)
			floor, err := barrier.wait(ctx)
			if err == nil {
				target.awaitRelease(r.readClocks(), floor, release)
				_, err = release.wait(ctx)
			}
			return err
		})
	}
	return group.Wait()
}

// findDigests holds the shard's lock for one partition at a time. It fails if the index is replaced meanwhile.
func (s *shard) findDigests(digests []token.Digest) ([]token.ID, error) {
	s.mutex.RLock()
	searched := s.index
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
	return search.Matches, nil
}
