package connlimit

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHandshakeIsDeferredWhileEstablishedConnectionsWait(t *testing.T) {
	for name, test := range map[string]struct {
		busySampleCount, expectedDeferralCount int
		age                                    time.Duration
	}{
		"spare processor":   {0, 0, 0},
		"brief backlog":     {2, 2, 0},
		"lasting backlog":   {1000, maxDeferralCount, 0},
		"delayed handshake": {1000, 0, maxDeferredAge},
	} {
		synctest.Test(t, func(t *testing.T) {
			limiter, sampleCount := NewLimiter(10, 1<<30), 0
			limiter.PreferEstablished(func() time.Duration {
				if sampleCount++; sampleCount <= test.busySampleCount {
					return maxIdleQueueAge
				}
				return 0
			})
			var handshake Handshake
			handshake.Begin(limiter)
			defer handshake.Finish()
			time.Sleep(test.age)
			startTime := time.Now()
			_, err := handshake.Read(strings.NewReader("hello"), make([]byte, 5))
			require.NoError(t, err)
			require.EqualValues(t, test.expectedDeferralCount, time.Since(startTime)/deferralInterval, name)
		})
	}
}
