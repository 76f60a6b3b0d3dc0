// Package workload sends requests to a cluster through its public interfaces, and records each one with its
// response. It judges nothing: package checker does.
package workload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

const (
	// Most reads use shortTimeout, so that a paused gateway has recent checks queued when it resumes.
	// The others use longTimeout, which exceeds the time for which a gateway lets a check wait.
	shortTimeout = 250 * time.Millisecond
	longTimeout  = 2500 * time.Millisecond
	// retryInterval is the mean pause between attempts.
	retryInterval = 50 * time.Millisecond
	// tokenLifetime exceeds every run plus every clock step, so only the tokens of watchExpiry expire.
	tokenLifetime = 48 * time.Hour

	readersPerGateway = 6
	writersPerGateway = 2
)

// Options configures a Workload.
type Options struct {
	Target Target
	Seed   uint64
	// Prefix starts every account name, and ends with a slash. Recorders that share it race on the same accounts.
	Prefix string
	// RecorderID is unique among the recorders that share Prefix.
	RecorderID string
	// FailoverTimeout limits a check of the Go client that fails over. Zero selects the client's default.
	FailoverTimeout time.Duration
}

// Workload is the set of clients of one recorder.
type Workload struct {
	target   Target
	options  Options
	recorder *history.Recorder
	gateways []*gateway
	copies   []*vaultCopy
	closers  []io.Closer
	// callers fail over among the gateways; see ConnectCallers.
	callers []*gateway
	// Each running procedure holds one unit of procedures; see SuspendProcedures.
	procedures *semaphore.Weighted

	accounts        accountPool
	ledger          ledger
	expiring        expiringTokens
	earlierChildren childList
	valueCount      atomic.Uint64
	workerCount     atomic.Uint64
	// datesRequestIDs is set by DateRequestIDs.
	datesRequestIDs atomic.Bool
}

// New returns a workload that has sent nothing. The caller closes it.
func New(options Options, recorder *history.Recorder) (*Workload, error) {
	w := &Workload{target: options.Target, options: options, recorder: recorder, procedures: semaphore.NewWeighted(math.MaxInt32)}
	for _, endpoint := range w.target.Gateways {
		if err := w.connectGateway(endpoint); err != nil {
			return nil, errors.Join(fmt.Errorf("connect to gateway=%s: %w", endpoint.Name, err), w.Close())
		}
	}
	for _, endpoint := range w.target.VaultCopies {
		if err := w.connectCopy(endpoint); err != nil {
			return nil, errors.Join(fmt.Errorf("connect to vault copy=%s: %w", endpoint.Name, err), w.Close())
		}
	}
	return w, nil
}

// worker is one sequential client, with its own random sequence.
type worker struct {
	*Workload
	random *rand.Rand
	// primary receives the first attempt of each request.
	primary *gateway
}

func (w *Workload) newWorker(primary *gateway) *worker {
	return &worker{Workload: w, random: rand.New(rand.NewPCG(w.options.Seed, w.workerCount.Add(1))), primary: primary}
}

// Run sends load until stop is closed. Writes and restores in progress then continue until they are
// decided or ctx ends.
func (w *Workload) Run(ctx context.Context, stop <-chan struct{}) {
	var workers sync.WaitGroup
	repeat := func(primary *gateway, meanInterval time.Duration, step func(*worker, context.Context)) {
		sender := w.newWorker(primary)
		workers.Go(func() {
			for isRunning := true; isRunning; {
				step(sender, ctx)
				select {
				case <-stop:
					isRunning = false
				default:
					isRunning = sender.pause(ctx, meanInterval)
				}
			}
		})
	}
	for _, primary := range w.gateways {
		for range readersPerGateway {
			repeat(primary, readInterval, (*worker).readAnyRecord)
		}
		for range writersPerGateway {
			repeat(primary, writeInterval, (*worker).writeHotAccount)
		}
		repeat(primary, sentinelInterval, (*worker).advanceSentinels)
		repeat(primary, importInterval, w.guardProcedure((*worker).runImportRound))
	}
	repeat(w.gateways[0], retryInterval, w.guardProcedure((*worker).watchExpiry))
	repeat(nil, retryInterval, (*worker).checkEarlierExpiry)
	for _, caller := range w.callers {
		for range readersPerCaller {
			repeat(caller, readInterval, (*worker).checkWithFailover)
		}
		if caller.leaseClient != nil {
			repeat(caller, writeInterval, (*worker).writeHotAccount)
		}
	}
	for _, observed := range w.copies {
		repeat(nil, statusInterval, func(sender *worker, ctx context.Context) { sender.observeCopy(ctx, observed) })
	}
	if len(w.copies) > 0 {
		repeat(w.gateways[0], ledgerInterval, w.guardProcedure((*worker).appendLedgerEntry))
		repeat(w.gateways[0], restoreInterval, w.guardProcedure((*worker).runRestoreRound))
	}
	repeat(nil, expiredAttemptInterval, (*worker).sendExpiredAttempt)
	repeat(nil, retryInterval, w.guardProcedure((*worker).runAdminRound))
	repeat(nil, parentInterval, w.guardProcedure((*worker).runParentRound))
	repeat(nil, retryInterval, (*worker).checkEarlierChild)
	workers.Wait()
}

// guardProcedure returns a step that SuspendProcedures holds back.
func (w *Workload) guardProcedure(step func(*worker, context.Context)) func(*worker, context.Context) {
	return func(sender *worker, ctx context.Context) {
		if w.procedures.Acquire(ctx, 1) == nil {
			defer w.procedures.Release(1)
			step(sender, ctx)
		}
	}
}

// SuspendProcedures waits for the running restores and other steps that rely on their own earlier writes, and holds back
// new ones until resume is called. All other load continues.
func (w *Workload) SuspendProcedures(ctx context.Context) (resume func(), err error) {
	if err := w.procedures.Acquire(ctx, math.MaxInt32); err != nil {
		return nil, fmt.Errorf("wait for a restore or another procedure to finish: %w", err)
	}
	return func() { w.procedures.Release(math.MaxInt32) }, nil
}

// pause waits for a random time with the given mean, and reports whether ctx is still active.
func (w *worker) pause(ctx context.Context, mean time.Duration) bool {
	select {
	case <-time.After(time.Duration(w.random.Int64N(2 * int64(mean)))):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// retry calls attempt, each time with a timeout, until it succeeds or ctx ends. It returns the last error
// that the end of ctx did not cause.
func (w *worker) retry(ctx context.Context, timeout time.Duration, attempt func(context.Context) error) (lastErr error) {
	for {
		attemptCtx, cancel := context.WithTimeout(ctx, timeout)
		err := attempt(attemptCtx)
		cancel()
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if err == nil {
			return nil
		}
		if !w.pause(ctx, retryInterval) {
			return lastErr
		}
	}
}

func (w *worker) hasChance(percent int) bool { return w.random.IntN(100) < percent }

func pick[Element any](w *worker, elements []Element) Element {
	return elements[w.random.IntN(len(elements))]
}

// generateValue returns a string that no other request of any recorder uses, so that a read identifies its write.
func (w *Workload) generateValue() string {
	return fmt.Sprintf("%s-%d", w.options.RecorderID, w.valueCount.Add(1))
}

// buildPrivatePrefix returns a prefix that no other recorder writes under.
func (w *Workload) buildPrivatePrefix(purpose string) string {
	return w.options.Prefix + purpose + "/" + w.options.RecorderID + "/"
}

// credential is a token of an account. secret is empty if another recorder generated it.
type credential struct{ account, id, secret string }

// accountPool remembers every account and token that a request has named. It is safe for concurrent use.
type accountPool struct {
	mutex  sync.Mutex
	tokens map[string][]credential
	// shared lists the accounts that any reader may choose.
	shared []string
	// sentinels are valid tokens that await their revocation, and recentlyRevoked the ones whose revocation was sent last.
	sentinels, recentlyRevoked []credential
}

// addAccount reports whether the account is new.
func (p *accountPool) addAccount(name string, isShared bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, isKnown := p.tokens[name]; isKnown {
		return false
	}
	if p.tokens == nil {
		p.tokens = map[string][]credential{}
	}
	if p.tokens[name] = nil; isShared {
		p.shared = append(p.shared, name)
	}
	return true
}

// generateToken adds a token before it is issued, so that other requests race with the issue.
func (p *accountPool) generateToken(account string) credential {
	secret, id := client.GenerateToken(account, time.Now().Add(tokenLifetime))
	generated := credential{account, id, secret}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.tokens[account] = append(p.tokens[account], generated)
	return generated
}

// addListedTokens adds the tokens of other recorders from a listing.
func (p *accountPool) addListedTokens(account, tokenIDs string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	known := map[string]bool{}
	for _, token := range p.tokens[account] {
		known[token.id] = true
	}
	for id := range strings.FieldsSeq(tokenIDs) {
		if !known[id] {
			p.tokens[account] = append(p.tokens[account], credential{account: account, id: id})
		}
	}
}

// listTokens returns the account's tokens, oldest first. The caller must not modify them.
func (p *accountPool) listTokens(account string) []credential {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.tokens[account]
}
