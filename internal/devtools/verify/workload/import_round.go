package workload

import (
	"context"
	"hash/fnv"
	"slices"
	"time"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

const (
	importInterval = 150 * time.Millisecond
	// tombstonePercent of the rounds revoke the secret before its first import.
	tombstonePercent = 15
	// importedSentinelPercent of the imported tokens become sentinels, so that a fault precedes their revocation.
	importedSentinelPercent = 40
)

// computeSecretIndex derives a secret from the account's name, which is unique among runs and recorders. An index from
// the seed would collide with the permanent aliases of an earlier run on the same cluster.
func computeSecretIndex(account string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(account)) // A hash never returns an error.
	return hash.Sum64()
}

// runImportRound imports a token on a new account, invalidates it twice, and imports it again after each write.
func (w *worker) runImportRound(ctx context.Context) {
	w.primary = pick(w, w.gateways)
	account := buildAccountName(w.buildPrivatePrefix("import") + w.generateValue())
	w.accounts.addAccount(account, false)
	if w.write(ctx, history.CreateAccount, w.buildRequest(history.CreateAccount, account), 0).Outcome != history.OK {
		return
	}
	token, request := w.generateImport(account, computeSecretIndex(account))
	if w.hasChance(tombstonePercent) {
		if w.repeatWriteBySecret(ctx, history.RevokeToken, history.Request{Account: account, TokenID: token.id, IsTombstone: true}, token.secret) {
			w.checkAroundRepeatedImport(ctx, token)
		}
		return
	}
	// A gateway that has answered for an unknown secret must not keep that answer.
	w.checkOnEachGateway(ctx, token)
	if !w.repeatWriteBySecret(ctx, history.IssueToken, request, token.secret) {
		return
	}
	w.checkAroundRepeatedImport(ctx, token)
	if w.hasChance(importedSentinelPercent) {
		w.accounts.shareAccount(account)
		w.replaceSentinel(ctx, token)
		return
	}
	for range 2 {
		w.writeToken(ctx, pick(w, []history.Kind{
			history.RevokeToken, history.RevokeToken, history.RotateToken, history.DeleteToken, history.DeleteAccount,
			history.RevokeAccount, history.RevokeAccountTokens, history.RevokePrefix,
		}), token)
		w.checkAroundRepeatedImport(ctx, token)
	}
}

// shareAccount lets any reader choose an account that was added as private.
func (p *accountPool) shareAccount(name string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.shared = append(p.shared, name)
}

// writeToken sends a write to the token's account. Some revocations of the token name its secret.
func (w *worker) writeToken(ctx context.Context, kind history.Kind, token credential) {
	request := history.Request{Account: token.account, TokenID: token.id}
	switch {
	case kind == history.RevokeToken && token.isImported() && w.hasChance(35):
		w.repeatWriteBySecret(ctx, kind, request, token.secret)
	case kind == history.RevokeToken && w.primary.httpAddress != "" && w.hasChance(35):
		w.repeatOAuthRevocation(ctx, request, token.secret)
	default:
		w.write(ctx, kind, w.buildRequest(kind, token.account), 0)
	}
}

// repeatOAuthRevocation repeats a revocation on random gateways until one acknowledges it. The attempts have one effect, so the
// history gives them one request ID.
func (w *worker) repeatOAuthRevocation(ctx context.Context, request history.Request, secret string) {
	request.ID = w.generateRequestID()
	candidates := slices.DeleteFunc(slices.Clone(w.gateways), func(candidate *gateway) bool { return candidate.httpAddress == "" })
	_ = w.retry(ctx, writeTimeout, func(ctx context.Context) error { // The history has the errors.
		destination := pick(w, candidates)
		event := &history.Event{Kind: history.RevokeToken, Node: destination.name, Protocol: history.OAuthRevocation, Request: request, Start: w.recorder.Now()}
		err := destination.revokeWithOAuth(ctx, secret)
		w.recorder.AddResult(event, err)
		return err
	})
}

// repeatWriteBySecret repeats writeBySecret on random gateways while its outcome is unknown, and reports whether it committed.
func (w *worker) repeatWriteBySecret(ctx context.Context, kind history.Kind, request history.Request, secret string) bool {
	request.ID = w.generateRequestID()
	for sender := *w; ; sender.primary = pick(w, w.gateways) {
		if outcome := sender.writeBySecret(ctx, kind, request, secret).Outcome; outcome != history.Unknown || !w.pause(ctx, retryInterval) {
			return outcome == history.OK
		}
	}
}

func (w *worker) checkOnEachGateway(ctx context.Context, token credential) {
	for _, destination := range w.gateways {
		w.readWithTimeout(ctx, destination, query{kind: history.Check, credential: token}, shortTimeout)
	}
}

func (w *worker) checkAroundRepeatedImport(ctx context.Context, token credential) {
	w.checkOnEachGateway(ctx, token)
	w.repeatImport(ctx, token)
	w.checkOnEachGateway(ctx, token)
}

// repeatImport makes one attempt to import a secret whose import or revocation was acknowledged. It sends no
// document, and the token must keep its own.
func (w *worker) repeatImport(ctx context.Context, token credential) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	destination := pick(w, w.gateways)
	event := &history.Event{
		Kind: history.RepeatImport, Node: destination.name, Protocol: protocolClient,
		Request: history.Request{Account: token.account, TokenID: token.id}, Start: w.recorder.Now(),
	}
	results, err := destination.leaseClient.ImportTokens(ctx, []client.ImportedToken{buildImport(token.account, token.secret)}, client.ImportOptions{})
	switch outcome := results[0].Outcome; {
	case err != nil:
	case outcome == client.ImportExisting:
		event.Result.State = history.StateActive
	case outcome == client.ImportDeleted:
		event.Result.State = history.StateAbsent
	default:
		event.Result.State = history.State(formatEnum(outcome.String(), "IMPORT_OUTCOME_"))
	}
	w.recorder.AddResult(event, err)
}
