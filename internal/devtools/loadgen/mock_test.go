package loadgen

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/core/validity"
)

const (
	testTimeout = time.Minute
	// rejectedIssueKind counts the issues that a real registry would reject.
	rejectedIssueKind = "issue on a disabled account"
)

var errUnknownOutcome = errors.New("the outcome is unknown")

type mockAccount struct {
	scopes   []string
	disabled bool
}

type mockToken struct {
	account           string
	scopes, audiences []string
}

// mockRegistry is a linearizable registry in memory. Its hooks, set before a load starts, plant faults.
type mockRegistry struct {
	// filterWrite decides whether a write takes effect and what its caller is told.
	filterWrite func(operation client.Operation) (isApplied bool, err error)
	// corruptAnswer changes an answer before its delivery.
	corruptAnswer func(answer *Answer)
	// staleCheckCount keeps a revoked token of an enabled account valid in that many checks, of any token, that start after
	// the revocation. A duration would pass between two checks on a starved machine.
	staleCheckCount int64
	// ignoresScopes reports every required scope as granted.
	ignoresScopes bool

	mutex    sync.Mutex
	accounts map[string]mockAccount
	tokens   map[string]mockToken
	// revocations has the value of startedCount at each revocation.
	revocations  map[string]int64
	startedCount atomic.Int64
	writeCounts  map[string]int
}

// preloadMock returns a mock that holds a dataset, and the dataset's model.
func preloadMock(t *testing.T, kind DatasetKind, accountCount, tokenCount int) (*mockRegistry, *Model) {
	mock := &mockRegistry{
		accounts:    map[string]mockAccount{},
		tokens:      map[string]mockToken{},
		revocations: map[string]int64{},
		writeCounts: map[string]int{},
	}
	dataset := Dataset{
		Kind: kind, Prefix: "bench/test/", Seed: 1, AccountCount: accountCount, TokenCount: tokenCount,
		Expiry: token.ExpiryAt(time.Now().Add(DatasetLifetime)),
	}
	model, err := Preload(t.Context(), dataset, PreloadOptions{Writers: []BatchWriteFunc{
		func(_ context.Context, operations []client.Operation) error {
			for _, operation := range operations {
				mock.applyWrite(operation)
			}
			return nil
		},
	}})
	require.NoError(t, err)
	clear(mock.writeCounts)
	return mock, model
}

func (m *mockRegistry) applyWrite(operation client.Operation) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	kind := fmt.Sprintf("%T", operation)
	switch operation := operation.(type) {
	case client.CreateAccount:
		m.accounts[operation.Name] = mockAccount{scopes: operation.Scopes}
	case client.UpdateAccount:
		account := m.accounts[operation.Name]
		if operation.Scopes != nil {
			account.scopes = *operation.Scopes
		}
		if operation.Disabled != nil {
			account.disabled = *operation.Disabled
		}
		if operation.Document != nil {
			kind += ".Document"
		}
		m.accounts[operation.Name] = account
	case client.IssueToken:
		if m.accounts[operation.Account].disabled {
			kind = rejectedIssueKind
		}
		m.tokens[operation.TokenID] = mockToken{account: operation.Account, scopes: operation.Scopes, audiences: operation.Audiences}
	case client.RevokeToken:
		m.revocations[operation.TokenID] = m.startedCount.Load()
	}
	m.writeCounts[kind]++
}

// write takes effect at a random instant between its call and its return.
func (m *mockRegistry) write(_ context.Context, operation client.Operation) (err error) {
	isApplied := true
	if m.filterWrite != nil {
		isApplied, err = m.filterWrite(operation)
	}
	time.Sleep(rand.N(2 * time.Millisecond))
	if isApplied {
		m.applyWrite(operation)
	}
	time.Sleep(rand.N(2 * time.Millisecond))
	return err
}

func (m *mockRegistry) computeAnswer(secret, scope string) Answer {
	return m.computeAnswerAt(m.startedCount.Add(1), secret, scope)
}

func (m *mockRegistry) computeAnswerAt(checkNumber int64, secret, scope string) Answer {
	id, err := token.Parse(secret)
	if err != nil {
		return Answer{Result: tessalyv1.CheckResult_CHECK_RESULT_INVALID, Reason: client.InvalidMalformed}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	record, exists := m.tokens[id.String()]
	account, accountExists := m.accounts[record.account]
	countAtRevocation, isRevoked := m.revocations[id.String()]
	isRevoked = isRevoked && (account.disabled || m.staleCheckCount == 0 || checkNumber > countAtRevocation+m.staleCheckCount)
	result, reason := validity.Decide(&validity.TokenFacts{
		Expiry: id.Expiry(), Exists: exists, Revoked: isRevoked, CreatedSequence: 2,
		Account: validity.AccountFacts{Exists: accountExists, Disabled: account.disabled, CreatedSequence: 1},
	}, time.Now().UnixNano())
	answer := Answer{Result: result, Reason: reason}
	if result == tessalyv1.CheckResult_CHECK_RESULT_VALID {
		answer.Account, answer.Scopes = record.account, validity.ComputeEffectiveScopes(account.scopes, record.scopes)
		answer.Audiences = record.audiences
		if answer.IsRequirementMet = scope != ""; scope != "" && !m.ignoresScopes && !slices.Contains(answer.Scopes, scope) {
			answer = Answer{Result: tessalyv1.CheckResult_CHECK_RESULT_INVALID, Reason: tessalyv1.InvalidReason_INVALID_REASON_INSUFFICIENT_SCOPE}
		}
	}
	if m.corruptAnswer != nil {
		m.corruptAnswer(&answer)
	}
	return answer
}

// StartCheck answers at a random instant between its call and the completion.
func (m *mockRegistry) StartCheck(check *Check) {
	checkNumber := m.startedCount.Add(1)
	time.AfterFunc(rand.N(2*time.Millisecond), func() {
		answer := m.computeAnswerAt(checkNumber, check.Token, check.Scope)
		time.Sleep(rand.N(2 * time.Millisecond))
		check.Complete(answer)
	})
}

func (m *mockRegistry) getCaller() Caller { return Caller{Checker: m, Write: m.write} }

// runLoadUntil runs a load until its measurements satisfy isDone.
func runLoadUntil(t *testing.T, model *Model, workload Workload, caller Caller, isDone func(sum *Interval) bool) *Result {
	return runCallersUntil(t, model, workload, []Caller{caller, caller}, isDone)
}

func runCallersUntil(t *testing.T, model *Model, workload Workload, callers []Caller, isDone func(sum *Interval) bool) *Result {
	load, err := Start(model, workload, callers, time.Time{})
	require.NoError(t, err)
	defer load.Stop()
	require.Eventually(t, func() bool { return isDone(load.CollectResult().Series().Sum()) }, testTimeout, 20*time.Millisecond)
	return load.Stop()
}

func hasCounts(checkCount, writeCount int64) func(*Interval) bool {
	return func(sum *Interval) bool {
		return sum.CheckLatency.Count() >= checkCount && sum.WriteLatency.Count() >= writeCount
	}
}
