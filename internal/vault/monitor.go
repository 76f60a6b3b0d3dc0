package vault

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/base/buildinfo"
	"github.com/tessaly/registry/internal/base/openfiles"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/pki/pkimetrics"
	"github.com/tessaly/registry/internal/pki/profiling"
)

const (
	httpTimeout = 30 * time.Second
	// maxMonitoringBytes admits about 4,000 connections to the HTTP listener.
	maxMonitoringBytes = 64 << 20
)

// monitor is the state of the HTTP listener, which serves from before the archive opens until after it has closed.
type monitor struct {
	registry *prometheus.Registry
	// startStep says what the start waits for, and is nil afterwards.
	startStep atomic.Pointer[string]
	failures  chan error
}

func (m *monitor) setStartStep(step string) { m.startStep.Store(&step) }

// completeStart adds the metrics and the probe that need the archive and the ingester of server.
func (m *monitor) completeStart(server *Server) {
	m.registry.MustRegister(statusCollector{server})
	m.startStep.Store(nil)
}

// waitForFailure returns the listener's error, or nil when ctx ends.
func (m *monitor) waitForFailure(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case err := <-m.failures:
		return err
	}
}

// startMonitor also reloads the certificates, because a start can outlast one.
func (s *Server) startMonitor(ctx context.Context) error {
	s.monitor = &monitor{registry: prometheus.NewRegistry(), failures: make(chan error, 1)}
	s.monitor.setStartStep("opening the object store")
	s.monitor.registry.MustRegister(pkimetrics.NewCollector(s.credentials), buildinfo.NewCollector(),
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	// Half of the share stays free for segments and for the object store.
	limiter := connlimit.NewLimiter(openfiles.ReadShares().Connections/2, maxMonitoringBytes)
	httpServer, listener := s.newHTTPServer(), connlimit.Listener{Listener: s.httpListener, Limiter: limiter}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var tasks sync.WaitGroup
	tasks.Go(func() { s.credentials.Watch(ctx, s.logger) })
	tasks.Go(func() { s.monitor.failures <- httpServer.ServeTLS(listener, "", "") })
	s.closers = append(s.closers, func() error {
		defer tasks.Wait()
		cancel()
		return httpServer.Close()
	})
	return nil
}

func (s *Server) serveReadiness(response http.ResponseWriter, _ *http.Request) {
	switch step := s.monitor.startStep.Load(); {
	case step != nil:
		http.Error(response, *step, http.StatusServiceUnavailable)
	case !s.ingester.IsInitialized():
		http.Error(response, "waiting for a store to describe the cluster", http.StatusServiceUnavailable)
	default:
		fmt.Fprintln(response, "ok")
	}
}

// newHTTPServer serves probes and metrics, which reveal no history and need no certificate. A certificate that
// a caller does present must be of the vault CA.
func (s *Server) newHTTPServer() *http.Server {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(s.monitor.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /livez", func(response http.ResponseWriter, _ *http.Request) { fmt.Fprintln(response, "ok") })
	mux.HandleFunc("GET /readyz", s.serveReadiness)
	mux.Handle(profiling.Path, profiling.NewHandler(s.credentials, pki.RoleVaultOperator))

	tlsConfig := s.credentials.VaultServerConfig()
	verifyCertificate := tlsConfig.VerifyConnection
	tlsConfig.ClientAuth, tlsConfig.VerifyConnection = tls.RequestClientCert, func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 {
			return nil
		}
		return verifyCertificate(state)
	}
	return &http.Server{
		Handler: mux, TLSConfig: tlsConfig, ReadTimeout: httpTimeout, WriteTimeout: httpTimeout,
		ErrorLog: slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
	}
}
