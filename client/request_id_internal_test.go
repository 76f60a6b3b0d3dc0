package client

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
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

func TestOverlappingRepeatUsesTheAdminTokenOfTheRunningCall(t *testing.T) {
	c := &Client{startTime: time.Now(), options: Options{AdminToken: "first"}}
	deletion := &tessalyv1.Operation{Kind: &tessalyv1.Operation_DeleteAccount{DeleteAccount: &tessalyv1.DeleteAccountRequest{Name: "a"}}}
	startCall := func(currentToken, expectedToken string) writeIdentity {
		c.adminToken.Store(&currentToken)
		identity, failure := c.identifyWrite([]WriteOption{WithRequestID("chosen")}, false, deletion)
		require.Nil(t, failure)
		require.Equal(t, expectedToken, *identity.adminToken)
		return identity
	}
	first, second := startCall("first", "first"), startCall("renewed", "first")
	require.False(t, first.isRepeat)
	require.True(t, second.isRepeat)
	c.finishWrite(first)
	third := startCall("renewed", "first")
	c.finishWrite(second)
	c.finishWrite(third)
	require.False(t, startCall("renewed", "renewed").isRepeat)
}

func TestOverlappingCallKeepsItsAdminTokenOnlyAfterAnUnansweredAttempt(t *testing.T) {
	deletion := &tessalyv1.Operation{Kind: &tessalyv1.Operation_DeleteAccount{DeleteAccount: &tessalyv1.DeleteAccountRequest{Name: "a"}}}
	for hasUnknownAttempt, expectedToken := range map[bool]string{false: "renewed", true: "revoked"} {
		c := &Client{startTime: time.Now(), options: Options{AdminToken: "revoked"}}
		startCall := func(currentToken string) writeIdentity {
			c.adminToken.Store(&currentToken)
			identity, failure := c.identifyWrite([]WriteOption{WithRequestID("chosen")}, false, deletion)
			require.Nil(t, failure)
			return identity
		}
		for index, identity := range []writeIdentity{startCall("revoked"), startCall("revoked")} {
			identity.mayHaveArrived = true
			state := writeState{hasUnknownAttempt: hasUnknownAttempt && index == 1}
			_, err := state.buildResult(identity, newError(ReasonUnauthenticated, "revoked"))
			c.recordOutcome(identity, err)
			c.finishWrite(identity)
		}
		require.Equal(t, expectedToken, *startCall("renewed").adminToken)
	}
}
