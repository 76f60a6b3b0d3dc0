package workload

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

const (
	parentInterval = 500 * time.Millisecond
	// parentIssuer is never contacted, because each rule has its keys.
	parentIssuer = "https://issuer.invalid"
	// maxEarlierChildCount bounds the tokens of finished rounds that are checked again.
	maxEarlierChildCount = 2000
)

// child is a token that was obtained with parentID.
type child struct{ parentID, id, secret string }

// childList is safe for concurrent use.
type childList struct {
	mutex    sync.Mutex
	children []child
}

func (l *childList) add(children ...child) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.children = append(l.children, children...)
	l.children = l.children[max(0, len(l.children)-maxEarlierChildCount):]
}

func (l *childList) list() []child {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.children)
}

// parentRound is one client secret or federation rule. Its account is outside the model, so its events name none.
type parentRound struct {
	*worker
	prefix, account string
	parentID        string
	// grant is the form that obtains a token.
	grant    url.Values
	children childList
}

// runParentRound revokes a parent while every gateway obtains tokens with it. Some rounds then delete its account, and restore that
// to a time before the revocation.
func (w *worker) runParentRound(ctx context.Context) {
	w.primary = pick(w, w.gateways)
	r := &parentRound{worker: w, prefix: w.buildPrivatePrefix("parent") + w.generateValue() + "/"}
	r.account = r.prefix + "workload/account"
	// A cluster that is being upgraded refuses a parent.
	if w.primary.httpAddress == "" || r.createParent(ctx) != nil {
		return
	}
	r.obtainEverywhere(ctx, 0).Wait()
	restore := &restoreRound{worker: w, prefix: r.prefix, names: []string{r.prefix + "modelled/account"}}
	w.accounts.addAccount(restore.names[0], false)
	creation := restore.send(ctx, history.CreateAccount, restore.names[0])
	r.checkChildren(ctx)

	concurrent := r.obtainEverywhere(ctx, 2*raceWindow)
	revocation := &history.Event{Kind: history.RevokeParent, Request: history.Request{TokenID: r.parentID}, Start: w.recorder.Now()}
	w.recorder.AddResult(revocation, r.commit(ctx, client.RevokeToken{TokenID: r.parentID}))
	r.checkChildren(ctx)
	concurrent.Wait()
	r.obtainEverywhere(ctx, 0).Wait()
	if len(w.copies) > 0 && creation.Outcome == history.OK && w.hasChance(30) && r.commit(ctx, client.DeleteAccount{Name: r.account}) == nil {
		_, _ = restore.restore(ctx, creation.Result.CommitTime) // The history has the error.
		r.obtainEverywhere(ctx, 0).Wait()
	}
	r.checkChildren(ctx)
	w.earlierChildren.add(r.children.list()...)
}

// commit repeats an operation under one request ID until it has committed or ctx ends.
func (r *parentRound) commit(ctx context.Context, operation client.Operation) error {
	requestID := r.generateRequestID()
	return r.retry(ctx, longTimeout, func(ctx context.Context) error {
		_, err := pick(r.worker, r.gateways).leaseClient.Write(ctx, operation, client.WithRequestID(requestID))
		return err
	})
}

// createParent makes one attempt.
func (r *parentRound) createParent(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, longTimeout)
	defer cancel()
	operator := r.primary.leaseClient
	if _, err := operator.Write(ctx, client.CreateAccount{Name: r.account}); err != nil {
		return err
	} else if r.hasChance(50) {
		secret, err := operator.Write(ctx, client.IssueToken{Account: r.account, ClientSecret: true})
		r.parentID, r.grant = secret.TokenID, url.Values{"grant_type": {"client_credentials"}, "client_id": {r.account}, "client_secret": {secret.Token}}
		return err
	}
	keys, assertion, err := signAssertion(r.account)
	if err != nil {
		return err
	}
	rule, err := operator.CreateFederationRule(ctx, client.FederationRule{
		Name: r.prefix + "rule", Account: r.account, Issuer: parentIssuer, Audience: "verify", Subject: r.account, JWKS: keys,
	})
	r.parentID, r.grant = rule.TokenID, url.Values{"grant_type": {"urn:ietf:params:oauth:grant-type:jwt-bearer"}, "assertion": {assertion}}
	return err
}

// signAssertion returns the key set of a new key, and a JWT that this has signed.
func signAssertion(subject string) (keys, assertion string, err error) {
	_, privateKey, _ := ed25519.GenerateKey(nil) // The default source never fails.
	key := jose.JSONWebKey{Key: privateKey, KeyID: "verify"}
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: key}, nil)
	if err != nil {
		return "", "", err
	}
	claims := jwt.Claims{Issuer: parentIssuer, Subject: subject, Audience: jwt.Audience{"verify"}, Expiry: jwt.NewNumericDate(time.Now().Add(tokenLifetime))}
	assertion, err = jwt.Signed(signer).Claims(claims).Serialize()
	encoded, encodeErr := json.Marshal(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{key.Public()}})
	return string(encoded), assertion, errors.Join(err, encodeErr)
}

// obtainEverywhere starts one request on each gateway, after a random delay of at most maxDelay.
func (r *parentRound) obtainEverywhere(ctx context.Context, maxDelay time.Duration) *sync.WaitGroup {
	requests := new(sync.WaitGroup)
	for _, destination := range r.gateways {
		delay := time.Duration(1 + r.random.Int64N(int64(maxDelay)+1))
		requests.Go(func() {
			time.Sleep(delay)
			event := &history.Event{Kind: history.ObtainChild, Node: destination.name, Request: history.Request{TokenID: r.parentID}, Start: r.recorder.Now()}
			obtained, err := destination.obtainChild(ctx, r.grant)
			obtained.parentID, event.Request.NewTokenID = r.parentID, obtained.id
			if r.recorder.AddResult(event, err); err == nil {
				r.children.add(obtained)
			}
		})
	}
	return requests
}

func (g *gateway) obtainChild(ctx context.Context, grant url.Values) (child, error) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	location := url.URL{Scheme: g.httpScheme, Host: g.httpAddress, Path: "/oauth2/token"}
	message, err := http.NewRequestWithContext(ctx, http.MethodPost, location.String(), strings.NewReader(grant.Encode()))
	if err != nil {
		return child{}, err
	}
	message.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	response, err := g.httpClient.Do(message)
	if err != nil {
		return child{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(response.Body)
		return child{}, fmt.Errorf("status=%d: %s", response.StatusCode, body)
	}
	var issued struct {
		AccessToken string `json:"access_token"`
		TokenID     string `json:"token_id"`
	}
	err = json.NewDecoder(response.Body).Decode(&issued)
	return child{id: issued.TokenID, secret: issued.AccessToken}, err
}

func (r *parentRound) checkChildren(ctx context.Context) {
	var checks sync.WaitGroup
	for _, checked := range r.children.list() {
		for _, destination := range r.gateways {
			hasSendTime := r.hasChance(50)
			checks.Go(func() { r.checkChild(ctx, destination, checked, hasSendTime) })
		}
	}
	checks.Wait()
}

// checkEarlierChild continues during a recovery, when no round runs.
func (w *worker) checkEarlierChild(ctx context.Context) {
	if children := w.earlierChildren.list(); len(children) > 0 {
		w.checkChild(ctx, pick(w, w.gateways), pick(w, children), w.hasChance(50))
	}
}

func (w *Workload) checkChild(ctx context.Context, destination *gateway, checked child, hasSendTime bool) {
	ctx, cancel := context.WithTimeout(ctx, shortTimeout)
	defer cancel()
	request := history.Request{TokenID: checked.parentID, NewTokenID: checked.id, HasSendTime: hasSendTime}
	event := &history.Event{Kind: history.CheckChild, Node: destination.name, Request: request, Start: w.recorder.Now()}
	var err error
	event.Result, err = destination.checkWithGRPC(ctx, checked.secret, request)
	w.recorder.AddResult(event, err)
}
