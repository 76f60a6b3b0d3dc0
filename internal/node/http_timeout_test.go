package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/registry"
)

// A network path can hold a request on an idle connection, and then its headers and its body.
func TestHTTPTimeoutsEndAHeldWriteBeforeItsRequestIDExpires(t *testing.T) {
	require.Less(t, httpIdleTimeout+httpHeaderTimeout+httpRequestTimeout, registry.MaxConnectionDelay)
}
