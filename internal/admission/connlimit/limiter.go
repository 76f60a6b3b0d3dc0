// Package connlimit bounds the connections of the public listeners, and the memory that callers without a credential
// can occupy. A connection is anonymous until a credential is recognized on it. At either limit an anonymous connection
// is closed instead of the new one being refused, because a new caller has had no chance to present its credential.
// See journal/listener-limits.md. The calls of the other connections share a budget, through their Charge.
package connlimit

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/admission/budget"
)

// An anonymous connection is charged these estimates and its inputPeak.
const (
	connectionBytes = 16 << 10
	// callBytes covers the goroutine and the decompressed headers of a running call.
	callBytes = 64 << 10
)

// Limiter is safe for concurrent use.
type Limiter struct {
	// MeasureInputAge returns how long the established connections' small requests wait. It is set before the first use, or is nil.
	MeasureInputAge func() time.Duration

	maxConnections    int
	maxAnonymousBytes int64
	calls             *budget.Budget
	// recognized has a slot for each connection with a credential, and recognizedCount counts them.
	recognized      *budget.Slots
	recognizedCount atomic.Int64
	handshakes      handshakeQueue

	mutex sync.Mutex
	// anonymous holds *Ticket values, the oldest first.
	anonymous  list.List
	statistics Statistics
}

// Statistics is the state of a Limiter.
type Statistics struct {
	ConnectionCount int
	AnonymousBytes  int64
	// CallBytes is the used part of the budget of calls.
	CallBytes int64
	// ShedCount counts the connections that were refused or closed.
	ShedCount uint64
}

// NewLimiter returns a limiter without connections.
func NewLimiter(maxConnections int, maxAnonymousBytes int64) *Limiter {
	return &Limiter{
		maxConnections: maxConnections, maxAnonymousBytes: maxAnonymousBytes, calls: budget.New("calls", callBudgetBytes),
		recognized: budget.NewSlots(maxConnections),
	}
}

// GetStatistics returns the current state.
func (l *Limiter) GetStatistics() Statistics {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	statistics := l.statistics
	statistics.CallBytes = l.calls.GetUsedBytes()
	return statistics
}

// Ticket is one admitted connection. A nil Ticket has no limits.
type Ticket struct {
	limiter         *Limiter
	closeConnection func()
	acceptTime      time.Time
	isRecognized    atomic.Bool
	calls           callMemory

	// The limiter's mutex guards the remaining fields. element is nil once the ticket is recognized or released.
	element    *list.Element
	byteCount  int64
	isReleased bool
	// slotPrincipal is set while the ticket has one of the limiter's recognized slots.
	slotPrincipal *string
	input         inputPeak
}

// Admit returns false if the connection must be refused, because all others are recognized. A nil Limiter admits all.
// closeConnection must not block. Admit, AddInput, StartCall and Recognize may call that of any ticket, so their caller must hold
// no lock that it needs.
func (l *Limiter) Admit(closeConnection func()) (ticket *Ticket, isAdmitted bool) {
	if l == nil {
		return nil, true
	}
	l.mutex.Lock()
	if l.statistics.ConnectionCount >= l.maxConnections && l.anonymous.Len() == 0 {
		l.statistics.ShedCount++
		l.mutex.Unlock()
		return nil, false
	}
	ticket = &Ticket{limiter: l, closeConnection: closeConnection, acceptTime: time.Now()}
	ticket.element = l.anonymous.PushBack(ticket)
	l.statistics.ConnectionCount++
	ticket.chargeAndUnlock(connectionBytes)
	return ticket, true
}

// selectVictim returns the connection to close next, or nil if the limits hold.
func (l *Limiter) selectVictim() *Ticket {
	element := l.anonymous.Front()
	if l.statistics.ConnectionCount <= l.maxConnections {
		if l.statistics.AnonymousBytes <= budget.ScaleLimit(l.maxAnonymousBytes) {
			return nil
		}
		// By age alone, one large connection would close all earlier ones. By size alone, many small ones would close each new one.
		minBytes := l.statistics.AnonymousBytes / int64(2*l.anonymous.Len())
		for element.Value.(*Ticket).byteCount < minBytes {
			element = element.Next()
		}
	}
	return element.Value.(*Ticket)
}

// IsAnonymous reports whether the connection is still charged for its input and calls.
func (t *Ticket) IsAnonymous() bool { return t != nil && !t.isRecognized.Load() }

// IsAcceptedBefore reports whether the connection is older than limit.
func (t *Ticket) IsAcceptedBefore(limit time.Time) bool {
	return t != nil && t.acceptTime.Before(limit)
}

// CloseConnection closes the connection without waiting for its calls.
func (t *Ticket) CloseConnection() {
	if t != nil {
		t.closeConnection()
	}
}

// AddInput charges an anonymous connection for bytes that were read from it.
func (t *Ticket) AddInput(byteCount int) {
	if t.IsAnonymous() {
		t.limiter.mutex.Lock()
		t.chargeAndUnlock(t.input.addBytes(int64(byteCount)))
	}
}

// StartCall charges an anonymous connection for a call, until FinishCall.
func (t *Ticket) StartCall() { t.addCalls(1) }

// FinishCall follows StartCall.
func (t *Ticket) FinishCall() { t.addCalls(-1) }

func (t *Ticket) addCalls(callCount int64) {
	if t.IsAnonymous() {
		t.limiter.mutex.Lock()
		t.input.addCalls(callCount)
		t.chargeAndUnlock(callCount * callBytes)
	}
}

func (t *Ticket) chargeAndUnlock(byteCount int64) {
	l := t.limiter
	if t.element != nil {
		t.byteCount += byteCount
		l.statistics.AnonymousBytes += byteCount
	}
	var victims []*Ticket
	for victim := l.selectVictim(); victim != nil; victim = l.selectVictim() {
		victim.releaseLocked()
		victims = append(victims, victim)
		l.statistics.ShedCount++
	}
	l.mutex.Unlock()
	for _, victim := range victims {
		victim.closeConnection()
	}
}

// Recognize records that a credential was presented. It closes the connection if its principal has used up its share of the
// connections. Otherwise the limiter never closes it.
func (t *Ticket) Recognize() {
	if t.IsAnonymous() && !t.tryRecognize(t.GetPrincipal()) {
		t.closeConnection()
	}
}

// tryRecognize returns false if it has released the ticket instead.
func (t *Ticket) tryRecognize(principal string) bool {
	l := t.limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if t.element == nil {
		return true
	}
	if !l.recognized.TryAcquire(principal) {
		l.statistics.ShedCount++
		t.releaseLocked()
		return false
	}
	l.recognizedCount.Add(1)
	t.slotPrincipal = &principal
	t.isRecognized.Store(true)
	t.removeCharge()
	return true
}

// Release records that the connection has closed. It may be called more than once.
func (t *Ticket) Release() {
	if t != nil {
		t.limiter.mutex.Lock()
		defer t.limiter.mutex.Unlock()
		t.releaseLocked()
	}
}

func (t *Ticket) releaseLocked() {
	if !t.isReleased {
		t.isReleased = true
		t.limiter.statistics.ConnectionCount--
		t.removeCharge()
		if t.slotPrincipal != nil {
			t.limiter.recognized.Release(*t.slotPrincipal)
			t.limiter.recognizedCount.Add(-1)
		}
	}
}

func (t *Ticket) removeCharge() {
	if t.element != nil {
		t.limiter.anonymous.Remove(t.element)
		t.limiter.statistics.AnonymousBytes -= t.byteCount
		t.element = nil
	}
}

type ticketKey struct{}

// NewContext returns a context for the calls of the ticket's connection.
func NewContext(ctx context.Context, ticket *Ticket) context.Context {
	return context.WithValue(ctx, ticketKey{}, ticket)
}

// FromContext returns nil if ctx has no ticket.
func FromContext(ctx context.Context) *Ticket {
	ticket, _ := ctx.Value(ticketKey{}).(*Ticket)
	return ticket
}
