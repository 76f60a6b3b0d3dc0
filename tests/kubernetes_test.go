//go:build integration

package tests

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/loopback/loopbacktest"
)

// kubernetesScope must not become the group of that name.
const kubernetesScope = "system:masters"

// listWebhookFlags returns the shipped flags, for a kubeconfig with the given content.
func (c *testCluster) listWebhookFlags(content string) (flags []string) {
	kubeconfig := writeFile(c.t, c.t.TempDir(), "webhook.kubeconfig", content)
	var kubeadm struct {
		APIServer struct {
			ExtraArgs []struct{ Name, Value string } `yaml:"extraArgs"`
		} `yaml:"apiServer"`
	}
	require.NoError(c.t, yaml.Unmarshal([]byte(readDeployFile(c.t, "kubernetes/kubeadm.yaml", "/etc/tessaly-proxy/webhook.kubeconfig", kubeconfig)), &kubeadm))
	for _, argument := range kubeadm.APIServer.ExtraArgs {
		flags = append(flags, "--"+argument.Name+"="+argument.Value)
	}
	return flags
}

// startAPIServer uses the shipped kubeconfig, pointed at address and requiring kubernetesScope.
func (c *testCluster) startAPIServer(address string) protocolCaller {
	return c.runAPIServer(readDeployFile(c.t, "kubernetes/webhook.kubeconfig",
		append(c.listCredentialReplacements(), "10.0.1.1:7401/v1/tokenreview", address+"/v1/tokenreview/scope="+kubernetesScope)...))
}

// runAPIServer returns a user of a kube-apiserver. It uses c1's certificate and key, for TLS and for
// service accounts.
func (c *testCluster) runAPIServer(kubeconfig string) protocolCaller {
	return c.runAPIServerWithFlags(loopbacktest.ReserveAddress(c.t), append(c.listWebhookFlags(kubeconfig), "--service-account-issuer="+kubernetesAudience))
}

func (c *testCluster) runAPIServerWithFlags(address string, flags []string) protocolCaller {
	etcdURL, peerURL := "http://"+loopbacktest.ReserveAddress(c.t), "http://"+loopbacktest.ReserveAddress(c.t)
	c.startServer("etcd", "--data-dir", c.t.TempDir(), "--listen-client-urls", etcdURL, "--advertise-client-urls", etcdURL,
		"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", "default="+peerURL)
	host, port, err := net.SplitHostPort(address)
	require.NoError(c.t, err)
	keyPair := filepath.Join(filepath.Dir(c.getNode("c1").LogFile), "node")
	c.startServer("kube-apiserver", append(flags,
		"--etcd-servers="+etcdURL, "--bind-address="+host, "--advertise-address="+host, "--secure-port="+port,
		"--endpoint-reconciler-type=none", "--service-cluster-ip-range=192.0.2.0/24", "--authorization-mode=RBAC",
		"--tls-cert-file="+keyPair+".crt", "--tls-private-key-file="+keyPair+".key",
		"--service-account-key-file="+keyPair+".crt", "--service-account-signing-key-file="+keyPair+".key")...)

	authority, err := os.ReadFile(c.Manifest().CAFile)
	require.NoError(c.t, err)
	roots := x509.NewCertPool()
	require.True(c.t, roots.AppendCertsFromPEM(authority))
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}
	return protocolCaller{c: c, baseURL: "https://" + address, httpClient: &http.Client{Transport: transport}}
}

// sendSelfReview asks who the token's holder is, as `kubectl auth whoami` does.
func (p protocolCaller) sendSelfReview(secret string) (httpResult, error) {
	return p.trySend(http.MethodPost, "/apis/authentication.k8s.io/v1/selfsubjectreviews",
		`{"apiVersion": "authentication.k8s.io/v1", "kind": "SelfSubjectReview"}`, "Authorization", "Bearer "+secret, "Content-Type", "application/json")
}

func (p protocolCaller) waitForReviewStatus(secret string, expected int) (result httpResult) {
	p.c.waitUntil(func() (err error) {
		if result, err = p.sendSelfReview(secret); err == nil && result.statusCode != expected {
			return fmt.Errorf("status=%d, expected %d: %s", result.statusCode, expected, result.body)
		}
		return err
	})
	return result
}

func TestKubeAPIServer(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	user := c.startAPIServer(c.getNode("a1").HTTPAddress)
	requireRejected := func(secret string) {
		result, err := user.sendSelfReview(secret)
		require.NoError(t, err)
		require.Equal(t, http.StatusUnauthorized, result.statusCode, result.body)
	}
	issueToken := func(audiences ...string) client.WriteResult {
		return c.commitWrite(client.IssueToken{Account: ledgerAccount, Audiences: audiences})
	}

	issued := c.createAccountWithProtocolToken(ledgerAccount, kubernetesScope)
	var accepted struct {
		Status struct {
			UserInfo struct {
				Username string
				Groups   []string
			}
		}
	}
	require.NoError(t, json.Unmarshal([]byte(user.waitForReviewStatus(issued.Token, http.StatusCreated).body), &accepted))
	require.Equal(t, "tessaly:"+ledgerAccount, accepted.Status.UserInfo.Username)
	require.Equal(t, []string{"tessaly:system:masters", "system:authenticated"}, accepted.Status.UserInfo.Groups)
	requireRejected(issueToken().Token)
	requireRejected(c.createAccountWithProtocolToken("search/indexer", "search:read").Token)
	requireRejected(issueToken("ledger").Token)

	// kube-apiserver accepts a revoked token until its cache of 10 s ends.
	c.commitWrite(client.RevokeToken{TokenID: issued.TokenID})
	user.waitForReviewStatus(issued.Token, http.StatusUnauthorized)

	kept, revoked := issueToken(kubernetesAudience), issueToken(kubernetesAudience)
	c.isolateAfterRevoking(revoked)
	// kube-apiserver repeats the refused review for 30 s.
	requireRejected(revoked.Token)
	require.NoError(t, c.Heal())
	user.waitForReviewStatus(kept.Token, http.StatusCreated)
}
