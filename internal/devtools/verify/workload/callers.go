package workload

import (
	"context"
	"errors"
	"net"
	"net/http"

	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	"google.golang.org/grpc/credentials/insecure"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

// readersPerCaller workers check tokens through each caller that fails over.
const readersPerCaller = 4

// IssueAgentToken returns an admin token that can only check, and a function that revokes it.
func (w *Workload) IssueAgentToken(ctx context.Context) (secret string, revoke func(), err error) {
	sender, account := w.newWorker(nil), w.buildPrivatePrefix("agent")+"account"
	token, err := sender.issueAdminToken(ctx, account, []string{"tessaly:check"}, tokenLifetime)
	return token.secret, func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), probeTimeout)
		defer cancel()
		// If the cluster is down, the token stays until its expiry. Its secret is deleted with the agent's profile.
		_, _ = pick(sender, w.gateways).leaseClient.Write(ctx, client.RevokeToken{TokenID: token.id})
	}, err
}

// ConnectCallers adds the two callers that fail over: a Go client that has every gateway and prefers the first one's
// zone, and the agent at the given Unix sockets. It must return before Run is called.
func (w *Workload) ConnectCallers(agentHTTPPath, agentGRPCPath string) error {
	failover := &gateway{name: history.FailoverClient, checkProtocols: []string{protocolClient}}
	options := client.Options{Zone: w.target.Gateways[0].Zone, TLS: w.target.TLS, CheckTimeout: w.options.FailoverTimeout}
	for _, endpoint := range w.target.Gateways {
		options.Endpoints = append(options.Endpoints, client.Endpoint{Address: endpoint.Address, Zone: endpoint.Zone})
	}
	if err := w.connectClients(failover, options); err != nil {
		return err
	}
	connection, err := dialTarget("unix:"+agentGRPCPath, insecure.NewCredentials())
	if err != nil {
		return err
	}
	w.closers = append(w.closers, connection)
	transport := &http.Transport{MaxIdleConnsPerHost: finalReaderCount, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", agentHTTPPath)
	}}
	w.callers = []*gateway{failover, {
		name: history.Agent, checkProtocols: append([]string{protocolGRPC}, adapterProtocols...),
		checks: tessalyv1.NewCheckServiceClient(connection), envoy: authv3.NewAuthorizationClient(connection),
		httpScheme: "http", httpAddress: "localhost", httpClient: &http.Client{Transport: transport},
	}}
	return nil
}

// checkWithFailover checks a token as an application does: through its caller, which has its own timeout.
func (w *worker) checkWithFailover(ctx context.Context) {
	if account := w.pickAccountToRead(); account != "" {
		if token := w.pickToken(account); token.secret != "" {
			w.read(ctx, w.primary, query{kind: history.Check, credential: token})
		}
	}
}

// checkAccountWithCallers checks each token of an account through each caller, until it is answered.
func (w *worker) checkAccountWithCallers(ctx context.Context, account string) error {
	for _, token := range w.accounts.listTokens(account) {
		for index := 0; index < len(w.callers) && token.secret != ""; {
			if event := w.read(ctx, w.callers[index], query{kind: history.Check, credential: token}); event.Outcome == history.OK {
				index++
			} else if !w.pause(ctx, retryInterval) {
				return errors.New(event.String())
			}
		}
	}
	return nil
}
