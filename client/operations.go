package client

import (
	"cmp"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
)

// DefaultTTL is the lifetime of a token that is issued with a TTL of zero.
const DefaultTTL = time.Hour

// Operation is one write: an argument of Client.Write, or an element of a batch. In every operation,
// an IfRevision other than nil makes the write conditional on the record's revision, and must not be zero.
// It replaces ExpectedRevision, where the zero of an unset variable makes the write unconditional.
type Operation interface {
	prepare() (preparedOperation, error)
}

// preparedOperation is the wire form of an Operation. It is built once and sent in every attempt.
type preparedOperation struct {
	message *tessalyv1.Operation
	// secret and tokenID identify the token that the operation issues, if any.
	secret, tokenID string
	// lifetimeSeconds is set with secret.
	lifetimeSeconds uint32
}

// CreateAccount creates an account under a name that is not in use.
type CreateAccount struct {
	Name     string
	Scopes   []string
	Document []byte
	Disabled bool
}

// UpdateAccount replaces the fields of an account that are not nil.
type UpdateAccount struct {
	Name             string
	Scopes           *[]string
	Document         *[]byte
	Disabled         *bool
	IfRevision       *uint64
	ExpectedRevision uint64
}

// DeleteAccount deletes an account and invalidates its tokens. A restore can undo it.
type DeleteAccount struct {
	Name             string
	IfRevision       *uint64
	ExpectedRevision uint64
}

// RevokeAccount permanently revokes every account that has had the name so far.
type RevokeAccount struct {
	Name string
}

// IssueToken issues a token. The client generates the secret and sends only its digest.
type IssueToken struct {
	Account string
	// TTL is the lifetime, counted on the caller's clock and rounded up to a whole second.
	TTL time.Duration
	// TokenID, instead of TTL, names a token that the caller created with GenerateToken. A caller
	// that stores the secret first can repeat the write even after its own restart.
	TokenID string
	// Scopes is a subset of the account's. If nil, the token has all but the reserved ones. An empty list is an error.
	Scopes    []string
	Audiences []string
	Document  []byte
	// RevocationsPerMinute limits an admin token. Zero selects the cluster's default.
	RevocationsPerMinute uint32
	// WriteBytesPerMinute limits the bytes that an admin token's writes store. Zero selects the default of 4 GiB.
	WriteBytesPerMinute uint64
	// ClientSecret issues a token that no check accepts, and that obtains others at POST /oauth2/token. Its default TTL is 90 days,
	// or the cluster's limit if that is shorter, which the client reads first.
	ClientSecret bool
	// ParentID names a client secret, federation rule or token of the account. The new token is valid only while that one is.
	ParentID string
}

// RotateToken atomically revokes a token and issues one with the same attributes.
type RotateToken struct {
	// TokenID names the token to revoke.
	TokenID string
	// TTL and NewTokenID are as TTL and TokenID in IssueToken. Without either, the client first reads the lifetime with
	// which the old token was issued, and gives the new one the same.
	TTL        time.Duration
	NewTokenID string
}

// UpdateToken replaces a token's document.
type UpdateToken struct {
	TokenID          string
	Document         []byte
	IfRevision       *uint64
	ExpectedRevision uint64
}

// DeleteToken deletes a token. A restore can undo it.
type DeleteToken struct {
	TokenID          string
	IfRevision       *uint64
	ExpectedRevision uint64
}

// RevokeToken permanently revokes one token.
type RevokeToken struct {
	TokenID string
}

// RevokeAccountTokens permanently revokes all tokens issued so far under one account name.
type RevokeAccountTokens struct {
	Account string
}

// RevokePrefix permanently revokes all tokens issued so far under a name prefix. It requires an
// operator certificate and cannot be part of a batch.
type RevokePrefix struct {
	Prefix string
}

// GenerateToken returns a random token for an account, and its ID. The token is valid only once an
// IssueToken or RotateToken with that ID has committed.
func GenerateToken(account string, expireTime time.Time) (secret, tokenID string) {
	secret, id := token.Generate(token.SlotOf(account), token.ExpiryAt(expireTime))
	return secret, id.String()
}

// ComputeTokenID returns the public ID of a token, or an error if the token is malformed.
func ComputeTokenID(secret string) (string, error) {
	id, err := token.Parse(secret)
	if err != nil {
		return "", newError(ReasonInvalidArgument, "%v", err)
	}
	return id.String(), nil
}

// prepareToken generates the token that an operation issues, unless the caller has supplied its ID.
func prepareToken(slot token.Slot, ttl time.Duration, tokenID string) (preparedOperation, error) {
	switch {
	case ttl < 0:
		return preparedOperation{}, newError(ReasonInvalidArgument, "ttl=%s, expected a positive duration", ttl)
	case tokenID != "" && ttl != 0:
		return preparedOperation{}, newError(ReasonInvalidArgument, "ttl=%s, expected zero because the token ID fixes the expiry", ttl)
	case tokenID != "":
		return preparedOperation{tokenID: tokenID}, validateTokenID(tokenID)
	}
	ttl = cmp.Or(ttl, DefaultTTL)
	secret, id := token.Generate(slot, token.ExpiryAt(time.Now().Add(ttl)))
	return preparedOperation{secret: secret, tokenID: id.String(), lifetimeSeconds: uint32(ttl / time.Second)}, nil
}

// validateTokenID keeps a secret that was passed in place of an ID from leaving the process.
func validateTokenID(tokenID string) error {
	_, err := parseTokenID(tokenID)
	return err
}

func parseTokenID(tokenID string) (token.ID, error) {
	id, err := token.ParseID(tokenID)
	if err != nil {
		return id, newError(ReasonInvalidArgument, "%v", err)
	}
	return id, nil
}

func (o CreateAccount) prepare() (preparedOperation, error) {
	return preparedOperation{message: &tessalyv1.Operation{Kind: &tessalyv1.Operation_CreateAccount{
		CreateAccount: &tessalyv1.CreateAccountRequest{Name: o.Name, Scopes: o.Scopes, Document: o.Document, Disabled: o.Disabled},
	}}}, nil
}

// selectRevision returns the value for expected_revision, which every gateway knows.
func selectRevision(ifRevision *uint64, expectedRevision uint64) (uint64, error) {
	revision, err := registry.SelectRevision(ifRevision, expectedRevision)
	if err != nil {
		return 0, convertError(err)
	}
	return revision, nil
}

func (o UpdateAccount) prepare() (preparedOperation, error) {
	revision, err := selectRevision(o.IfRevision, o.ExpectedRevision)
	request := &tessalyv1.UpdateAccountRequest{Name: o.Name, ExpectedRevision: revision, Disabled: o.Disabled}
	if o.Scopes != nil {
		request.Scopes = &tessalyv1.ScopeList{Scopes: *o.Scopes}
	}
	if o.Document != nil {
		// On the wire, nil means absent and an empty slice clears the document.
		if request.Document = *o.Document; request.Document == nil {
			request.Document = []byte{}
		}
	}
	return preparedOperation{message: &tessalyv1.Operation{Kind: &tessalyv1.Operation_UpdateAccount{UpdateAccount: request}}}, err
}

func (o DeleteAccount) prepare() (preparedOperation, error) {
	revision, err := selectRevision(o.IfRevision, o.ExpectedRevision)
	return preparedOperation{message: &tessalyv1.Operation{Kind: &tessalyv1.Operation_DeleteAccount{
		DeleteAccount: &tessalyv1.DeleteAccountRequest{Name: o.Name, ExpectedRevision: revision},
	}}}, err
}

func (o RevokeAccount) prepare() (preparedOperation, error) {
	return preparedOperation{message: &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeAccount{
		RevokeAccount: &tessalyv1.RevokeAccountRequest{Name: o.Name},
	}}}, nil
}

func (o IssueToken) prepare() (preparedOperation, error) {
	prepared, err := prepareToken(token.SlotOf(o.Account), o.TTL, o.TokenID)
	if o.ParentID != "" {
		err = cmp.Or(err, validateTokenID(o.ParentID))
	}
	prepared.message = &tessalyv1.Operation{Kind: &tessalyv1.Operation_IssueToken{IssueToken: &tessalyv1.IssueTokenRequest{
		Account: o.Account, TokenId: prepared.tokenID, LifetimeSeconds: prepared.lifetimeSeconds, Scopes: o.Scopes, Audiences: o.Audiences,
		Document: o.Document, RevocationsPerMinute: o.RevocationsPerMinute, WriteBytesPerMinute: o.WriteBytesPerMinute,
		ClientSecret: o.ClientSecret, ParentTokenId: o.ParentID,
	}}}
	return prepared, cmp.Or(err, validateTokenScopes(o.Scopes))
}

// validateTokenScopes refuses an empty list, such as an empty intersection. On the wire it equals an omitted one, which grants every scope.
func validateTokenScopes(scopes []string) error {
	if scopes != nil && len(scopes) == 0 {
		return newError(ReasonInvalidArgument, "scopes is an empty list, but a token without scopes gets all of its account's: pass nil for that")
	}
	return nil
}

func (o RotateToken) prepare() (preparedOperation, error) {
	id, err := parseTokenID(o.TokenID)
	if err != nil {
		return preparedOperation{}, err
	}
	prepared, err := prepareToken(id.Slot(), o.TTL, o.NewTokenID)
	prepared.message = &tessalyv1.Operation{Kind: &tessalyv1.Operation_RotateToken{
		RotateToken: &tessalyv1.RotateTokenRequest{TokenId: o.TokenID, NewTokenId: prepared.tokenID, LifetimeSeconds: prepared.lifetimeSeconds},
	}}
	return prepared, err
}

func (o UpdateToken) prepare() (preparedOperation, error) {
	revision, err := selectRevision(o.IfRevision, o.ExpectedRevision)
	return preparedOperation{message: &tessalyv1.Operation{Kind: &tessalyv1.Operation_UpdateToken{
		UpdateToken: &tessalyv1.UpdateTokenRequest{TokenId: o.TokenID, Document: o.Document, ExpectedRevision: revision},
	}}}, cmp.Or(err, validateTokenID(o.TokenID))
}

func (o DeleteToken) prepare() (preparedOperation, error) {
	revision, err := selectRevision(o.IfRevision, o.ExpectedRevision)
	return preparedOperation{message: &tessalyv1.Operation{Kind: &tessalyv1.Operation_DeleteToken{
		DeleteToken: &tessalyv1.DeleteTokenRequest{TokenId: o.TokenID, ExpectedRevision: revision},
	}}}, cmp.Or(err, validateTokenID(o.TokenID))
}

func (o RevokeToken) prepare() (preparedOperation, error) {
	return preparedOperation{message: &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeToken{
		RevokeToken: &tessalyv1.RevokeTokenRequest{TokenId: o.TokenID},
	}}}, validateTokenID(o.TokenID)
}

func (o RevokeAccountTokens) prepare() (preparedOperation, error) {
	return preparedOperation{message: &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeAccountTokens{
		RevokeAccountTokens: &tessalyv1.RevokeAccountTokensRequest{Account: o.Account},
	}}}, nil
}

func (o RevokePrefix) prepare() (preparedOperation, error) {
	return preparedOperation{message: &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokePrefix{
		RevokePrefix: &tessalyv1.RevokePrefixRequest{Prefix: o.Prefix},
	}}}, nil
}
