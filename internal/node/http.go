package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tessaly/registry/internal/gateway/adapter"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/pki/profiling"
	"github.com/tessaly/registry/internal/transport/httpserver"
)

const (
	httpHeaderTimeout = 10 * time.Second
	// httpRequestTimeout bounds the upload of a request, and separately its handling and response.
	httpRequestTimeout = 2 * time.Minute
	httpIdleTimeout    = 2 * time.Minute
	maxHTTPHeaderBytes = 64 << 10
	// maxConcurrentScrapes bounds the work that callers of /metrics, who need no credential, can cause.
	maxConcurrentScrapes = 4
)

func (n *node) newAdapterServices() *adapter.Services {
	services := &adapter.Services{
		Cluster: &clusterService{node: n}, Recovery: n.recovery.GetOperatorService(), RecognizeCaller: n.recognizeCaller, AdmitCaller: n.authenticateCaller,
	}
	if n.gateway != nil {
		services.Check, services.Registry, services.Restore = n.gateway.GetServices()
		services.NewConnectionChecker = func(ctx context.Context) adapter.ConnectionChecker { return n.gateway.NewConnectionChecker(ctx) }
		services.Authenticate, services.BeginBatch = n.gateway.Authenticate, n.gateway.BeginJSONBatch
		services.Workloads = n.gateway.GetWorkloadService()
	}
	return services
}

func (n *node) newHTTPServer() (*http.Server, error) {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /livez", func(response http.ResponseWriter, _ *http.Request) { fmt.Fprintln(response, "ok") })
	mux.HandleFunc("GET /readyz", n.newReadinessHandler(n.listReadinessProblems))
	mux.HandleFunc("GET /readyz/gateway", n.newReadinessHandler(n.listGatewayProblems))
	mux.Handle("GET /metrics", promhttp.HandlerFor(n.metrics, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes}))
	if n.config.Testing.FaultInjection {
		// Benchmarks compare the protocol adapters with this handler.
		mux.HandleFunc("/debug/empty", func(http.ResponseWriter, *http.Request) {})
		mux.Handle(profiling.Path, profiling.NewOpenHandler())
	} else {
		mux.Handle(profiling.Path, profiling.NewHandler(n.credentials, pki.RoleOperator))
	}
	server := &http.Server{
		TLSConfig:         n.credentials.PublicServerConfig(),
		ReadHeaderTimeout: httpHeaderTimeout,
		ReadTimeout:       httpRequestTimeout,
		WriteTimeout:      httpRequestTimeout,
		IdleTimeout:       httpIdleTimeout,
		MaxHeaderBytes:    maxHTTPHeaderBytes,
		// Load balancers that probe the port would otherwise fill the log with handshake errors.
		ErrorLog: slog.NewLogLogger(n.logger.Handler(), slog.LevelDebug),
	}
	return server, errors.Join(applyHeaderTimeoutToHTTP2(server), n.newAdapterServices().RegisterHTTP(server, mux))
}

// addHTTPPoller moves the checks of base to the poller. base must have its final handler.
func (n *node) addHTTPPoller(base *http.Server) (*httpserver.Server, error) {
	server, err := httpserver.New(base, func(request *http.Request) bool { return n.gateway != nil && adapter.IsInlineRequest(request) })
	if err != nil {
		return nil, err
	}
	return server, n.metrics.Register(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "tessaly_http_check_connections", Help: "The HTTP/1.1 connections that carry only checks, which the event loop serves."},
		func() float64 { return float64(server.CountPollerConnections()) }))
}
