package devcluster

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/tessaly/registry/internal/pki"
)

// GetHTTP requests path, such as /metrics, from any node's HTTP listener, without a client certificate.
func (c *Cluster) GetHTTP(ctx context.Context, name, path string) (statusCode int, body string, err error) {
	node, err := c.GetNode(name)
	if err != nil {
		return 0, "", err
	}
	credentials, err := pki.Load(pki.Files{LiveCAFile: c.Manifest().CAFile, VaultCAFile: c.Manifest().VaultCAFile})
	if err != nil {
		return 0, "", err
	}
	role := pki.RoleNode
	if node.HasRole(RoleVault) {
		role = pki.RoleVaultNode
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+node.HTTPAddress+path, nil)
	if err != nil {
		return 0, "", err
	}
	httpClient := http.Client{Transport: &http.Transport{TLSClientConfig: credentials.ClientConfig(role, name), DisableKeepAlives: true}}
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, "", fmt.Errorf("node=%s: %w", name, err)
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return response.StatusCode, string(content), err
}
