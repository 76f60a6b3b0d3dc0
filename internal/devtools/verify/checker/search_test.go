package checker

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/verify/history"
	"github.com/tessaly/registry/internal/devtools/verify/model"
)

// generateOperations runs random operations on the model, widens their intervals, and corrupts some reads.
// Commit times are equal, so they do not constrain the order.
func generateOperations(random *rand.Rand) (writes, reads []*history.Event) {
	kinds := []history.Kind{
		history.CreateAccount, history.CreateAccount, history.IssueToken, history.IssueToken, history.DeleteAccount,
		history.RevokeToken, history.RotateToken, history.DeleteToken, history.RevokeAccountTokens,
	}
	states := []history.State{history.StateActive, history.StateAbsent, history.StateRevoked, history.StateAccountDeleted}
	var state model.State
	for instant := 100; instant < 114; instant++ {
		event := &history.Event{
			Kind: kinds[random.IntN(len(kinds))], Outcome: history.OK,
			Start: history.Time(instant - random.IntN(5)), End: history.Time(instant + random.IntN(5)),
			Request: history.Request{TokenID: fmt.Sprint(random.IntN(2)), NewTokenID: fmt.Sprint(random.IntN(2))},
		}
		if random.IntN(2) == 0 {
			event.Kind, event.Result = history.Check, state.Predict(history.Check, event.Request.TokenID)
			if reads = append(reads, event); random.IntN(6) == 0 {
				event.Result.State = states[random.IntN(len(states))]
			}
			continue
		}
		next, isAllowed := state.Step(event)
		if writes = append(writes, event); !isAllowed {
			event.Outcome = history.Rejected
		}
		if state = next; random.IntN(4) == 0 {
			event.Outcome = history.Unknown
		}
	}
	return writes, reads
}

func TestPruningKeepsTheVerdict(t *testing.T) {
	unpruned := porcupine.Model{
		Init: func() any { return model.State{} },
		Step: func(state, input, _ any) (bool, any) {
			next, isAllowed := state.(model.State).Step(input.(*history.Event))
			return isAllowed, next
		},
		Equal: func(a, b any) bool { return a.(model.State).Equal(b.(model.State)) },
	}
	verdictCounts := map[porcupine.CheckResult]int{}
	for seed := range uint64(5000) {
		writes, reads := generateOperations(rand.New(rand.NewPCG(seed, 0)))
		var operations []porcupine.Operation
		for _, event := range sortByStart(writes, reads) {
			operations = append(operations, porcupine.Operation{Input: event, Call: int64(event.Start), Return: int64(getLatestEffect(event))})
		}
		expected := porcupine.CheckOperationsTimeout(unpruned, operations, 0)
		require.Equal(t, expected, searchOrder(writes, reads, 0), "seed=%d", seed)
		verdictCounts[expected]++
	}
	require.Greater(t, min(verdictCounts[porcupine.Ok], verdictCounts[porcupine.Illegal]), 500)
}

// A quarantine leaves such issues, and only the last reads show that none has committed.
func TestUnknownIssuesOfAbsentTokensDoNotMultiplyTheSearch(t *testing.T) {
	var s script
	s.add(1, 2, history.CreateAccount, history.Request{})
	for index := range 40 {
		s.addUnknown(10, 11, history.IssueToken, history.Request{NewTokenID: fmt.Sprint(index)})
		s.add(100+2*index, 101+2*index, history.UpdateAccount, history.Request{Document: fmt.Sprint(index)})
		s.addCheck(1000, 1001, history.StateAbsent).Request.TokenID = fmt.Sprint(index)
	}
	isWrite, isRead := func(event *history.Event) bool { return event.Kind.IsWrite() }, func(event *history.Event) bool { return event.Kind.IsRead() }
	require.Equal(t, porcupine.Ok, searchOrder(filterEvents(s.events, isWrite), filterEvents(s.events, isRead), searchTimeout))
}
