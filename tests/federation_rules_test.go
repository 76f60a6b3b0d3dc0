package tests

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// unusedIssuer is never contacted, because its rules have fixed keys.
const unusedIssuer = "https://issuer.invalid"

func buildFixedKeyRule(t *testing.T, name, account string) client.FederationRule {
	issuer := &loopbackIssuer{t: t}
	issuer.replaceKey("fixed")
	return client.FederationRule{
		Name: name, Account: account, Issuer: unusedIssuer, Audience: "tessaly", Subject: workloadSubject, JWKS: issuer.encodeKeySet(),
	}
}

func (c *testCluster) listRuleIDs() (ids []string) {
	for rule, err := range c.operator.ListFederationRules(c.ctx) {
		require.NoError(c.t, err)
		ids = append(ids, rule.ID)
	}
	return ids
}

func TestConcurrentFederationRulesShareNoName(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 2})
	accounts, gateways := c.createAccountOnEveryShard(), c.openGatewayClients()
	var expectedIDs []string
	for round := range 5 {
		var creations sync.WaitGroup
		results, failures := make([]client.WriteResult, 4), make([]error, 4)
		for index := range results {
			rule := buildFixedKeyRule(t, fmt.Sprint("shared-", round), accounts[index%len(accounts)])
			creations.Go(func() {
				results[index], failures[index] = gateways[index%len(gateways)].CreateFederationRule(c.ctx, rule)
			})
		}
		creations.Wait()
		for index, failure := range failures {
			if failure == nil {
				expectedIDs = append(expectedIDs, results[index].TokenID)
			} else {
				require.Equal(t, client.ReasonAlreadyExists, client.ReasonOf(failure), "%v", failure)
			}
		}
		require.Len(t, expectedIDs, round+1)
	}
	require.Equal(t, expectedIDs, c.listRuleIDs())
}

// A call with an earlier call's request ID is what a delayed attempt of that call looks like to a gateway.
func TestDelayedAttemptsOfRuleCallsUndoNothing(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 2})
	accounts, delayed := c.createAccountOnEveryShard(), c.openGatewayClient("c1")
	rule, otherRule := buildFixedKeyRule(t, "ledger", accounts[0]), buildFixedKeyRule(t, "ledger", accounts[1])
	create := func(caller *client.Client, requestID string, rule client.FederationRule) string {
		result, err := caller.CreateFederationRule(c.ctx, rule, client.WithRequestID(requestID))
		return result.TokenID + client.ReasonOf(err).String()
	}
	revoke := func(caller *client.Client, requestID string) tessalyv1.ErrorReason {
		_, err := caller.RevokeFederationRule(c.ctx, "ledger", client.WithRequestID(requestID))
		return client.ReasonOf(err)
	}
	require.Equal(t, client.ReasonNotFound, revoke(c.operator, "absent"))
	created := create(c.operator, "first", rule)
	require.Equal(t, created, create(c.operator, "identical", rule))
	require.Equal(t, client.ReasonAlreadyExists.String(), create(c.operator, "conflicting", otherRule))
	require.Equal(t, client.ReasonNotFound, revoke(delayed, "absent"))
	require.Len(t, c.listRuleIDs(), 1)

	require.Zero(t, revoke(c.operator, "revocation"))
	require.Zero(t, revoke(c.operator, "second-revocation"))
	require.Equal(t, created, create(delayed, "first", rule))
	require.Equal(t, created, create(delayed, "identical", rule))
	require.Equal(t, client.ReasonAlreadyExists.String(), create(delayed, "conflicting", otherRule))
	require.Empty(t, c.listRuleIDs())

	for _, replacement := range []client.FederationRule{rule, otherRule} {
		result, err := c.operator.CreateFederationRule(c.ctx, replacement)
		require.NoError(t, err)
		require.Zero(t, revoke(delayed, "revocation"))
		require.Zero(t, revoke(delayed, "second-revocation"))
		require.Equal(t, []string{result.TokenID}, c.listRuleIDs())
		require.Zero(t, revoke(c.operator, ""))
	}
	require.Equal(t, client.ReasonRequestIDReused, revoke(c.operator, "first"))
}

func TestIssuanceCreatesNoFederationRule(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	_, err := tessalyv1.NewRegistryServiceClient(c.operator.Connection()).IssueToken(c.ctx, &tessalyv1.IssueTokenRequest{
		Account: ledgerAccount, FederationRule: &tessalyv1.FederationRule{Name: "ledger", Issuer: "no URL", Audience: "tessaly", Subject: "ledger"},
	})
	require.Equal(t, client.ReasonInvalidArgument, client.ReasonOf(err), "%v", err)
}

// The successor is on a shard that has missed the revocation's first attempt.
func TestRepeatOfAnInterruptedRuleRevocationSparesTheSuccessor(t *testing.T) {
	c := startCluster(t, devcluster.Options{DisableVault: true, NodesPerZone: 2, ShardCount: 2})
	accounts := c.createAccountOnEveryShard()
	listVoters := func(account string) []string {
		return c.getReplica(c.waitForLeader(account, c.listGateways()...), account).GetVoters()
	}
	voters := listVoters(accounts[0])
	paused, caller := voters[1:], c.openGatewayClient(voters[0])
	availableIndex := slices.IndexFunc(accounts, func(account string) bool {
		others := listVoters(account)
		return !slices.Contains(others, paused[0]) || !slices.Contains(others, paused[1])
	})
	createRule := func(name, account string) string {
		created, err := c.operator.CreateFederationRule(c.ctx, buildFixedKeyRule(t, name, account))
		require.NoError(t, err)
		return created.TokenID
	}
	revokeRule := func(name string, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(c.ctx, timeout)
		defer cancel()
		_, err := caller.RevokeFederationRule(ctx, name, client.WithRequestID("revoke-"+name))
		return err
	}
	revokeDuringOutage := func(name, id string) {
		c.waitUntil(func() error {
			require.Equal(t, client.ReasonUnavailable, client.ReasonOf(revokeRule(name, refusalTimeout*2)))
			rule, err := caller.GetToken(c.ctx, id)
			return errors.Join(err, expectTrue(rule.State == client.StateRevoked, "state=%v", rule.State))
		})
	}
	otherVoters := slices.DeleteFunc(listVoters(accounts[availableIndex]), func(name string) bool { return slices.Contains(voters, name) })
	revokedIDs := map[string]string{"replaced": createRule("replaced", accounts[availableIndex]), "unread": createRule("unread", accounts[availableIndex])}
	createRule("missed", accounts[0])

	require.NoError(t, errors.Join(c.PauseNode(paused[0]), c.PauseNode(paused[1])))
	for name, id := range revokedIDs {
		revokeDuringOutage(name, id)
	}
	require.Equal(t, client.ReasonUnavailable, client.ReasonOf(revokeRule("missed", refusalTimeout*2)))
	require.NoError(t, errors.Join(c.ResumeNode(paused[0]), c.ResumeNode(paused[1]), c.WaitUntilReady(c.ctx, c.listGateways()...)))

	successorID := createRule("replaced", accounts[0])
	require.NoError(t, errors.Join(revokeRule("replaced", time.Minute), revokeRule("missed", time.Minute)))
	require.Equal(t, []string{successorID}, c.listRuleIDs())

	// The only shard that has recorded the first attempt is down during the repeat.
	successorID = createRule("unread", accounts[0])
	require.NoError(t, errors.Join(c.PauseNode(otherVoters[0]), c.PauseNode(otherVoters[1])))
	require.Equal(t, client.ReasonUnavailable, client.ReasonOf(revokeRule("unread", refusalTimeout*2)))
	successor, err := caller.GetToken(c.ctx, successorID)
	require.NoError(t, err)
	require.Equal(t, client.StateActive, successor.State)
}
