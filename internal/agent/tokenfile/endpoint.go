package tokenfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"time"

	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/base/dial"
)

const (
	assertionGrantType = "urn:ietf:params:oauth:grant-type:jwt-bearer"
	// attemptTimeout bounds the request to one gateway.
	attemptTimeout = 3 * time.Second
)

// endpoint calls the token endpoint of any gateway.
type endpoint struct {
	options    Options
	zone       string
	cluster    tessalyv1.ClusterServiceClient
	httpClient *http.Client
}

func newEndpoint(options Options, registryClient *client.Client, clientOptions client.Options) *endpoint {
	transport := &http.Transport{
		TLSClientConfig: clientOptions.TLS.Clone(), DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return dial.Connect(ctx, address) },
	}
	return &endpoint{
		options: options, zone: clientOptions.Zone, httpClient: &http.Client{Transport: transport, Timeout: attemptTimeout},
		cluster: tessalyv1.NewClusterServiceClient(registryClient.Connection()),
	}
}

// exchangeAssertion tries each gateway until one issues a token or rejects the request.
func (e *endpoint) exchangeAssertion(ctx context.Context, assertion string) (secret string, lifetime time.Duration, err error) {
	addresses, err := e.listAddresses(ctx)
	request := clientcredentials.Config{
		ClientID: e.options.Account, Scopes: e.options.Scopes, AuthStyle: oauth2.AuthStyleInParams,
		EndpointParams: url.Values{"grant_type": {assertionGrantType}, "assertion": {assertion}, "audience": e.options.Audiences},
	}
	for _, address := range addresses {
		var issued *oauth2.Token
		request.TokenURL = "https://" + address + "/oauth2/token"
		if issued, err = request.Token(context.WithValue(ctx, oauth2.HTTPClient, e.httpClient)); err == nil {
			return issued.AccessToken, max(time.Until(issued.Expiry), 0), nil
		}
		if refusal, isRefused := errors.AsType[*oauth2.RetrieveError](err); isRefused && refusal.Response.StatusCode < http.StatusInternalServerError {
			break
		}
	}
	return "", 0, cmp.Or(err, errors.New("no gateway has an http_address"))
}

func (e *endpoint) listAddresses(ctx context.Context) ([]string, error) {
	response, err := e.cluster.ListEndpoints(ctx, new(tessalyv1.ListEndpointsRequest))
	if err != nil {
		return nil, fmt.Errorf("list the gateways: %w", err)
	}
	return orderAddresses(response.GetEndpoints(), e.zone), nil
}

// orderAddresses returns the gateways' HTTP addresses in rounds of a random one of each zone, so that a silent zone costs one
// attempt. Each round starts with ownZone.
func orderAddresses(gateways []*tessalyv1.Endpoint, ownZone string) []string {
	var rounds [][]string
	countsByZone := map[string]int{}
	for _, index := range rand.Perm(len(gateways)) {
		address, zone := gateways[index].GetHttpAddress(), gateways[index].GetZone()
		if address == "" {
			continue
		}
		round := countsByZone[zone]
		if countsByZone[zone]++; round == len(rounds) {
			rounds = append(rounds, nil)
		}
		if zone == ownZone {
			rounds[round] = slices.Insert(rounds[round], 0, address)
		} else {
			rounds[round] = append(rounds[round], address)
		}
	}
	return slices.Concat(rounds...)
}
