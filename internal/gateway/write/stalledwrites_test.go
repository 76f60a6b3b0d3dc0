package write

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/overload"
	"github.com/tessaly/registry/internal/nodepb"
)

// The revocation waits for a leader that can charge it.
func TestWriteThatWaitsBeforeItIsSentGivesUpItsShareOfTheCPUs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, failures := buildRefusingWriter(nil), make(chan error, 1)
		go func() {
			_, err := writer.buildRequest(&nodepb.Principal{Name: "revoker", Scopes: []string{"tessaly:revoke"}}, writer.stampWrite(0)).WriteOne(t.Context(),
				&tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeAccount{RevokeAccount: &tessalyv1.RevokeAccountRequest{Name: "payments"}}})
			failures <- err
		}()
		synctest.Wait()
		limiter := writer.admission.CPU
		assert.True(t, limiter.TryAcquire(overload.PriorityNormal, int(limiter.GetLimit())-1))
		assert.False(t, limiter.TryAcquire(overload.PriorityNormal, 1), "the revocation has the last share")

		time.Sleep(400 * time.Millisecond)
		assert.Empty(t, failures, "the revocation still waits")
		assert.True(t, limiter.TryAcquire(overload.PriorityNormal, 1))
		require.Error(t, <-failures)
	})
}
