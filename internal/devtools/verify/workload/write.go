package workload

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

const (
	protocolGRPC   = "grpc"
	protocolBatch  = "grpc_batch"
	protocolClient = history.ClientProtocol

	// writeTimeout exceeds the time for which a write waits for the lease of a failed gateway.
	writeTimeout = 1500 * time.Millisecond
	// repeatPercent of the decided writes are sent again, to test their request ID.
	repeatPercent = 5

	lostRequestIDsMessage = "a recovery has lost request IDs"

	attemptTimeKey = "tessaly-attempt-time-unix-nanos"
	// expiredAttemptAge is just above the documented limit of one minute.
	expiredAttemptAge      = 61 * time.Second
	expiredAttemptInterval = 500 * time.Millisecond
)

// write repeats a write under one request ID until it is decided or ctx ends, and returns the last attempt.
// After each attempt without a decision, it gives up with a probability of abandonPercent.
func (w *worker) write(ctx context.Context, kind history.Kind, request history.Request, abandonPercent int) *history.Event {
	request.ID = w.generateRequestID()
	protocol := pick(w, []string{protocolGRPC, protocolBatch, protocolClient})
	if w.primary.name == history.FailoverClient {
		protocol = protocolClient
	} else if kind == history.RevokePrefix && protocol == protocolBatch {
		protocol = protocolGRPC
	}
	for destination := w.primary; ; destination = pick(w, w.gateways) {
		attempt := w.attemptWrite(ctx, destination, protocol, kind, request)
		if attempt.Outcome == history.OK || attempt.Outcome == history.Rejected {
			if w.hasChance(repeatPercent) {
				w.attemptWrite(ctx, pick(w, w.gateways), protocol, kind, request)
			}
			return attempt
		}
		// A write that was sent before a rebuild may stay undecided for longer than any wait of the run.
		isUndecidable := w.datesRequestIDs.Load() && strings.Contains(attempt.Detail, lostRequestIDsMessage)
		if isUndecidable || w.hasChance(abandonPercent) || !w.pause(ctx, retryInterval) {
			return attempt
		}
	}
}

// sendExpiredAttempt sends a creation as a network path that had delayed it would. ReadAllRecords reads its account.
func (w *worker) sendExpiredAttempt(ctx context.Context) {
	account := w.buildPrivatePrefix("delayed") + w.generateValue()
	w.accounts.addAccount(account, false)
	request := w.buildRequest(history.CreateAccount, account)
	request.ID, request.AttemptTime = w.generateRequestID(), w.recorder.Now().Add(-expiredAttemptAge)
	w.attemptWrite(ctx, pick(w, w.gateways), pick(w, []string{protocolGRPC, protocolBatch}), history.CreateAccount, request)
}

func (w *Workload) attemptWrite(ctx context.Context, destination *gateway, protocol string, kind history.Kind, request history.Request) *history.Event {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	event := &history.Event{Kind: kind, Node: destination.name, Protocol: protocol, Request: request, Start: w.recorder.Now()}
	var err error
	if protocol == protocolClient {
		var result client.WriteResult
		result, err = destination.leaseClient.Write(ctx, buildClientOperation(kind, request), client.WithRequestID(request.ID))
		if event.Outcome = classifyClientError(err); err == nil {
			event.Result = history.Result{CommitTime: history.Time(result.CommitTime.UnixNano()), Revision: result.Revision, AccountUID: result.AccountUID}
		}
	} else {
		if request.AttemptTime != 0 {
			ctx = metadata.AppendToOutgoingContext(ctx, attemptTimeKey, strconv.FormatInt(int64(request.AttemptTime), 10))
		}
		var result *tessalyv1.WriteResult
		result, err = sendWrite(ctx, destination.registry, protocol, kind, request)
		if event.Outcome = classifyStatus(err); result.GetError() != nil {
			event.Outcome, event.Detail = classifyReason(result.Error.Reason), result.Error.Message
		} else if err == nil {
			event.Result = history.Result{CommitTime: convertTime(result.CommitTime), Revision: result.Revision, AccountUID: result.AccountUid}
		}
	}
	if err != nil {
		event.Detail = err.Error()
	}
	w.recorder.Add(event)
	return event
}

func convertTime(timestamp *timestamppb.Timestamp) history.Time {
	if timestamp == nil {
		return 0
	}
	return history.Time(timestamp.AsTime().UnixNano())
}

func classifyClientError(err error) history.Outcome {
	switch client.OutcomeOf(err) {
	case client.OutcomeCommitted:
		return history.OK
	case client.OutcomeRejected:
		return classifyReason(client.ReasonOf(err))
	default:
		return history.Unknown
	}
}

// classifyStatus follows the comment of RegistryService.
func classifyStatus(err error) history.Outcome {
	switch status.Code(err) {
	case codes.OK:
		return history.OK
	case codes.Unavailable, codes.DeadlineExceeded, codes.Canceled, codes.Internal:
		return history.Unknown
	default:
		return classifyReason(client.ReasonOf(err))
	}
}

// classifyReason returns Rejected for the reasons that a shard stores under the request ID.
func classifyReason(reason client.ErrorReason) history.Outcome {
	switch reason {
	case client.ReasonNotFound, client.ReasonAlreadyExists, client.ReasonRevisionMismatch, client.ReasonFailedPrecondition:
		return history.Rejected
	case client.ReasonUnavailable:
		return history.Unknown
	default:
		return history.Refused
	}
}

func buildClientOperation(kind history.Kind, request history.Request) client.Operation {
	switch kind {
	case history.CreateAccount:
		return client.CreateAccount{Name: request.Account, Scopes: strings.Fields(request.Scope), Document: buildDocument(request)}
	case history.UpdateAccount:
		update := client.UpdateAccount{Name: request.Account, ExpectedRevision: request.ExpectedRevision, Disabled: getDisabled(request)}
		if request.Scope != "" {
			update.Scopes = new(strings.Fields(request.Scope))
		}
		if request.Document != "" {
			update.Document = new(buildDocument(request))
		}
		return update
	case history.DeleteAccount:
		return client.DeleteAccount{Name: request.Account, ExpectedRevision: request.ExpectedRevision}
	case history.RevokeAccount:
		return client.RevokeAccount{Name: request.Account}
	case history.IssueToken:
		return client.IssueToken{
			Account: request.Account, TokenID: request.NewTokenID, Document: buildDocument(request),
			Scopes: slices.Collect(strings.FieldsSeq(request.Scope)), Audiences: strings.Fields(request.Audience),
		}
	case history.RotateToken:
		return client.RotateToken{TokenID: request.TokenID, NewTokenID: request.NewTokenID}
	case history.UpdateToken:
		return client.UpdateToken{TokenID: request.TokenID, Document: buildDocument(request)}
	case history.DeleteToken:
		return client.DeleteToken{TokenID: request.TokenID}
	case history.RevokeToken:
		return client.RevokeToken{TokenID: request.TokenID}
	case history.RevokeAccountTokens:
		return client.RevokeAccountTokens{Account: request.Account}
	default:
		return client.RevokePrefix{Prefix: request.Prefix}
	}
}

func getDisabled(request history.Request) *bool {
	if request.Disable || request.Enable {
		return &request.Disable
	}
	return nil
}

// sendWrite calls the write's own method, or sends it as a batch of one.
func sendWrite(ctx context.Context, registry tessalyv1.RegistryServiceClient, protocol string, kind history.Kind, request history.Request) (*tessalyv1.WriteResult, error) {
	if protocol == protocolGRPC {
		_, call := buildOperation(kind, request)
		return call(ctx, registry)
	}
	batch := &tessalyv1.BatchWriteRequest{RequestId: request.ID}
	request.ID = ""
	operation, _ := buildOperation(kind, request)
	batch.Operations = []*tessalyv1.Operation{operation}
	response, err := registry.BatchWrite(ctx, batch)
	if err == nil && len(response.Results) != 1 {
		err = status.Errorf(codes.Internal, "a batch of 1 operation has %d results", len(response.Results))
	}
	if err != nil {
		return nil, err
	}
	return response.Results[0], nil
}

// DateRequestIDs makes later request IDs start with their time, like those of the Go client. A shard whose rebuild has lost request
// IDs refuses all others for minutes.
func (w *Workload) DateRequestIDs() { w.datesRequestIDs.Store(true) }

func (w *Workload) generateRequestID() string {
	if w.datesRequestIDs.Load() {
		return requestid.Generate() + "-" + w.generateValue()
	}
	return w.generateValue()
}
