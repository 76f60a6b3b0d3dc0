package workload

import (
	"cmp"
	"context"
	"errors"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/core/validity"
	"github.com/tessaly/registry/internal/gateway/index"
)

var errForeignToken = newError(codeUnauthorizedClient, "the token was not obtained by a workload of the client's account")

// RevokeOwnToken revokes a token with a parent for its holder, who has no permission to revoke. callerSecret is empty, the token
// itself or a client secret of its account. Any other caller gets denial. tokenForms has the texts that the request may mean.
func (s *Service) RevokeOwnToken(ctx context.Context, tokenForms []string, callerSecret string, denial error) error {
	tokenString := tokenForms[len(tokenForms)-1]
	caller, callerAccount := identifySecret(tokenString, validity.KindAccessToken, denial), ""
	if callerSecret != "" && callerSecret != tokenString {
		caller = identifySecret(callerSecret, validity.KindClientSecret, denial)
		client, err := s.authenticate(ctx, caller, "")
		if err != nil {
			return err
		}
		callerAccount, denial = string(client.AccountName), errForeignToken
	}
	switch id, err := token.Parse(tokenString); {
	case err != nil && callerAccount == "":
		return denial
	case err != nil:
		return s.requireNotImported(ctx, tokenForms)
	case s.state.HasExpired(id):
		return nil
	default:
		if err = s.revokeUnexpiredToken(ctx, id, caller, callerAccount, denial); s.state.HasExpired(id) {
			return nil
		}
		return err
	}
}

// requireNotImported succeeds for text that is no token, as RFC 7009 section 2.2 requires.
func (s *Service) requireNotImported(ctx context.Context, tokenForms []string) error {
	if isImported, err := s.HasImportedSecret(ctx, tokenForms); err != nil || isImported {
		return cmp.Or(err, errForeignToken)
	}
	return nil
}

// HasImportedSecret reports whether one of texts is an imported secret. The caller must have been authorized to learn that.
func (s *Service) HasImportedSecret(ctx context.Context, texts []string) (bool, error) {
	var digests []token.Digest
	for _, text := range texts {
		if id, isPossible := token.IdentifySecret(text); isPossible {
			digests = append(digests, id.Digest())
		}
	}
	return s.state.IsImported(ctx, digests)
}

// revokeUnexpiredToken takes an empty callerAccount unless the caller is a client secret.
func (s *Service) revokeUnexpiredToken(ctx context.Context, id token.ID, caller credential, callerAccount string, denial error) error {
	// A repeat is not written, or every leaked token could add to the history. Before the barrier the revocation may be unreleased,
	// and after it a recovery may have lost it.
	record, shard := s.state.Lookup(id)
	if isRevoked(record) && mayRevoke(record, callerAccount) {
		proof := s.synchronizeAfterDelay(ctx, shard)
		record, _ = s.state.Lookup(id)
		if err := proof(shard); err != nil || isRevoked(record) {
			return err
		}
	}
	err := s.confirmRefusal(ctx, shard, func() error {
		if record, _ = s.state.Lookup(id); !record.Facts.Exists || !mayRevoke(record, callerAccount) {
			return denial
		}
		return nil
	})
	if err != nil && (!errors.Is(err, denial) || !mayRevoke(record, callerAccount)) {
		return err
	}
	principal := caller.buildPrincipal(cmp.Or(callerAccount, string(record.AccountName)), registry.PermissionRevoke)
	if _, err = s.state.Write(ctx, principal, registry.BuildTokenRevocation(id)); !record.Facts.Exists && apierror.ReasonOf(err) == tessalyv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED {
		return denial
	}
	return err
}

func isRevoked(record *index.Record) bool {
	return record.Facts.Revoked || record.Facts.Exists && record.Facts.IsRevoked()
}

// mayRevoke lets a client revoke a deleted token, which a restore can recreate. Only the leader knows that token's account.
func mayRevoke(record *index.Record, callerAccount string) bool {
	if !record.Facts.Exists {
		return callerAccount != ""
	}
	// The index drops the ancestors of a revoked token.
	mayHaveParent := len(record.Lineage.GetAncestors()) > 0 || isRevoked(record)
	return mayHaveParent && (callerAccount == "" || callerAccount == string(record.AccountName))
}
