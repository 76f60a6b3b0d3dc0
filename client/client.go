// Package client is the Go client of Tessaly Registry.
//
// A check has three results: valid, invalid, or an error. An error never means that the token is
// invalid. The client caches no answer, so a revocation that has been acknowledged is visible to
// every check that starts afterwards.
//
// A write has three outcomes: committed, rejected, or unknown. See [OutcomeOf]. The client retries
// writes under one request ID, so each takes effect at most once.
//
// The client prefers the gateways of its own zone and fails over to the others.
package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tessaly/registry/internal/admission/backlog"
	"github.com/tessaly/registry/internal/admission/batchlimit"
)

// Client is a connection pool to the gateways of one cluster. It is safe for concurrent use, and a
// process needs only one.
type Client struct {
	options   Options
	startTime time.Time
	// adminToken is options.AdminToken until the profile's token file changes.
	adminToken atomic.Pointer[string]

	// lifetime ends when Close is called.
	lifetime    context.Context
	endLifetime context.CancelFunc
	goroutines  sync.WaitGroup

	// routingMutex serializes the replacement of routing, and orders it with Close.
	routingMutex        sync.Mutex
	routing             atomic.Pointer[routing]
	startedGatewayCount int
	// gatewayCursor selects the gateway that receives new checks. It advances once per batch instead of
	// once per check, which spreads load without making batches smaller.
	gatewayCursor atomic.Uint32

	outstandingCheckCount atomic.Int64
	backlog               backlog.Limiter
	retries               retryQueue
	hedgeBudget           hedgeBudget
	outages               shardOutages
	// isHedgeDelayAdaptive is set if options.HedgeDelay is the default, and so only an upper bound.
	isHedgeDelayAdaptive bool
	// standbyOpenTime, unless zero, is the elapsed time at which a lost standby is replaced. It belongs to the scanner's goroutine.
	standbyOpenTime time.Duration
	// Each outcome has its own records, so that they displace none of another outcome.
	unsettledWrites, committedWrites, rejectedWrites unsettledWrites
	runningWrites                                    runningWrites
	overloadRetries                                  *rate.Limiter
	batchLimiter                                     batchlimit.Limiter
	// attemptTimeResumption is the elapsed time until which writes carry no attempt time.
	attemptTimeResumption atomic.Int64
}

// New returns a client. It does not wait for the network: connections open on first use.
func New(options Options) (*Client, error) {
	isHedgeDelayAdaptive := options.HedgeDelay == 0
	options, err := options.resolve()
	if err != nil {
		return nil, fmt.Errorf("create client: %w", err)
	}
	c := &Client{options: options, startTime: time.Now(), overloadRetries: rate.NewLimiter(overloadRetriesPerSecond, overloadRetriesPerSecond)}
	c.isHedgeDelayAdaptive = isHedgeDelayAdaptive
	c.backlog.Timeout, c.backlog.MinLimit = options.CheckTimeout, minBacklogLimit
	c.batchLimiter.TargetLatency = targetBatchLatency
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	c.adminToken.Store(&options.AdminToken)
	c.routing.Store(&routing{})
	if err := c.setEndpoints(options.Endpoints); err != nil {
		return nil, errors.Join(fmt.Errorf("create client: %w", err), c.Close())
	}
	c.goroutines.Go(c.runScanner)
	if options.source != nil {
		c.goroutines.Go(newProfileReloader(c).run)
	}
	if options.DiscoverEndpoints {
		c.goroutines.Go(c.runDiscovery)
	}
	return c, nil
}

// Close fails all outstanding calls with ReasonUnavailable, closes the connections and waits for the
// client's goroutines. It must not be called from a CheckHandler. Further calls do nothing.
func (c *Client) Close() error {
	c.routingMutex.Lock()
	c.endLifetime()
	c.routingMutex.Unlock()
	c.goroutines.Wait()
	return nil
}

// readElapsed returns the monotonic time on which check deadlines are measured.
func (c *Client) readElapsed() time.Duration { return time.Since(c.startTime) }
