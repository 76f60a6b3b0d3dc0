package agent

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/agent/tokenfile"
)

// healthWatchInterval separates the probes of one Watch call.
const healthWatchInterval = time.Second

// healthService gives the answer of /readyz. It probes on demand, so that an idle agent sends no check.
type healthService struct {
	healthpb.UnimplementedHealthServer
	checks *checkService
	// renewer is nil without a token file.
	renewer *tokenfile.Renewer
	// lifetime ends when the agent starts to stop.
	lifetime context.Context
}

func (s *healthService) Check(ctx context.Context, request *healthpb.HealthCheckRequest) (*healthpb.HealthCheckResponse, error) {
	current := s.probeService(ctx, request.GetService())
	if current == healthpb.HealthCheckResponse_SERVICE_UNKNOWN {
		return nil, status.Errorf(codes.NotFound, "unknown service=%.80q", request.GetService())
	}
	return &healthpb.HealthCheckResponse{Status: current}, nil
}

func (s *healthService) Watch(request *healthpb.HealthCheckRequest, stream grpc.ServerStreamingServer[healthpb.HealthCheckResponse]) error {
	for sent := healthpb.HealthCheckResponse_UNKNOWN; ; {
		if current := s.probeService(stream.Context(), request.GetService()); current != sent {
			sent = current
			if err := stream.Send(&healthpb.HealthCheckResponse{Status: current}); err != nil {
				return err
			}
		}
		select {
		case <-time.After(healthWatchInterval):
		case <-stream.Context().Done():
			return stream.Context().Err()
		case <-s.lifetime.Done():
			return status.Error(codes.Unavailable, "the agent is stopping")
		}
	}
}

func (s *healthService) probeService(ctx context.Context, service string) healthpb.HealthCheckResponse_ServingStatus {
	switch {
	case service != "" && service != tessalyv1.CheckService_ServiceDesc.ServiceName:
		return healthpb.HealthCheckResponse_SERVICE_UNKNOWN
	case s.checkReady(ctx) != nil:
		return healthpb.HealthCheckResponse_NOT_SERVING
	}
	return healthpb.HealthCheckResponse_SERVING
}

func (s *healthService) checkReady(ctx context.Context) error {
	if s.renewer != nil {
		if err := s.renewer.CheckReady(ctx); err != nil {
			return err
		}
	}
	return s.checks.probe(ctx)
}
