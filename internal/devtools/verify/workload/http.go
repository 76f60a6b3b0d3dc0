package workload

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

// The name of an HTTP protocol is its path.
const (
	protocolJSON          = "/v1/check"
	protocolProxyAuth     = "/v1/auth"
	protocolIntrospection = "/oauth2/introspect"
	protocolTokenReview   = "/v1/tokenreview"

	// adapterPercent of the checks use one of adapterProtocols.
	adapterPercent = 20
)

var adapterProtocols = []string{protocolJSON, protocolProxyAuth, protocolIntrospection, protocolTokenReview, protocolEnvoy}

// DiscoverHTTPAddresses gives each gateway without an HTTP address the one that the cluster lists for its gRPC
// address, if any. It must return before Run is called.
func (w *Workload) DiscoverHTTPAddresses(ctx context.Context) error {
	var listed *tessalyv1.ListEndpointsResponse
	sender := w.newWorker(nil)
	err := sender.retry(ctx, longTimeout, func(ctx context.Context) (err error) {
		listed, err = pick(sender, w.gateways).cluster.ListEndpoints(ctx, &tessalyv1.ListEndpointsRequest{})
		return err
	})
	for _, endpoint := range listed.GetEndpoints() {
		for _, candidate := range w.gateways {
			if candidate.address == endpoint.GrpcAddress {
				candidate.httpAddress = cmp.Or(candidate.httpAddress, endpoint.HttpAddress)
			}
		}
	}
	return err
}

func (g *gateway) checkWithHTTP(ctx context.Context, protocol, secret string, request history.Request) (history.Result, error) {
	message, err := g.buildHTTPCheck(ctx, protocol, secret, request)
	if err != nil {
		return history.Result{}, err
	}
	response, err := g.httpClient.Do(message)
	if err != nil {
		return history.Result{}, err
	}
	defer response.Body.Close()
	switch body, err := io.ReadAll(response.Body); {
	case err != nil:
		return history.Result{}, err
	case protocol == protocolProxyAuth && response.StatusCode == http.StatusUnauthorized:
		return history.Result{State: history.StateInvalid}, nil
	case protocol == protocolProxyAuth && response.StatusCode == http.StatusForbidden && strings.Contains(response.Header.Get("WWW-Authenticate"), "insufficient_scope"):
		return history.Result{State: history.StateUnmetRequirement}, nil
	case response.StatusCode != http.StatusOK:
		return history.Result{}, fmt.Errorf("status=%d: %s", response.StatusCode, body)
	default:
		return parseHTTPAnswer(protocol, request, response.Header, body)
	}
}

// revokeWithOAuth returns nil only if the revocation has committed.
func (g *gateway) revokeWithOAuth(ctx context.Context, secret string) error {
	location := url.URL{Scheme: g.httpScheme, Host: g.httpAddress, Path: history.OAuthRevocation}
	message, err := http.NewRequestWithContext(ctx, http.MethodPost, location.String(), strings.NewReader(url.Values{"token": {secret}}.Encode()))
	if err != nil {
		return err
	}
	message.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	response, err := g.httpClient.Do(message)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		return fmt.Errorf("status=%d: %s", response.StatusCode, body)
	}
	return nil
}

func (g *gateway) buildHTTPCheck(ctx context.Context, protocol, secret string, request history.Request) (*http.Request, error) {
	header, query, body := http.Header{"Content-Type": {"application/json"}}, url.Values{}, ""
	var sendTime int64
	if request.HasSendTime {
		if sendTime = time.Now().UnixNano(); protocol != protocolJSON {
			query.Set("trust_send_time", "true")
			header.Set("Tessaly-Send-Time", fmt.Sprintf("%d.%09d", sendTime/int64(time.Second), sendTime%int64(time.Second)))
		}
	}
	// The first release refuses a field that it does not know, so an absent requirement has none.
	requirement := url.Values{"scope": {request.Scope}, "audience": {request.Audience}}
	maps.DeleteFunc(requirement, func(_ string, values []string) bool { return values[0] == "" })
	switch protocol {
	case protocolJSON:
		body = fmt.Sprintf(`{"token": %q, "send_time_unix_nanos": "%d"`, secret, sendTime)
		for name, values := range requirement {
			body += fmt.Sprintf(", %q: %q", name, values[0])
		}
		body += "}"
	case protocolProxyAuth:
		header.Set("Authorization", "Bearer "+secret)
		maps.Copy(query, requirement)
	case protocolIntrospection:
		header.Set("Content-Type", "application/x-www-form-urlencoded")
		requirement.Set("token", secret)
		body = requirement.Encode()
	default:
		body = fmt.Sprintf(`{"apiVersion": "authentication.k8s.io/v1", "kind": "TokenReview", "spec": {"token": %q, "audiences": [%q]}}`, secret, request.Audience)
	}
	location := url.URL{Scheme: g.httpScheme, Host: g.httpAddress, Path: protocol, RawQuery: query.Encode()}
	message, err := http.NewRequestWithContext(ctx, http.MethodPost, location.String(), strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	message.Header = header
	return message, nil
}

// parseHTTPAnswer converts a response with status 200.
func parseHTTPAnswer(protocol string, request history.Request, header http.Header, body []byte) (history.Result, error) {
	switch protocol {
	case protocolJSON:
		answer := &tessalyv1.CheckResponse{}
		return convertCheckResponse(request, answer, protojson.Unmarshal(body, answer))
	case protocolProxyAuth:
		return buildHTTPResult(true, header.Get("Tessaly-Account-Uid"), header.Get("Tessaly-Scopes"), nil)
	case protocolIntrospection:
		var answer struct {
			Active     bool   `json:"active"`
			AccountUID string `json:"account_uid"`
			Scope      string `json:"scope"`
		}
		err := json.Unmarshal(body, &answer)
		return buildHTTPResult(answer.Active, answer.AccountUID, answer.Scope, err)
	default:
		var answer struct {
			Status struct {
				Authenticated bool `json:"authenticated"`
				User          struct {
					UID    string   `json:"uid"`
					Groups []string `json:"groups"`
				} `json:"user"`
			} `json:"status"`
		}
		err := json.Unmarshal(body, &answer)
		scope := strings.ReplaceAll(" "+strings.Join(answer.Status.User.Groups, " "), " tessaly:", " ")
		return buildHTTPResult(answer.Status.Authenticated, answer.Status.User.UID, scope, err)
	}
}

// buildHTTPResult leaves a malformed UID at zero, which the model reports as a wrong answer.
func buildHTTPResult(isValid bool, hexadecimalUID, scope string, decodeErr error) (history.Result, error) {
	if decodeErr != nil {
		return history.Result{}, decodeErr
	}
	if !isValid {
		return history.Result{State: history.StateInvalid}, nil
	}
	uid, _ := strconv.ParseUint(hexadecimalUID, 16, 64)
	return history.Result{State: history.StateActive, AccountUID: uid, Scope: joinList(strings.Fields(scope))}, nil
}
