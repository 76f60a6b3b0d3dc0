package connlimit

import (
	"context"
	"sync"

	"github.com/tessaly/registry/internal/admission/budget"
)

const (
	// callBudgetBytes bounds the calls of all recognized connections: their goroutines, requests and unsent responses.
	callBudgetBytes = 512 << 20
	// exemptCallBytes of each connection are outside that budget. So a connection with a few small calls takes no shared
	// lock, and is never refused.
	exemptCallBytes = 64 << 10
	// maxTotalExemptBytes lowers exemptCallBytes when there are many connections.
	maxTotalExemptBytes = 256 << 20
	// CallOverheadBytes estimates the goroutine and the state of one call.
	CallOverheadBytes = 16 << 10
)

// callMemory is what the calls of one connection hold.
type callMemory struct {
	// mutex is taken after a Charge's and before the budget's.
	mutex     sync.Mutex
	principal string
	// reservedBytes is the part of byteCount that the budget has, under principal.
	byteCount, reservedBytes int64
}

// SetPrincipal names whom the connection's calls are charged to. Only the first call has an effect, and only before Recognize.
func (t *Ticket) SetPrincipal(name string) {
	if t.IsAnonymous() {
		t.calls.mutex.Lock()
		defer t.calls.mutex.Unlock()
		if t.calls.principal == "" && t.calls.reservedBytes == 0 {
			t.calls.principal = name
		}
	}
}

// GetPrincipal returns the argument of SetPrincipal, or an empty name.
func (t *Ticket) GetPrincipal() string {
	if t == nil {
		return ""
	}
	t.calls.mutex.Lock()
	defer t.calls.mutex.Unlock()
	return t.calls.principal
}

// addCallBytes never fails for a negative byteCount. The limits on an anonymous connection apply instead of the budget.
func (t *Ticket) addCallBytes(byteCount int64) error {
	if t == nil || byteCount == 0 {
		return nil
	}
	calls := &t.calls
	calls.mutex.Lock()
	defer calls.mutex.Unlock()
	owner := budget.Owner{Principal: calls.principal, Connection: t}
	exemptBytes := min(exemptCallBytes, budget.ScaleLimit(maxTotalExemptBytes)/max(t.limiter.recognizedCount.Load(), 1))
	switch increase := max(calls.byteCount+byteCount-exemptBytes, 0) - calls.reservedBytes; {
	case increase < 0:
		t.limiter.calls.Release(owner, -increase)
		calls.reservedBytes += increase
	case increase > 0 && byteCount > 0 && !t.IsAnonymous():
		if err := t.limiter.calls.Reserve(owner, increase); err != nil {
			return err
		}
		calls.reservedBytes += increase
	}
	calls.byteCount += byteCount
	return nil
}

// Charge is the memory that one call holds. Its server closes it when the response has been sent or abandoned, which
// a caller that does not read can delay without a limit. It is safe for concurrent use. A nil Charge has no limit.
type Charge struct {
	// Ticket is set before the first use.
	Ticket *Ticket

	mutex     sync.Mutex
	byteCount int64
	releases  []func()
	isClosed  bool
}

// ChargeKey is the context key of a call's *Charge.
type ChargeKey struct{}

// GetCharge returns nil if ctx is not that of a call on a public listener.
func GetCharge(ctx context.Context) *Charge {
	charge, _ := ctx.Value(ChargeKey{}).(*Charge)
	return charge
}

// Add counts byteCount until Remove or Close, or returns an OVERLOADED error.
func (c *Charge) Add(byteCount int) error {
	if c == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return nil
	}
	err := c.Ticket.addCallBytes(int64(byteCount))
	if err == nil {
		c.byteCount += int64(byteCount)
	}
	return err
}

// Remove undoes a successful Add.
func (c *Charge) Remove(byteCount int) { _ = c.Add(-byteCount) }

// ReleaseOnClose defers release, which returns a reservation of another budget, until Close.
func (c *Charge) ReleaseOnClose(release func()) {
	if c != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if !c.isClosed {
			c.releases = append(c.releases, release)
			return
		}
	}
	release()
}

// Close releases everything. Later calls of Add and Remove have no effect.
func (c *Charge) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_ = c.Ticket.addCallBytes(-c.byteCount)
	for _, release := range c.releases {
		release()
	}
	c.byteCount, c.releases, c.isClosed = 0, nil, true
}
