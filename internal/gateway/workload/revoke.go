package workload

import (
	"context"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/core/validity"
)

// RevokeOwnToken revokes a token with a parent for its holder, who has no permission to revoke. callerSecret is empty, the token
// itself or a client secret of its account. Any other caller gets denial.
func (s *Service) RevokeOwnToken(ctx context.Context, tokenString, callerSecret string, denial error) error {
	id, err := token.Parse(tokenString)
	if err != nil {
		return denial
	}
	caller, callerAccount := identifySecret(tokenString, validity.KindAccessToken, denial), ""
	if callerSecret != "" && callerSecret != tokenString {
		caller = identifySecret(callerSecret, validity.KindClientSecret, denial)
		client, err := s.authenticate(ctx, caller, "")
		if err != nil {
			return err
		}
		callerAccount, denial = string(client.AccountName), newError(codeUnauthorizedClient, "the token was not obtained by a workload of the client's account")
	}
	record, shard := s.state.Lookup(id)
	if callerAccount != "" && !record.Facts.Exists && !id.Expiry().Time().After(s.state.ReadTime()) {
		return nil
	}
	err = s.confirmRefusal(ctx, shard, func() error {
		record, _ = s.state.Lookup(id)
		// The index drops the ancestors of a revoked token.
		mayHaveParent := len(record.Lineage.GetAncestors()) > 0 || record.Facts.IsRevoked()
		if !record.Facts.Exists || !mayHaveParent || callerAccount != "" && callerAccount != string(record.AccountName) {
			return denial
		}
		return nil
	})
	if err != nil {
		return err
	}
	// A repeat is not written, or every leaked token could add to the history. A snapshot may have an unreleased revocation.
	if record.Facts.IsRevoked() {
		return s.synchronizeAfterDelay(ctx, shard)
	}
	_, err = s.state.Write(ctx, buildPrincipal(caller.principalName, string(record.AccountName), registry.PermissionRevoke, caller.id),
		buildRevocation(id))
	return err
}

func buildRevocation(id token.ID) *tessalyv1.Operation {
	return &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeToken{RevokeToken: &tessalyv1.RevokeTokenRequest{TokenId: id.String()}}}
}
