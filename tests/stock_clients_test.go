//go:build integration

package tests

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/loopback/loopbacktest"
)

// openIDClientScript discovers the endpoint, prints a token for each way to authenticate, and revokes the second.
const openIDClientScript = `
import * as oauth from 'openid-client';
const { ISSUER, ACCOUNT, SECRET } = process.env;
const tokens = [];
let configuration;
for (const authenticate of [oauth.ClientSecretBasic, oauth.ClientSecretPost]) {
  configuration = await oauth.discovery(new URL(ISSUER), ACCOUNT, undefined, authenticate(SECRET), { algorithm: 'oauth2' });
  tokens.push((await oauth.clientCredentialsGrant(configuration, { scope: 'ledger:read' })).access_token);
}
await oauth.tokenRevocation(configuration, tokens[1]);
console.log(JSON.stringify(tokens));
`

// startProtectedService returns a user of the shipped Node service, which requires the scope ledger:read.
func (c *testCluster) startProtectedService() protocolCaller {
	address := loopbacktest.ReserveAddress(c.t)
	c.startAgent(address, "tessaly:check")
	return c.startExampleService("node", "node/service.mjs", address)
}

func TestOpenIDClientObtainsAndRevokesTokens(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	c.createAccountWithToken(ledgerAccount, "ledger:read")
	secret := c.commitWrite(client.IssueToken{Account: ledgerAccount, ClientSecret: true, Audiences: []string{"ledger"}})
	var tokens []string
	c.waitUntil(func() error {
		command := exec.CommandContext(c.ctx, "node", "--input-type=module", "--eval", openIDClientScript)
		command.Dir, command.Env = "../tools/typescript", append(os.Environ(), "NODE_EXTRA_CA_CERTS="+c.Manifest().CAFile,
			"ISSUER=https://"+c.getNode("a1").HTTPAddress, "ACCOUNT="+ledgerAccount, "SECRET="+secret.Token)
		output, err := command.CombinedOutput()
		if err != nil {
			require.Contains(t, string(output), "503")
			return err
		}
		return json.Unmarshal(output, &tokens)
	})
	service := c.startProtectedService()
	c.waitUntil(service.buildSend("/", tokens[0], http.StatusOK))
	c.requireInvalid(tokens[1], client.InvalidRevoked)
}

func TestKubernetesServiceAccountObtainsAToken(t *testing.T) {
	const adminToken = "test-administrator"
	c := startCluster(t, devcluster.Options{})
	address := loopbacktest.ReserveAddress(t)
	apiServer := c.runAPIServerWithFlags(address, []string{
		"--service-account-issuer=https://" + address, "--token-auth-file=" + writeTemporaryFile(t, adminToken+",admin,1,system:masters\n"),
	})
	createObject := func(path, body string) (result httpResult) {
		c.waitUntil(func() (err error) {
			result, err = apiServer.trySend(http.MethodPost, path, body, "Authorization", "Bearer "+adminToken, "Content-Type", "application/json")
			if err == nil && result.statusCode != http.StatusCreated {
				return fmt.Errorf("path=%s status=%d: %s", path, result.statusCode, result.body)
			}
			return err
		})
		return result
	}
	requestAssertion := func(name, audience string) string {
		var request struct{ Status struct{ Token string } }
		result := createObject("/api/v1/namespaces/default/serviceaccounts/"+name+"/token", `{"spec": {"audiences": ["`+audience+`"]}}`)
		require.NoError(t, json.Unmarshal([]byte(result.body), &request))
		return request.Status.Token
	}
	createObject("/apis/rbac.authorization.k8s.io/v1/clusterrolebindings", `{"metadata": {"name": "discovery"},
		"roleRef": {"apiGroup": "rbac.authorization.k8s.io", "kind": "ClusterRole", "name": "system:service-account-issuer-discovery"},
		"subjects": [{"apiGroup": "rbac.authorization.k8s.io", "kind": "Group", "name": "system:unauthenticated"}]}`)
	for _, name := range []string{"ledger", "other"} {
		createObject("/api/v1/namespaces/default/serviceaccounts", `{"metadata": {"name": "`+name+`"}}`)
	}
	c.createAccountWithToken(ledgerAccount, "ledger:read")
	c.newRunner().runText(exitSuccess, "federation", "create", "ledger", "--issuer", "https://"+address, "--ca-file", c.Manifest().CAFile,
		"--audience", "tessaly", "--subject", workloadSubject, "--claim", "/kubernetes.io/namespace=default", "--account", ledgerAccount)

	caller := c.openWorkloadCaller("b1")
	issued := caller.obtainToken(encodeAssertionGrant(requestAssertion("ledger", "tessaly")) + "&audience=ledger")
	c.waitUntil(c.startProtectedService().buildSend("/", issued.AccessToken, http.StatusOK))
	caller.requireTokenError("invalid_grant", encodeAssertionGrant(requestAssertion("other", "tessaly")))
	caller.requireTokenError("invalid_grant", encodeAssertionGrant(requestAssertion("ledger", "other")))
}
