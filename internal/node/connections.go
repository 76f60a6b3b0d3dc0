package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/base/memory"
	"github.com/tessaly/registry/internal/base/openfiles"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/transport/poller"
)

const (
	// maxAnonymousBytes admits about 28,000 connections that have not presented a credential yet.
	maxAnonymousBytes = 512 << 20
	// memoryPerConnection of the process's limit allows one connection, whose own buffers are outside the budgets.
	memoryPerConnection = 128 << 10
)

// createConnectionLimiter creates the limiter that both public listeners share.
func (n *node) createConnectionLimiter() error {
	files := openfiles.ReadShares()
	if !n.config.HasRole(config.RoleStore) {
		files.Connections += files.Database
	}
	maxConnections := min(n.config.MaxConnections, files.Connections)
	if maxConnections < n.config.MaxConnections {
		n.logger.Info("the limit on open files lowers max_connections", "open_file_limit", files.Limit, "max_connections", maxConnections)
	}
	if limitBytes := memory.ReadLimit(); limitBytes > 0 && limitBytes/memoryPerConnection < int64(maxConnections) {
		maxConnections = int(limitBytes / memoryPerConnection)
		n.logger.Info("the memory limit lowers max_connections", "memory_limit_bytes", limitBytes, "max_connections", maxConnections)
	}
	limiter := connlimit.NewLimiter(maxConnections, maxAnonymousBytes)
	eventLoop, _ := poller.GetShared() // The public server fails to start without it.
	n.connections, limiter.MeasureInputAge = limiter, eventLoop.MeasureInputAge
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
