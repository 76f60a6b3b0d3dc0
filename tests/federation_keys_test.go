package tests

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestIssuerKeysOutlastAGatewayRestart(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	issuer := startLoopbackIssuer(t)
	c.createAccountWithToken(ledgerAccount, "read")
	c.createFederationRule("ledger", issuer)
	grant := encodeAssertionGrant(issuer.signAssertion(map[string]any{"exp": time.Now().Add(day).Unix()}))
	c.openWorkloadCaller("c1").obtainToken(grant)
	c.waitUntil(func() error {
		paths, _ := filepath.Glob(filepath.Join(c.getNode("c1").DataDirectory, "issuer-keys", "*.json"))
		return checkCount("key_file_count", len(paths), 1)
	})
	issuer.Close()
	require.NoError(t, c.StopNodes("c1"))
	c.startNodes("c1")
	require.NoError(t, c.WaitUntilReady(c.ctx))
	caller := c.openWorkloadCaller("c1")
	caller.obtainToken(grant)

	c.stepClocks(2 * time.Hour)
	c.waitUntil(func() error {
		result, err := caller.trySend(http.MethodPost, "/oauth2/token", grant, "Content-Type", formContentType)
		if err == nil && !strings.Contains(result.body, "cannot fetch the issuer's keys") {
			return fmt.Errorf("status=%d body=%s for keys of age 2h, expected a refusal", result.statusCode, result.body)
		}
		return err
	})
}

func TestRecreatedRuleAcceptsNoWithdrawnKey(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	issuer, caller := startLoopbackIssuer(t), c.openWorkloadCaller("c1")
	c.createAccountWithToken(ledgerAccount, "read")
	c.createFederationRule("ledger", issuer)
	stolen := encodeAssertionGrant(issuer.signAssertion(nil))
	caller.obtainToken(stolen)

	c.newRunner().runText(0, "federation", "revoke", "ledger")
	issuer.replaceKey("second")
	c.createFederationRule("ledger", issuer)
	caller.requireTokenError("invalid_grant", stolen)
	caller.obtainToken(encodeAssertionGrant(issuer.signAssertion(nil)))
}
