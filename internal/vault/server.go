// Package vault assembles a vault node: the archive, ingest and the operator API.
package vault

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/base/buildinfo"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/ingest"
	"github.com/tessaly/registry/internal/vault/keyring"
	"github.com/tessaly/registry/internal/vault/retention"
	"github.com/tessaly/registry/internal/vault/setup"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// HeapHeadroomBytes is the allocation between two garbage collections of a vault process. Nearly all of it is
// short-lived buffers, so a smaller heap is returned to the system and faulted in again many times a second.
const HeapHeadroomBytes = 128 << 20

// Server is one vault node.
type Server struct {
	config      *setup.Config
	clock       retention.Clock
	logger      *slog.Logger
	credentials *pki.Credentials
	archive     *history.Archive
	stores      *ingest.Stores
	ingester    *ingest.Ingester
	monitor     *monitor
	// connections has one connection to each other vault node, by name.
	connections                map[string]*grpc.ClientConn
	grpcListener, httpListener net.Listener
	// closers release the resources above, last first.
	closers []func() error
}

// Open binds the listeners and recovers the archive, which takes long if the index must be rebuilt. It answers
// probes meanwhile. The caller must call Run, which releases them.
func Open(ctx context.Context, config *setup.Config, clock retention.Clock, logger *slog.Logger) (*Server, error) {
	s := &Server{config: config, clock: config.Testing.WrapClock(clock, logger), logger: logger, connections: map[string]*grpc.ClientConn{}}
	for _, step := range []func(context.Context) error{s.loadCredentials, s.bindListeners, s.startMonitor, s.openArchive, s.createIngester} {
		if err := step(ctx); err != nil {
			return nil, errors.Join(err, s.close())
		}
	}
	return s, nil
}

// Run ingests and serves until ctx ends, or a listener or the index fails.
func (s *Server) Run(ctx context.Context) error {
	s.monitor.setStartStep("loading the restore approvals")
	restores, err := newRestoreService(s)
	if err != nil {
		return errors.Join(err, s.close())
	}
	grpcServer := newGRPCServer(s.credentials)
	vaultv1.RegisterVaultServiceServer(grpcServer, &vaultService{server: s})
	vaultv1.RegisterRecoveryServiceServer(grpcServer, &recoveryService{server: s})
	vaultv1.RegisterAuditServiceServer(grpcServer, &auditService{server: s})
	vaultv1.RegisterEventServiceServer(grpcServer, &eventService{server: s})
	vaultv1.RegisterRestoreServiceServer(grpcServer, restores)
	vaultpb.RegisterPeerServiceServer(grpcServer, &ingest.PeerServer{Archive: s.archive, Retention: s.config.Retention.Duration})
	s.archive.KeepHistoryFrom(restores.manager.FindOldestTargetTime)
	inheritance := newPolicyInheritance(s)
	s.monitor.completeStart(s)

	s.logger.Info("vault node started", "version", buildinfo.GetVersion(), "copy", s.config.GetSelf().Zone, "grpc_address", s.grpcListener.Addr().String())
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.archive.WaitForFailure(ctx) })
	group.Go(func() error { inheritance.run(ctx); return nil })
	group.Go(func() error { s.stores.AskSeeds(ctx, s.config.Seeds, s.logger); return nil })
	group.Go(func() error { s.ingester.Run(ctx); return nil })
	group.Go(func() error { restores.manager.Run(ctx); return nil })
	group.Go(func() error { return ignoreError(grpcServer.Serve(s.grpcListener), grpc.ErrServerStopped) })
	group.Go(func() error {
		defer grpcServer.Stop()
		return s.monitor.waitForFailure(ctx)
	})
	return errors.Join(group.Wait(), s.close())
}

func (s *Server) loadCredentials(context.Context) (err error) {
	if s.credentials, err = pki.Load(s.config.TLS.Files()); err != nil {
		return err
	}
	if identity, self := s.credentials.Identity(), s.config.GetSelf(); identity.Role != pki.RoleVaultNode || identity.Name != self.Name || identity.Copy != self.Zone {
		return fmt.Errorf("certificate has identity=%s copy=%q, expected %s:%s and %q", identity, identity.Copy, pki.RoleVaultNode, self.Name, self.Zone)
	}
	return s.credentials.VerifyOwnCertificate()
}

func (s *Server) bindListeners(ctx context.Context) (err error) {
	if s.grpcListener, err = s.listen(ctx, s.config.Listen.GRPCAddress); err == nil {
		s.httpListener, err = s.listen(ctx, s.config.Listen.HTTPAddress)
	}
	return err
}

func (s *Server) listen(ctx context.Context, address string) (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err == nil {
		s.closers = append(s.closers, func() error { return ignoreError(listener.Close(), net.ErrClosed) })
	}
	return listener, err
}

func (s *Server) openArchive(ctx context.Context) error {
	options, err := loadArchiveOptions(ctx, s.config)
	if err != nil {
		return err
	}
	options.Clock, options.Logger, options.ReportProgress = s.clock, s.logger, s.monitor.setStartStep
	if s.archive, err = history.Open(ctx, options); err != nil {
		return err
	}
	s.closers = append(s.closers, s.archive.Close)
	if pinned, _ := s.archive.GetIdentity(); pinned != "" && pinned != s.credentials.Identity().ClusterID {
		return fmt.Errorf("certificate has cluster_id=%s, but the archive holds the history of %s", s.credentials.Identity().ClusterID, pinned)
	}
	return nil
}

func loadArchiveOptions(ctx context.Context, c *setup.Config) (history.Options, error) {
	keys, err := keyring.Load(c.KeysFile)
	if err != nil {
		return history.Options{}, err
	}
	store, err := c.OpenObjectStore(ctx)
	return history.Options{
		Copy: c.GetSelf().Zone, Store: store, Keys: keys, FS: vfs.Default, Directory: c.DataDirectory,
		OwnsShard: c.OwnsShard, MinimumFreeBytes: uint64(c.MinimumFreeSpace), MaintenanceRate: int64(c.MaintenanceRate),
		AcceptsLostManifests: c.AcceptsLostManifests, StoreLocation: c.FormatStoreLocation(),
		IndexCacheBytes: c.GetIndexCacheBytes(), ManifestsPerIndexFile: c.ManifestsPerIndexFile, CheckVolumes: c.CheckVolumes,
	}, err
}

func (s *Server) createIngester(context.Context) (err error) {
	if s.stores, err = ingest.NewStores(s.credentials, s.config.Stores); err != nil {
		return err
	}
	s.closers = append(s.closers, s.stores.Close)
	var peers []ingest.Peer
	for _, member := range s.config.Nodes {
		if member.Name == s.config.Name {
			continue
		}
		connection, err := Dial(s.credentials, member.Name, member.Address)
		if err != nil {
			return err
		}
		s.connections[member.Name], s.closers = connection, append(s.closers, connection.Close)
		if member.Zone != s.config.GetSelf().Zone {
			peers = append(peers, ingest.Peer{
				Name: member.Name, Client: vaultpb.NewPeerServiceClient(connection),
				OwnsShard: func(shard uint32) bool { return s.config.FindOwner(member.Zone, shard) == member },
			})
		}
	}
	s.ingester = ingest.New(ingest.Options{
		Archive: s.archive, Stores: s.stores, Peers: peers, Clock: s.clock, Logger: s.logger,
		FlushInterval: s.config.FlushInterval.Duration, ImageInterval: s.config.ImageInterval.Duration,
		VerifyInterval: s.config.VerifyInterval.Duration, Retention: s.config.Retention.Duration,
		MeasureSpace: func() *nodepb.ArchiveSpace { return s.config.MeasureSpace(s.archive.ComputeRequiredFreeBytes()) },
	})
	return nil
}

func (s *Server) close() error {
	var errs []error
	for _, release := range slices.Backward(s.closers) {
		errs = append(errs, release())
	}
	return errors.Join(errs...)
}

func ignoreError(err, expected error) error {
	if errors.Is(err, expected) {
		return nil
	}
	return err
}
