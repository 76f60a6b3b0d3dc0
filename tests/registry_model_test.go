package tests

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/base/clock"
)

// registryModel is the expected content of a registry that receives one write at a time. It is written from
// docs/semantics.md and shares no code with the registry. Fixtures store it as JSON, so its field names are a format.
type registryModel struct {
	// Changes lists every version of every record in commit order.
	Changes []recordChange
	// Issued has every token that was ever issued, by ID.
	Issued map[string]issuedToken
	// CreatedUIDs has every UID that each name has had.
	CreatedUIDs map[string][]uint64
	// RevokedIDs has the tokens that a revocation names, and CoveredIDs those that a revocation of a name or prefix covers.
	RevokedIDs, CoveredIDs map[string]bool
	RevokedUIDs            map[uint64]bool
	// LostIDs has the tokens whose issuance a recovery has lost. No restore recreates them.
	LostIDs map[string]bool
	// RevokedPrefixes has each prefix that was ever revoked, and each such name with a space appended. They cover later imports too.
	RevokedPrefixes []string
	// MergeTimes has the time of the recovery that took back an imported token's revocation, which gives its secret a tombstone.
	MergeTimes map[string]time.Time
}

// importToken is a write that imports the token that its IssueToken describes. A TTL of zero means no expiry.
type importToken struct {
	client.IssueToken
	secret string
}

// coverImports records that the revoked prefixes cover the imported tokens, whichever came first.
func (m *registryModel) coverImports() {
	for id, issued := range m.Issued {
		if issued.IsImported && slices.ContainsFunc(m.RevokedPrefixes, func(prefix string) bool { return strings.HasPrefix(issued.Account+" ", prefix) }) {
			m.CoveredIDs[id] = true
		}
	}
}

// recordChange sets the record under Key, which is an account name or a token ID. A nil Record deletes it.
type recordChange struct {
	Time   time.Time
	Key    string
	Record *modelRecord
}

// modelRecord is one version of an account or a token.
type modelRecord struct {
	IsToken              bool
	Account              string
	UID                  uint64
	Scopes, Audiences    []string
	Disabled             bool
	Document             string
	CreateTime           time.Time
	RevocationsPerMinute uint32
	// Revision is zero after a restore, which chooses it.
	Revision uint64
}

type issuedToken struct {
	Secret, Account string
	ExpireTime      time.Time
	IsImported      bool
}

// recordSet has the records of one instant by key.
type recordSet map[string]modelRecord

func newRegistryModel() *registryModel {
	return &registryModel{
		Issued: map[string]issuedToken{}, CreatedUIDs: map[string][]uint64{},
		RevokedIDs: map[string]bool{}, CoveredIDs: map[string]bool{}, RevokedUIDs: map[uint64]bool{}, LostIDs: map[string]bool{},
		MergeTimes: map[string]time.Time{},
	}
}

// digestDocument returns a short text that differs if any byte of document does.
func digestDocument(document []byte) string {
	return fmt.Sprintf("%d:%x", len(document), sha256.Sum256(document))
}

func sortStrings(values []string) []string { return slices.Sorted(slices.Values(values)) }

// getStateAt returns the records that were committed at or before instant.
func (m *registryModel) getStateAt(instant time.Time) recordSet {
	state := recordSet{}
	for _, change := range m.Changes {
		switch {
		case change.Time.After(instant):
		case change.Record == nil:
			delete(state, change.Key)
		default:
			state[change.Key] = *change.Record
		}
	}
	return state
}

func (m *registryModel) getState() recordSet { return m.getStateAt(time.Unix(1<<40, 0)) }

// applyWrite records a committed operation. An IssueToken or RotateToken must name its new ID, and issued describes that token.
func (m *registryModel) applyWrite(operation client.Operation, result client.WriteResult, issued issuedToken) {
	state := m.getState()
	put := func(key string, record modelRecord) {
		record.Revision = result.Revision
		m.Changes = append(m.Changes, recordChange{result.CommitTime, key, &record})
	}
	switch operation := operation.(type) {
	case client.CreateAccount:
		m.CreatedUIDs[operation.Name] = append(m.CreatedUIDs[operation.Name], result.AccountUID)
		put(operation.Name, modelRecord{
			Account: operation.Name, UID: result.AccountUID, Scopes: sortStrings(operation.Scopes), Disabled: operation.Disabled,
			Document: digestDocument(operation.Document), CreateTime: result.CommitTime.UTC(),
		})
	case client.UpdateAccount:
		put(operation.Name, updateModelAccount(state[operation.Name], operation))
	case client.IssueToken:
		m.Issued[operation.TokenID] = issued
		put(operation.TokenID, modelRecord{
			IsToken: true, Account: operation.Account, UID: state[operation.Account].UID, Scopes: sortStrings(operation.Scopes),
			Audiences: sortStrings(operation.Audiences), Document: digestDocument(operation.Document),
			CreateTime: result.CommitTime.UTC(), RevocationsPerMinute: operation.RevocationsPerMinute,
		})
	case client.RotateToken:
		record := state[operation.TokenID]
		m.Issued[operation.NewTokenID], m.RevokedIDs[operation.TokenID], record.CreateTime = issued, true, result.CommitTime.UTC()
		put(operation.NewTokenID, record)
	case client.UpdateToken:
		record := state[operation.TokenID]
		record.Document = digestDocument(operation.Document)
		put(operation.TokenID, record)
	case client.DeleteAccount:
		m.Changes = append(m.Changes, recordChange{Time: result.CommitTime, Key: operation.Name})
	case client.DeleteToken:
		m.Changes = append(m.Changes, recordChange{Time: result.CommitTime, Key: operation.TokenID})
	default:
		m.applyRevocation(operation)
	}
}

func updateModelAccount(record modelRecord, update client.UpdateAccount) modelRecord {
	if update.Scopes != nil {
		record.Scopes = sortStrings(*update.Scopes)
	}
	if update.Document != nil {
		record.Document = digestDocument(*update.Document)
	}
	if update.Disabled != nil {
		record.Disabled = *update.Disabled
	}
	return record
}

func (m *registryModel) applyRevocation(operation client.Operation) {
	cover := func(isCovered func(account string) bool) {
		for id, issued := range m.Issued {
			if isCovered(issued.Account) {
				m.CoveredIDs[id] = true
			}
		}
	}
	switch operation := operation.(type) {
	case client.RevokeToken:
		m.RevokedIDs[operation.TokenID] = true
	case client.RevokeAccount:
		for _, uid := range m.CreatedUIDs[operation.Name] {
			m.RevokedUIDs[uid] = true
		}
		cover(func(account string) bool { return account == operation.Name })
		m.RevokedPrefixes = append(m.RevokedPrefixes, operation.Name+" ")
	case client.RevokeAccountTokens:
		cover(func(account string) bool { return account == operation.Account })
		m.RevokedPrefixes = append(m.RevokedPrefixes, operation.Account+" ")
	case client.RevokePrefix:
		cover(func(account string) bool { return strings.HasPrefix(account, operation.Prefix) })
		m.RevokedPrefixes = append(m.RevokedPrefixes, operation.Prefix)
	default:
		panic(fmt.Sprintf("operation=%T has no model", operation))
	}
}

// listRestoreChanges returns what a restore of prefix to target changes, without a time.
func (m *registryModel) listRestoreChanges(prefix string, target time.Time) (changes []recordChange) {
	current, restored := m.getState(), m.getStateAt(target)
	for key, record := range current {
		if _, exists := restored[key]; !exists && strings.HasPrefix(record.Account, prefix) {
			changes = append(changes, recordChange{Key: key})
		}
	}
	for key, record := range restored {
		existing, exists := current[key]
		record.Revision, existing.Revision = 0, 0
		if strings.HasPrefix(record.Account, prefix) && !m.LostIDs[key] && (!exists || fmt.Sprint(existing) != fmt.Sprint(record)) {
			changes = append(changes, recordChange{Key: key, Record: &record})
		}
	}
	return changes
}

// applyRestore records a finished restore that no write overlapped. Revocations are not part of a state, so they all stay.
func (m *registryModel) applyRestore(prefix string, target, closeTime time.Time) {
	changes, state := m.listRestoreChanges(prefix, target), m.getState()
	// The sweep may have removed the tokens of a deleted account, which then return with a new revision.
	for id, token := range state {
		if token.Revision = 0; token.IsToken && !state.hasAccount(token) {
			m.Changes = append(m.Changes, recordChange{closeTime, id, &token})
		}
	}
	for _, change := range changes {
		change.Time = closeTime
		m.Changes = append(m.Changes, change)
	}
}

// hasAccount reports whether the account that a token was issued on exists.
func (s recordSet) hasAccount(token modelRecord) bool {
	account, exists := s[token.Account]
	return exists && account.UID == token.UID
}

// predictCheck follows the table "Validity". A token must not be close to its expiry at now.
func (m *registryModel) predictCheck(state recordSet, id string, now time.Time) client.CheckResult {
	token, exists := state[id]
	account := state[token.Account]
	switch {
	case !m.MergeTimes[id].IsZero() && m.Issued[id].ExpireTime.After(m.MergeTimes[id]):
		return client.CheckResult{Reason: tessalyv1.InvalidReason_INVALID_REASON_REVOKED}
	case m.Issued[id].IsImported && m.LostIDs[id]:
		return client.CheckResult{Reason: tessalyv1.InvalidReason_INVALID_REASON_MALFORMED}
	case !m.Issued[id].ExpireTime.After(now):
		return client.CheckResult{Reason: tessalyv1.InvalidReason_INVALID_REASON_EXPIRED}
	case m.RevokedIDs[id], exists && m.CoveredIDs[id]:
		return client.CheckResult{Reason: tessalyv1.InvalidReason_INVALID_REASON_REVOKED}
	case !exists:
		return client.CheckResult{Reason: tessalyv1.InvalidReason_INVALID_REASON_UNKNOWN}
	case !state.hasAccount(token):
		return client.CheckResult{Reason: tessalyv1.InvalidReason_INVALID_REASON_ACCOUNT_DELETED}
	case account.Disabled:
		return client.CheckResult{Reason: tessalyv1.InvalidReason_INVALID_REASON_ACCOUNT_DISABLED}
	}
	scopes := slices.DeleteFunc(slices.Clone(account.Scopes), func(scope string) bool {
		if len(token.Scopes) == 0 {
			return strings.HasPrefix(scope, "tessaly:")
		}
		return !slices.Contains(token.Scopes, scope)
	})
	return client.CheckResult{
		Valid: true, Account: token.Account, AccountUID: token.UID, Scopes: sortStrings(scopes),
		TokenID: id, Audiences: token.Audiences, ExpireTime: m.Issued[id].ExpireTime.UTC(),
	}
}

// modelCluster is a cluster with a vault whose whole content is modelled.
type modelCluster struct {
	*restoreCluster
	model *registryModel
	// clockOffset is the live nodes' offset from the test's clock.
	clockOffset time.Duration
}

func (c *modelCluster) getLiveTime() time.Time { return time.Now().Add(c.clockOffset) }

// writeModelled commits operation and records it. IssueToken and RotateToken need a TTL, and return the new ID.
func (c *modelCluster) writeModelled(operation client.Operation) (result client.WriteResult) {
	c.t.Helper()
	var issued issuedToken
	generate := func(account string, ttl time.Duration) (id string) {
		issued = issuedToken{Account: account, ExpireTime: c.getLiveTime().Add(ttl + time.Second).Truncate(time.Second)}
		issued.Secret, id = client.GenerateToken(account, issued.ExpireTime)
		return id
	}
	switch issuing := operation.(type) {
	case importToken:
		return c.importModelled(issuing)
	case client.RevokeToken:
		if issued := c.model.Issued[issuing.TokenID]; issued.IsImported && len(c.model.Changes)%2 == 0 {
			c.model.applyRevocation(operation)
			return c.commitWrite(client.RevokeImportedToken{SHA256: client.ComputeSHA256(issued.Secret)})
		}
	case client.IssueToken:
		issuing.TokenID, issuing.TTL = generate(issuing.Account, issuing.TTL), 0
		operation = issuing
	case client.RotateToken:
		issuing.NewTokenID, issuing.TTL = generate(c.model.Issued[issuing.TokenID].Account, issuing.TTL), 0
		operation = issuing
	}
	result = c.commitWrite(operation)
	c.model.applyWrite(operation, result, issued)
	return result
}

func (c *modelCluster) importModelled(operation importToken) client.WriteResult {
	c.t.Helper()
	issued := issuedToken{Secret: operation.secret, Account: operation.Account, IsImported: true, ExpireTime: time.Unix(1<<32-2, 0)}
	record := client.ImportedToken{
		Account: operation.Account, SHA256: client.ComputeSHA256(operation.secret), Scopes: operation.Scopes, Audiences: operation.Audiences, Document: operation.Document,
	}
	if operation.TTL != 0 {
		record.ExpireTime = c.getLiveTime().Add(operation.TTL)
		issued.ExpireTime = record.ExpireTime.Truncate(time.Second)
	}
	startTime := c.getLiveTime()
	result := c.importToken(record)
	require.NoError(c.t, result.Err)
	if result.Outcome != client.ImportImported {
		// An attempt without an answer may have committed. The result is then that of its repetition.
		stored, err := c.operator.GetToken(c.ctx, result.TokenID)
		require.NoError(c.t, err)
		require.WithinRange(c.t, stored.CreateTime, startTime.Add(-clock.MaxSkew), c.getLiveTime().Add(clock.MaxSkew))
		if result.CommitTime, result.Revision = stored.CreateTime, stored.Revision; result.Outcome == client.ImportExisting {
			result.Outcome = client.ImportImported
		}
	}
	operation.TokenID = result.TokenID
	c.model.applyWrite(operation.IssueToken, result.WriteResult, issued)
	c.model.coverImports()
	require.Equal(c.t, map[bool]client.ImportOutcome{false: client.ImportImported, true: client.ImportRevoked}[c.model.CoveredIDs[result.TokenID]], result.Outcome)
	return result.WriteResult
}

// restoreModelled runs a restore and records it.
func (c *modelCluster) restoreModelled(prefix string, target time.Time) restoreOutput {
	c.t.Helper()
	job := c.restorePrefix(prefix, target)
	c.model.applyRestore(prefix, target, job.CloseTime)
	return job
}

// requireModelledContent compares every record and every token's check with the model, through each client.
func (c *modelCluster) requireModelledContent(event string, clients ...*client.Client) {
	c.t.Helper()
	state := c.model.getState()
	for _, registryClient := range clients {
		var expectedNames, actualNames []string
		for _, key := range slices.Sorted(maps.Keys(state)) {
			if !state[key].IsToken {
				expectedNames = append(expectedNames, key)
				c.requireModelledAccount(event, registryClient, state, key)
			}
		}
		for account, err := range registryClient.ListAccounts(c.ctx, client.KeyRange{}) {
			require.NoError(c.t, err, event)
			actualNames = append(actualNames, account.Name)
		}
		require.Equal(c.t, expectedNames, actualNames, event)
		for id := range c.model.Issued {
			c.requireModelledToken(event, registryClient, state, id)
		}
	}
}

func (c *modelCluster) requireModelledAccount(event string, registryClient *client.Client, state recordSet, name string) {
	c.t.Helper()
	expected, expectedState := state[name], client.StateActive
	if c.model.RevokedUIDs[expected.UID] {
		expectedState = client.StateRevoked
	} else if expected.Disabled {
		expectedState = client.StateDisabled
	}
	account, err := registryClient.GetAccount(c.ctx, name)
	require.NoError(c.t, err, "%s: account=%s", event, name)
	require.Equal(c.t, expectedState, account.State, "%s: account=%s", event, name)
	c.requireModelledRecord(event, expected, modelRecord{
		Account: account.Name, UID: account.UID, Scopes: sortStrings(account.Scopes), Disabled: expected.Disabled,
		Document: digestDocument(account.Document), CreateTime: account.CreateTime.UTC(), Revision: account.Revision,
	})
	// The sweep may have removed an expired token.
	var expectedIDs, actualIDs []string
	for id, token := range state {
		if token.IsToken && token.Account == name && token.UID == expected.UID && c.model.Issued[id].ExpireTime.After(c.getLiveTime()) {
			expectedIDs = append(expectedIDs, id)
		}
	}
	for token, err := range registryClient.ListTokens(c.ctx, name) {
		require.NoError(c.t, err, "%s: account=%s", event, name)
		if token.State != client.StateExpired {
			actualIDs = append(actualIDs, token.ID)
		}
	}
	require.ElementsMatch(c.t, expectedIDs, actualIDs, "%s: tokens of account=%s", event, name)
}

func (c *modelCluster) requireModelledToken(event string, registryClient *client.Client, state recordSet, id string) {
	c.t.Helper()
	issued := c.model.Issued[id]
	event = fmt.Sprintf("%s: token_id=%s, account=%s", event, id, issued.Account)
	expected, exists := state[id]
	// The sweep may have removed a token whose account was deleted.
	mayBeSwept := exists && !state.hasAccount(expected)
	expectedCheck, actualCheck := c.model.predictCheck(state, id, c.getLiveTime()), c.checkUntilAnswered(registryClient, issued.Secret)
	actualCheck.Scopes, actualCheck.Audiences, actualCheck.ExpireTime = sortStrings(actualCheck.Scopes), sortStrings(actualCheck.Audiences), actualCheck.ExpireTime.UTC()
	// A merge omits the revocation of an expired token only if the sweep has passed it.
	if !c.model.MergeTimes[id].IsZero() && actualCheck.Reason == tessalyv1.InvalidReason_INVALID_REASON_REVOKED {
		expectedCheck.Reason = actualCheck.Reason
	}
	if !mayBeSwept || c.model.RevokedIDs[id] || actualCheck.Reason != tessalyv1.InvalidReason_INVALID_REASON_UNKNOWN {
		require.Equal(c.t, expectedCheck, actualCheck, event)
	}
	// The sweep and restores may skip or remove an expired token at any time.
	token, err := registryClient.GetToken(c.ctx, id)
	if !issued.ExpireTime.After(c.getLiveTime()) || client.ReasonOf(err) == client.ReasonNotFound && (!exists || mayBeSwept) {
		return
	}
	require.NoError(c.t, err, event)
	require.Equal(c.t, issued.ExpireTime.UTC(), token.ExpireTime.UTC(), event)
	c.requireModelledRecord(event, expected, modelRecord{
		IsToken: true, Account: token.Account, UID: token.AccountUID, Scopes: sortStrings(token.Scopes), Audiences: sortStrings(token.Audiences),
		Document: digestDocument(token.Document), CreateTime: token.CreateTime.UTC(), RevocationsPerMinute: token.RevocationsPerMinute, Revision: token.Revision,
	})
}

func (c *modelCluster) requireModelledRecord(event string, expected, actual modelRecord) {
	c.t.Helper()
	if expected.Revision == 0 {
		actual.Revision = 0
	}
	require.Equal(c.t, expected, actual, event)
}

// extendTimeout replaces testTimeout, from now on.
func (c *testCluster) extendTimeout(timeout time.Duration) {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	c.t.Cleanup(cancel)
	c.ctx = ctx
}

// openGatewayClients returns one client for each gateway.
func (c *testCluster) openGatewayClients() (clients []*client.Client) {
	for _, name := range c.listGateways() {
		clients = append(clients, c.openGatewayClient(name))
	}
	return clients
}
