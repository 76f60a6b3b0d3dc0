package registry_test

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/registry/registrytest"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

const (
	committed          = tessalyv1.ErrorReason_ERROR_REASON_UNSPECIFIED
	invalidArgument    = tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT
	permissionDenied   = tessalyv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED
	notFound           = tessalyv1.ErrorReason_ERROR_REASON_NOT_FOUND
	alreadyExists      = tessalyv1.ErrorReason_ERROR_REASON_ALREADY_EXISTS
	revisionMismatch   = tessalyv1.ErrorReason_ERROR_REASON_REVISION_MISMATCH
	failedPrecondition = tessalyv1.ErrorReason_ERROR_REASON_FAILED_PRECONDITION
	requestIDReused    = tessalyv1.ErrorReason_ERROR_REASON_REQUEST_ID_REUSED
	limitExceeded      = tessalyv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED

	stateAbsent         = tessalyv1.RecordState_RECORD_STATE_UNSPECIFIED
	stateActive         = tessalyv1.RecordState_RECORD_STATE_ACTIVE
	stateDisabled       = tessalyv1.RecordState_RECORD_STATE_DISABLED
	stateRevoked        = tessalyv1.RecordState_RECORD_STATE_REVOKED
	stateExpired        = tessalyv1.RecordState_RECORD_STATE_EXPIRED
	stateAccountDeleted = tessalyv1.RecordState_RECORD_STATE_ACCOUNT_DELETED
)

var (
	startTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	operator  = &nodepb.Principal{Name: "operator:root", Operator: true}
	// admin has every permission that an admin token can have.
	admin = newClient("tessaly:check", "tessaly:read", "tessaly:write", "tessaly:revoke")
)

func newClient(scopes ...string) *nodepb.Principal {
	return &nodepb.Principal{Name: "client:automation", Scopes: scopes}
}

// fixture drives one shard as a gateway and a leader do.
type fixture struct {
	*registrytest.Shard
	t             require.TestingT
	sweeper       registry.Sweeper
	monotonicTime time.Duration
	tokenCount    uint64
}

func newFixture(t require.TestingT) *fixture {
	return &fixture{Shard: registrytest.NewShard(startTime), t: t}
}

func (f *fixture) advanceTime(elapsed time.Duration) {
	f.Now, f.monotonicTime = f.Now.Add(elapsed), f.monotonicTime+elapsed
}

// generateID returns a new, reproducible token ID.
func (f *fixture) generateID(account string, lifetime time.Duration) string {
	f.tokenCount++
	var secret [token.SecretSize]byte
	binary.BigEndian.PutUint64(secret[:], f.tokenCount)
	_, id := token.Build(token.SlotOf(account), token.ExpiryAt(f.Now.Add(lifetime)), secret)
	return id.String()
}

func (f *fixture) prepareRequest(principal *nodepb.Principal, requestID string, operations ...*tessalyv1.Operation) *nodepb.WriteRequest {
	request := &nodepb.WriteRequest{Principal: principal, RequestId: requestID, Fingerprint: registry.ComputeFingerprint(operations), Operations: operations}
	for _, operation := range operations {
		_, err := registry.PrepareOperation(operation, f.Now)
		require.NoError(f.t, err)
	}
	return request
}

// submit commits a request. It checks that every mutation but those of the request ID belongs to an operation.
func (f *fixture) submit(principal *nodepb.Principal, requestID string, operations ...*tessalyv1.Operation) registry.Outcome {
	outcome, err := registry.Evaluate(f, f.GetEnvironment(), f.prepareRequest(principal, requestID, operations...))
	require.NoError(f.t, err)
	require.Len(f.t, outcome.Results, len(operations))
	remaining := outcome.Mutations
	for _, record := range outcome.Operations {
		remaining = remaining[record.GetMutationCount():]
	}
	for _, mutation := range remaining {
		require.Contains(f.t, []logentry.Kind{logentry.KindRequest, logentry.KindRequestBuckets}, logentry.KindOf(mutation.GetKey()))
	}
	f.Commit(outcome.Mutations)
	return outcome
}

// write commits operations as an operator and requires that none is rejected. It returns the last result.
func (f *fixture) write(operations ...*tessalyv1.Operation) *tessalyv1.WriteResult {
	results := f.submit(operator, "", operations...).Results
	for index, result := range results {
		require.Nil(f.t, result.GetError(), "operations[%d]", index)
	}
	return results[len(results)-1]
}

// requireOutcome submits one operation. A rejected one must leave no mutation.
func (f *fixture) requireOutcome(expected tessalyv1.ErrorReason, principal *nodepb.Principal, operation *tessalyv1.Operation) {
	outcome := f.submit(principal, "", operation)
	require.Equal(f.t, expected, outcome.Results[0].GetError().GetReason(), "error: %v", outcome.Results[0].GetError())
	if expected != committed {
		require.Empty(f.t, outcome.Mutations)
	}
}

func (f *fixture) issue(account string, lifetime time.Duration, scopes ...string) string {
	return f.write(issueToken(account, f.generateID(account, lifetime), scopes...)).GetTokenId()
}

func (f *fixture) stepSweep() (outcome registry.Outcome, hasMore bool) {
	outcome, hasMore, err := f.sweeper.Step(f, f.GetEnvironment(), f.monotonicTime)
	require.NoError(f.t, err)
	f.Commit(outcome.Mutations)
	return outcome, hasMore
}

// sweep runs steps until all are applied and nothing is due.
func (f *fixture) sweep() {
	for idleCount := 0; idleCount <= f.ApplyLag; idleCount++ {
		if outcome, _ := f.stepSweep(); len(outcome.Mutations) > 0 {
			idleCount = -1
		}
	}
}

// sweepFor lets time pass, with a sweep every 30 seconds.
func (f *fixture) sweepFor(duration time.Duration) {
	for f.sweep(); duration > 0; duration -= 30 * time.Second {
		f.advanceTime(min(duration, 30*time.Second))
		f.sweep()
	}
}

func (f *fixture) read(principal *nodepb.Principal, request *nodepb.ReadRequest) *nodepb.ReadResponse {
	request.Principal, request.Now = principal, f.Now.UnixNano()
	response, err := registry.Read(f.Rows, request)
	require.NoError(f.t, err)
	return response
}

// getAccount returns an account with its document decompressed, or nil.
func (f *fixture) getAccount(name string) *tessalyv1.Account {
	response := f.read(operator, queryAccount(name))
	if response.GetError().GetReason() == notFound {
		return nil
	}
	account := response.GetAccounts()[0]
	account.Document = f.decompress(account.GetDocument())
	return account
}

// getToken returns a token with its document decompressed, or nil.
func (f *fixture) getToken(id string) *tessalyv1.Token {
	response := f.read(operator, queryToken(id))
	if response.GetError().GetReason() == notFound {
		return nil
	}
	record := response.GetTokens()[0]
	record.Document = f.decompress(record.GetDocument())
	return record
}

func (f *fixture) decompress(stored []byte) []byte {
	document, err := registry.DecompressDocument(stored)
	require.NoError(f.t, err)
	return document
}

func queryAccount(name string) *nodepb.ReadRequest {
	return &nodepb.ReadRequest{Query: &nodepb.ReadRequest_GetAccount{GetAccount: name}}
}

func queryToken(id string) *nodepb.ReadRequest {
	return &nodepb.ReadRequest{Query: &nodepb.ReadRequest_GetToken{GetToken: id}}
}

func wrapRequest(request any) *tessalyv1.Operation {
	switch request := request.(type) {
	case *tessalyv1.CreateAccountRequest:
		return &tessalyv1.Operation{Kind: &tessalyv1.Operation_CreateAccount{CreateAccount: request}}
	case *tessalyv1.UpdateAccountRequest:
		return &tessalyv1.Operation{Kind: &tessalyv1.Operation_UpdateAccount{UpdateAccount: request}}
	case *tessalyv1.DeleteAccountRequest:
		return &tessalyv1.Operation{Kind: &tessalyv1.Operation_DeleteAccount{DeleteAccount: request}}
	case *tessalyv1.RevokeAccountRequest:
		return &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeAccount{RevokeAccount: request}}
	case *tessalyv1.IssueTokenRequest:
		return &tessalyv1.Operation{Kind: &tessalyv1.Operation_IssueToken{IssueToken: request}}
	case *tessalyv1.RotateTokenRequest:
		return &tessalyv1.Operation{Kind: &tessalyv1.Operation_RotateToken{RotateToken: request}}
	case *tessalyv1.UpdateTokenRequest:
		return &tessalyv1.Operation{Kind: &tessalyv1.Operation_UpdateToken{UpdateToken: request}}
	case *tessalyv1.DeleteTokenRequest:
		return &tessalyv1.Operation{Kind: &tessalyv1.Operation_DeleteToken{DeleteToken: request}}
	case *tessalyv1.RevokeTokenRequest:
		return &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeToken{RevokeToken: request}}
	case *tessalyv1.RevokeAccountTokensRequest:
		return &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeAccountTokens{RevokeAccountTokens: request}}
	case *tessalyv1.RevokePrefixRequest:
		return &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokePrefix{RevokePrefix: request}}
	default:
		panic(fmt.Sprintf("request has type %T, expected a write request", request))
	}
}

func createAccount(name string, scopes ...string) *tessalyv1.Operation {
	return wrapRequest(&tessalyv1.CreateAccountRequest{Name: name, Scopes: scopes})
}

func setScopes(name string, scopes ...string) *tessalyv1.Operation {
	return wrapRequest(&tessalyv1.UpdateAccountRequest{Name: name, Scopes: &tessalyv1.ScopeList{Scopes: scopes}})
}

func setDisabled(name string, disabled bool) *tessalyv1.Operation {
	return wrapRequest(&tessalyv1.UpdateAccountRequest{Name: name, Disabled: &disabled})
}

func setAccountDocument(name, document string) *tessalyv1.Operation {
	return wrapRequest(&tessalyv1.UpdateAccountRequest{Name: name, Document: []byte(document)})
}

func deleteAccount(name string) *tessalyv1.Operation {
	return wrapRequest(&tessalyv1.DeleteAccountRequest{Name: name})
}

func revokeAccount(name string) *tessalyv1.Operation {
	return wrapRequest(&tessalyv1.RevokeAccountRequest{Name: name})
}

func issueToken(account, id string, scopes ...string) *tessalyv1.Operation {
	return wrapRequest(&tessalyv1.IssueTokenRequest{Account: account, TokenId: id, Scopes: scopes})
}

func rotateToken(id, newID string) *tessalyv1.Operation {
	return wrapRequest(&tessalyv1.RotateTokenRequest{TokenId: id, NewTokenId: newID})
}

func setTokenDocument(id, document string) *tessalyv1.Operation {
	return wrapRequest(&tessalyv1.UpdateTokenRequest{TokenId: id, Document: []byte(document)})
}

func deleteToken(id string) *tessalyv1.Operation {
	return wrapRequest(&tessalyv1.DeleteTokenRequest{TokenId: id})
}

func revokeToken(id string) *tessalyv1.Operation {
	return wrapRequest(&tessalyv1.RevokeTokenRequest{TokenId: id})
}

func revokeAccountTokens(account string) *tessalyv1.Operation {
	return wrapRequest(&tessalyv1.RevokeAccountTokensRequest{Account: account})
}

func revokePrefix(prefix string) *tessalyv1.Operation {
	return wrapRequest(&tessalyv1.RevokePrefixRequest{Prefix: prefix})
}
