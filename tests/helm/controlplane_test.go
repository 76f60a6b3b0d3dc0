//go:build integration && linux

package helm

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/pki"
)

const (
	// hostIP is the test's address on the bridge that connects the pods.
	hostIP = "192.0.2.1"
	apiURL = "https://127.0.0.1:6443"
)

var errNotFound = errors.New("not found")

type object = map[string]any

type objectMetadata struct {
	Name, Namespace, UID, DeletionTimestamp string
	Labels                                  map[string]string
}

type apiClient struct {
	httpClient *http.Client
	token      string
}

// callAPI sends body as JSON, and decodes the response into result unless that is nil.
func (c *testCluster) callAPI(method, path string, body object, result any) error {
	encoded, err := json.Marshal(body)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(c.ctx, method, apiURL+path, bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.api.token)
	if method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/strategic-merge-patch+json")
	}
	response, err := c.api.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	switch {
	case response.StatusCode == http.StatusNotFound:
		return fmt.Errorf("%s: %w", path, errNotFound)
	case response.StatusCode >= http.StatusBadRequest:
		return fmt.Errorf("%s %s: status=%d: %s", method, path, response.StatusCode, content)
	case err != nil || result == nil:
		return err
	}
	return json.Unmarshal(content, result)
}

func ignoreNotFound(err error) error {
	if errors.Is(err, errNotFound) {
		return nil
	}
	return err
}

func (c *testCluster) startServer(name string, args ...string) {
	log, err := os.Create(c.locateFile(name + ".log"))
	require.NoError(c.t, err)
	defer log.Close()
	command := exec.CommandContext(c.ctx, name, args...)
	command.Dir, command.Stdout, command.Stderr = c.directory, log, log
	require.NoError(c.t, command.Start())
	c.tasks.Go(func() { c.reportFailure(errors.Join(fmt.Errorf("%s exited", name), command.Wait())) })
}

// startCluster must run inside rerunInNamespaces.
func startCluster(t *testing.T, image containerImage) *testCluster {
	require.Equal(t, 1, os.Getpid(), "expected the namespaces of rerunInNamespaces")
	c := &testCluster{t: t, directory: t.TempDir(), api: apiClient{token: rand.Text()}}
	c.ctx, c.cancel = context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(func() {
		if c.tasks.Wait(); t.Failed() {
			c.printLogs()
		}
	})
	repository, err := filepath.Abs(repositoryDirectory)
	require.NoError(t, err)
	t.Setenv("HOME", c.directory)
	t.Setenv("KUBECONFIG", c.locateFile("kubeconfig"))
	t.Setenv("PATH", c.locateFile("image", "bin")+":"+os.Getenv("PATH"))
	t.Setenv("TESTDATA", filepath.Join(repository, "tests", "helm", "testdata"))
	require.NoError(t, os.Symlink(filepath.Join(repository, "deploy"), c.locateFile("deploy")))
	c.writeFile("token", c.api.token)
	c.runScript(`bash "$TESTDATA/prepare-host.sh" ` + quoteWords(hostIP, apiURL, image.layerFile))
	roots, err := pki.LoadCertificatePool(c.locateFile("api.crt"))
	require.NoError(t, err)
	c.api.httpClient = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, MaxIdleConnsPerHost: 32}}

	c.startServer("etcd", "--data-dir=/run/etcd")
	c.startServer("kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", "--bind-address=127.0.0.1", "--advertise-address="+hostIP,
		"--service-cluster-ip-range=198.51.100.0/24", "--token-auth-file=tokens.csv", "--authorization-mode=RBAC",
		"--tls-cert-file=api.crt", "--tls-private-key-file=api.key", "--service-account-issuer="+apiURL,
		"--service-account-key-file=api.crt", "--service-account-signing-key-file=api.key",
		"--disable-admission-plugins=TaintNodesByCondition,ServiceAccount")
	c.waitUntil(func() error { return c.callAPI(http.MethodGet, "/readyz", nil, nil) })
	// The machines send no heartbeats, so the node lifecycle controller would evict their pods.
	c.startServer("kube-controller-manager", "--kubeconfig=kubeconfig", "--leader-elect=false", "--secure-port=0",
		"--controllers=*,-node-lifecycle-controller", "--kube-api-qps=200", "--flex-volume-plugin-dir=/run/volume-plugins")
	c.startServer("kube-scheduler", "--kubeconfig=kubeconfig", "--leader-elect=false", "--secure-port=0")
	c.runScript(`bash "$TESTDATA/print-objects.sh" | kubectl create -f -`)
	for _, path := range []string{"/apis/cert-manager.io/v1/certificates", "/apis/cert-manager.io/v1/issuers",
		"/api/v1/namespaces/default/serviceaccounts/default"} {
		c.waitUntil(func() error { return c.callAPI(http.MethodGet, path, nil, nil) })
	}
	c.startDNSServer()
	c.startKubelet(image)
	return c
}
