package client

import (
	"slices"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/wakeup"
)

const (
	discoveryInterval   = 30 * time.Second
	discoveryRetryDelay = time.Second
)

// runDiscovery follows the cluster's list of gateways until the client closes. After a failure the
// previous list stays in use.
func (c *Client) runDiscovery() {
	for {
		delay := discoveryInterval
		if c.refreshEndpoints() != nil {
			delay = discoveryRetryDelay
		}
		if !wakeup.Sleep(c.lifetime, delay) {
			return
		}
	}
}

// refreshEndpoints always keeps the configured endpoints, so that a wrong list cannot cut the client
// off. A configured endpoint without a zone takes the one that the cluster reports.
func (c *Client) refreshEndpoints() error {
	response, err := tessalyv1.NewClusterServiceClient(c.Connection()).ListEndpoints(c.lifetime, &tessalyv1.ListEndpointsRequest{})
	if err != nil {
		return err
	}
	endpoints := slices.Clone(c.options.Endpoints)
	for _, discovered := range response.Endpoints {
		endpoint := Endpoint{Address: discovered.GrpcAddress, Zone: discovered.Zone}
		if index := slices.Index(endpoints, Endpoint{Address: endpoint.Address}); index >= 0 {
			endpoints[index] = endpoint
		} else if endpoint.Address != "" {
			endpoints = append(endpoints, endpoint)
		}
	}
	return c.setEndpoints(endpoints)
}
