package write

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/gateway/routing"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestClientCertificateHasAnAuthorizationDeadline(t *testing.T) {
	checked := authorization{principal: &nodepb.Principal{Name: "client:job"}, startTime: 1}
	require.Equal(t, 1+int64(registry.AuthorizationLifetime), checked.computeDeadline())
}

func TestCallerIsAuthenticatedAgainForANewLeaderOrAfterAWait(t *testing.T) {
	startTime := time.Now().Add(time.Hour)
	checked := authorization{principal: &nodepb.Principal{Operator: true}, monotonicStartTime: startTime}
	require.False(t, checked.isOutdated(&routing.Route{CreateTime: startTime}))
	require.True(t, checked.isOutdated(&routing.Route{CreateTime: startTime.Add(1)}))
	checked.monotonicStartTime = time.Now().Add(-2 * registry.MaxAuthenticationAge)
	require.True(t, checked.isOutdated(new(routing.Route)))
}
