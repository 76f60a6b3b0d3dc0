package loadgen

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tessaly/registry/client"
)

const (
	// maxInFlightReads is the number of records that Verify compares at once.
	maxInFlightReads = 256
	// watchInterval separates the checks of WatchRevokedTokens.
	watchInterval = time.Millisecond
)

// Mismatches describes the differences between an Incident's expected state and the cluster's.
type Mismatches struct {
	MismatchCount int64 `json:"mismatch_count"`
	// MismatchExamples names tokens by ID only.
	MismatchExamples []string `json:"mismatch_examples,omitempty"`
}

func (i *Incident) addMismatch(format string, args ...any) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.mismatches.MismatchCount++
	i.mismatches.MismatchExamples = AppendExamples(i.mismatches.MismatchExamples, fmt.Sprintf(format, args...))
}

// WatchRevokedTokens checks the tokens that were revoked after the target time, one after another, until ctx
// ends. A valid answer is a mismatch. It returns the number of answers.
func (i *Incident) WatchRevokedTokens(ctx context.Context) (answerCount int) {
	for turn := 0; SleepUntil(ctx, time.Now().Add(watchInterval)) == nil; turn++ {
		record := i.tokens[turn%i.countRevokedTokens()*revocationPeriod]
		result, err := i.registry.Check(ctx, record.secret)
		if err != nil {
			continue
		}
		if answerCount++; result.Valid {
			i.addMismatch("token_id=%s: valid during the restore, expected invalid because it was revoked", record.tokenID)
		}
	}
	return answerCount
}

// Verify reads every account, token and document, checks every token, and lists the range. The expected state is
// that at the target time, with the later revocations. The result includes the findings of WatchRevokedTokens.
// An error means that a read got no answer.
func (i *Incident) Verify(ctx context.Context) (Mismatches, error) {
	err := runInParallel(ctx, len(i.tokens), maxInFlightReads, func(ctx context.Context, index int) error {
		verifiers := []func(context.Context, int) error{i.verifyToken, i.verifyChecks}
		if index < len(i.accountUIDs) {
			verifiers = append(verifiers, i.verifyAccount)
		}
		for _, verify := range verifiers {
			if err := verify(ctx, index); err != nil {
				return fmt.Errorf("verify account=%s: %w", i.records.buildAccountName(i.options.buildToken(index).account), err)
			}
		}
		return nil
	})
	if err == nil {
		err = i.verifyListing(ctx)
	}
	return i.Mismatches(), err
}

// Mismatches returns what WatchRevokedTokens and Verify have found so far.
func (i *Incident) Mismatches() Mismatches {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.mismatches
}

func (i *Incident) verifyAccount(ctx context.Context, index int) error {
	name, expectedUID, expectedScopes := i.records.buildAccountName(index), i.accountUIDs[index], i.records.buildAccountScopes(index, 0)
	account, err := i.registry.GetAccount(ctx, name)
	switch {
	case client.ReasonOf(err) == client.ReasonNotFound:
		i.addMismatch("account=%s: not found", name)
	case err != nil:
		return err
	case account.UID != expectedUID || account.State != client.StateActive || !slices.Equal(account.Scopes, expectedScopes):
		i.addMismatch("account=%s: uid=%d state=%s scopes=%v, expected %d, active and %v", name, account.UID, account.State, account.Scopes, expectedUID, expectedScopes)
	case !bytes.Equal(account.Document, i.options.buildDocument(index, accountDocument, i.options.DocumentBytes)):
		i.addMismatch("account=%s: the document of size=%d differs from that at the target time", name, len(account.Document))
	}
	return nil
}

func (i *Incident) verifyToken(ctx context.Context, index int) error {
	tokenID, expected, expectedState := i.tokens[index].tokenID, i.options.buildToken(index), client.StateActive
	if index%revocationPeriod == 0 {
		expectedState = client.StateRevoked
	}
	record, err := i.registry.GetToken(ctx, tokenID)
	switch {
	case client.ReasonOf(err) == client.ReasonNotFound:
		i.addMismatch("token_id=%s: not found", tokenID)
	case err != nil:
		return err
	case record.AccountUID != i.accountUIDs[expected.account] || record.State != expectedState:
		i.addMismatch("token_id=%s: account_uid=%d state=%s, expected %d and %s", tokenID, record.AccountUID, record.State, i.accountUIDs[expected.account], expectedState)
	case !slices.Equal(record.Scopes, expected.scopes) || !slices.Equal(record.Audiences, expected.audiences):
		i.addMismatch("token_id=%s: scopes=%v audiences=%v, expected %v and %v", tokenID, record.Scopes, record.Audiences, expected.scopes, expected.audiences)
	case !bytes.Equal(record.Document, i.options.buildDocument(index, tokenDocument, i.options.DocumentBytes)):
		i.addMismatch("token_id=%s: the document of size=%d differs from that at the target time", tokenID, len(record.Document))
	}
	return nil
}

// verifyChecks compares the gateways' index, which record reads do not use.
func (i *Incident) verifyChecks(ctx context.Context, index int) error {
	tokenID, expected := i.tokens[index].tokenID, i.options.buildToken(index)
	result, err := i.registry.Check(ctx, i.tokens[index].secret)
	if err != nil {
		return err
	}
	if index%revocationPeriod != 0 {
		if !result.Valid || result.AccountUID != i.accountUIDs[expected.account] ||
			!slices.Equal(result.Scopes, expected.grantedScopes) || !slices.Equal(result.Audiences, expected.audiences) {
			i.addMismatch("token_id=%s: valid=%t reason=%s scopes=%v audiences=%v, expected valid with %v and %v",
				tokenID, result.Valid, result.Reason, result.Scopes, result.Audiences, expected.grantedScopes, expected.audiences)
		}
		return nil
	}
	if result.Reason != client.InvalidRevoked {
		i.addMismatch("token_id=%s: valid=%t reason=%s, expected revoked", tokenID, result.Valid, result.Reason)
	}
	if result, err = i.registry.Check(ctx, i.lateTokens[index/revocationPeriod]); result.Valid {
		i.addMismatch("account=%s: the token issued after the target time is valid, expected it to be removed", i.records.buildAccountName(expected.account))
	}
	return err
}

func (i *Incident) verifyListing(ctx context.Context) error {
	accountCount := 0
	for _, err := range i.registry.ListAccounts(ctx, client.KeyRange{Prefix: i.options.Prefix}) {
		if err != nil {
			return fmt.Errorf("list accounts: %w", err)
		}
		accountCount++
	}
	if accountCount != len(i.accountUIDs) {
		i.addMismatch("prefix=%s: account_count=%d, expected %d", i.options.Prefix, accountCount, len(i.accountUIDs))
	}
	return nil
}
