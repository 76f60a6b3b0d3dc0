package client

import (
	"strconv"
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
		identity, found = c.findEarlierWrite("chosen")
	}
}

func TestRepeatThatMayHaveCommittedKeepsItsAdminTokenForTheRetryWindow(t *testing.T) {
	c := &Client{startTime: time.Now()}
	identity := writeIdentity{requestID: "chosen", adminToken: new("first"), isSupplied: true, mayHaveArrived: true}
	for range 5 {
		state, failure := new(writeState), &Error{Reason: ReasonUnavailable}
		state.recordFailure(failure, true)
		_, err := state.buildResult(identity, failure)
		c.recordOutcome(identity, err)
		c.startTime = c.startTime.Add(-9 * time.Minute)
		earlier, found := c.findEarlierWrite("chosen")
		require.True(t, found, "elapsed=%s", c.readElapsed())
		require.Equal(t, identity.adminToken, earlier.adminToken)
	}
}

func TestCommittedWritesDoNotDisplaceOneWithAnUnknownOutcome(t *testing.T) {
	c := &Client{startTime: time.Now()}
	identity := writeIdentity{requestID: "chosen", adminToken: new("first"), isSupplied: true, mayHaveArrived: true}
	c.recordOutcome(identity, &Error{Reason: ReasonUnavailable})
	for index := range 2 * maxUnsettledWrites {
		identity.requestID = strconv.Itoa(index)
		c.recordOutcome(identity, nil)
	}
	_, found := c.findEarlierWrite("chosen")
	require.True(t, found)
}
