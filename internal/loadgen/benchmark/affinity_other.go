//go:build !linux

package benchmark

import (
	"fmt"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

func (t *Target) pinGateways([]*tessalyv1.Endpoint, int) (restore func() error, err error) {
	return nil, fmt.Errorf("%w: gateway_cores requires Linux", ErrInvalidOptions)
}
