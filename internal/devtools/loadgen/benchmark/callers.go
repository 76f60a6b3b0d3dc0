package benchmark

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/loadgen"
)

// defaultConnectionsPerGateway applies when CallerOptions.ConnectionCount is zero. The Go client opens its
// own as it needs them.
var defaultConnectionsPerGateway = map[Protocol]int{
	ProtocolGRPC:  8,
	ProtocolHTTP:  512,
	ProtocolAgent: 512,
}

// fleetConnectionCount is the default total of ProtocolFleet.
const fleetConnectionCount = 10_000

// peakClientsPerGateway Go clients share a closed loop, which one would limit to about 800,000 checks/s.
const peakClientsPerGateway = 4

// CallerSet has one caller for each gateway that receives traffic.
type CallerSet struct {
	// Callers is the argument for loadgen.Start. Callers[i] checks through Gateways[i].
	Callers  []loadgen.Caller
	Gateways []*tessalyv1.Endpoint
	// ConnectionCount is the total of check connections, or zero for the Go client.
	ConnectionCount int

	target       *Target
	adminAccount string
	// checkToken is a token of adminAccount that can only check, or empty.
	checkToken string
	closers    []io.Closer
	// agents is empty unless the protocol is ProtocolAgent.
	agents []*agentProcess
	// identity is that of the checks over gRPC.
	identity client.Options
}

// OpenCallers connects the callers for a dataset. Unless options say otherwise, they authenticate with
// a new admin token that is limited to the dataset's prefix, as an ordinary service would.
func (t *Target) OpenCallers(ctx context.Context, dataset loadgen.Dataset, options CallerOptions) (*CallerSet, error) {
	gateways, err := t.selectGateways(options)
	if err != nil {
		return nil, err
	}
	connectionCount := defaultConnectionsPerGateway[options.Protocol]
	if options.ConnectionCount > 0 {
		connectionCount = divideRoundingUp(options.ConnectionCount, len(gateways))
	}
	set := &CallerSet{Gateways: gateways, ConnectionCount: connectionCount * len(gateways), target: t}
	set.identity = t.profile
	if !options.UseProfileIdentity {
		if set.identity, err = set.createAdminIdentity(ctx, dataset.Prefix); err != nil {
			return nil, errors.Join(fmt.Errorf("create the callers' admin token (--profile-identity needs none): %w", err), set.Close())
		}
	}
	for _, gateway := range gateways {
		if err := set.addCaller(ctx, gateway, options, connectionCount); err != nil {
			return nil, errors.Join(fmt.Errorf("connect to gateway=%s: %w", gateway.Name, err), set.Close())
		}
	}
	return set, nil
}

// getLastGateway returns the gateway that faults and the cold start affect.
func (s *CallerSet) getLastGateway() *tessalyv1.Endpoint { return s.Gateways[len(s.Gateways)-1] }

func (s *CallerSet) createAdminIdentity(ctx context.Context, prefix string) (client.Options, error) {
	// The name is outside the prefix, so a restore of the dataset does not remove it.
	name := "bench-caller/" + strings.ToLower(rand.Text())
	scopes := []string{"tessaly:check:" + prefix, "tessaly:write:" + prefix, "tessaly:revoke:" + prefix, "tessaly:grant"}
	_, err := s.target.control.Write(ctx, client.CreateAccount{Name: name, Scopes: scopes})
	if reason := client.ReasonOf(err); reason == client.ReasonInvalidArgument || reason == client.ReasonFailedPrecondition {
		// A cluster with a member of the previous release neither accepts nor requires the last scope.
		scopes = scopes[:len(scopes)-1]
		_, err = s.target.control.Write(ctx, client.CreateAccount{Name: name, Scopes: scopes})
	}
	if err != nil {
		return client.Options{}, err
	}
	s.adminAccount = name
	issued, err := s.target.control.Write(ctx, client.IssueToken{
		Account: name, Scopes: scopes, TTL: 3 * MaxDuration, RevocationsPerMinute: math.MaxInt32,
	})
	if err != nil {
		return client.Options{}, err
	}
	checkOnly, err := s.target.control.Write(ctx, client.IssueToken{Account: name, Scopes: scopes[:1], TTL: 3 * MaxDuration})
	s.checkToken = checkOnly.Token
	anonymousTLS := s.target.profile.TLS.Clone()
	anonymousTLS.Certificates, anonymousTLS.GetClientCertificate = nil, nil
	return client.Options{TLS: anonymousTLS, AdminToken: issued.Token}, err
}

// addCaller gives writes their own connections, so that documents do not delay checks. Writes always
// fail over, which resolves those that were in flight through a failed gateway.
func (s *CallerSet) addCaller(ctx context.Context, gateway *tessalyv1.Endpoint, options CallerOptions, connectionCount int) error {
	writeGateways := s.Gateways
	if options.Failover {
		writeGateways = s.target.endpoints
	}
	writer, err := client.New(buildClientOptions(s.identity, gateway.Zone, writeGateways...))
	if err != nil {
		return err
	}
	s.closers = append(s.closers, writer)
	checker, err := s.openChecker(ctx, gateway, options, connectionCount)
	if err != nil {
		return err
	}
	s.closers = append(s.closers, checker)
	s.Callers = append(s.Callers, loadgen.Caller{Checker: checker, Write: func(ctx context.Context, operation client.Operation) error {
		if loadgen.IsImport(operation) {
			return loadgen.WriteOperations(ctx, s.target.control, operation)
		}
		_, err := writer.Write(ctx, operation)
		return err
	}})
	return nil
}

func (s *CallerSet) openChecker(ctx context.Context, gateway *tessalyv1.Endpoint, options CallerOptions, connectionCount int) (loadgen.Pool, error) {
	unary := s.buildUnaryOptions(gateway, options)
	unary.ConnectionCount, unary.CheckRate = connectionCount, options.computeCheckRate(len(s.Gateways))
	unary.HasDedicatedCores = options.hasDedicatedCores
	switch options.Protocol {
	case ProtocolGRPC, ProtocolFleet:
		if options.OpenChecker != nil {
			return options.OpenChecker(ctx, unary, s.target.cluster.Manifest().CAFile)
		} else if options.Protocol == ProtocolFleet {
			return s.openFleetChecker(ctx, gateway, options, unary)
		}
		return loadgen.OpenGRPCChecker(ctx, unary)
	case ProtocolHTTP:
		return loadgen.OpenHTTPChecker(ctx, unary)
	}
	clientOptions := buildClientOptions(s.identity, gateway.Zone, gateway)
	if options.Failover {
		clientOptions = buildClientOptions(s.identity, gateway.Zone, s.target.endpoints...)
	}
	clientOptions.CheckTimeout, clientOptions.OmitSendTime = loadgen.RequestTimeout, unary.OmitSendTime
	if options.Protocol == ProtocolAgent {
		clientOptions.AdminToken = cmp.Or(s.checkToken, clientOptions.AdminToken)
		agent, err := startAgent("agent-"+gateway.Name, s.target.profileFile, clientOptions)
		if err != nil {
			return nil, err
		}
		s.agents = append(s.agents, agent)
		return agent.openChecker(ctx, unary)
	}
	var group loadgen.ClientGroup
	for len(group) == 0 || options.checkRate == loadgen.Peak && len(group) < peakClientsPerGateway {
		member, err := client.New(clientOptions)
		if err != nil {
			return nil, errors.Join(err, group.Close())
		}
		group = append(group, loadgen.ClientChecker{Client: member})
	}
	return group, nil
}

func (s *CallerSet) openFleetChecker(ctx context.Context, gateway *tessalyv1.Endpoint, options CallerOptions, unary loadgen.UnaryOptions) (loadgen.Pool, error) {
	if options.Failover {
		gateways, err := s.target.selectGateways(CallerOptions{})
		if err != nil {
			return nil, err
		}
		for _, other := range gateways {
			if other.Zone != gateway.Zone {
				unary.FallbackAddresses = append(unary.FallbackAddresses, other.GrpcAddress)
			}
		}
	}
	return loadgen.OpenFleetChecker(ctx, unary)
}

// buildUnaryOptions returns the address and the identity for the gateway's HTTP listener if that is the protocol, and
// otherwise for its gRPC listener.
func (s *CallerSet) buildUnaryOptions(gateway *tessalyv1.Endpoint, options CallerOptions) loadgen.UnaryOptions {
	if options.Protocol == ProtocolHTTP {
		// The Authorization header carries the checked token, so the caller needs the profile's certificate.
		return loadgen.UnaryOptions{Address: gateway.HttpAddress, TLS: s.target.profile.TLS, OmitSendTime: options.Path == PathBarrier}
	}
	return loadgen.UnaryOptions{Address: gateway.GrpcAddress, TLS: s.identity.TLS, AdminToken: s.identity.AdminToken, OmitSendTime: options.Path == PathBarrier}
}

func (o CallerOptions) computeCheckRate(gatewayCount int) int {
	if o.checkRate == loadgen.Peak {
		return loadgen.Peak
	}
	return o.checkRate / gatewayCount
}

// Close closes the connections and deletes the admin account. The load must have stopped.
func (s *CallerSet) Close() error {
	for _, closer := range s.closers {
		_ = closer.Close() // A connection to a failed gateway may report its failure again.
	}
	for _, agent := range s.agents {
		_ = agent.Close() // Only a temporary directory can remain.
	}
	if s.adminAccount == "" {
		return nil
	}
	if _, err := s.target.control.Write(context.Background(), client.DeleteAccount{Name: s.adminAccount}); err != nil {
		return fmt.Errorf("delete account=%s: %w", s.adminAccount, err)
	}
	return nil
}
