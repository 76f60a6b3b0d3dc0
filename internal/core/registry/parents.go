package registry

import (
	"cmp"
	"slices"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/core/validity"
)

// Client secrets and federation rules are token rows, and a token that was obtained with one names it as its parent.
// See journal/token-parents.md.

const defaultClientSecretLifetime = 90 * 24 * time.Hour

// ComputeClientSecretLifetime returns the lifetime of a client secret issued with neither a ttl nor an ID. A maxLifetime of zero is no limit.
func ComputeClientSecretLifetime(maxLifetime time.Duration) time.Duration {
	return min(defaultClientSecretLifetime, cmp.Or(maxLifetime, defaultClientSecretLifetime))
}

// GetTokenKind returns what a row stands for.
func GetTokenKind(row *logentry.TokenRow) validity.Kind {
	switch {
	case row.IsFederationRule():
		return validity.KindFederationRule
	case row.GetClientSecret():
		return validity.KindClientSecret
	default:
		return validity.KindAccessToken
	}
}

// isRestrictedIssuance reports whether the token is a client secret or a federation rule, or has a parent. request may be nil.
func isRestrictedIssuance(request *tessalyv1.IssueTokenRequest) bool {
	return request.GetClientSecret() || request.GetParentTokenId() != "" || request.GetFederationRule() != nil
}

func confirmRestrictions(operations []*tessalyv1.Operation, results []*tessalyv1.WriteResult) {
	for index, operation := range operations {
		if isRestrictedIssuance(operation.GetIssueToken()) && results[index].GetError() == nil {
			results[index].RestrictionsApplied = new(true)
		}
	}
}

// CheckRestrictionsApplied fails if a cluster below format level 5 has committed the operation as a plain issuance.
func CheckRestrictionsApplied(operation *tessalyv1.Operation, committed *tessalyv1.WriteResult) error {
	if isRestrictedIssuance(operation.GetIssueToken()) && !committed.GetRestrictionsApplied() {
		return newPreconditionError("the cluster knows neither client_secret nor parent_token_id, and has issued token_id=%s as an "+
			"ordinary token; revoke that, and upgrade every node", committed.GetTokenId())
	}
	return nil
}

func prepareRestrictions(request *tessalyv1.IssueTokenRequest) error {
	switch {
	case !isRestrictedIssuance(request):
	case HasReservedScope(request.GetScopes()):
		return newArgumentError("scopes has a reserved scope, expected none for a client secret, a federation rule or a token with a parent")
	case request.GetParentTokenId() != "" && (request.GetClientSecret() || request.GetFederationRule() != nil):
		return newArgumentError("parent_token_id is set, expected none for a client secret or a federation rule")
	case request.GetParentTokenId() != "":
		_, err := ParseTokenID("parent_token_id", request.GetParentTokenId())
		return err
	}
	return nil
}

// Parent is what a valid client secret, federation rule or token passes on to the tokens that are obtained with it.
type Parent struct {
	Kind              validity.Kind
	IsImported        bool
	AncestorCount     int
	Scopes, Audiences []string
}

// CheckEligible fails if no token may have this parent.
func (p *Parent) CheckEligible() error {
	switch {
	case p.IsImported:
		// Its secret can be revoked on another shard.
		return newPreconditionError("an imported token cannot be exchanged; rotate it first")
	case HasReservedScope(p.Scopes):
		return newPreconditionError("an admin token cannot be exchanged")
	case p.AncestorCount >= validity.MaxAncestorCount:
		return newPreconditionError("the token has %d ancestors, expected fewer for an exchange; exchange its parent instead", p.AncestorCount)
	default:
		return nil
	}
}

// SelectScopes returns the scopes of a new token. It has the parent's if it requests none.
func (p *Parent) SelectScopes(requested []string) ([]string, error) {
	if HasReservedScope(requested) {
		return nil, newPreconditionError("a reserved scope is requested, which only an operator can issue")
	}
	if len(p.Scopes) == 0 {
		return requested, nil
	}
	return selectSubset("scope", requested, p.Scopes)
}

// SelectAudiences is SelectScopes for audiences. A token without any passes no check that requires one, so it can get none.
func (p *Parent) SelectAudiences(requested []string) ([]string, error) {
	if len(p.Audiences) == 0 && p.Kind != validity.KindAccessToken {
		return requested, nil
	}
	return selectSubset("audience", requested, p.Audiences)
}

func selectSubset(field string, requested, allowed []string) ([]string, error) {
	if len(requested) == 0 {
		return allowed, nil
	}
	for _, value := range requested {
		if !slices.Contains(allowed, value) {
			return nil, newPreconditionError("%s=%q, expected one that the parent credential has: %v", field, value, allowed)
		}
	}
	return requested, nil
}

// attachParent completes the row of a new token, unless parentID is empty. The parent is read in the entry that issues the
// token, so a concurrent revocation either rejects the issuance or follows it.
func (e *evaluator) attachParent(child *tokenRecord, parentID string) error {
	if parentID == "" {
		return nil
	}
	id, _ := token.ParseID(parentID) // prepareRestrictions has checked it.
	record := e.getTokenRecord(id)
	if record == nil || record.account != child.account {
		return newPreconditionError("parent_token_id=%s does not exist on account=%q", id, child.account)
	}
	row := record.row
	parent := Parent{
		Kind: GetTokenKind(row), IsImported: row.GetImported(), AncestorCount: len(row.GetAncestorIds()),
		Scopes: row.GetScopes(), Audiences: row.GetAudiences(),
	}
	var scopeErr, audienceErr error
	child.row.Scopes, scopeErr = parent.SelectScopes(child.row.GetScopes())
	child.row.Audiences, audienceErr = parent.SelectAudiences(child.row.GetAudiences())
	child.row.AncestorIds = append(row.GetAncestorIds(), id[:])
	if !row.IsFederationRule() {
		child.row.AncestorSequence = row.GetValiditySequence()
	}
	facts := e.collectTokenFacts(e.collectOwnerFacts(record.account, record.uid, e.loadAccount(record.account).row), record)
	return cmp.Or(e.requireValid(id, facts), parent.CheckEligible(), scopeErr, audienceErr, checkParentExpiry(child.id, child.row), e.checkCredentialExpiry())
}

// checkCredentialExpiry judges a JWT by the leader's clocks, because those of its gateway may have stopped.
func (e *evaluator) checkCredentialExpiry() error {
	if expireTime := e.access.credentialExpireTime; expireTime != 0 && expireTime <= e.getClockTime().Add(e.ClockUncertainty).UnixNano() {
		return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "the credential, or the key that has verified it, may have expired at %s",
			time.Unix(0, expireTime).UTC().Format(time.RFC3339))
	}
	return nil
}

// checkParentExpiry also guarantees that the sweep removes an ancestor's revocation only after its descendants have expired.
func checkParentExpiry(id token.ID, row *logentry.TokenRow) error {
	for _, ancestor := range row.ListAncestors() {
		if id.Expiry() > ancestor.Expiry() {
			return newPreconditionError("expire_time=%s, expected at most %s, when token_id=%s expires, with which it was obtained",
				id.Expiry().Time().Format(time.RFC3339), ancestor.Expiry().Time().Format(time.RFC3339), ancestor)
		}
	}
	return nil
}

// ValidateAncestors checks the number and the size of a row's ancestor IDs.
func ValidateAncestors(row *logentry.TokenRow) error {
	ids := row.GetAncestorIds()
	if len(ids) > validity.MaxAncestorCount || slices.ContainsFunc(ids, func(id []byte) bool { return len(id) != token.IDSize }) {
		return newArgumentError("ancestor_ids: count=%d, expected at most %d of %d bytes each", len(ids), validity.MaxAncestorCount, token.IDSize)
	}
	return nil
}
