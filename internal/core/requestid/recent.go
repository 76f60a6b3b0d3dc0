package requestid

import (
	"sync"
	"time"
)

const (
	// recentDuration outlasts the attempts of one call. A longer one would let a caller pay for many requests in advance.
	recentDuration = time.Minute
	// generationSize is the least number of digests that a RecentSet keeps.
	generationSize = 1 << 15
)

// RecentSet holds the digests of recent requests. Times are monotonic readings. The zero value is ready to use, and it is
// safe for concurrent use.
type RecentSet struct {
	mutex sync.Mutex
	// current and previous map a digest to its expiry.
	current, previous map[string]time.Duration
}

// Add ignores an empty digest.
func (s *RecentSet) Add(now time.Duration, digest []byte) {
	if len(digest) == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current == nil || len(s.current) >= generationSize {
		s.current, s.previous = map[string]time.Duration{}, s.current
	}
	s.current[string(digest)] = now + recentDuration
}

// Contains reports whether digest was added recently.
func (s *RecentSet) Contains(now time.Duration, digest []byte) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return now < max(s.current[string(digest)], s.previous[string(digest)])
}
