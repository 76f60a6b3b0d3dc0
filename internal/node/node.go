// Package node assembles one process from its configuration: a gateway, a store or both, with membership,
// placement and the three listeners.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/base/memory"
	"github.com/tessaly/registry/internal/cluster/peers"
	"github.com/tessaly/registry/internal/cluster/placement"
	"github.com/tessaly/registry/internal/cluster/recovery"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/gateway"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/store"
	"github.com/tessaly/registry/internal/topology"
	"github.com/tessaly/registry/internal/transport"
)

// node is one process's components.
type node struct {
	config    *config.Node
	self      *nodepb.Node
	logger    *slog.Logger
	clock     *clock.Clock
	metrics   *prometheus.Registry
	startTime time.Duration

	credentials *pki.Credentials
	directory   *dataDirectory
	topology    *topology.Cache
	pool        *transport.Pool
	monitor     *peers.Monitor
	placement   *placement.Manager
	recovery    *recovery.Manager
	// gateway is nil without the gateway role; store and host are nil without the store role.
	gateway *gateway.Gateway
	store   *store.Store
	host    *multiraft.Host

	nodeListener, grpcListener, httpListener net.Listener
	connections                              *connlimit.Limiter

	stopping atomic.Bool
	// hasVotedInAllGroups is set once after each start. See listReadinessProblems.
	hasVotedInAllGroups atomic.Bool
	// stopCause receives the failure, or nil, with which the shutdown begins.
	stopCause chan error
	// closers release the node's resources in reverse order.
	closers []func() error
}

// Run serves until ctx ends, and then shuts down gracefully and returns nil. It returns an error if the
// node cannot start, or after it has stopped because a component failed.
//
// If the shutdown exceeds stopTimeout, Run returns while components still run, and the process must exit.
func Run(ctx context.Context, configuration *config.Node, logger *slog.Logger) error {
	n := &node{
		config: configuration, logger: logger.With("node", configuration.Name), clock: &clock.Clock{}, metrics: prometheus.NewRegistry(),
		stopCause: make(chan error, 1),
	}
	finished := make(chan error, 1)
	go func() { finished <- n.run(ctx) }()
	select {
	case err := <-finished:
		return err
	case cause := <-n.stopCause:
		select {
		case err := <-finished:
			return err
		case <-time.After(stopTimeout):
			return errors.Join(cause, fmt.Errorf("the node did not stop within timeout=%s; the next start recovers from the Raft log", stopTimeout))
		}
	}
}

func (n *node) run(ctx context.Context) (err error) {
	n.startTime = n.clock.Monotonic()
	n.clock.SetOffset(time.Duration(n.config.Testing.ClockOffsetSeconds) * time.Second)
	defer func() {
		for _, closeResource := range slices.Backward(n.closers) {
			err = errors.Join(err, closeResource())
		}
	}()
	for _, open := range []func() error{
		n.loadCredentials, n.openDirectory, func() error { return n.saveCheckpointsOnClose(ctx) },
		n.createConnectionLimiter, n.openListeners, n.connectPeers, n.openStore, n.createGateway,
	} {
		if err := open(); err != nil {
			return err
		}
	}
	n.createPlacement()
	n.createRecovery()
	n.registerMetrics()
	return n.serve(ctx)
}

func (n *node) loadCredentials() (err error) {
	if n.credentials, err = pki.Load(n.config.TLS.Files()); err != nil {
		return err
	}
	if identity := n.credentials.Identity(); !identity.Role.IsMember() || identity.Name != n.config.Name {
		return fmt.Errorf("tls.certificate_file=%s has identity=%s, expected %s:%s", n.config.TLS.CertificateFile, identity, pki.RoleNode, n.config.Name)
	} else if identity.Role == pki.RoleGateway && n.config.HasRole(config.RoleStore) {
		return fmt.Errorf("tls.certificate_file=%s has identity=%s, which requires roles=[%q]", n.config.TLS.CertificateFile, identity, config.RoleGateway)
	}
	if err := n.credentials.VerifyOwnCertificate(); err != nil {
		return fmt.Errorf("tls.certificate_file=%s: %w", n.config.TLS.CertificateFile, err)
	}
	advertised := n.config.AdvertisedAddresses()
	n.credentials.KeepHosts(advertised.GRPCAddress, advertised.HTTPAddress)
	return nil
}

func (n *node) openDirectory() (err error) {
	if n.directory, err = openDataDirectory(n.config.DataDirectory, n.credentials.Identity().ClusterID, n.config.Name); err != nil {
		return err
	}
	n.closers = append(n.closers, n.directory.lock.Close)
	if n.topology, err = topology.OpenCache(n.directory.locate(topologyFileName)); err != nil {
		return fmt.Errorf("%w; %s", err, lostDiskAdvice)
	}
	advertised := n.config.AdvertisedAddresses()
	n.self = &nodepb.Node{
		Name: n.config.Name, Zone: n.config.Zone, Gateway: n.config.HasRole(config.RoleGateway),
		NodeAddress: advertised.NodeAddress, GrpcAddress: advertised.GRPCAddress, HttpAddress: advertised.HTTPAddress,
		IndexMemoryLimit: uint64(n.config.ComputeIndexMemoryLimit(memory.ReadLimit())), FormatLevel: logentry.FormatLevel,
		Restricted: n.credentials.Identity().Role == pki.RoleGateway,
	}
	if n.config.HasRole(config.RoleStore) {
		n.self.MaxTokenLifetime = int64(n.config.Store.MaxTokenLifetime.Duration)
	} else {
		n.topology.TolerateWriteFailures(func(err error) { n.logger.Error("the topology is kept only in memory", "error", err) })
	}
	if member, found := n.topology.NodeByName(n.self.Name); found && member.StoreId != 0 && member.Zone != n.self.Zone {
		return fmt.Errorf("zone=%q, expected %q: to change a store's zone, remove it and add it with an empty data directory", n.self.Zone, member.Zone)
	}
	return nil
}

func (n *node) openListeners() error {
	for _, listener := range []struct {
		key, address string
		target       *net.Listener
	}{
		{"listen.node_address", n.config.Listen.NodeAddress, &n.nodeListener},
		{"listen.grpc_address", n.config.Listen.GRPCAddress, &n.grpcListener},
		{"listen.http_address", n.config.Listen.HTTPAddress, &n.httpListener},
	} {
		opened, err := net.Listen("tcp", listener.address)
		if err != nil {
			return fmt.Errorf("%s: %w", listener.key, err)
		}
		*listener.target = opened
		n.closers = append(n.closers, func() error {
			_ = opened.Close() // Its server has closed it already, unless the start failed.
			return nil
		})
	}
	return nil
}

// listDialAddresses returns the configured peers, and this node at its own listener.
func (n *node) listDialAddresses() map[string]string {
	addresses := map[string]string{}
	maps.Copy(addresses, n.config.Peers)
	addresses[n.self.Name] = n.nodeListener.Addr().String()
	return addresses
}

func (n *node) connectPeers() error {
	addresses := n.listDialAddresses()
	n.pool = transport.NewPool(n.credentials, n.topology, addresses)
	n.closers = append(n.closers, n.pool.Close)
	n.monitor = peers.NewMonitor(peers.Options{
		Name: n.self.Name, Zone: n.self.Zone, ConfiguredPeers: slices.Collect(maps.Keys(addresses)),
		Topology: n.topology, Dialer: n.pool, Clock: n.clock, Logger: n.logger,
		RuntimeDirectory: n.config.RuntimeDirectory, DataDirectory: n.config.DataDirectory,
		Credentials:    n.credentials,
		NeedsPositions: func() bool { return n.store != nil && n.store.HasColdStartWait() },
	})
	return nil
}

func (n *node) createGateway() error {
	if !n.self.Gateway {
		return nil
	}
	options := gateway.Options{
		Name: n.self.Name, Zone: n.self.Zone, Topology: n.topology, Dialer: n.pool, Clock: n.clock, Logger: n.logger, Metrics: n.metrics, Credentials: n.credentials,
		MajorityTime:         n.monitor.GetMajority(),
		HasStalledDisk:       n.monitor.HasStalledDisk,
		Checkpoints:          n.locateCheckpoints(),
		IssuerKeyDirectory:   n.directory.locate("issuer-keys"),
		UnreportedUsesFile:   n.directory.locate("unreported-uses"),
		Multiplexer:          n.pool.Multiplexer(),
		TrustSameHostCallers: n.config.Gateway.TrustSameHostCallers,
		TrustOwnClock:        n.config.Gateway.TrustOwnClock,
		DisableLeases:        !n.config.RequestsLeases(),
	}
	if n.store != nil {
		options.LocalStore = n.store
	}
	options.IndexMemoryLimit = int64(n.self.IndexMemoryLimit)
	n.gateway = gateway.New(options)
	return nil
}

func (n *node) createPlacement() {
	options := placement.Options{
		Self:              n.self,
		ConfiguredMembers: slices.Sorted(maps.Keys(n.listDialAddresses())),
		Seeds:             n.config.Seeds,
		ReplaceStoreAfter: n.config.Placement.ReplaceStoreAfter.Duration,
		Credentials:       n.credentials, Topology: n.topology, Pool: n.pool, Monitor: n.monitor, Clock: n.clock, Logger: n.logger,
	}
	if n.store != nil {
		options.Host, options.CanLead, options.DescribeShards = n.host, n.canLead, n.describeShards
		options.DescribeBacklogs, options.DescribeSpace = n.store.DescribeBacklogs, n.store.DescribeSpace
		options.DescribeComparedShards = n.store.DescribeComparedShards
		options.ReportBacklog, options.ReportDisk = n.store.ReportBacklog, n.store.ReportDisk
		options.CheckReplicaRedundant = n.checkReplicaRedundant
		options.IsLowOnSpace, options.IsOutOfSpace = n.isLowOnSpace, n.isOutOfSpace
	}
	n.placement = placement.NewManager(options)
}

func (n *node) createRecovery() {
	options := recovery.Options{
		Self: n.self, Store: n.store, ExpectsVault: n.config.Vault.Expected, MetadataFile: n.directory.locate(metadataFileName),
		HostFile: n.directory.locate(hostFileName), AuthorizeOperator: n.authorizeAdministration, Placement: n.placement,
		Credentials: n.credentials, Topology: n.topology, Pool: n.pool, Monitor: n.monitor, Logger: n.logger,
	}
	if n.gateway != nil {
		options.ListGatewayPositions = n.gateway.ListReceivedPositions
	}
	n.recovery = recovery.NewManager(options)
}
