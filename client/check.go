package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
)

// maxTokenLength keeps arbitrary input from exceeding the size limit of a message that carries
// other callers' checks. No longer secret can be imported.
const maxTokenLength = token.MaxImportedLength

// InvalidReason says why a token is invalid.
type InvalidReason = tessalyv1.InvalidReason

// The reasons for which a token is invalid. check.proto defines them.
const (
	InvalidMalformed           = tessalyv1.InvalidReason_INVALID_REASON_MALFORMED
	InvalidUnknown             = tessalyv1.InvalidReason_INVALID_REASON_UNKNOWN
	InvalidExpired             = tessalyv1.InvalidReason_INVALID_REASON_EXPIRED
	InvalidRevoked             = tessalyv1.InvalidReason_INVALID_REASON_REVOKED
	InvalidAccountDisabled     = tessalyv1.InvalidReason_INVALID_REASON_ACCOUNT_DISABLED
	InvalidAccountDeleted      = tessalyv1.InvalidReason_INVALID_REASON_ACCOUNT_DELETED
	InvalidOutsideCallerPrefix = tessalyv1.InvalidReason_INVALID_REASON_OUTSIDE_CALLER_PREFIX
	InvalidInsufficientScope   = tessalyv1.InvalidReason_INVALID_REASON_INSUFFICIENT_SCOPE
	InvalidWrongAudience       = tessalyv1.InvalidReason_INVALID_REASON_WRONG_AUDIENCE
	InvalidClientSecret        = tessalyv1.InvalidReason_INVALID_REASON_CLIENT_SECRET
)

// CheckResult is the answer to one check. The zero value is not valid.
//
// Its strings refer to the message that carried them, which holds other answers too. Copy them with
// strings.Clone before keeping them for long.
type CheckResult struct {
	Valid bool
	// Reason is set if the token is invalid.
	Reason InvalidReason

	// The remaining fields are set if the token is valid.
	Account    string
	AccountUID uint64
	// TokenID is not secret, so a service can log it.
	TokenID string
	// Scopes are the effective scopes, sorted.
	Scopes     []string
	Audiences  []string
	ExpireTime time.Time
}

// CheckHandler receives the answer to an asynchronous check.
type CheckHandler interface {
	// HandleCheck is called exactly once per check, with what Client.Check would return. It usually
	// runs on a goroutine of the client and delays other answers, so it must not block. It may start
	// further asynchronous checks.
	HandleCheck(result CheckResult, err error)
}

// CheckHandlerFunc adapts a function to CheckHandler.
type CheckHandlerFunc func(result CheckResult, err error)

// HandleCheck calls f.
func (f CheckHandlerFunc) HandleCheck(result CheckResult, err error) { f(result, err) }

// Check reports whether a token is valid at some instant during the call. An error means that there
// is no answer: no gateway gave one before the end of ctx or of Options.CheckTimeout, a shard that the
// check needs is down, a recovery has quarantined the token, or the caller is not authorized to check.
func (c *Client) Check(ctx context.Context, token string) (CheckResult, error) {
	return c.CheckRequired(ctx, token, Requirement{})
}

// CheckRequired is Check for a token that is valid only if it also meets requirement.
func (c *Client) CheckRequired(ctx context.Context, token string, requirement Requirement) (CheckResult, error) {
	if err := ctx.Err(); err != nil {
		return CheckResult{}, newInterruptedError(err)
	}
	waiter, _ := waiterPool.Get().(*checkWaiter)
	c.CheckRequiredAsync(token, requirement, waiter)
	select {
	case answer := <-waiter.answers:
		waiterPool.Put(waiter)
		return answer.result, answer.err
	case <-ctx.Done():
		// The waiter will still receive this check's answer, so it must not be reused.
		return CheckResult{}, newInterruptedError(ctx.Err())
	}
}

// CheckAsync starts a check and returns without waiting for the network. It uses no goroutine,
// channel or timer per check. The handler may be called before CheckAsync returns.
func (c *Client) CheckAsync(token string, handler CheckHandler) {
	c.CheckRequiredAsync(token, Requirement{}, handler)
}

// CheckRequiredAsync is CheckAsync for a token that is valid only if it also meets requirement.
func (c *Client) CheckRequiredAsync(token string, requirement Requirement, handler CheckHandler) {
	if len(token) > maxTokenLength || !utf8.ValidString(token) {
		handler.HandleCheck(CheckResult{Reason: InvalidMalformed}, nil)
		return
	}
	if err := c.admitCheck(); err != nil {
		handler.HandleCheck(CheckResult{}, err)
		return
	}
	now := c.readElapsed()
	check := pendingCheck{token: token, requirement: requirement.rule, handler: handler, deadline: now + c.options.CheckTimeout}
	gateways := c.routing.Load().preferredGateways
	gateways[c.gatewayCursor.Load()%uint32(len(gateways))].checkStreams.current.Load().enqueue(&check, now)
}

// pendingCheck is one attempt to get an answer. It is copied by value and has one owner at a time: a
// stream's batch, the retry queue, or the goroutine that moves it.
type pendingCheck struct {
	token       string
	requirement registry.Requirement
	// handler is nil in a batch slot whose check has been removed.
	handler  CheckHandler
	deadline time.Duration
	// isComplete is shared by the copies of a hedged check, and nil while there is only one.
	isComplete *atomic.Bool
	// triedGateways has the bit of each gateway that has failed or delayed the check.
	triedGateways uint64
	// rejectingGateways is the parameter of gateway.isFinal.
	rejectingGateways uint64
	// resendCount is the number of earlier attempts.
	resendCount uint8
	// outageReportCount is the number of refusals that named a shard as down, and outageIndex the last one's index in Client.outages.
	outageReportCount uint8
	outageIndex       uint16
	// isSuperseded marks a copy that may still deliver an answer, while a newer copy is responsible
	// for retries and for reporting failure.
	isSuperseded bool
	// isProbe marks a check of the client's own, which stays with its gateway and counts toward no limit.
	isProbe bool
}

// isObsolete reports whether another copy of the check has completed it.
func (p *pendingCheck) isObsolete() bool { return p.isComplete != nil && p.isComplete.Load() }

// claim reports whether this copy is the first to complete the check, and so must call its handler.
func (p *pendingCheck) claim() bool { return p.isComplete == nil || !p.isComplete.Swap(true) }

// failCheck completes a check with an error, unless another copy is responsible for it.
func (c *Client) failCheck(check *pendingCheck, err error) {
	if !check.isSuperseded && check.claim() {
		if !check.isProbe {
			c.outstandingCheckCount.Add(-1)
		}
		check.handler.HandleCheck(CheckResult{}, err)
	}
}

type checkAnswer struct {
	result CheckResult
	err    error
}

// checkWaiter passes one answer to a blocked call of Check.
type checkWaiter struct {
	answers chan checkAnswer
}

var waiterPool = sync.Pool{New: func() any { return &checkWaiter{answers: make(chan checkAnswer, 1)} }}

func (w *checkWaiter) HandleCheck(result CheckResult, err error) {
	w.answers <- checkAnswer{result: result, err: err}
}
