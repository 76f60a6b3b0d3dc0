package workload

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/metadata"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

const (
	// adminRaceUseTime is the mean time between an admin token's first writes and its revocation.
	adminRaceUseTime = 150 * time.Millisecond
	// lateWriteBound exceeds the time for which the check of an admin token authorizes a write.
	lateWriteBound = 1600 * time.Millisecond
)

// adminRace is one admin token, whose writes create accounts under prefix.
type adminRace struct {
	*worker
	token  credential
	prefix string
	writes sync.WaitGroup
}

// runAdminRace writes with an admin token on every gateway: as soon as it has its scope, around its revocation, and afterwards.
// It also sends a check with it at the first and the last of these times.
func (w *worker) runAdminRace(ctx context.Context) {
	w.primary = pick(w, w.gateways)
	parent := w.buildPrivatePrefix("admin") + w.generateValue() + "/"
	race := &adminRace{worker: w, token: credential{account: parent + "owner/account"}, prefix: parent + "created/"}
	defer race.writes.Wait()
	if !race.grantScope(ctx) {
		return
	}
	race.writeEverywhere(ctx, 0)
	race.checkEverywhere(ctx)
	w.pause(ctx, adminRaceUseTime)
	race.writeEverywhere(ctx, 2*raceWindow)
	kind := pick(w, []history.Kind{history.RevokeToken, history.RevokeToken, history.RevokeAccount, history.RevokeAccountTokens, history.RevokePrefix})
	request := history.Request{Account: race.token.account}
	switch kind {
	case history.RevokeToken:
		request.TokenID = race.token.id
	case history.RevokePrefix:
		request = history.Request{Prefix: parent + "owner/"}
	default:
	}
	if w.write(ctx, kind, request, 0).Outcome == history.OK {
		race.writeEverywhere(ctx, 0)
		race.checkEverywhere(ctx)
		race.findLastWrite(ctx)
	}
}

// grantScope issues the token, and reports whether it has its scope. Half of the tokens lose the scope and get it back.
func (r *adminRace) grantScope(ctx context.Context) bool {
	account, otherScope := r.token.account, "tessaly:write:"+r.prefix+"other/"
	r.token.secret, r.token.id = client.GenerateToken(account, time.Now().Add(adminTokenLifetime))
	scopes := "tessaly:check:" + r.prefix + " tessaly:write:" + r.prefix + " " + otherScope
	commit := func(kind history.Kind, request history.Request) bool {
		return r.write(ctx, kind, request, 0).Outcome == history.OK
	}
	if !commit(history.CreateAccount, history.Request{Account: account, Scope: scopes}) ||
		!commit(history.IssueToken, history.Request{Account: account, NewTokenID: r.token.id, Scope: scopes}) {
		return false
	}
	if r.hasChance(50) {
		return true
	}
	// The repeat adds the fence that the last update would otherwise add, which would hide a check from outdated state.
	for range 2 {
		if !commit(history.UpdateAccount, history.Request{Account: account, Scope: otherScope}) {
			return false
		}
	}
	return r.pause(ctx, 2*adminRaceUseTime) && commit(history.UpdateAccount, history.Request{Account: account, Scope: scopes})
}

// writeEverywhere starts one write on each gateway, after a random delay of at most maxDelay.
func (r *adminRace) writeEverywhere(ctx context.Context, maxDelay time.Duration) {
	for _, destination := range r.gateways {
		delay, protocol := time.Duration(1+r.random.Int64N(int64(maxDelay)+1)), pick(r.worker, []string{"unary", "write_stream"})
		r.writes.Go(func() {
			time.Sleep(delay)
			r.useToken(ctx, destination, protocol, func(ctx context.Context) (err error) {
				operation, sendUnary := buildOperation(history.CreateAccount, history.Request{ID: r.generateRequestID(), Account: r.prefix + r.generateValue()})
				if protocol != "unary" {
					return sendOnStream(ctx, destination.registry, operation)
				}
				_, err = sendUnary(ctx, destination.registry)
				return err
			})
		})
	}
}

// checkEverywhere starts one check on each gateway. Its token is malformed, so only the admin token needs a proof.
func (r *adminRace) checkEverywhere(ctx context.Context) {
	for _, destination := range r.gateways {
		r.writes.Go(func() {
			r.useToken(ctx, destination, "check", func(ctx context.Context) error {
				_, err := destination.checks.Check(ctx, new(tessalyv1.CheckRequest))
				return err
			})
		})
	}
}

// useToken records the outcome of send, whose context presents the admin token.
func (r *adminRace) useToken(ctx context.Context, destination *gateway, protocol string, send func(context.Context) error) {
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+r.token.secret), longTimeout)
	defer cancel()
	event := &history.Event{Kind: history.UseAdminToken, Node: destination.name, Protocol: protocol, Request: r.buildSubject(), Start: r.recorder.Now()}
	err := send(ctx)
	switch reason := apierror.ReasonOf(err); {
	case err == nil:
		event.Outcome = history.OK
	case reason == client.ReasonUnauthenticated || reason == client.ReasonPermissionDenied:
		event.Outcome, event.Detail = history.Rejected, err.Error()
	default:
		event.Outcome, event.Detail = history.Unknown, err.Error()
	}
	r.recorder.Add(event)
}

func (r *adminRace) buildSubject() history.Request {
	return history.Request{Account: r.token.account, TokenID: r.token.id}
}

func sendOnStream(ctx context.Context, registry registryService, operation *tessalyv1.Operation) error {
	stream, err := registry.WriteStream(ctx)
	if err != nil {
		return err
	}
	// Recv reports a failure of the stream.
	_ = stream.Send(&tessalyv1.WriteStreamRequest{Calls: []*tessalyv1.WriteCall{{CallId: 1, Operation: operation}}})
	message, err := stream.Recv()
	if err != nil {
		return err
	}
	return apierror.FromProto(message.GetReplies()[0].GetResult().GetError())
}

// findLastWrite reads the created accounts, because the gateway of a late write has usually stopped waiting for it.
func (r *adminRace) findLastWrite(ctx context.Context) {
	select {
	case <-time.After(lateWriteBound):
	case <-ctx.Done():
		return
	}
	event := &history.Event{Kind: history.FindLastAdminWrite, Request: r.buildSubject(), Start: r.recorder.Now()}
	r.recorder.AddResult(event, r.retry(ctx, longTimeout, func(ctx context.Context) error {
		for account, err := range pick(r.worker, r.gateways).leaseClient.ListAccounts(ctx, client.KeyRange{Prefix: r.prefix}) {
			if err != nil {
				return err
			}
			event.Result.CommitTime = max(event.Result.CommitTime, history.Time(account.CreateTime.UnixNano()))
		}
		return nil
	}))
}
