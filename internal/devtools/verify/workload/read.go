package workload

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

// listPageSize exceeds the number of tokens of any account, so that a listing is one linearizable page.
const listPageSize = 1000

// errQuarantined is the outcome of a read whose state is unknown until an operator accepts a loss.
var errQuarantined = errors.New("the token is quarantined")

// query is one read.
type query struct {
	kind history.Kind
	// credential names the account, and the token if the kind has one.
	credential
	allowStale bool
}

// read sends a query to one gateway, over a random protocol, and records it.
func (w *worker) read(ctx context.Context, destination *gateway, q query) *history.Event {
	if q.kind == history.Check && q.secret == "" {
		q.kind = history.GetToken
	}
	event := &history.Event{
		Kind: q.kind, Node: destination.name, Protocol: protocolGRPC,
		Request: history.Request{Account: q.account, TokenID: q.id, AllowStale: q.allowStale},
	}
	if q.kind == history.Check {
		event.Protocol, event.Request.HasSendTime = pick(w, []string{protocolGRPC, protocolClient}), w.hasChance(70)
		if destination.checkProtocols != nil {
			event.Protocol = pick(w, destination.checkProtocols)
		} else if destination.httpAddress != "" && w.hasChance(adapterPercent) {
			event.Protocol = pick(w, adapterProtocols)
		}
		event.Request.HasSendTime = event.Request.HasSendTime && event.Protocol != protocolEnvoy
		w.setRequirement(&event.Request, event.Protocol)
	}
	event.Start = w.recorder.Now()
	var err error
	if q.kind == history.Check {
		event.Result, err = destination.check(ctx, event.Protocol, q.secret, event.Request)
	} else if event.Result, err = destination.readRecord(ctx, q); client.ReasonOf(err) == client.ReasonNotFound {
		event.Result, err = history.Result{State: history.StateAbsent}, nil
	}
	if q.isImported() && event.Result.State == convertInvalidReason(client.InvalidMalformed) {
		// The secret has no alias yet.
		event.Result.State = history.StateAbsent
	}
	w.recorder.AddResult(event, err)
	if event.Result.TokenIDs != "" {
		w.accounts.addListedTokens(q.account, event.Result.TokenIDs)
	}
	return event
}

// readWithTimeout is read with a timeout of its own.
func (w *worker) readWithTimeout(ctx context.Context, destination *gateway, q query, timeout time.Duration) *history.Event {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return w.read(ctx, destination, q)
}

// readUntilAnswered repeats a query, each time on one of the candidates.
func (w *worker) readUntilAnswered(ctx context.Context, candidates []*gateway, q query) error {
	return w.retry(ctx, writeTimeout, func(ctx context.Context) error {
		if event := w.read(ctx, pick(w, candidates), q); event.Outcome != history.OK {
			return errors.New(event.String())
		}
		return nil
	})
}

// readAccount reads an account and each of its tokens, and checks each token in every group of gateways.
func (w *worker) readAccount(ctx context.Context, account string, groups [][]*gateway) error {
	queries := []query{{kind: history.GetAccount, credential: credential{account: account}}, {kind: history.ListTokens, credential: credential{account: account}}}
	for _, token := range w.accounts.listTokens(account) {
		queries = append(queries, query{kind: history.GetToken, credential: token})
		for _, group := range groups {
			if err := w.readUntilAnswered(ctx, group, query{kind: history.Check, credential: token}); err != nil {
				return err
			}
		}
	}
	for _, q := range queries {
		if err := w.readUntilAnswered(ctx, pick(w, groups), q); err != nil {
			return err
		}
	}
	return nil
}

func (g *gateway) check(ctx context.Context, protocol, secret string, request history.Request) (history.Result, error) {
	switch {
	case protocol == protocolClient && request.HasSendTime:
		return checkWithClient(ctx, g.leaseClient, secret, request)
	case protocol == protocolClient:
		return checkWithClient(ctx, g.barrierClient, secret, request)
	case protocol == protocolGRPC:
		return g.checkWithGRPC(ctx, secret, request)
	case protocol == protocolEnvoy:
		return g.checkWithEnvoy(ctx, secret, request)
	default:
		return g.checkWithHTTP(ctx, protocol, secret, request)
	}
}

func checkWithClient(ctx context.Context, sender *client.Client, secret string, request history.Request) (history.Result, error) {
	requirement, err := client.NewRequirement(strings.Fields(request.Scope), request.Audience)
	if err != nil {
		return history.Result{}, err
	}
	answer, err := sender.CheckRequired(ctx, secret, requirement)
	switch {
	case err != nil:
		return history.Result{}, err
	case answer.Valid:
		return history.Result{State: history.StateActive, AccountUID: answer.AccountUID, Scope: joinList(answer.Scopes)}, nil
	default:
		return history.Result{State: convertInvalidReason(answer.Reason)}, nil
	}
}

func (g *gateway) checkWithGRPC(ctx context.Context, secret string, request history.Request) (history.Result, error) {
	message := &tessalyv1.CheckRequest{Token: secret, Scope: request.Scope, Audience: request.Audience}
	if request.HasSendTime {
		message.SendTimeUnixNanos = time.Now().UnixNano()
	}
	answer, err := g.checks.Check(ctx, message)
	return convertCheckResponse(request, answer, err)
}

func convertCheckResponse(request history.Request, answer *tessalyv1.CheckResponse, err error) (history.Result, error) {
	switch {
	case err != nil:
		return history.Result{}, err
	case answer.Result == tessalyv1.CheckResult_CHECK_RESULT_VALID && answer.RequirementMet != (request.Scope+request.Audience != ""):
		return history.Result{State: history.StateRequirementIgnored}, nil
	case answer.Result == tessalyv1.CheckResult_CHECK_RESULT_VALID:
		return history.Result{State: history.StateActive, AccountUID: answer.AccountUid, Scope: joinList(answer.Scopes)}, nil
	default:
		return history.Result{State: convertInvalidReason(answer.InvalidReason)}, nil
	}
}

func convertInvalidReason(reason tessalyv1.InvalidReason) history.State {
	switch reason {
	case client.InvalidUnknown:
		return history.StateAbsent
	case client.InvalidAccountDisabled:
		return history.StateDisabled
	default:
		return history.State(formatEnum(reason.String(), "INVALID_REASON_"))
	}
}

func formatEnum(name, prefix string) string { return strings.ToLower(strings.TrimPrefix(name, prefix)) }

func convertRecordState(state tessalyv1.RecordState) history.State {
	return history.State(formatEnum(state.String(), "RECORD_STATE_"))
}

func (g *gateway) readRecord(ctx context.Context, q query) (history.Result, error) {
	switch q.kind {
	case history.GetAccount:
		account, err := g.registry.GetAccount(ctx, &tessalyv1.GetAccountRequest{Name: q.account, AllowStale: q.allowStale})
		if err != nil {
			return history.Result{}, err
		}
		return history.Result{
			State: convertRecordState(account.State), AccountUID: account.Uid, Revision: account.Revision,
			Scope: joinList(account.Scopes), Document: digestDocument(account.Document),
		}, nil
	case history.GetToken:
		token, err := g.registry.GetToken(ctx, &tessalyv1.GetTokenRequest{TokenId: q.id, AllowStale: q.allowStale})
		if err != nil {
			return history.Result{}, err
		}
		if token.State == client.StateQuarantined {
			return history.Result{}, errQuarantined
		}
		return history.Result{
			State: convertRecordState(token.State), Scope: joinList(token.Scopes), Audience: joinList(token.Audiences), Document: digestDocument(token.Document),
		}, nil
	default:
		page, err := g.registry.ListTokens(ctx, &tessalyv1.ListTokensRequest{Account: q.account, PageSize: listPageSize})
		var ids []string
		for _, token := range page.GetTokens() {
			ids = append(ids, token.TokenId)
		}
		slices.Sort(ids)
		return history.Result{TokenIDs: strings.Join(ids, " ")}, err
	}
}
