package workload

import (
	"context"
	"fmt"
	"path"
	"time"

	"github.com/tessaly/registry/internal/devtools/verify/history"
)

const (
	// Mean pauses between the requests of one worker.
	readInterval     = 8 * time.Millisecond
	writeInterval    = 15 * time.Millisecond
	sentinelInterval = 100 * time.Millisecond

	// hotAccountCount accounts receive most requests. Each is replaced after hotAccountLifetime, which
	// bounds the search for a linearization. Names follow the clock, so all recorders agree on them.
	hotAccountCount    = 4
	hotAccountLifetime = 3 * time.Second
	// Requests on an account go to its hotTokenCount newest tokens.
	hotTokenCount = 3
	// abandonPercent of the undecided writes to hot accounts are never repeated, and stay unknown.
	abandonPercent = 10

	// sentinelCount tokens wait for their revocation, so each is older than a typical fault.
	sentinelCount         = 150
	recentRevocationCount = 8
)

// writeMix lists the kinds of random writes with their weights.
var writeMix = []struct {
	kind   history.Kind
	weight int
}{
	{history.IssueToken, 48}, {history.UpdateAccount, 52}, {history.RevokeToken, 22}, {history.RotateToken, 16},
	{history.UpdateToken, 14}, {history.DeleteToken, 8}, {history.CreateAccount, 24}, {history.DeleteAccount, 8},
	{history.RevokeAccountTokens, 4}, {history.RevokePrefix, 2}, {history.RevokeAccount, 1},
}

func (w *worker) pickWriteKind() history.Kind {
	total := 0
	for _, entry := range writeMix {
		total += entry.weight
	}
	index := 0
	for remainder := w.random.IntN(total); remainder >= writeMix[index].weight; index++ {
		remainder -= writeMix[index].weight
	}
	return writeMix[index].kind
}

// pickHotAccount returns a name that is alone under its parent, so that a prefix revocation can select it.
func (w *worker) pickHotAccount() string {
	slot := w.random.Int64N(hotAccountCount)
	generation := (int64(w.recorder.Now()) + slot*int64(hotAccountLifetime)/hotAccountCount) / int64(hotAccountLifetime)
	return buildAccountName(fmt.Sprintf("%shot/%d-%d", w.options.Prefix, generation, slot))
}

// pickToken returns one of the account's newest tokens, or a token that is not issued if it has none.
func (w *worker) pickToken(account string) credential {
	if tokens := w.accounts.listTokens(account); len(tokens) > 0 {
		return pick(w, tokens[max(0, len(tokens)-hotTokenCount):])
	}
	return w.accounts.generateToken(account)
}

// buildRequest returns random parameters for a write to an account.
func (w *worker) buildRequest(kind history.Kind, account string) history.Request {
	request := history.Request{Account: account}
	switch kind {
	case history.CreateAccount:
		request.Scope = w.generateAccountScopes(account)
		w.setDocument(&request)
	case history.UpdateAccount:
		switch percentile := w.random.IntN(100); {
		case percentile < 35:
			w.setDocument(&request)
		case percentile < 55:
			request.Scope = w.generateAccountScopes(account)
		default:
			request.Disable, request.Enable = percentile < 65, percentile >= 65
		}
	case history.IssueToken:
		request.NewTokenID = w.accounts.generateToken(account).id
		w.setDocument(&request)
		w.setTokenAttributes(&request)
	case history.RotateToken:
		request.TokenID = w.pickToken(account).id
		request.NewTokenID = w.accounts.generateToken(account).id
	case history.UpdateToken:
		request.TokenID = w.pickToken(account).id
		w.setDocument(&request)
	case history.DeleteToken, history.RevokeToken:
		request.TokenID = w.pickToken(account).id
	case history.RevokePrefix:
		request = history.Request{Prefix: path.Dir(account) + "/"}
	default:
	}
	return request
}

// writeHotAccount sends one random write, and then reads what it changed on a random gateway.
func (w *worker) writeHotAccount(ctx context.Context) {
	account, kind := w.pickHotAccount(), w.pickWriteKind()
	if w.accounts.addAccount(account, true) {
		kind = history.CreateAccount
	}
	request := w.buildRequest(kind, account)
	if (kind == history.UpdateAccount || kind == history.DeleteAccount) && w.hasChance(25) {
		current := w.readWithTimeout(ctx, pick(w, w.gateways), query{kind: history.GetAccount, credential: credential{account: account}}, shortTimeout)
		request.ExpectedRevision = current.Result.Revision
	}
	w.write(ctx, kind, request, abandonPercent)
	w.readWithTimeout(ctx, pick(w, w.gateways), query{kind: history.Check, credential: w.pickToken(account)}, shortTimeout)
}

// advanceSentinels issues a token on a new account, and revokes the oldest sentinel in a random way.
// A gateway that has been paused or cut off knows that token as valid, so it is the one to ask about.
func (w *worker) advanceSentinels(ctx context.Context) {
	account := buildAccountName(w.buildPrivatePrefix("sentinel") + w.generateValue())
	w.accounts.addAccount(account, true)
	w.write(ctx, history.CreateAccount, w.buildRequest(history.CreateAccount, account), 0)
	w.write(ctx, history.IssueToken, w.buildRequest(history.IssueToken, account), 0)
	w.replaceSentinel(ctx, w.pickToken(account))
}

// replaceSentinel queues a valid token, and revokes the oldest sentinel if that is due.
func (w *worker) replaceSentinel(ctx context.Context, newest credential) {
	if token, isDue := w.accounts.exchangeSentinel(newest, w.hasChance(30)); isDue {
		kind := pick(w, []history.Kind{history.RevokeToken, history.RotateToken, history.RevokeAccount, history.RevokeAccountTokens, history.RevokePrefix})
		w.writeToken(ctx, kind, token)
		w.readWithTimeout(ctx, pick(w, w.gateways), query{kind: history.Check, credential: token}, shortTimeout)
	}
}

// exchangeSentinel queues a token. If the queue is full or isEarly is set, the oldest one moves to recentlyRevoked.
func (p *accountPool) exchangeSentinel(token credential, isEarly bool) (oldest credential, isDue bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sentinels = append(p.sentinels, token); len(p.sentinels) <= sentinelCount && !isEarly {
		return credential{}, false
	}
	oldest, p.sentinels = p.sentinels[0], p.sentinels[1:]
	p.recentlyRevoked = append(p.recentlyRevoked[max(0, len(p.recentlyRevoked)-recentRevocationCount+1):], oldest)
	return oldest, true
}

// readAnyRecord sends one read to the worker's own gateway.
func (w *worker) readAnyRecord(ctx context.Context) {
	timeout := shortTimeout
	if w.hasChance(10) {
		timeout = longTimeout
	}
	if account := w.pickAccountToRead(); account != "" {
		w.readWithTimeout(ctx, w.primary, w.buildQuery(account), timeout)
	}
}

// pickAccountToRead returns a hot account, a recently revoked token's or an earlier one, or "" if there is none yet.
func (w *worker) pickAccountToRead() string {
	hotAccount, percentile := w.pickHotAccount(), w.random.IntN(100)
	w.accounts.mutex.Lock()
	defer w.accounts.mutex.Unlock()
	switch _, isKnown := w.accounts.tokens[hotAccount]; {
	case percentile < 50 && isKnown:
		return hotAccount
	case percentile < 85 && len(w.accounts.recentlyRevoked) > 0:
		return pick(w, w.accounts.recentlyRevoked).account
	case len(w.accounts.shared) > 0:
		return pick(w, w.accounts.shared)
	default:
		return ""
	}
}

func (w *worker) buildQuery(account string) query {
	switch percentile := w.random.IntN(100); {
	case percentile < 12 || len(w.accounts.listTokens(account)) == 0:
		return query{kind: history.GetAccount, credential: credential{account: account}, allowStale: w.hasChance(25)}
	case percentile < 15:
		return query{kind: history.ListTokens, credential: credential{account: account}}
	case percentile < 22:
		return query{kind: history.GetToken, credential: w.pickToken(account), allowStale: w.hasChance(25)}
	default:
		return query{kind: history.Check, credential: w.pickToken(account)}
	}
}
