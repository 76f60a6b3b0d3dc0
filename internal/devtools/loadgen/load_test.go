package loadgen

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/token"
)

// contendedWorkload has a high share of writes, so that many checks overlap one.
var contendedWorkload = Workload{CheckRate: 5_000, WriteRate: 1_000, DocumentBytes: 100, RequireScopes: true}

var datasetKinds = []DatasetKind{DatasetUniform, DatasetVaried}

func TestCorrectRegistryHasNoWrongAnswer(t *testing.T) {
	for name, workload := range map[string]Workload{
		"open loop":   contendedWorkload,
		"closed loop": {CheckRate: Peak, WriteRate: Peak, Concurrency: 32},
	} {
		for _, kind := range datasetKinds {
			t.Run(name+"/"+string(kind), func(t *testing.T) {
				t.Parallel()
				mock, model := preloadMock(t, kind, 500, 2_000)
				result := runLoadUntil(t, model, workload, mock.getCaller(), hasCounts(8_000, 1_500))
				require.Empty(t, result.WrongExamples)
				require.Zero(t, result.Series().Sum().WrongCount)
				require.Zero(t, mock.writeCounts[rejectedIssueKind])
			})
		}
	}
}

func dropWrites(isDropped func(client.Operation) bool) func(*mockRegistry) {
	return func(mock *mockRegistry) {
		mock.filterWrite = func(operation client.Operation) (bool, error) { return !isDropped(operation), nil }
	}
}

func TestVerifierDetectsPlantedFaults(t *testing.T) {
	for _, test := range []struct {
		name              string
		plantFault        func(*mockRegistry)
		expectedViolation string
	}{
		{"revocation applied 50 ms after its acknowledgement", func(mock *mockRegistry) {
			mock.staleCheckCount = int64(contendedWorkload.CheckRate / 20)
		}, "false valid"},
		{"lost issue", dropWrites(func(operation client.Operation) bool {
			_, isIssue := operation.(client.IssueToken)
			return isIssue
		}), "false invalid: reason=INVALID_REASON_UNKNOWN"},
		{"lost scope change", dropWrites(func(operation client.Operation) bool {
			update, _ := operation.(client.UpdateAccount)
			return update.Scopes != nil && update.Disabled == nil
		}), "wrong scopes"},
		{"lost enable", dropWrites(func(operation client.Operation) bool {
			update, _ := operation.(client.UpdateAccount)
			return update.Disabled != nil && !*update.Disabled
		}), "false invalid: reason=INVALID_REASON_ACCOUNT_DISABLED"},
		{"narrow token gets all scopes", func(mock *mockRegistry) {
			mock.corruptAnswer = func(answer *Answer) {
				answer.Scopes = mock.accounts[answer.Account].scopes
			}
		}, "wrong scopes"},
		{"required scope always met", func(mock *mockRegistry) { mock.ignoresScopes = true }, "is_granted=false"},
		{"requirement not confirmed", func(mock *mockRegistry) {
			mock.corruptAnswer = func(answer *Answer) { answer.IsRequirementMet = false }
		}, "required scope ignored"},
		{"additional audience", func(mock *mockRegistry) {
			mock.corruptAnswer = func(answer *Answer) { answer.Audiences = append(slices.Clip(answer.Audiences), "other") }
		}, "wrong audiences"},
		{"other account", func(mock *mockRegistry) {
			mock.corruptAnswer = func(answer *Answer) { answer.Account = "bench/test/account/00000007" }
		}, "wrong account"},
		{"unavailable reported as invalid", func(mock *mockRegistry) {
			mock.corruptAnswer = func(answer *Answer) { *answer = Answer{Result: tessalyv1.CheckResult_CHECK_RESULT_INVALID} }
		}, "false invalid"},
	} {
		for _, kind := range datasetKinds {
			t.Run(test.name+"/"+string(kind), func(t *testing.T) {
				mock, model := preloadMock(t, kind, 500, 2_000)
				test.plantFault(mock)
				result := runLoadUntil(t, model, contendedWorkload, mock.getCaller(), func(sum *Interval) bool { return sum.WrongCount > 0 })
				for _, example := range result.WrongExamples {
					require.Contains(t, example, test.expectedViolation)
					require.Contains(t, example, token.IDPrefix)
					require.NotContains(t, example, token.Prefix)
				}
			})
		}
	}
}

// Each row gives the steps of a position and its account before and after a check of generation 1.
func TestAllowedAnswers(t *testing.T) {
	const account = 2 // Version 1 is disabled.
	for _, test := range []struct {
		name                           string
		before, after                  observation
		expectedValid, expectedInvalid bool
	}{
		{"issue not sent", observation{0, 0}, observation{0, 0}, false, true},
		{"issue sent during the check", observation{0, 0}, observation{1, 0}, true, true},
		{"issue acknowledged during the check", observation{1, 0}, observation{2, 0}, true, true},
		{"issue acknowledged", observation{2, 0}, observation{6, 0}, true, false},
		{"revocation sent during the check", observation{6, 0}, observation{7, 0}, true, true},
		{"revocation acknowledged during the check", observation{7, 0}, observation{8, 0}, true, true},
		{"revocation acknowledged", observation{8, 0}, observation{8, 0}, false, true},
		{"disable in flight", observation{4, 1}, observation{4, 1}, true, true},
		{"disable acknowledged", observation{4, 2}, observation{4, 2}, false, true},
		{"enable sent during the check", observation{4, 2}, observation{4, 3}, true, true},
		{"enable acknowledged", observation{4, 4}, observation{4, 4}, true, false},
	} {
		allowed := computeAllowedStates(tokenKey{position: account, serial: 1}, test.before, test.after)
		require.Equal(t, test.expectedValid, allowed.allowsValid(account), test.name)
		require.Equal(t, test.expectedInvalid, allowed.allowsInvalid(account, 0), test.name)
	}
}

func TestUnknownOutcomesAreAcceptedEitherWayAlsoAfterReuse(t *testing.T) {
	mock, model := preloadMock(t, DatasetUniform, 500, 2_000)
	mock.filterWrite = func(client.Operation) (bool, error) {
		if rand.N(10) == 0 {
			return rand.N(2) == 0, errUnknownOutcome
		}
		return true, nil
	}
	path := filepath.Join(t.TempDir(), "state.json")
	for range 2 {
		result := runLoadUntil(t, model, contendedWorkload, mock.getCaller(), hasCounts(5_000, 1_000))
		require.Empty(t, result.WrongExamples)
		require.Positive(t, result.Series().Sum().FailedWriteCount)

		require.NoError(t, model.Save(path))
		var err error
		model, err = AcquireModel(path)
		require.NoError(t, err)
	}
	_, err := AcquireModel(path)
	require.ErrorContains(t, err, "another run is using it or did not finish")
}

func TestRefusalsCountAsTimeouts(t *testing.T) {
	mock, model := preloadMock(t, DatasetUniform, 10, 100)
	mock.corruptAnswer = func(answer *Answer) { *answer = Answer{Result: tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE} }
	sum := runLoadUntil(t, model, Workload{CheckRate: 1_000}, mock.getCaller(), hasCounts(100, 0)).Series().Sum()
	require.Equal(t, sum.CheckLatency.Count(), sum.FailedCheckCount)
	require.Zero(t, sum.WrongCount)
	require.GreaterOrEqual(t, sum.CheckLatency.PercentileMilliseconds(1), float64(RequestTimeout.Milliseconds()))
}

func TestScheduleOmitsNoArrivalBeforeItsStop(t *testing.T) {
	var stop stopTime
	stop.set(10 * time.Second)
	arrivalCounts := make(chan int)
	go func() {
		count := 0
		newSchedule(1_000, rand.New(rand.NewPCG(1, 2)), &stop).run(time.Now().Add(-time.Minute), sleepPrecisely, func(_, _ time.Duration) { count++ })
		arrivalCounts <- count
	}()
	require.InEpsilon(t, 10_000, <-arrivalCounts, 0.05)
}

// The planner and a sender run on a simulated clock, with each write acknowledged at once, so the shares
// do not depend on the machine's speed.
func TestStandardShares(t *testing.T) {
	mock, model := preloadMock(t, DatasetUniform, 20_000, 200_000)
	workload := StandardWorkload()
	workload.CheckRate, workload.WriteRate = workload.CheckRate/20, workload.WriteRate/20
	checker := &countingChecker{mock: mock}
	load := &Load{model: model, workload: workload, callers: []Caller{{Checker: checker}}, popularity: newPopularity(200_000, 1)}
	planner, sender := newWritePlanner(load), newCheckSenders(load)[0]
	sender.expiredPoolOffset = time.Hour

	const seconds = 40
	writeCount := seconds * workload.WriteRate
	for index := range writeCount {
		now := time.Duration(index) * time.Second / time.Duration(workload.WriteRate)
		write, found := planner.planWrite(now)
		require.True(t, found)
		mock.applyWrite(write.operation)
		write.acknowledge(now)
		for range workload.CheckRate / workload.WriteRate {
			sender.send(&Check{}, now, now)
		}
	}

	checkCount := float64(seconds * workload.CheckRate)
	require.InDelta(t, 0.05, float64(checker.invalidCount)/checkCount, 0.002)
	require.InDelta(t, 0.01, float64(checker.recentCount)/checkCount, 0.004)
	for kinds, expectedShare := range map[string]float64{
		"IssueToken": 0.40, "RevokeToken": 0.30, "UpdateToken UpdateAccount.Document": 0.25,
		"UpdateAccount CreateAccount DeleteAccount": 0.05,
	} {
		count := 0
		for kind := range strings.FieldsSeq(kinds) {
			count += mock.writeCounts["client."+kind]
		}
		require.InDelta(t, expectedShare, float64(count)/float64(writeCount), 0.015, kinds)
	}
}

type countingChecker struct {
	mock                      *mockRegistry
	invalidCount, recentCount int
}

func (c *countingChecker) StartCheck(check *Check) {
	if c.mock.computeAnswer(check.Token, check.Scope).Result == tessalyv1.CheckResult_CHECK_RESULT_INVALID {
		c.invalidCount++
	}
	if check.isRecent {
		c.recentCount++
	}
}
