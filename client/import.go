package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/batchlimit"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
)

// ImportedToken is a token whose secret another system generated.
type ImportedToken struct {
	Account string
	// SHA256 is the digest of the secret exactly as callers present it, in hexadecimal or Base64.
	SHA256 string
	// Scopes is a subset of the account's, without a reserved one. If nil, the token has all but the reserved ones. An
	// empty list is an error.
	Scopes    []string
	Audiences []string
	// ExpireTime is rounded down to a second. Zero means no expiry.
	ExpireTime time.Time
	Document   []byte
}

// ImportOutcome says what became of an imported token.
type ImportOutcome = tessalyv1.ImportOutcome

// The outcomes of an import. registry.proto defines them.
const (
	ImportImported = tessalyv1.ImportOutcome_IMPORT_OUTCOME_IMPORTED
	ImportExisting = tessalyv1.ImportOutcome_IMPORT_OUTCOME_EXISTING
	ImportRevoked  = tessalyv1.ImportOutcome_IMPORT_OUTCOME_REVOKED
	ImportExpired  = tessalyv1.ImportOutcome_IMPORT_OUTCOME_EXPIRED
	ImportDeleted  = tessalyv1.ImportOutcome_IMPORT_OUTCOME_DELETED
)

// ImportResult is the result of one token. It has either an Outcome or an Err.
type ImportResult struct {
	WriteResult
	Outcome ImportOutcome
	Err     error
}

// ImportOptions adjusts one import.
type ImportOptions struct {
	// DryRun changes nothing. Each result is what importing that token alone would give.
	DryRun bool
}

// RevokeImportedToken permanently revokes a secret of another system. If that is not imported yet, it never can be.
type RevokeImportedToken struct {
	SHA256 string
}

// ComputeSHA256 returns the digest by which an imported secret is known.
func ComputeSHA256(secret string) string {
	hash := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(hash[:])
}

// validateSHA256 keeps most secrets that were passed in place of a digest from leaving the process.
func validateSHA256(text string) error {
	if _, err := token.ParseSHA256(text); err != nil {
		return newError(ReasonInvalidArgument, "sha256: %v", err)
	}
	return nil
}

func (o RevokeImportedToken) prepare() (preparedOperation, error) {
	return preparedOperation{message: &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeToken{
		RevokeToken: &tessalyv1.RevokeTokenRequest{ImportedSha256: o.SHA256},
	}}}, validateSHA256(o.SHA256)
}

// GetImportedToken is GetToken for the SHA-256 of an imported secret.
func (c *Client) GetImportedToken(ctx context.Context, sha256Text string) (Token, error) {
	if err := validateSHA256(sha256Text); err != nil {
		return Token{}, err
	}
	record, err := tessalyv1.NewRegistryServiceClient(c.Connection()).GetToken(ctx, &tessalyv1.GetTokenRequest{ImportedSha256: sha256Text})
	if err != nil {
		return Token{}, err
	}
	return convertToken(record), nil
}

// ImportTokens imports up to 10,000 tokens, of at most 8 MiB in total, and requires an operator certificate. It is not
// atomic, so there is always one result per token, and it can be repeated at any time. The error is that of the first
// token that has one. An import has no request ID, so after an attempt without an answer every rejection is an unknown outcome.
func (c *Client) ImportTokens(ctx context.Context, tokens []ImportedToken, options ImportOptions) ([]ImportResult, error) {
	results := make([]ImportResult, len(tokens))
	documentBytes := 0
	for index := range tokens {
		documentBytes += len(tokens[index].Document)
	}
	turn, failure := c.waitForBatchTurn(ctx, batchlimit.ComputeCost(batchlimit.ImportStepCount*len(tokens), documentBytes), false)
	if failure != nil {
		for index := range results {
			results[index].Err = failure
		}
		return results, failure
	}
	defer turn.share.Release()
	messages, states := make([]*tessalyv1.ImportedToken, len(tokens)), make([]writeState, len(tokens))
	for index, imported := range tokens {
		if err := cmp.Or(validateSHA256(imported.SHA256), validateTokenScopes(imported.Scopes)); err != nil && failure == nil {
			failure = newError(ReasonInvalidArgument, "tokens[%d]: %v", index, err)
		}
		messages[index] = &tessalyv1.ImportedToken{
			Account: imported.Account, Sha256: imported.SHA256, Scopes: imported.Scopes, Audiences: imported.Audiences, Document: imported.Document,
		}
		states[index].lacksRequestID = !options.DryRun
		if !imported.ExpireTime.IsZero() {
			messages[index].ExpireTime = timestamppb.New(imported.ExpireTime)
		}
	}
	if err := registry.ValidateImport(&tessalyv1.ImportTokensRequest{Tokens: messages, DryRun: options.DryRun}); err != nil && failure == nil {
		failure = convertError(err)
	}
	if failure == nil {
		failure = c.runBatch(ctx, turn, false, func(ctx context.Context, connection *attempt) error {
			return sendImport(ctx, connection, messages, options, states)
		})
	}
	var firstErr error
	for index := range results {
		result, state := &results[index], &states[index]
		result.WriteResult, result.Err = state.buildResult(writeIdentity{}, failure)
		result.TokenID, result.Outcome = state.committed.GetTokenId(), state.committed.GetImportOutcome()
		if firstErr == nil && result.Err != nil {
			firstErr = fmt.Errorf("tokens[%d]: %w", index, result.Err)
		}
	}
	return results, firstErr
}

// sendImport makes one attempt for the tokens that have no result yet.
func sendImport(ctx context.Context, connection *attempt, messages []*tessalyv1.ImportedToken, options ImportOptions, states []writeState) error {
	request := &tessalyv1.ImportTokensRequest{DryRun: options.DryRun}
	var pending []*writeState
	for index := range states {
		if state := &states[index]; state.committed == nil && state.rejection == nil {
			request.Tokens, pending = append(request.Tokens, messages[index]), append(pending, state)
		}
	}
	response, err := tessalyv1.NewRegistryServiceClient(connection).ImportTokens(connection.gateway.client.attachAttemptTime(ctx), request)
	return recordResults(connection, pending, response.GetResults(), err)
}
