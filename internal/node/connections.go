package node

import (
	"fmt"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessaly/registry/internal/admission/connlimit"
)

const (
	// maxAnonymousBytes admits about 28,000 connections that have not presented a credential yet.
	maxAnonymousBytes = 512 << 20
	// reservedFileCount, or a quarter of the limit on open files if that is less, is kept for storage and other nodes.
	reservedFileCount = 2048
)

// createConnectionLimiter creates the limiter that both public listeners share.
func (n *node) createConnectionLimiter() error {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return fmt.Errorf("read the limit on open files: %w", err)
	}
	maxConnections := int(min(uint64(n.config.MaxConnections), files.Cur-min(files.Cur/4, reservedFileCount)))
	if maxConnections < n.config.MaxConnections {
		n.logger.Info("the limit on open files lowers max_connections", "open_file_limit", files.Cur, "max_connections", maxConnections)
	}
	limiter := connlimit.NewLimiter(maxConnections, maxAnonymousBytes)
	n.connections = limiter
	n.metrics.MustRegister(
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "tessaly_public_connections", Help: "The open connections of both public listeners."},
			func() float64 { return float64(limiter.GetStatistics().ConnectionCount) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "tessaly_public_anonymous_bytes", Help: "The bytes charged to connections without a credential."},
			func() float64 { return float64(limiter.GetStatistics().AnonymousBytes) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "tessaly_public_call_bytes", Help: "The bytes charged to the calls of the other connections."},
			func() float64 { return float64(limiter.GetStatistics().CallBytes) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "tessaly_public_shed_connections_total", Help: "The connections that a limit has refused or closed."},
			func() float64 { return float64(limiter.GetStatistics().ShedCount) }),
	)
	return nil
}
