// Package agent serves the check protocols on the caller's own host, and forwards each check through the Go client. So
// a caller in any language gets the client's send time, batching, hedging and failover.
//
// The agent holds no state about a checked token. A cache here would be paused together with the caller's clock, and could
// then outlive a revocation.
package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/agent/tokenfile"
	"github.com/tessaly/registry/internal/gateway/adapter"
	"github.com/tessaly/registry/internal/transport/codec"
	"github.com/tessaly/registry/internal/transport/httpserver"
)

const (
	headerTimeout = 10 * time.Second
	// requestTimeout bounds the upload of a request, and separately its check and response.
	requestTimeout = 30 * time.Second
	// maxHeaderBytes allows for the end user's headers, which Traefik and Envoy forward.
	maxHeaderBytes = 64 << 10
	// stopTimeout outlasts a check.
	stopTimeout = 5 * time.Second
)

// Options configures Run.
type Options struct {
	Client client.Options
	// HTTPAddress and GRPCAddress are each a loopback HOST:PORT or unix:PATH. GRPCAddress may be empty.
	HTTPAddress, GRPCAddress string
	// Renewal is off unless its TokenFile is set.
	Renewal tokenfile.Options
	Logger  *slog.Logger
}

// Run serves until ctx ends, and then finishes the checks in progress. It fails with an error of the client if a gateway
// refuses the credential at the start. Unreachable gateways do not prevent the start.
func Run(ctx context.Context, options Options) error {
	options.Client.CheckOnly, options.Client.Logger = true, options.Logger
	registryClient, err := client.New(options.Client)
	if err != nil {
		return err
	}
	defer registryClient.Close()
	checks := &checkService{client: registryClient, logger: options.Logger}
	checks.refusalLog.Interval = refusalLogInterval
	var renewer *tokenfile.Renewer
	if options.Renewal.TokenFile != "" {
		renewer = tokenfile.New(options.Renewal, registryClient, options.Logger)
	}
	if err = checks.probe(ctx); client.ReasonOf(err) == client.ReasonUnavailable {
		options.Logger.Warn("no gateway answers yet", "error", err)
	} else if err != nil {
		return err
	}

	services := &adapter.Services{Check: checks, NewConnectionChecker: func(context.Context) adapter.ConnectionChecker { return httpChecker{checks} }}
	group, ctx := errgroup.WithContext(ctx)
	health := &healthService{checks: checks, renewer: renewer, lifetime: ctx}
	httpServer, err := newHTTPServer(services, health, options.Logger)
	if err != nil {
		return err
	}
	grpcServer := grpc.NewServer(grpc.ForceServerCodecV2(codec.Codec{}),
		// A gateway accepts keepalive pings at any rate. MinTime=0 would select 5 minutes.
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Nanosecond, PermitWithoutStream: true}))
	healthpb.RegisterHealthServer(grpcServer, health)
	tessalyv1.RegisterCheckServiceServer(grpcServer, checks)
	services.RegisterGRPC(grpcServer)

	servers := map[string]func(net.Listener) error{
		options.HTTPAddress: func(listener net.Listener) error { return httpServer.Serve(httpserver.Listener{Listener: listener}) },
	}
	if options.GRPCAddress != "" {
		servers[options.GRPCAddress] = grpcServer.Serve
	}
	for address, serve := range servers {
		group.Go(func() error {
			listener, err := listen(address)
			if err != nil {
				return err
			}
			options.Logger.Info("listening", "address", listener.Addr().String())
			if err := serve(listener); !errors.Is(err, http.ErrServerClosed) && !errors.Is(err, grpc.ErrServerStopped) {
				return err
			}
			return nil
		})
	}
	if renewer != nil {
		renewer.Run(ctx)
	}
	<-ctx.Done()
	defer time.AfterFunc(stopTimeout, func() {
		grpcServer.Stop()
		_ = httpServer.Close() // Shutdown reports the errors of the listener.
	}).Stop()
	group.Go(func() error { return httpServer.Shutdown(context.Background()) })
	grpcServer.GracefulStop()
	return group.Wait()
}

func newHTTPServer(services *adapter.Services, health *healthService, logger *slog.Logger) (*httpserver.Server, error) {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /livez", func(response http.ResponseWriter, _ *http.Request) { fmt.Fprintln(response, "ok") })
	mux.HandleFunc("GET /readyz", func(response http.ResponseWriter, request *http.Request) {
		if err := health.checkReady(request.Context()); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(response, "ok")
	})
	// Idle connections stay open: a proxy that does not retry would fail the request that meets a closing one.
	server := &http.Server{
		ReadHeaderTimeout: headerTimeout, ReadTimeout: requestTimeout, WriteTimeout: requestTimeout, IdleTimeout: -1,
		MaxHeaderBytes: maxHeaderBytes, ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
	if err := services.RegisterHTTP(server, mux); err != nil {
		return nil, err
	}
	return httpserver.New(server, adapter.IsInlineRequest)
}
