package workload

import (
	"context"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/dataset"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

// importPercent of the tokens of races and restores are imported. Each has a new account, where an import means the same as an issuance.
const importPercent = 30

func (c credential) isImported() bool { return c.secret != "" && !token.HasNativePrefix(c.secret) }

// generateImport returns a token that is not yet imported, and the request that the history records for its import.
func (w *worker) generateImport(account string, secretIndex uint64) (credential, history.Request) {
	secret := dataset.Generator{}.ImportedSecret(secretIndex)
	digest, _ := token.ComputeImportedDigest(secret)
	generated := credential{account, digest.BuildID(token.SlotOf(account), token.NoExpiry).String(), secret}
	w.accounts.mutex.Lock()
	defer w.accounts.mutex.Unlock()
	w.accounts.tokens[account] = append(w.accounts.tokens[account], generated)
	request := history.Request{Account: account, NewTokenID: generated.id, Audience: joinList(buildImport(account, secret).Audiences)}
	w.setDocument(&request)
	return generated, request
}

// buildImport returns the fields that every import of a secret must repeat. Three quarters of the secrets get an audience.
func buildImport(account, secret string) client.ImportedToken {
	imported := client.ImportedToken{Account: account, SHA256: client.ComputeSHA256(secret)}
	if computeSecretIndex(secret)%4 != 0 {
		imported.Audiences = []string{mainAudience}
	}
	return imported
}

// writeBySecret makes one attempt to import a token, for history.IssueToken, or else to revoke it by its secret.
// A caller that repeats attempts sets request.ID.
func (w *worker) writeBySecret(ctx context.Context, kind history.Kind, request history.Request, secret string) *history.Event {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	isRepeatable := request.ID != ""
	if !isRepeatable {
		request.ID = w.generateRequestID()
	}
	event := &history.Event{Kind: kind, Node: w.primary.name, Protocol: protocolClient, Request: request, Start: w.recorder.Now()}
	var result client.WriteResult
	var err error
	if imported := buildImport(request.Account, secret); kind == history.IssueToken {
		var results []client.ImportResult
		imported.Document = buildDocument(request)
		results, err = w.primary.leaseClient.ImportTokens(ctx, []client.ImportedToken{imported}, client.ImportOptions{})
		// After any other result, an attempt that the client or the gateway repeated has or may have imported it.
		switch event.Outcome = history.Unknown; {
		case results[0].Outcome == client.ImportImported:
			result, event.Outcome = results[0].WriteResult, history.OK
		case !isRepeatable:
		case results[0].Outcome == client.ImportExisting:
			event.Outcome = history.OK
		case client.ReasonOf(err) == client.ReasonFailedPrecondition && client.OutcomeOf(err) == client.OutcomeRejected:
			event.Outcome = history.Refused // A node is not upgraded, or a shard is quarantined.
		case err != nil:
			event.Outcome = classifyClientError(err)
		default:
			// Nothing has revoked or deleted the token, so the model reports this outcome as a wrong answer.
			event.Outcome, event.Detail = history.Rejected, results[0].Outcome.String()
		}
	} else {
		result, err = w.primary.leaseClient.Write(ctx, client.RevokeImportedToken{SHA256: imported.SHA256}, client.WithRequestID(request.ID))
		event.Outcome = classifyClientError(err)
	}
	if event.Outcome == history.OK && !result.CommitTime.IsZero() {
		event.Result = history.Result{CommitTime: history.Time(result.CommitTime.UnixNano()), Revision: result.Revision, AccountUID: result.AccountUID}
	} else if err != nil {
		event.Detail = err.Error()
	}
	w.recorder.Add(event)
	return event
}
