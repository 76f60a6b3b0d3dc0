package workload

import (
	"context"
	"sync"
	"time"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

const (
	// adminTokenLifetime exceeds every fault, and ends a token that an interrupted run leaves unrevoked.
	adminTokenLifetime = time.Hour
	// adminUseTime is the mean time for which a token is used before its revocation.
	adminUseTime = 500 * time.Millisecond
)

// adminCalls holds, by protocol, a request that changes nothing. Checks and writes use streams that stay open.
var adminCalls = map[string]func(ctx context.Context, caller *client.Client, absentAccount string) error{
	"check_stream": func(ctx context.Context, caller *client.Client, absentAccount string) error {
		secret, _ := client.GenerateToken(absentAccount, time.Now().Add(tokenLifetime))
		_, err := caller.Check(ctx, secret)
		return err
	},
	"write_stream": func(ctx context.Context, caller *client.Client, absentAccount string) error {
		_, err := caller.Write(ctx, client.DeleteAccount{Name: absentAccount})
		return err
	},
	"unary": func(ctx context.Context, caller *client.Client, absentAccount string) error {
		_, err := caller.GetAccount(ctx, absentAccount)
		return err
	},
}

// runAdminRound issues an admin token, and uses it on every gateway before and after its revocation.
// The token's scopes cover only a prefix of its own.
func (w *worker) runAdminRound(ctx context.Context) {
	w.primary = pick(w, w.gateways)
	parent := w.buildPrivatePrefix("admin") + w.generateValue() + "/"
	account, scopes := parent+"account", []string{"tessaly:check:" + parent, "tessaly:read:" + parent, "tessaly:write:" + parent}
	token, err := w.issueAdminToken(ctx, account, scopes, adminTokenLifetime)
	if err != nil {
		return
	}
	callers := map[string]*client.Client{}
	for _, destination := range w.gateways {
		tlsConfig := w.target.TLS.Clone()
		tlsConfig.Certificates, tlsConfig.GetClientCertificate, tlsConfig.ClientSessionCache = nil, nil, nil
		caller, err := client.New(client.Options{Endpoints: []client.Endpoint{{Address: destination.address}}, TLS: tlsConfig, AdminToken: token.secret})
		if err != nil {
			w.recorder.AddResult(&history.Event{Kind: history.UseAdminToken, Node: destination.name, Start: w.recorder.Now()}, err)
			continue
		}
		defer caller.Close()
		callers[destination.name] = caller
	}
	request := history.Request{Account: account, TokenID: token.id}
	w.useAdminToken(ctx, callers, request)
	w.pause(ctx, adminUseTime)
	// A revocation of the account or the prefix would leave a row in every gateway's memory for each round.
	w.write(ctx, history.RevokeToken, request, 0)
	w.useAdminToken(ctx, callers, request)
}

// issueAdminToken creates an account and its token, without recording either write.
func (w *worker) issueAdminToken(ctx context.Context, account string, scopes []string, lifetime time.Duration) (credential, error) {
	secret, id := client.GenerateToken(account, time.Now().Add(lifetime))
	setUp, requestID := []client.Operation{
		client.CreateAccount{Name: account, Scopes: scopes}, client.IssueToken{Account: account, TokenID: id, Scopes: scopes},
	}, client.WithRequestID(w.generateRequestID())
	return credential{account, id, secret}, w.retry(ctx, writeTimeout, func(ctx context.Context) error {
		_, err := pick(w, w.gateways).leaseClient.WriteBatch(ctx, setUp, requestID)
		return err
	})
}

// useAdminToken sends each of adminCalls to each gateway, all at once.
func (w *Workload) useAdminToken(ctx context.Context, callers map[string]*client.Client, request history.Request) {
	ctx, cancel := context.WithTimeout(ctx, longTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for name, caller := range callers {
		for protocol, call := range adminCalls {
			calls.Go(func() {
				event := &history.Event{Kind: history.UseAdminToken, Node: name, Protocol: protocol, Request: request, Start: w.recorder.Now()}
				switch err := call(ctx, caller, request.Account+"/absent"); {
				case err == nil || client.ReasonOf(err) == client.ReasonNotFound:
					event.Outcome = history.OK
				case client.ReasonOf(err) == client.ReasonUnauthenticated:
					event.Outcome, event.Detail = history.Rejected, err.Error()
				default:
					event.Outcome, event.Detail = history.Unknown, err.Error()
				}
				w.recorder.Add(event)
			})
		}
	}
	calls.Wait()
}
