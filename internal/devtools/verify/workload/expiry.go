package workload

import (
	"context"
	"sync"
	"time"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

const (
	shortLifetime = 3 * time.Second
	// mediumLifetime outlasts a fault, and ends within the error of a clock that is minutes fast.
	mediumLifetime = 2 * time.Minute
	// expiredWatchTime is how long a token is checked after its expiry.
	expiredWatchTime = 500 * time.Millisecond
	// recentExpiringCount tokens are checked further, also while no write commits.
	recentExpiringCount = 8
)

// expiringToken is an issued token that no later write changes.
type expiringToken struct {
	credential
	expireTime time.Time
}

// expiringTokens holds the newest tokens of watchExpiry.
type expiringTokens struct {
	mutex  sync.Mutex
	recent []expiringToken
}

// watchExpiry issues two tokens on a new account, and checks the short-lived one until after its expiry.
// The account stays out of the pool, because the model has no clock.
func (w *worker) watchExpiry(ctx context.Context) {
	w.primary = pick(w, w.gateways)
	account := w.buildPrivatePrefix("expiry") + w.generateValue()
	w.write(ctx, history.CreateAccount, w.buildRequest(history.CreateAccount, account), 0)
	var token expiringToken
	for _, lifetime := range []time.Duration{mediumLifetime, shortLifetime} {
		token = expiringToken{credential{account: account}, time.Now().Add(lifetime).Truncate(time.Second)}
		token.secret, token.id = client.GenerateToken(account, token.expireTime)
		// A repeat could arrive after the expiry, and would then never be decided.
		if w.write(ctx, history.IssueToken, history.Request{Account: account, NewTokenID: token.id}, 100).Outcome != history.OK {
			return
		}
		w.expiring.mutex.Lock()
		w.expiring.recent = append(w.expiring.recent[max(0, len(w.expiring.recent)-recentExpiringCount+1):], token)
		w.expiring.mutex.Unlock()
	}
	for time.Since(token.expireTime) < expiredWatchTime && w.pause(ctx, retryInterval) {
		w.checkExpiry(ctx, token)
	}
}

// checkEarlierExpiry checks one of the newest tokens of watchExpiry.
func (w *worker) checkEarlierExpiry(ctx context.Context) {
	w.expiring.mutex.Lock()
	recent := w.expiring.recent
	w.expiring.mutex.Unlock()
	if len(recent) > 0 {
		w.checkExpiry(ctx, pick(w, recent))
	}
}

func (w *worker) checkExpiry(ctx context.Context, token expiringToken) {
	ctx, cancel := context.WithTimeout(ctx, shortTimeout)
	defer cancel()
	destination := pick(w, w.gateways)
	request := history.Request{Account: token.account, TokenID: token.id, HasSendTime: w.hasChance(50)}
	startOffset := w.recorder.GetWallClockOffset()
	event := &history.Event{Kind: history.CheckExpiry, Node: destination.name, Protocol: protocolGRPC, Request: request, Start: w.recorder.Now()}
	var err error
	event.Result, err = destination.checkWithGRPC(ctx, token.secret, request)
	// expireTime is on the wall clock. If that stepped during the check, the gateway may have read it before or after the step.
	endOffset := w.recorder.GetWallClockOffset()
	offset := max(startOffset, endOffset)
	if event.Result.State == history.StateActive {
		offset = min(startOffset, endOffset)
	}
	event.Request.ExpireTime = history.Time(token.expireTime.UnixNano()).Add(-offset)
	w.recorder.AddResult(event, err)
}
