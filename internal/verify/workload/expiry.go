package workload

import (
	"context"
	"time"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/verify/history"
)

const (
	shortLifetime = 3 * time.Second
	// expiredWatchTime is how long a token is checked after its expiry.
	expiredWatchTime = 500 * time.Millisecond
)

// watchExpiry issues a short-lived token on a new account, and checks it until after its expiry.
// The account stays out of the pool, because the model has no clock.
func (w *worker) watchExpiry(ctx context.Context) {
	w.primary = pick(w, w.gateways)
	account := w.buildPrivatePrefix("expiry") + w.generateValue()
	w.write(ctx, history.CreateAccount, w.buildRequest(history.CreateAccount, account), 0)
	expireTime := time.Now().Add(shortLifetime).Truncate(time.Second)
	secret, id := client.GenerateToken(account, expireTime)
	// A repeat could arrive after the expiry, and would then never be decided.
	if w.write(ctx, history.IssueToken, history.Request{Account: account, NewTokenID: id}, 100).Outcome != history.OK {
		return
	}
	for time.Since(expireTime) < expiredWatchTime && w.pause(ctx, retryInterval) {
		destination := pick(w, w.gateways)
		request := history.Request{TokenID: id, ExpireTime: history.Time(expireTime.UnixNano()), HasSendTime: w.hasChance(50)}
		event := &history.Event{Kind: history.CheckExpiry, Node: destination.name, Protocol: protocolGRPC, Request: request, Start: w.recorder.Now()}
		checkCtx, cancel := context.WithTimeout(ctx, shortTimeout)
		var err error
		event.Result, err = destination.checkWithGRPC(checkCtx, secret, request)
		cancel()
		w.recorder.AddResult(event, err)
	}
}
