package freshness

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type emptyTable struct{}

func (emptyTable) Apply(struct{})     {}
func (emptyTable) KeyOf(struct{}) Key { return 1 }

// resultCounter is a query that depends on no row.
type resultCounter struct{ answerCount, refusalCount int }

func (*resultCounter) Read() Dependencies         { return Dependencies{} }
func (*resultCounter) IsAffectedBy(struct{}) bool { return false }
func (c *resultCounter) Answer(uint64)            { c.answerCount++ }
func (c *resultCounter) Refuse()                  { c.refusalCount++ }

// The voters answer at once, but the stream lags, so the waiters of each round await a later sequence.
func TestUpdateOfALaggingStreamVisitsOnlyTheGroupsThatItAdvances(t *testing.T) {
	const waitersPerRound = 32
	holder, counter := NewHolder[struct{}](1, emptyTable{}, Position{}, nil), new(resultCounter)
	link, probe := new(LinkSet).Open(1), holder.CreateProbe()
	for sequence := uint64(1); sequence <= MaxWaiters/waitersPerRound; sequence++ {
		for range waitersPerRound {
			holder.Submit(Instant{Monotonic: time.Duration(sequence)}, 0, counter)
		}
		link.StartRound(time.Duration(sequence + 1))
		link.ReceiveResponse(nil, func() bool {
			holder.ReceiveProbeReply(link, ProbeReply[struct{}]{Holder: 1, Number: probe.Number, Voters: []uint64{1}, LastSequence: sequence, After: sequence})
			return true
		})
		holder.ObserveRound()
	}
	require.Equal(t, resultCounter{}, *counter)
	for holder.waiterCount > 0 {
		visitCount := 0
		holder.extendLog(nil, holder.known+1)
		holder.answerWaiters(awaitsAnyProof, holder.hasNewProof, func(candidate *waiter[struct{}]) bool {
			visitCount++
			return holder.tryRead(candidate)
		})
		require.LessOrEqual(t, visitCount, waiterGroupSize)
		require.Equal(t, resultCounter{answerCount: int(holder.known) * waitersPerRound}, *counter)
	}
}

func TestUnorderedWaitersEndOnceAndWithoutDelay(t *testing.T) {
	const waiterCount, stepCount = 20 * waiterGroupSize, 500
	random, holder := rand.New(rand.NewPCG(1, 1)), NewHolder[struct{}](1, emptyTable{}, Position{}, nil)
	var expected, actual [waiterCount]resultCounter
	var sequences, arrivals [waiterCount]uint64
	for index := range actual {
		sequences[index], arrivals[index] = 1+random.Uint64N(stepCount), 1+random.Uint64N(stepCount)
		holder.AwaitRelease(Instant{Monotonic: time.Duration(arrivals[index])}, sequences[index], &actual[index])
	}
	for step := uint64(1); step <= stepCount; step++ {
		holder.Receive(Update[struct{}]{After: step - 1, Through: step, Released: Position{Sequence: step}})
		holder.Tick(Instant{Monotonic: QueryTimeout + time.Duration(step)})
		for index := range expected {
			switch sequence, arrival := sequences[index], arrivals[index]; {
			case sequence == step && arrival >= step:
				expected[index].answerCount++
			case arrival == step && sequence > step:
				expected[index].refusalCount++
			}
		}
		require.Equal(t, expected, actual, "step=%d", step)
		require.LessOrEqual(t, len(holder.waiters[awaitsRelease].groups), 2*holder.waiterCount/waiterGroupSize+1)
	}
	require.Zero(t, holder.waiterCount)
}
