package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFailedRepeatsDoNotProlongTheRecordOfAWrite(t *testing.T) {
	c := &Client{startTime: time.Now()}
	identity := writeIdentity{requestID: "chosen", adminToken: new("rotated"), isSupplied: true, mayHaveArrived: true}
	c.recordOutcome(identity, nil)
	for minuteCount, found := 0, true; found; minuteCount++ {
		require.LessOrEqual(t, minuteCount, 30)
		c.recordOutcome(identity, &Error{Reason: ReasonUnavailable})
		c.startTime = c.startTime.Add(-time.Minute)
		identity, found = c.unsettledWrites.findWrite(c.readElapsed(), "chosen")
	}
}
