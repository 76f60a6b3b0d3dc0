package tests

import (
	"cmp"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// Each request is malformed, so the status 400 shows that it was decoded.
func TestHTTPCallerIsAuthenticatedBeforeItsRequestIsDecoded(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	ordinary, admin := c.createAccountWithToken(ledgerAccount), c.createAccountWithToken("admin/writer", "tessaly:write")
	c.requireValid(admin.Token)
	body := `{"operations":[{}` + strings.Repeat(",{}", 20_000)
	for _, path := range []string{"/v1/batch", "/v1/check", "/v1/tokenreview", "/v1/accounts?unknown=1"} {
		for authorization, expected := range map[string]int{
			"": http.StatusUnauthorized, "Bearer unknown": http.StatusUnauthorized,
			"Bearer " + ordinary.Token: http.StatusForbidden, "Bearer " + admin.Token: http.StatusBadRequest,
		} {
			actual := c.openTokenCaller("a1", authorization).sendUntilAnswered(http.MethodPost, path, body)
			assert.Equal(t, expected, actual.statusCode, "path=%s: %s", path, actual.body)
		}
	}
	// The credential of a form may be in its body.
	actual := c.openTokenCaller("a1", "").send(http.MethodPost, "/oauth2/introspect", "token=a"+strings.Repeat("&client_secret=a", 4000), "Content-Type", formContentType)
	assert.Contains(t, actual.body, "parameter_count=4001")
}

func TestReflectionWithoutACredentialHasARateLimit(t *testing.T) {
	const requestCount = 1000
	c := startCluster(t, devcluster.Options{})
	// sendRequests sends all requests before it reads, so their rate does not depend on round trips.
	sendRequests := func(caller protocolCaller, count int) (firstErr error) {
		var streams []reflectionpb.ServerReflection_ServerReflectionInfoClient
		for range count {
			stream, err := reflectionpb.NewServerReflectionClient(caller.connection).ServerReflectionInfo(c.ctx)
			require.NoError(t, err)
			_ = stream.Send(&reflectionpb.ServerReflectionRequest{MessageRequest: &reflectionpb.ServerReflectionRequest_ListServices{}}) // Recv reports a failure.
			require.NoError(t, stream.CloseSend())
			streams = append(streams, stream)
		}
		for _, stream := range streams {
			_, err := stream.Recv()
			firstErr = cmp.Or(firstErr, err)
		}
		return firstErr
	}
	anonymous := c.openTokenCaller("a1", "")
	require.NoError(t, sendRequests(anonymous, 50))
	err := sendRequests(anonymous, requestCount)
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	require.ErrorContains(t, err, "requests_per_second=50")
	// The rate limit would let 100 requests wait, and a principal's memory budget holds about 110 blocked streams.
	operator := c.openProtocolCaller("a1", c.getOperatorFiles())
	for range 10 {
		require.NoError(t, sendRequests(operator, 105))
	}
	c.waitUntil(func() error { return sendRequests(anonymous, 1) })
}
