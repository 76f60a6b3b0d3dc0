package gateway

import (
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
)

// healthPublisher passes only changes to its server. That wakes every watcher for each update, and a watcher needs no credential.
type healthPublisher struct {
	*health.Server
	isServingByService map[string]bool
}

func newHealthPublisher() *healthPublisher {
	return &healthPublisher{Server: health.NewServer(), isServingByService: make(map[string]bool)}
}

// publishStatus must not be called concurrently.
func (p *healthPublisher) publishStatus(service string, isServing bool) {
	if wasServing, found := p.isServingByService[service]; found && wasServing == isServing {
		return
	}
	status := healthpb.HealthCheckResponse_NOT_SERVING
	if p.isServingByService[service] = isServing; isServing {
		status = healthpb.HealthCheckResponse_SERVING
	}
	p.SetServingStatus(service, status)
}
