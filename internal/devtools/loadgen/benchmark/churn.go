package benchmark

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/loadgen"
)

const (
	churnBatchSize   = 100
	churnWriterCount = 32
	// churnProbeInterval is the period in which the newest token is checked, revoked and checked again.
	churnProbeInterval = 20 * time.Millisecond
	// expiredProbeAge is how long after its expiry a token is checked once more. A gateway has evicted it by then.
	expiredProbeAge = 2 * time.Minute
	// expiryTolerance covers the rounding of an expiry and the clocks' skew.
	expiryTolerance = 2 * time.Second
)

// ChurnOptions describes a load of short-lived tokens that nobody deletes.
type ChurnOptions struct {
	IssuanceRate   int
	Lifetime       time.Duration
	SampleInterval time.Duration
}

// churnToken is an issued token, which expires at expireTime or a little later.
type churnToken struct {
	client.WriteResult
	expireTime time.Time
}

// churn is one run.
type churn struct {
	ChurnOptions
	registry    *client.Client
	accounts    []string
	issuedCount atomic.Int64
	// newest is nil once the prober has taken it.
	newest atomic.Pointer[churnToken]

	mutex    sync.Mutex
	interval churnInterval
}

// RunChurn issues tokens for options.Duration, and samples the memory and the disks. It returns a report once the load has started.
func RunChurn(ctx context.Context, options Options, churnOptions ChurnOptions) (report *ChurnReport, err error) {
	if churnOptions.IssuanceRate < 1 || churnOptions.Lifetime < time.Second || churnOptions.SampleInterval <= 0 {
		return nil, fmt.Errorf("%w: rate=%d ttl=%s sample_interval=%s, expected positive values and a ttl of at least 1s",
			ErrInvalidOptions, churnOptions.IssuanceRate, churnOptions.Lifetime, churnOptions.SampleInterval)
	}
	// The preload creates the accounts, each with one lasting token.
	options.Dataset.TokenCount = options.Dataset.AccountCount
	if err := options.Validate(); err != nil {
		return nil, err
	}
	target, closeTarget, err := openSelectedTarget(ctx, &options)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, closeTarget()) }()
	model, err := target.Preload(ctx, &options)
	if err != nil {
		return nil, err
	}
	c := &churn{ChurnOptions: churnOptions, registry: target.control}
	for account, err := range c.registry.ListAccounts(ctx, client.KeyRange{Prefix: model.Dataset().Prefix}) {
		if err != nil {
			return nil, err
		}
		c.accounts = append(c.accounts, account.Name)
	}

	loadContext, cancel := context.WithCancel(ctx)
	var load errgroup.Group
	limiter := rate.NewLimiter(rate.Limit(c.IssuanceRate), churnWriterCount*churnBatchSize)
	for range churnWriterCount {
		load.Go(func() error { return c.issueTokens(loadContext, limiter) })
	}
	load.Go(func() error { return c.probeTokens(loadContext) })
	report, err = c.collectSamples(ctx, target, &options)
	cancel()
	_ = load.Wait() // The goroutines end only with loadContext.
	return report, err
}

func (c *churn) issueTokens(ctx context.Context, limiter *rate.Limiter) error {
	operations := make([]client.Operation, min(churnBatchSize, c.IssuanceRate))
	for limiter.WaitN(ctx, len(operations)) == nil {
		first := int(c.issuedCount.Add(int64(len(operations))))
		for index := range operations {
			operations[index] = client.IssueToken{Account: c.accounts[(first+index)%len(c.accounts)], TTL: c.Lifetime}
		}
		expireTime := time.Now().Add(c.Lifetime)
		results, err := c.registry.WriteBatch(ctx, operations)
		if err == nil {
			c.newest.Store(&churnToken{results[0].WriteResult, expireTime})
		}
		c.record(err, func(interval *churnInterval) { interval.issuedCount += len(operations) })
	}
	return ctx.Err()
}

// probeTokens measures and verifies checks and revocations beside the load.
func (c *churn) probeTokens(ctx context.Context) error {
	var probed []*churnToken
	for loadgen.SleepUntil(ctx, time.Now().Add(churnProbeInterval)) == nil {
		if len(probed) > 0 && time.Since(probed[0].expireTime) > expiredProbeAge {
			c.verifyCheck(ctx, probed[0], client.InvalidExpired)
			probed = slices.Delete(probed, 0, 1)
		}
		newest := c.newest.Swap(nil)
		if newest == nil {
			continue
		}
		c.verifyCheck(ctx, newest, 0)
		startTime := time.Now()
		_, err := c.registry.Write(ctx, client.RevokeToken{TokenID: newest.TokenID})
		c.record(err, func(interval *churnInterval) {
			interval.revocations = append(interval.revocations, time.Since(startTime))
		})
		if err == nil {
			c.verifyCheck(ctx, newest, client.InvalidRevoked)
		}
		probed = append(probed, newest)
	}
	return ctx.Err()
}

// verifyCheck takes a zero reason for a valid token. A token may be expired instead if its time has come.
func (c *churn) verifyCheck(ctx context.Context, checked *churnToken, expected client.InvalidReason) {
	startTime := time.Now()
	result, err := c.registry.Check(ctx, checked.Token)
	c.record(err, func(interval *churnInterval) {
		interval.checks = append(interval.checks, time.Since(startTime))
		if result.Reason != expected && (result.Reason != client.InvalidExpired || time.Until(checked.expireTime) > expiryTolerance) {
			interval.wrongCount++
		}
	})
}

// record counts a failure, or else calls addSuccess.
func (c *churn) record(err error, addSuccess func(*churnInterval)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		c.interval.failedCount++
	} else {
		addSuccess(&c.interval)
	}
}
