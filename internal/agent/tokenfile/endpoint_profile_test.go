package tokenfile

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

// advertisingCluster has one gateway, which advertises httpAddress.
type advertisingCluster struct {
	tessalyv1.ClusterServiceClient
	httpAddress string
}

func (c advertisingCluster) ListEndpoints(context.Context, *tessalyv1.ListEndpointsRequest, ...grpc.CallOption) (*tessalyv1.ListEndpointsResponse, error) {
	return &tessalyv1.ListEndpointsResponse{Endpoints: []*tessalyv1.Endpoint{{HttpAddress: c.httpAddress}}}, nil
}

// Behind a load balancer, only the profile's address is reachable.
func TestTokenIsObtainedThroughTheAddressOfTheProfile(t *testing.T) {
	loadBalancer := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(writer, `{"access_token": "issued", "token_type": "Bearer", "expires_in": 60}`)
	}))
	defer loadBalancer.Close()
	unreachable := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer unreachable.Close()
	clientOptions := client.Options{
		Endpoints: []client.Endpoint{{Address: loadBalancer.Listener.Addr().String()}},
		TLS:       loadBalancer.Client().Transport.(*http.Transport).TLSClientConfig,
	}
	registryClient, err := client.New(clientOptions)
	require.NoError(t, err)
	defer registryClient.Close()
	tokenEndpoint := newEndpoint(Options{Account: "service"}, registryClient, clientOptions)
	tokenEndpoint.httpClient.Timeout = time.Minute

	tokenEndpoint.cluster = advertisingCluster{httpAddress: clientOptions.Endpoints[0].Address}
	_, _, err = tokenEndpoint.exchangeAssertion(t.Context(), "a.b.c")
	require.NoError(t, err)

	tokenEndpoint.cluster = advertisingCluster{httpAddress: unreachable.Listener.Addr().String()}
	_, _, err = tokenEndpoint.exchangeAssertion(t.Context(), "a.b.c")
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
}
