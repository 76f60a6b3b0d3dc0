package tests

import (
	"fmt"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

func TestIssuerKeysOutlastAGatewayRestart(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	issuer := startLoopbackIssuer(t)
	c.createAccountWithToken(ledgerAccount, "read")
	c.createFederationRule("ledger", issuer)
	grant := encodeAssertionGrant(issuer.signAssertion(nil))
	c.openWorkloadCaller("c1").obtainToken(grant)
	issuer.Close()
	require.NoError(t, c.StopNodes("c1"))
	c.startNodes("c1")
	require.NoError(t, c.WaitUntilReady(c.ctx))
	result, err := c.openWorkloadCaller("c1").trySend(http.MethodPost, "/oauth2/token", grant, "Content-Type", formContentType)
	require.NoError(t, err)
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, http.StatusOK, result.statusCode, result.body) })
}

func TestConcurrentFederationRulesShareNoName(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 2})
	issuer := startLoopbackIssuer(t)
	var creations sync.WaitGroup
	for index, account := range c.createAccountOnEveryShard() {
		creations.Go(func() {
			_, _ = c.operator.CreateFederationRule(c.ctx, client.FederationRule{
				Name: "shared", Account: account, Issuer: issuer.URL, Audience: "tessaly", Subject: fmt.Sprint(index),
			})
		})
	}
	creations.Wait()
	var listing struct{ Rules []struct{ Name string } }
	c.newRunner().decodeJSON(&listing, exitSuccess, "federation", "list")
	knownbug.AllowFailure(t, func(t assert.TestingT) { assert.LessOrEqual(t, len(listing.Rules), 1) })
}
