package node

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/transport/grpcserver"
	"github.com/tessaly/registry/internal/transport/httpserver"
)

// A TCP load balancer moves only new connections, so a node that is not ready has to end the open ones.
// journal/connection-draining.md explains these values.
const (
	drainPollInterval = 100 * time.Millisecond
	// Connections end in rounds, because the load balancer may send a new one back. The interval doubles, so that
	// an outage of one shard, which leaves no gateway ready, causes few handshakes.
	minDrainInterval = 500 * time.Millisecond
	maxDrainInterval = 16 * time.Second
	// minGRPCDrainInterval skips the rounds of an election, in which gRPC clients fail over by themselves.
	minGRPCDrainInterval = 2 * time.Second

	// A stopping node keeps its HTTP listener open until it has had no API request for httpQuietPeriod, but at most for
	// maxLameDuckPeriod. In that time a load balancer sees /readyz fail.
	httpQuietPeriod   = 700 * time.Millisecond
	maxLameDuckPeriod = 3 * time.Second
)

// drainer ends the public connections of a node that is not ready, each after its requests in progress.
type drainer struct {
	isReady    func() bool
	grpcServer *grpcserver.Server

	// roundTime is the start of the latest round, or nil while the node is ready. Older connections end.
	roundTime atomic.Pointer[time.Time]
	// isClosing ends every connection after its next response.
	isClosing atomic.Bool
	// hasRequest is set by each API request, and cleared by the poll after it has set lastRequestTime.
	hasRequest      atomic.Bool
	lastRequestTime atomic.Pointer[time.Time]
}

// newDrainer wraps the handler of httpServer, which must not be serving yet.
func newDrainer(isReady func() bool, grpcServer *grpcserver.Server, httpServer *http.Server) *drainer {
	d, next := &drainer{isReady: isReady, grpcServer: grpcServer}, httpServer.Handler
	d.lastRequestTime.Store(new(time.Time))
	httpServer.Handler = http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !d.hasRequest.Load() && (strings.HasPrefix(request.URL.Path, "/v1/") || strings.HasPrefix(request.URL.Path, "/oauth2/")) {
			d.hasRequest.Store(true)
		}
		// Unlike closing an idle connection, this cannot cross a request. With HTTP/2 it becomes a GOAWAY.
		if roundTime := d.roundTime.Load(); d.isClosing.Load() || roundTime != nil && connlimit.FromContext(request.Context()).IsAcceptedBefore(*roundTime) {
			response.Header().Set("Connection", "close")
		}
		next.ServeHTTP(response, request)
	})
	return d
}

// run starts the rounds until ctx ends.
func (d *drainer) run(ctx context.Context) {
	ticker := time.NewTicker(drainPollInterval)
	defer ticker.Stop()
	var interval time.Duration
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now := time.Now()
		if d.hasRequest.Load() {
			d.lastRequestTime.Store(&now)
			d.hasRequest.Store(false)
		}
		switch roundTime := d.roundTime.Load(); {
		case d.isReady():
			interval = 0
			d.roundTime.Store(nil)
		case roundTime == nil || now.Sub(*roundTime) >= interval:
			d.roundTime.Store(&now)
			if interval = min(max(2*interval, minDrainInterval), maxDrainInterval); interval >= minGRPCDrainInterval {
				d.grpcServer.DrainConnections()
			}
		}
	}
}

// stopHTTP returns when the callers have moved away and their requests have ended, or soon after ctx ends. It needs run,
// and a node that is no longer ready.
func (d *drainer) stopHTTP(ctx context.Context, httpServer *httpserver.Server, listener net.Listener) {
	lameDuckCtx, cancel := context.WithTimeout(ctx, maxLameDuckPeriod)
	defer cancel()
	d.waitForQuiet(lameDuckCtx)
	// A caller that has not moved finds the port closed before it loses its connections, so it can connect elsewhere.
	_ = listener.Close() // It fails only if it is closed already.
	d.isClosing.Store(true)
	// Each connection now ends after one response. Shutdown closes the idle ones, which would cross a slow caller's next request.
	d.waitForQuiet(ctx)
	_ = httpServer.Shutdown(ctx) // The caller closes what is left.
}

func (d *drainer) waitForQuiet(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(drainPollInterval) {
		if !d.hasRequest.Load() && time.Since(*d.lastRequestTime.Load()) >= httpQuietPeriod {
			return
		}
	}
}
