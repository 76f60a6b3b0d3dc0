package registry_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
)

func TestLifetimeForATokenThatIsNotFoundIsAllowed(t *testing.T) {
	id := buildImportedID("secret", "a", token.NoExpiry)
	require.Equal(t, registry.DefaultLimits().MaxTokenLifetime, registry.ComputeReplacementLifetime(id, nil, startTime, 0))
	require.Equal(t, time.Hour, registry.ComputeReplacementLifetime(id, nil, startTime, time.Hour))
}
