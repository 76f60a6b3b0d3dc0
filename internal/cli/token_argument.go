package cli

import (
	"cmp"
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/core/token"
)

var tokenIDPattern = regexp.MustCompile(token.IDPrefix + `[a-z2-7]{32,}`)

// readTokenArgument returns the ID that a TOKEN_ID argument names. For "-" it reads a token or an ID from stdin. For a secret of
// another system it returns the SHA-256 of each text that may be meant, since such a secret can itself have quotes or spaces.
func (app *application) readTokenArgument(ctx context.Context, argument string) (tokenID string, digests []string, err error) {
	argument, _ = registry.CutTokenPrincipal(argument)
	if strings.HasPrefix(argument, token.Prefix) {
		return "", nil, newUsageError("TOKEN_ID is a token secret, expected an ID (%s...); pass - and write the token to stdin", token.IDPrefix)
	}
	if argument != "-" {
		return argument, nil, nil
	}
	input, err := app.readToken(ctx)
	unwrapped := token.UnwrapSecret(input)
	if err != nil || strings.HasPrefix(unwrapped, token.IDPrefix) || tokenIDPattern.MatchString(input) {
		tokenID, _ = registry.CutTokenPrincipal(unwrapped)
		return tokenID, nil, err
	}
	// A native token with other text around it must not pass for another system's secret.
	if token.HasNativePrefix(unwrapped) || tokenPattern.MatchString(input) {
		tokenID, err = client.ComputeTokenID(unwrapped)
		return tokenID, nil, err
	}
	for _, secret := range slices.Compact([]string{input, unwrapped}) {
		if _, isPossible := token.IdentifySecret(secret); isPossible {
			digests = append(digests, client.ComputeSHA256(secret))
		}
	}
	if len(digests) == 0 {
		_, err = client.ComputeTokenID(input)
	}
	return "", digests, err
}

// resolveTokenID is readTokenArgument, but asks the cluster for the ID of an imported secret.
func (app *application) resolveTokenID(ctx context.Context, argument string) (string, error) {
	tokenID, digests, err := app.readTokenArgument(ctx, argument)
	if err != nil || len(digests) == 0 {
		return tokenID, err
	}
	err = app.runWithClient(func(registryClient *client.Client) error {
		service := tessalyv1.NewRegistryServiceClient(registryClient.Connection())
		var deletedID string
		for _, digest := range digests {
			record, err := service.GetToken(ctx, &tessalyv1.GetTokenRequest{ImportedSha256: digest})
			if client.ReasonOf(err) == client.ReasonPermissionDenied {
				// A caller that may rotate the token gets its ID without the permission to read.
				times, timesErr := service.GetToken(ctx, &tessalyv1.GetTokenRequest{ImportedSha256: digest, TimesOnly: true})
				if client.ReasonOf(timesErr) != client.ReasonPermissionDenied {
					record, err = times, timesErr
				}
			}
			if tokenID = record.GetTokenId(); client.ReasonOf(err) != client.ReasonNotFound {
				return err
			}
			// The error names the ID of a deleted token, which the repeat of its deletion needs.
			if id, parseErr := token.ParseID(tokenIDPattern.FindString(err.Error())); parseErr == nil && !id.IsDigestID() {
				deletedID = cmp.Or(deletedID, id.String())
			}
		}
		if tokenID = deletedID; tokenID != "" {
			return nil
		}
		return &client.Error{Reason: client.ReasonNotFound, Message: "stdin has neither a registry token nor the secret of an existing imported token"}
	})
	return tokenID, err
}

// convertLookupError makes the outcome of a repeated write unknown if resolveTokenID was refused or got no answer.
func convertLookupError(requestID string, err error) error {
	if code := getExitCode(err); !requestid.IsGenerated(requestID) || code != exitDenied && code != exitUnavailable {
		return err
	}
	return &client.Error{
		Reason: client.ReasonUnavailable, RequestID: requestID,
		Message: "the repeat could not look up the token's ID, which says nothing about the first call: " + err.Error(),
	}
}

// revokeSecrets revokes each digest, and fails unless a token has one of them.
func revokeSecrets(ctx context.Context, registryClient *client.Client, digests []string, options ...client.WriteOption) (client.WriteResult, error) {
	revocations := convertAll(digests, func(text string) client.Operation {
		// The secret is not a native token, so its digest ID spares the search of every shard for one.
		digest, _ := token.ParseSHA256(text) // It is a result of client.ComputeSHA256.
		return client.RevokeToken{TokenID: digest.ID().String()}
	})
	results, err := registryClient.WriteBatch(ctx, revocations, options...)
	var revoked client.WriteResult
	for _, result := range results {
		// A caller with a prefix is denied the text that no token has.
		if result.Err != nil && !isPermissionDenied(result.Err) {
			if client.OutcomeOf(err) == client.OutcomeUnknown {
				return revoked, err
			}
			return revoked, result.Err
		} else if result.AccountUID != 0 {
			revoked = result.WriteResult
		}
	}
	switch {
	case revoked.AccountUID != 0:
		return revoked, nil
	case err != nil:
		return revoked, err
	default:
		return revoked, &client.Error{
			Reason:  client.ReasonNotFound,
			Message: "no token has the text on stdin as its secret, so no token was revoked; that text now checks as revoked, and can never be imported",
		}
	}
}

// isPermissionDenied also recognizes the denial of a repeat, which the client reports as an unknown outcome.
func isPermissionDenied(err error) bool {
	return client.ReasonOf(err) == client.ReasonPermissionDenied || client.ReasonOf(errors.Unwrap(err)) == client.ReasonPermissionDenied
}
