package dial

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// lookupTimeout lets the resolver pass over a silent nameserver, which takes 5 s for each search domain.
	lookupTimeout = 40 * time.Second
	// slowLookupDelay is how long a caller waits for a look-up before it uses the previous result, or else asks every nameserver.
	slowLookupDelay = 200 * time.Millisecond
)

// nameCache looks a host up for every call, and keeps the result only for a later look-up that is slow or fails.
type nameCache struct {
	lookupHost lookupFunc
	lookups    singleflight.Group
	// previousByHost has one []string of IP addresses for each host that the process has dialed.
	previousByHost sync.Map
}

func newNameCache(lookupHost lookupFunc) *nameCache {
	return &nameCache{lookupHost: lookupHost}
}

// resolveHost returns at least one IP address. The result is shared and must not be modified.
func (c *nameCache) resolveHost(ctx context.Context, host string) ([]string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	lookup, slowLookup := c.lookups.DoChan(host, func() (any, error) { return c.refreshHost(host) }), time.After(slowLookupDelay)
	var firstAnswer <-chan []string
	for {
		select {
		case result := <-lookup:
			ipAddresses, _ := result.Val.([]string)
			return ipAddresses, result.Err
		case <-slowLookup:
			if previous, found := c.previousByHost.Load(host); found {
				return previous.([]string), nil
			}
			firstAnswer = askEveryNameserver(ctx, c.lookupHost, host)
		case ipAddresses := <-firstAnswer:
			// This is not kept, because a first nameserver that is only slow takes precedence.
			return ipAddresses, nil
		case <-ctx.Done():
			return nil, fmt.Errorf("no nameserver has answered for host=%s: %w", host, ctx.Err())
		}
	}
}

func (c *nameCache) refreshHost(host string) (any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	ipAddresses, err := c.lookupHost(ctx, host, nil)
	if failure, isDNSError := errors.AsType[*net.DNSError](err); isDNSError && failure.IsNotFound {
		c.previousByHost.Delete(host)
	} else if err == nil {
		c.previousByHost.Store(host, ipAddresses)
	}
	if known, found := c.previousByHost.Load(host); found {
		return known, nil
	}
	return nil, err
}
