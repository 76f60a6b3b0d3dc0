package connlimit

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// fixture numbers its connections from zero, and records which the limiter has closed.
type fixture struct {
	*Limiter
	t             *testing.T
	admittedCount int
	closedNumbers []int
}

func (f *fixture) admit() *Ticket {
	number := f.admittedCount
	f.admittedCount++
	ticket, isAdmitted := f.Admit(func() { f.closedNumbers = append(f.closedNumbers, number) })
	require.True(f.t, isAdmitted)
	return ticket
}

func TestConnectionLimitClosesAnonymousConnectionsFirst(t *testing.T) {
	f := &fixture{Limiter: NewLimiter(3, 1<<30), t: t}
	first, evicted := f.admit(), f.admit()
	first.Recognize()
	f.admit()
	f.admit().Recognize()
	require.Equal(t, []int{1}, f.closedNumbers)
	evicted.Recognize()
	evicted.Release()
	f.admit().Recognize()
	require.Equal(t, []int{1, 2}, f.closedNumbers)

	_, isAdmitted := f.Admit(nil)
	require.False(t, isAdmitted)
	first.Release()
	first.Release()
	f.admit()
	require.Equal(t, Statistics{ConnectionCount: 3, AnonymousBytes: connectionBytes, ShedCount: 3}, f.GetStatistics())
}

func TestLargeConnectionIsClosedBeforeOlderSmallOnes(t *testing.T) {
	f := &fixture{Limiter: NewLimiter(1000, 100*connectionBytes), t: t}
	for range 10 {
		f.admit()
	}
	large := f.admit()
	for range 100 {
		large.StartCall()
		large.FinishCall()
	}
	require.Empty(t, f.closedNumbers)
	for range 100 {
		large.StartCall()
	}
	require.Equal(t, []int{10}, f.closedNumbers)
	large.FinishCall()
	require.EqualValues(t, 10*connectionBytes, f.GetStatistics().AnonymousBytes)
}

func TestNewConnectionOutlastsOlderOnesThatAreSlightlySmaller(t *testing.T) {
	f := &fixture{Limiter: NewLimiter(1000, 100*connectionBytes), t: t}
	for range 100 {
		f.admit()
	}
	caller := f.admit()
	caller.AddInput(connectionBytes)
	require.Equal(t, []int{0, 1}, f.closedNumbers)
	caller.Recognize()
	caller.AddInput(1 << 30)
	require.Equal(t, Statistics{ConnectionCount: 99, AnonymousBytes: 98 * connectionBytes, ShedCount: 2}, f.GetStatistics())
}

func TestSuccessiveCallsDoNotAccumulateInput(t *testing.T) {
	const requestBytes = 100
	f := &fixture{Limiter: NewLimiter(1000, 100*connectionBytes), t: t}
	prober := f.admit()
	for range 100_000 {
		prober.AddInput(requestBytes)
		prober.StartCall()
		prober.FinishCall()
	}
	require.Empty(t, f.closedNumbers)
	require.EqualValues(t, connectionBytes+2*requestBytes, f.GetStatistics().AnonymousBytes)
}

func TestInputThatMayBeBufferedStaysCharged(t *testing.T) {
	const partBytes = 1000
	f := &fixture{Limiter: NewLimiter(1000, 1<<30), t: t}
	caller := f.admit()
	runCall := func() {
		caller.StartCall()
		caller.AddInput(partBytes)
		caller.FinishCall()
	}
	runCall()
	caller.AddInput(partBytes)
	require.EqualValues(t, connectionBytes+2*partBytes, f.GetStatistics().AnonymousBytes, "a header block that began during a call")

	caller.StartCall()
	for range 8 {
		runCall()
	}
	caller.FinishCall()
	require.EqualValues(t, connectionBytes+10*partBytes, f.GetStatistics().AnonymousBytes, "input during a long call")

	caller.StartCall()
	caller.FinishCall()
	for range 8 {
		runCall()
	}
	require.EqualValues(t, connectionBytes+10*partBytes, f.GetStatistics().AnonymousBytes, "buffers keep their capacity")
}
