// Package issuerkeys fetches and caches the public keys with which the issuers of federation rules sign JWTs.
//
// A rule uses only keys from a fetch that started after the rule's creation. It uses them for maxCheckAge after the gateway last
// tried the issuer, and for no longer than maxKeyAge after their fetch. See journal/bug-withdrawn-signing-key.md.
package issuerkeys

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/tessaly/registry/internal/core/token"
)

const (
	// RefreshPeriod is the interval between the calls of Cache.Refresh.
	RefreshPeriod = 10 * time.Second
	// refreshAge is the age from which Refresh fetches keys again.
	refreshAge = time.Minute
	// maxCheckAge bounds how long a key is accepted after a reachable issuer has withdrawn it. No request waits for a regular refresh.
	maxCheckAge = refreshAge + RefreshPeriod + 2*fetchTimeout
	// maxKeyAge is that bound for an unreachable issuer, and so the longest outage that its workloads do not notice.
	maxKeyAge = time.Hour
	// minFetchInterval bounds the load that JWTs with unknown keys cause at an issuer.
	minFetchInterval = time.Second
	fetchTimeout     = 5 * time.Second
)

// Options configures a Cache.
type Options struct {
	// Directory has the keys across restarts. It is created when needed.
	Directory string
	// ReadTime returns the cluster's time.
	ReadTime func() time.Time
	Logger   *slog.Logger
}

// Cache is safe for concurrent use.
type Cache struct {
	options Options
	// fileMutex serializes the changes of files. It is taken before mutex.
	fileMutex sync.Mutex
	mutex     sync.Mutex
	entries   map[Source]*cacheEntry
}

type cacheEntry struct {
	// fetchMutex serializes the fetches, so that an older key set never replaces a newer one. Cache.mutex guards the other fields.
	fetchMutex sync.Mutex
	// fetched is the last successful fetch, or nil. For a source with fixed keys, it has only those.
	fetched *fetchedKeys
	// ruleIDs has the rules that are known to exist.
	ruleIDs map[token.ID]bool
	// checkTime is the start of the last fetch that has ended in this process, and hasFailed is its outcome.
	checkTime instant
	hasFailed bool
	// startTime is the start of the last fetch.
	startTime time.Time
	useTime   time.Time
	// scheduled is closed at the end of the fetch that has not started yet. It is nil if there is none.
	scheduled chan struct{}
}

// fetchedKeys is immutable.
type fetchedKeys struct {
	encoded   []byte
	keys      []jose.JSONWebKey
	startTime instant
	// ruleIDs has the rules that existed at startTime.
	ruleIDs map[token.ID]bool
}

// instant is a reading of two clocks. The cluster's time continues through a pause or a restart, and the monotonic one never steps back.
type instant struct{ wall, monotonic time.Time }

func (c *Cache) readClocks() instant {
	return instant{wall: c.options.ReadTime(), monotonic: time.Now()}
}

func (i instant) computeAge(now instant) time.Duration {
	return max(now.wall.Sub(i.wall).Abs(), now.monotonic.Sub(i.monotonic))
}

// Keys is what a cache knows of one rule's keys.
type Keys struct {
	// Usable may verify JWTs until ExpireTime. It is empty if the rule needs a fetch, or the issuer has no signature key.
	Usable     []jose.JSONWebKey
	ExpireTime time.Time
	// IsIssuerFailing is set if the last fetch has failed.
	IsIssuerFailing bool
	// IsCurrent is set if it has succeeded, and its keys are usable for the rule.
	IsCurrent bool
}

// NewCache returns a cache with the keys in options.Directory.
func NewCache(options Options) *Cache {
	cache := &Cache{options: options, entries: make(map[Source]*cacheEntry)}
	cache.loadFiles()
	return cache
}

func (c *Cache) getEntryLocked(source Source) *cacheEntry {
	entry := c.entries[source]
	if entry == nil {
		entry = &cacheEntry{ruleIDs: make(map[token.ID]bool)}
		if c.entries[source] = entry; source.JWKS != "" {
			parsed, err := parseKeySet([]byte(source.JWKS))
			entry.fetched = &fetchedKeys{keys: parsed.keys}
			c.reportUnusableKeys(source, errors.Join(err, parsed.unusable))
		}
	}
	entry.useTime = time.Now()
	return entry
}

func (c *Cache) reportUnusableKeys(source Source, cause error) {
	if cause != nil {
		c.options.Logger.Warn("some keys of a federation rule's issuer verify no JWT", "issuer", source.Issuer, "error", cause)
	}
}

// GetKeys does not wait.
func (c *Cache) GetKeys(source Source, ruleID token.ID) Keys {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry, now := c.getEntryLocked(source), c.readClocks()
	if source.JWKS != "" {
		return Keys{Usable: entry.fetched.keys, ExpireTime: now.wall.Add(maxKeyAge), IsCurrent: true}
	}
	result := Keys{IsIssuerFailing: entry.hasFailed}
	if fetched := entry.fetched; fetched != nil && fetched.ruleIDs[ruleID] {
		if lifetime := min(maxCheckAge-entry.checkTime.computeAge(now), maxKeyAge-fetched.startTime.computeAge(now)); lifetime > 0 {
			result.Usable, result.ExpireTime, result.IsCurrent = fetched.keys, now.wall.Add(lifetime), !entry.hasFailed
		}
	}
	return result
}

// StartFetch returns a channel that is closed at the end of a fetch that starts after the call. The source must not have fixed keys.
func (c *Cache) StartFetch(source Source, ruleID token.ID) <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.getEntryLocked(source)
	entry.ruleIDs[ruleID] = true
	return c.scheduleFetchLocked(source, entry)
}

// Refresh takes the IDs of all rules by source. It starts the fetches that are due, and evicts the sources whose keys have expired unused.
func (c *Cache) Refresh(rules map[Source][]token.ID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.readClocks()
	for source, ruleIDs := range rules {
		entry := c.getEntryLocked(source)
		if source.JWKS != "" {
			continue
		}
		isDue := entry.fetched == nil || max(entry.fetched.startTime.computeAge(now), entry.checkTime.computeAge(now)) >= refreshAge
		// A scheduled fetch may be for a rule that is newer than the argument.
		if entry.scheduled == nil {
			clear(entry.ruleIDs)
		}
		for _, id := range ruleIDs {
			entry.ruleIDs[id], isDue = true, isDue || !entry.fetched.ruleIDs[id]
		}
		if isDue {
			c.scheduleFetchLocked(source, entry)
		}
	}
	for source, entry := range c.entries {
		if time.Since(entry.useTime) > maxKeyAge {
			if delete(c.entries, source); source.JWKS == "" {
				go c.updateFile(source)
			}
		}
	}
}

func (c *Cache) scheduleFetchLocked(source Source, entry *cacheEntry) <-chan struct{} {
	if entry.scheduled == nil {
		entry.scheduled = make(chan struct{})
		time.AfterFunc(time.Until(entry.startTime.Add(minFetchInterval)), func() {
			// A stalled disk delays neither requests nor later fetches.
			if c.runFetch(source, entry) {
				c.updateFile(source)
			}
		})
	}
	return entry.scheduled
}

func (c *Cache) runFetch(source Source, entry *cacheEntry) (hasSucceeded bool) {
	entry.fetchMutex.Lock()
	defer entry.fetchMutex.Unlock()
	c.mutex.Lock()
	defer close(entry.scheduled)
	next, previous := &fetchedKeys{startTime: c.readClocks(), ruleIDs: maps.Clone(entry.ruleIDs)}, entry.fetched
	entry.scheduled, entry.startTime = nil, time.Now()
	c.mutex.Unlock()

	ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
	defer cancel()
	var parsed keySet
	var err error
	// A key set without a usable key is a success, because it withdraws the earlier ones.
	if next.encoded, err = source.fetchKeySet(ctx); err == nil {
		parsed, err = parseKeySet(next.encoded)
	}
	if err != nil {
		c.options.Logger.Warn("cannot fetch the keys of a federation rule's issuer", "issuer", source.Issuer, "error", err)
	} else if previous == nil || !bytes.Equal(previous.encoded, next.encoded) {
		c.reportUnusableKeys(source, parsed.unusable)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry.checkTime, entry.hasFailed = next.startTime, err != nil; err == nil {
		next.keys, entry.fetched = parsed.keys, next
	}
	return err == nil
}
