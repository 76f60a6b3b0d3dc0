package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/core/validity"
	"github.com/tessaly/registry/internal/gateway/index"
)

// maxIssuanceAttempts bounds how often one request starts again because its credential has changed.
const maxIssuanceAttempts = 3

// TokenResponse is the document of RFC 6749 section 5.1, with the token's ID and the commit time of its issuance.
type TokenResponse struct {
	AccessToken     string    `json:"access_token"`
	IssuedTokenType string    `json:"issued_token_type,omitempty"`
	TokenType       string    `json:"token_type"`
	ExpiresIn       int64     `json:"expires_in"`
	Scope           string    `json:"scope,omitempty"`
	TokenID         string    `json:"token_id"`
	CommitTime      time.Time `json:"commit_time"`
}

// credential is a parent that the caller has proven to hold. It may be invalid.
type credential struct {
	id            token.ID
	kind          validity.Kind
	principalName string
	maxLifetime   time.Duration
	// expireTime ends the proof: it is the expiry of a secret, or that of a JWT or of the keys that have verified it.
	expireTime time.Time
	// refusal is the error if it is not valid. It gives no reason, which only a caller with tessaly:check may learn.
	refusal error
}

var (
	errInvalidClient  = newError(codeInvalidClient, "client_secret is not a valid client secret of the account in client_id")
	errInvalidSubject = newError(codeInvalidRequest, "subject_token is not a valid native token, or is not one of the account in client_id")
)

// identifySecret gives a malformed secret the zero ID, which has expired.
func identifySecret(secret string, kind validity.Kind, refusal error) credential {
	id, _ := token.Parse(secret)
	return credential{
		id: id, kind: kind, principalName: registry.TokenPrincipalPrefix + id.String(), maxLifetime: registry.DefaultTokenLifetime,
		expireTime: id.Expiry().Time(), refusal: refusal,
	}
}

// IssueToken serves the form and the Authorization values of POST /oauth2/token. A refusal is an *Error.
func (s *Service) IssueToken(ctx context.Context, form url.Values, authorization []string) (*TokenResponse, error) {
	request, err := parseTokenRequest(form, authorization)
	if err != nil {
		time.Sleep(refusalDelay)
		return nil, err
	}
	// RFC 6749 section 3.2.1 requires the authentication of a client that sends a secret with another grant.
	if request.clientSecret != "" && request.subjectToken+request.assertion != "" {
		if _, err := s.authenticate(ctx, identifySecret(request.clientSecret, validity.KindClientSecret, errInvalidClient), request.clientID); err != nil {
			return nil, err
		}
	}
	for attemptCount := 1; ; attemptCount++ {
		response, err := s.tryIssuance(ctx, request)
		if !errors.Is(err, errCredentialChanged) || attemptCount == maxIssuanceAttempts {
			return response, err
		}
	}
}

// tryIssuance fails with errCredentialChanged if the parent that it has selected no longer allows the issuance. Another rule may.
func (s *Service) tryIssuance(ctx context.Context, request *tokenRequest) (*TokenResponse, error) {
	planned, err := s.selectIssuance(ctx, request)
	if err != nil {
		return nil, err
	}
	// The leader checks the scopes that a write names, but not that those which it omits are still missing from the account.
	if planned.omitsScopes {
		if planned, err = s.planAgain(request, planned, s.state.Synchronize(ctx, planned.shard)); err != nil {
			return nil, err
		}
	}
	if len(planned.request.GetScopes()) > 0 {
		return s.commitIssuance(ctx, planned)
	}
	// The token has whichever scopes its account has. Only the response lists them, so the write need not wait for the barrier.
	proofs := make(chan Proof, 1)
	go func() { proofs <- s.state.Synchronize(ctx, planned.shard) }()
	response, err := s.commitIssuance(ctx, planned)
	if proof := <-proofs; err == nil {
		if record, _ := s.state.Lookup(planned.parent.id); record.Facts.Account.Exists {
			response.Scope = strings.Join(validity.ComputeEffectiveScopes(record.AccountScopes, nil), " ")
		}
		err = proof(planned.shard)
	}
	return response, err
}

// planAgain returns the issuance of the same parent on a current index.
func (s *Service) planAgain(request *tokenRequest, planned *issuance, proof Proof) (*issuance, error) {
	current, err := s.planIssuance(request, planned.parent)
	if err != nil {
		err = errCredentialChanged
	}
	return current, cmp.Or(proof(planned.shard), err)
}

// selectIssuance returns the issuance of the first parent that the index and its rate limit allow.
func (s *Service) selectIssuance(ctx context.Context, request *tokenRequest) (planned *issuance, err error) {
	parents, shard := []credential{identifySecret(request.clientSecret, validity.KindClientSecret, errInvalidClient)}, AllShards
	if request.subjectToken != "" {
		parents[0] = identifySecret(request.subjectToken, validity.KindAccessToken, errInvalidSubject)
	}
	if request.assertion == "" {
		_, shard = s.state.Lookup(parents[0].id)
	}
	err = s.confirmRefusal(ctx, shard, func() (err error) {
		if request.assertion != "" {
			parents, err = s.matchRules(ctx, request)
		}
		lacksKeys := errors.Is(err, errKeysUnavailable)
		for _, parent := range parents {
			if planned, err = s.planIssuance(request, parent); err != nil {
				continue
			} else if s.limiter.tryAcquire(planned.limiterKey, time.Now()) {
				return nil
			}
			err = newError(codeRateLimited, "the credential obtains over %d tokens a second; reuse each until it expires", issuancesPerSecond)
		}
		if lacksKeys && planned == nil {
			return errKeysUnavailable
		}
		return err
	})
	return planned, err
}

// authenticate accepts a client secret only on a current index, because no leader may check it again.
func (s *Service) authenticate(ctx context.Context, client credential, account string) (*index.Record, error) {
	_, shard := s.state.Lookup(client.id)
	err := s.confirmRefusal(ctx, shard, func() error {
		_, err := s.findValidRecord(client, account)
		return err
	})
	if err != nil {
		return nil, err
	}
	proof := s.state.Synchronize(ctx, shard)
	record, err := s.findValidRecord(client, account)
	return record, cmp.Or(proof(shard), err)
}

// findValidRecord accepts any account if account is empty.
func (s *Service) findValidRecord(parent credential, account string) (*index.Record, error) {
	record, _ := s.state.Lookup(parent.id)
	// In the parent's last second expires_in would be zero, which libraries read as no expiry.
	result, _ := validity.DecideRecord(&record.Facts, s.state.ReadTime().Add(time.Second).UnixNano())
	if result == tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE {
		return nil, errQuarantined
	}
	if result != tessalyv1.CheckResult_CHECK_RESULT_VALID || record.Facts.Kind != parent.kind ||
		account != "" && account != string(record.AccountName) {
		return nil, parent.refusal
	}
	s.state.RecordUse(parent.id)
	return record, nil
}

// issuance is a write that the index allows.
type issuance struct {
	parent     credential
	shard      int
	limiterKey limiterKey
	// omitsScopes is set if the default scopes lack one that the parent names.
	omitsScopes bool
	request     *tessalyv1.IssueTokenRequest
	response    *TokenResponse
}

func (s *Service) planIssuance(request *tokenRequest, parent credential) (*issuance, error) {
	record, err := s.findValidRecord(parent, request.clientID)
	if err != nil {
		return nil, err
	}
	write := &tessalyv1.IssueTokenRequest{Account: string(record.AccountName), ParentTokenId: parent.id.String()}
	if write.Scopes, write.Audiences, err = selectLists(request, record); err != nil {
		return nil, err
	}
	key := limiterKey{rootID: parent.id}
	if ancestors := record.Lineage.GetAncestors(); len(ancestors) > 0 {
		key = limiterKey{rootID: ancestors[0], isDescendant: true}
	}
	now, lifetime := s.state.ReadTime(), parent.maxLifetime
	lifetime = min(lifetime, cmp.Or(request.maxLifetime, lifetime), cmp.Or(s.topology.GetMaxTokenLifetime(), lifetime))
	secret, id := token.Generate(parent.id.Slot(), min(token.ExpiryAt(now.Add(lifetime)), parent.id.Expiry()))
	write.TokenId, write.LifetimeSeconds = id.String(), uint32(max(id.Expiry().Time().Sub(now)/time.Second, 1))
	response := &TokenResponse{
		AccessToken: secret, TokenType: "Bearer", ExpiresIn: int64(write.GetLifetimeSeconds()), TokenID: write.GetTokenId(),
		Scope: strings.Join(validity.ComputeEffectiveScopes(record.AccountScopes, write.GetScopes()), " "),
	}
	if request.isExchange {
		response.IssuedTokenType = typeAccessToken
	}
	_, shard := s.state.Lookup(parent.id)
	omitsScopes := len(request.scopes) == 0 && len(write.GetScopes()) < len(record.TokenScopes)
	return &issuance{parent: parent, shard: shard, limiterKey: key, omitsScopes: omitsScopes, request: write, response: response}, nil
}

func selectLists(request *tokenRequest, record *index.Record) (scopes, audiences []string, err error) {
	parent := registry.Parent{
		Kind: record.Facts.Kind, AncestorCount: len(record.Lineage.GetAncestors()), Scopes: record.TokenScopes, Audiences: record.Audiences,
	}
	if err := parent.CheckEligible(); err != nil {
		return nil, nil, newError(codeInvalidRequest, "%v", err)
	}
	scopes, scopeErr := parent.SelectScopes(request.scopes)
	audiences, audienceErr := parent.SelectAudiences(request.audiences)
	if err := convertListErrors(scopeErr, audienceErr); err != nil || len(scopes) == 0 {
		return nil, audiences, err
	}
	// The parent may name scopes that its account has lost since.
	granted := validity.ComputeEffectiveScopes(record.AccountScopes, scopes)
	if len(granted) < max(len(request.scopes), 1) {
		missing := slices.DeleteFunc(slices.Clone(scopes), func(scope string) bool { return slices.Contains(granted, scope) })
		return nil, nil, newError(codeInvalidScope, "account=%q lacks the scopes %v", record.AccountName, missing)
	}
	return granted, audiences, nil
}

func (s *Service) commitIssuance(ctx context.Context, planned *issuance) (*TokenResponse, error) {
	parent, account := planned.parent, planned.request.GetAccount()
	operation := &tessalyv1.Operation{Kind: &tessalyv1.Operation_IssueToken{IssueToken: planned.request}}
	planned.request.RequestId = requestid.Generate(operation)
	result, err := s.state.Write(ctx, parent.buildPrincipal(account, registry.PermissionWrite), operation)
	if err != nil {
		return nil, s.convertRejection(ctx, planned, err)
	}
	planned.response.CommitTime = result.GetCommitTime().AsTime()
	return planned.response, nil
}

// convertRejection returns the error for the failure of an issuance, which usually shows that the index was behind.
func (s *Service) convertRejection(ctx context.Context, planned *issuance, failure error) error {
	switch reason := apierror.ReasonOf(failure); {
	case reason == tessalyv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED:
		return newError(codeUnauthorizedClient, "%v", failure)
	case reason == tessalyv1.ErrorReason_ERROR_REASON_FAILED_PRECONDITION || reason == tessalyv1.ErrorReason_ERROR_REASON_NOT_FOUND:
		if err := s.state.Synchronize(ctx, planned.shard)(planned.shard); err != nil {
			return err
		}
	case planned.parent.expireTime.After(s.state.ReadTime()):
		return failure
	}
	return fmt.Errorf("%w: %s", errCredentialChanged, failure.Error())
}
