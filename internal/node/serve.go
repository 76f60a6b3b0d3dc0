package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/base/buildinfo"
	"github.com/tessaly/registry/internal/lastuse"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
	"github.com/tessaly/registry/internal/transport/grpcserver"
	"github.com/tessaly/registry/internal/transport/httpserver"
)

const (
	// handoverTimeout bounds the wait for other stores to take over this store's leaderships.
	handoverTimeout = 2 * time.Second
	// requestDrainTimeout bounds the wait for the public requests in progress.
	requestDrainTimeout = 20 * time.Second
	// callDrainTimeout is the time for gRPC callers to move away. Their streams never end by themselves,
	// so a gateway with connected clients always waits this long.
	callDrainTimeout = 250 * time.Millisecond
	// closeTimeout bounds the wait for the last responses after the gateway has stopped.
	closeTimeout = time.Second
	// stopTimeout bounds the whole shutdown, which a stalled or full disk can block forever.
	stopTimeout = 30 * time.Second
)

// stage is a set of goroutines that stop together.
type stage struct {
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	// failures receives the first error of any stage.
	failures chan<- error
}

func newStage(failures chan<- error) *stage {
	ctx, cancel := context.WithCancel(context.Background())
	return &stage{ctx: ctx, cancel: cancel, failures: failures}
}

func (s *stage) start(name string, run func(ctx context.Context) error) {
	s.tasks.Go(func() {
		err := run(s.ctx)
		if err == nil || errors.Is(err, context.Canceled) || errors.Is(err, http.ErrServerClosed) || errors.Is(err, grpc.ErrServerStopped) {
			return
		}
		select {
		case s.failures <- fmt.Errorf("%s: %w", name, err):
		default:
		}
	})
}

func (s *stage) stop() {
	s.cancel()
	s.tasks.Wait()
}

// serve runs every component, and stops them in an order that costs callers no failed request: callers move
// away first, then leaders, then the gateway returns its leases while the stores can still receive them.
func (n *node) serve(ctx context.Context) (err error) {
	baseHTTPServer, err := n.newHTTPServer()
	if err != nil {
		return err
	}
	lastUses := n.newLastUseService()
	nodeServer, publicServer := n.newNodeServer(lastUses), n.newPublicServer()
	drainer := newDrainer(func() bool { return len(n.listServingProblems()) == 0 }, publicServer, baseHTTPServer)
	httpServer, err := n.addHTTPPoller(baseHTTPServer)
	if err != nil {
		return err
	}
	failures := make(chan error, 1)
	servers, storage, front := newStage(failures), newStage(failures), newStage(failures)

	servers.start("node listener", func(context.Context) error { return nodeServer.Serve(n.nodeListener) })
	servers.start("gRPC listener", func(context.Context) error { return publicServer.Serve(n.grpcListener) })
	servers.start("HTTP listener", func(context.Context) error {
		return httpServer.ServeTLS(connlimit.Listener{Listener: httpserver.Listener{Listener: n.httpListener}, Limiter: n.connections}, "", "")
	})
	storage.tasks.Go(func() { n.credentials.Watch(storage.ctx, n.logger) })
	storage.tasks.Go(func() { n.monitor.Run(storage.ctx) })
	if n.store != nil {
		storage.start("store", n.runStore)
		storage.tasks.Go(func() { lastUses.Run(storage.ctx) })
		storage.start("store", func(context.Context) error { return addDiskAdvice(n.store.WaitForStop()) })
	}
	front.start("placement", n.placement.Run)
	front.tasks.Go(func() { n.recovery.Run(front.ctx) })
	front.tasks.Go(func() { n.recovery.RecordHost(front.ctx) })
	front.tasks.Go(func() { n.logReadiness(front.ctx) })
	front.tasks.Go(func() { drainer.run(front.ctx) })
	if n.gateway != nil {
		front.start("gateway", n.gateway.Run)
	}
	n.logger.Info("started", "version", buildinfo.GetVersion(), "zone", n.self.Zone, "roles", n.config.Roles, "cluster_id", n.credentials.Identity().ClusterID,
		"node_address", n.self.NodeAddress, "grpc_address", n.self.GrpcAddress, "http_address", n.self.HttpAddress)

	select {
	case <-ctx.Done():
		n.logger.Info("stopping")
	case err = <-failures:
		n.logger.Error("stopping after a failure", "error", err)
	}
	n.stopping.Store(true)
	n.stopCause <- err
	drained := make(chan struct{})
	servers.tasks.Go(func() {
		defer close(drained)
		publicServer.GracefulStop()
	})
	if err == nil {
		if n.store != nil {
			front.tasks.Go(n.store.Host().AnnounceStop)
		}
		n.finishRequests(drainer, httpServer, drained)
	} else {
		waitForClose(drained, callDrainTimeout)
	}
	front.stop()
	waitForClose(drained, closeTimeout)
	publicServer.Stop()
	err = errors.Join(err, httpServer.Close())
	storage.cancel()
	nodeServer.Stop()
	storage.stop()
	servers.stop()
	return err
}

// finishRequests hands over the leaderships, and returns when no public request is in progress, or after requestDrainTimeout.
// drained is closed once the gRPC server has no connection.
func (n *node) finishRequests(drainer *drainer, httpServer *httpserver.Server, drained <-chan struct{}) {
	ctx, cancel := context.WithTimeout(context.Background(), requestDrainTimeout)
	defer cancel()
	var httpDrain sync.WaitGroup
	defer httpDrain.Wait()
	httpDrain.Go(func() { drainer.stopHTTP(ctx, httpServer, n.httpListener) })
	n.waitForHandover()
	waitForClose(drained, callDrainTimeout)
	if n.gateway != nil {
		n.gateway.DrainWriteStreams()
	}
	for ctx.Err() == nil && drainer.grpcServer.HasCalls(tessalyv1.RegistryService_WriteStream_FullMethodName) {
		time.Sleep(drainPollInterval)
	}
}

func (n *node) waitForHandover() {
	ctx, cancel := context.WithTimeout(context.Background(), handoverTimeout)
	defer cancel()
	n.placement.WaitForHandover(ctx)
}

func waitForClose(closed <-chan struct{}, timeout time.Duration) {
	select {
	case <-closed:
	case <-time.After(timeout):
	}
}

func (n *node) newNodeServer(lastUses *lastuse.Service) *transport.NodeServer {
	server := transport.NewNodeServer(n.credentials)
	server.RequireFormatLevel(n.topology)
	n.pool.Multiplexer().RegisterService(server)
	n.placement.RegisterServices(server)
	n.recovery.RegisterNodeServices(server)
	nodepb.RegisterNodeStatusServiceServer(server, &nodeStatusService{node: n})
	if n.store != nil {
		n.store.RegisterServices(server)
		nodepb.RegisterLastUseServiceServer(server, lastUses)
	}
	return server
}

func (n *node) newPublicServer() *grpcserver.Server {
	// A check releases the reader before it waits, and the health check never waits.
	inlineMethods := []string{tessalyv1.CheckService_Check_FullMethodName, authv3.Authorization_Check_FullMethodName, healthpb.Health_Check_FullMethodName}
	server := transport.Guard{
		Server: transport.NewPublicServer(n.credentials, n.connections, inlineMethods...), RecognizeCaller: n.recognizeCaller, Authenticate: n.authenticateCaller,
	}
	tessalyv1.RegisterClusterServiceServer(server, &clusterService{node: n})
	tessalyv1.RegisterRecoveryServiceServer(server, n.recovery.GetOperatorService())
	if n.gateway != nil {
		server.BeginBatch = n.gateway.BeginProtobufBatch
		n.gateway.RegisterServices(server)
	}
	n.newAdapterServices().RegisterGRPC(server)
	if n.config.Testing.FaultInjection {
		n.logger.Warn("testing.fault_injection is on; do not use this configuration in production")
		nodepb.RegisterTestingServiceServer(server, &testingService{node: n})
	}
	return server.Server
}
