// Package issuerkeys fetches and caches the public keys with which the issuers of federation rules sign JWTs.
package issuerkeys

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/go-jose/go-jose/v4"
)

const (
	// refreshInterval bounds how long a key is accepted after a reachable issuer has withdrawn it, apart from the interval of Refresh.
	refreshInterval = time.Minute
	// minFetchInterval bounds the load that JWTs with unknown keys cause at an issuer.
	minFetchInterval = time.Second
	// unusedRetention keeps a source's keys while the shard of its rule is reloaded.
	unusedRetention = time.Hour
	fetchTimeout    = 5 * time.Second
)

// Cache keeps each source's last keys for as long as its fetches fail. It is safe for concurrent use.
type Cache struct {
	logger  *slog.Logger
	mutex   sync.Mutex
	entries map[Source]*cacheEntry
}

type cacheEntry struct {
	// fetchMutex serializes the fetches, so that an older key set never replaces a newer one. Cache.mutex guards the other fields.
	fetchMutex sync.Mutex
	keys       []jose.JSONWebKey
	fetchTime  time.Time
	useTime    time.Time
	// scheduled is the fetch that has not started yet, or nil.
	scheduled *fetch
}

// fetch has its results once done is closed.
type fetch struct {
	done chan struct{}
	keys []jose.JSONWebKey
	err  error
}

// NewCache returns an empty cache.
func NewCache(logger *slog.Logger) *Cache {
	return &Cache{logger: logger, entries: make(map[Source]*cacheEntry)}
}

func (c *Cache) getEntryLocked(source Source) *cacheEntry {
	if c.entries[source] == nil {
		c.entries[source] = new(cacheEntry)
	}
	c.entries[source].useTime = time.Now()
	return c.entries[source]
}

// GetKeys returns the last keys that were fetched, without waiting.
func (c *Cache) GetKeys(source Source) []jose.JSONWebKey {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getEntryLocked(source).keys
}

// FetchKeys returns the result of a fetch that starts after the call.
func (c *Cache) FetchKeys(ctx context.Context, source Source) ([]jose.JSONWebKey, error) {
	c.mutex.Lock()
	scheduled := c.scheduleFetchLocked(ctx, source)
	c.mutex.Unlock()
	select {
	case <-scheduled.done:
		return scheduled.keys, scheduled.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Refresh starts the fetches that are due for the sources, and evicts the unused ones.
func (c *Cache) Refresh(ctx context.Context, sources map[Source]bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.entries, func(_ Source, entry *cacheEntry) bool { return time.Since(entry.useTime) > unusedRetention })
	for source := range sources {
		if entry := c.getEntryLocked(source); entry.keys == nil || time.Since(entry.fetchTime) >= refreshInterval {
			c.scheduleFetchLocked(ctx, source)
		}
	}
}

func (c *Cache) scheduleFetchLocked(ctx context.Context, source Source) *fetch {
	entry := c.getEntryLocked(source)
	if entry.scheduled == nil {
		entry.scheduled = &fetch{done: make(chan struct{})}
		time.AfterFunc(time.Until(entry.fetchTime.Add(minFetchInterval)), func() { c.runFetch(context.WithoutCancel(ctx), source, entry) })
	}
	return entry.scheduled
}

func (c *Cache) runFetch(ctx context.Context, source Source, entry *cacheEntry) {
	entry.fetchMutex.Lock()
	defer entry.fetchMutex.Unlock()
	c.mutex.Lock()
	running := entry.scheduled
	entry.scheduled, entry.fetchTime = nil, time.Now()
	c.mutex.Unlock()
	defer close(running.done)

	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	if running.keys, running.err = source.fetchKeys(ctx); running.err != nil {
		c.logger.Warn("cannot fetch the keys of a federation rule's issuer", "issuer", source.Issuer, "error", running.err)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry.keys = running.keys
}
