package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/core/registry"
)

func TestOnlyAPausedIssuanceIsRepeatedWithABackoff(t *testing.T) {
	countAttempts := func(message string) (count int) {
		var call Call
		for elapsed := time.Duration(0); elapsed < registry.MaxIssuancePause; elapsed += call.computeRetryDelay() {
			isFinal, _ := call.RecordAttempt(status.Error(codes.Unavailable, message))
			require.False(t, isFinal)
			count++
		}
		return count
	}
	require.Equal(t, 200, countAttempts("shard=0 is not led by this store"))
	require.Equal(t, 25, countAttempts("evaluate request: sequence=2: "+registry.ErrIssuancePaused.Error()))
}
