package client

import (
	"context"
	"iter"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// listPageSize is the largest page that gateways return.
const listPageSize = 1000

// RecordState is the validity of a record when it was read. It is zero after a stale read.
type RecordState = tessalyv1.RecordState

// The states of a record. A token's state includes that of its account.
const (
	StateActive         = tessalyv1.RecordState_RECORD_STATE_ACTIVE
	StateDisabled       = tessalyv1.RecordState_RECORD_STATE_DISABLED
	StateRevoked        = tessalyv1.RecordState_RECORD_STATE_REVOKED
	StateExpired        = tessalyv1.RecordState_RECORD_STATE_EXPIRED
	StateAccountDeleted = tessalyv1.RecordState_RECORD_STATE_ACCOUNT_DELETED
	StateQuarantined    = tessalyv1.RecordState_RECORD_STATE_QUARANTINED
	StateParentDeleted  = tessalyv1.RecordState_RECORD_STATE_PARENT_DELETED
)

// Account is an account record. Listings omit Document without IncludeDocuments.
type Account struct {
	Name       string
	UID        uint64
	Scopes     []string
	State      RecordState
	Document   []byte
	Revision   uint64
	CreateTime time.Time
	UpdateTime time.Time
	// Disabled is also set if State is StateRevoked.
	Disabled bool
	// RevocationSequence increases with each revocation that covers the record, and is zero without one.
	RevocationSequence uint64
}

// Token is a token record, which never includes the secret. Listings omit Document.
type Token struct {
	ID         string
	Account    string
	AccountUID uint64
	// Scopes is empty if the token has all of the account's scopes except the reserved ones.
	Scopes               []string
	Audiences            []string
	State                RecordState
	Document             []byte
	Revision             uint64
	CreateTime           time.Time
	ExpireTime           time.Time
	RevocationsPerMinute uint32
	// WriteBytesPerMinute is zero if it is unlimited.
	WriteBytesPerMinute uint64
	// Imported is true if another system generated the secret.
	Imported bool
	// ClientSecret and ParentID are as in IssueToken.
	ClientSecret bool
	ParentID     string
	// FederationRuleName is set if the record is that of a federation rule, which has no secret.
	FederationRuleName string
	// LastUsedTime is zero if no use is on record, and may be 3 minutes early. Every use from UseTrackingStartTime on is on
	// record, unless that is zero. Only listings set them.
	LastUsedTime, UseTrackingStartTime time.Time
	// RevocationSequence increases with each revocation that covers the record, and is zero without one.
	RevocationSequence uint64
}

// KeyRange is a bytewise range of account names: Prefix, or [Start, End). An empty End is unbounded,
// so the zero value covers all names.
type KeyRange struct {
	Prefix string
	Start  string
	End    string
}

// ReadOption adjusts one read. Reads are linearizable by default.
type ReadOption func(*readSettings)

type readSettings struct {
	allowStale, includeDocuments bool
}

// AllowStale accepts data up to 2 seconds old, without a quorum round. Such records have no State.
func AllowStale() ReadOption {
	return func(settings *readSettings) { settings.allowStale = true }
}

// IncludeDocuments makes ListAccounts return each account's Document. The listing fails if a server has an earlier release.
func IncludeDocuments() ReadOption {
	return func(settings *readSettings) { settings.includeDocuments = true }
}

func resolveReadOptions(options []ReadOption) readSettings {
	var settings readSettings
	for _, option := range options {
		option(&settings)
	}
	return settings
}

// GetAccount returns the account that currently has the name, or an error with ReasonNotFound.
func (c *Client) GetAccount(ctx context.Context, name string, options ...ReadOption) (Account, error) {
	request := &tessalyv1.GetAccountRequest{Name: name, AllowStale: resolveReadOptions(options).allowStale}
	account, err := tessalyv1.NewRegistryServiceClient(c.Connection()).GetAccount(ctx, request)
	if err != nil {
		return Account{}, err
	}
	return convertAccount(account), nil
}

// GetToken returns a token's record, or an error with ReasonNotFound.
func (c *Client) GetToken(ctx context.Context, tokenID string, options ...ReadOption) (Token, error) {
	if err := validateTokenID(tokenID); err != nil {
		return Token{}, err
	}
	request := &tessalyv1.GetTokenRequest{TokenId: tokenID, AllowStale: resolveReadOptions(options).allowStale}
	record, err := tessalyv1.NewRegistryServiceClient(c.Connection()).GetToken(ctx, request)
	if err != nil {
		return Token{}, err
	}
	return convertToken(record), nil
}

// ListAccounts iterates over the accounts in a range, in name order. Pages are read as needed and do
// not form a snapshot. An error is the last element.
func (c *Client) ListAccounts(ctx context.Context, keyRange KeyRange, options ...ReadOption) iter.Seq2[Account, error] {
	settings := resolveReadOptions(options)
	return iteratePages(convertAccount, func(pageToken string) ([]*tessalyv1.Account, string, error) {
		page, err := tessalyv1.NewRegistryServiceClient(c.Connection()).ListAccounts(ctx, &tessalyv1.ListAccountsRequest{
			Range:    &tessalyv1.KeyRange{Prefix: keyRange.Prefix, Start: keyRange.Start, End: keyRange.End},
			PageSize: listPageSize, PageToken: pageToken, AllowStale: settings.allowStale, IncludeDocuments: settings.includeDocuments,
		})
		if err == nil && settings.includeDocuments && !page.GetIncludesDocuments() {
			err = &Error{Reason: ReasonFailedPrecondition, Message: "a gateway or store has a release that lists no documents; finish the upgrade"}
		}
		return page.GetAccounts(), page.GetNextPageToken(), err
	})
}

// ListTokens iterates, as ListAccounts does, over the tokens of the account that currently has the name.
func (c *Client) ListTokens(ctx context.Context, account string, options ...ReadOption) iter.Seq2[Token, error] {
	return iteratePages(convertToken, func(pageToken string) ([]*tessalyv1.Token, string, error) {
		page, err := tessalyv1.NewRegistryServiceClient(c.Connection()).ListTokens(ctx, &tessalyv1.ListTokensRequest{
			Account: account, PageSize: listPageSize, PageToken: pageToken, AllowStale: resolveReadOptions(options).allowStale,
		})
		return page.GetTokens(), page.GetNextPageToken(), err
	})
}

// iteratePages yields the records of successive pages. Only an empty page token ends a listing; an
// empty page does not.
func iteratePages[Message, Record any](
	convert func(Message) Record, readPage func(pageToken string) (messages []Message, nextPageToken string, err error),
) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		for pageToken := ""; ; {
			messages, nextPageToken, err := readPage(pageToken)
			if err != nil {
				var none Record
				yield(none, err)
				return
			}
			for _, message := range messages {
				if !yield(convert(message), nil) {
					return
				}
			}
			if pageToken = nextPageToken; pageToken == "" {
				return
			}
		}
	}
}

func convertAccount(account *tessalyv1.Account) Account {
	return Account{
		Name: account.Name, UID: account.Uid, Scopes: account.Scopes, State: account.State, Document: account.Document,
		Revision: account.Revision, CreateTime: convertTime(account.CreateTime), UpdateTime: convertTime(account.UpdateTime), Disabled: account.Disabled,
		RevocationSequence: account.RevocationSequence,
	}
}

func convertToken(record *tessalyv1.Token) Token {
	return Token{
		ID: record.TokenId, Account: record.Account, AccountUID: record.AccountUid, Scopes: record.Scopes,
		Audiences: record.Audiences, State: record.State, Document: record.Document, Revision: record.Revision,
		CreateTime: convertTime(record.CreateTime), ExpireTime: convertTime(record.ExpireTime),
		RevocationsPerMinute: record.RevocationsPerMinute,
		WriteBytesPerMinute:  record.WriteBytesPerMinute, Imported: record.Imported, RevocationSequence: record.RevocationSequence,
		ClientSecret: record.ClientSecret, ParentID: record.ParentTokenId, FederationRuleName: record.FederationRuleName,
		LastUsedTime: convertTime(record.LastUsedTime), UseTrackingStartTime: convertTime(record.UseTrackingStartTime),
	}
}
