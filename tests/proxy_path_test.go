//go:build integration

package tests

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// requireUnambiguousPaths needs a valid token without the scope of the route /admin.
func (c *testCluster) requireUnambiguousPaths(user protocolCaller, secret string) {
	for _, target := range slices.Concat(normalizedAdminPaths, []string{
		"/%2Fadmin/x", "/orders/..%2fadmin/x", `/orders\..\admin/x`, "/orders%5C..%5Cadmin/x", `/\admin`, "http://host/Admin", "/%25%36%31dmin",
		"x:admin/x", "x:http://host/admin/x", "/adm\u0131n", "/%61dm%c4%b0n",
	}) {
		assert.Contains(c.t, []int{http.StatusBadRequest, http.StatusForbidden}, user.sendRawTarget(target, secret).statusCode, target)
	}
	// A proxy may instead forward these in a form that no application reads as /admin.
	for target, expected := range map[string]string{"/admin/..#": "", "/admin/%2e%2e#/users": "", "//host/admin": "/host/admin", "/admin/..": "/"} {
		if response := user.sendRawTarget(target, secret); response.statusCode == http.StatusOK {
			assert.Equal(c.t, expected, response.header.Get(requestTargetHeader), target)
		}
	}
	for _, target := range []string{"/orders/a%20b", "/orders/50%25", "/orders;version=2", "/.well-known/a..b/", "/caf%C3%A9", "/yard%C4%B1m", "/orders?next=//x/../%2F%252F%0A"} {
		assert.Equal(c.t, http.StatusOK, user.sendRawTarget(target, secret).statusCode, target)
	}
}

// sendRawTarget writes the request line itself, because net/http would escape or cut target. It repeats a refused request.
func (p protocolCaller) sendRawTarget(target, secret string) (result httpResult) {
	p.c.waitUntil(func() error {
		connection, err := net.Dial("tcp", strings.TrimPrefix(p.baseURL, "http://"))
		require.NoError(p.c.t, err)
		defer connection.Close()
		fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: host\r\nAuthorization: Bearer %s\r\n\r\n", target, secret)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(p.c.t, err)
		defer response.Body.Close()
		if result = (httpResult{statusCode: response.StatusCode, header: response.Header}); result.statusCode == http.StatusServiceUnavailable {
			return fmt.Errorf("target=%q was refused", target)
		}
		return nil
	})
	return result
}
