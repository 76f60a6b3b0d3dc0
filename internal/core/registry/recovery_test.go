package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/validity"
)

func TestQuarantineRefusesEveryTokenThatMayPredateIt(t *testing.T) {
	const (
		valid       = tessalyv1.CheckResult_CHECK_RESULT_VALID
		invalid     = tessalyv1.CheckResult_CHECK_RESULT_INVALID
		unavailable = tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE
	)
	for name, test := range map[string]struct {
		change                        func(*validity.TokenFacts)
		expectedDuring, expectedAfter tessalyv1.CheckResult
	}{
		"older":                      {func(*validity.TokenFacts) {}, unavailable, valid},
		"older, revoked":             {func(facts *validity.TokenFacts) { facts.Revoked = true }, unavailable, invalid},
		"older, disabled":            {func(facts *validity.TokenFacts) { facts.Account.Disabled = true }, unavailable, invalid},
		"unknown":                    {func(facts *validity.TokenFacts) { facts.Exists, facts.CreatedSequence = false, 101 }, unavailable, invalid},
		"expired":                    {func(facts *validity.TokenFacts) { facts.Watermark = facts.Expiry }, invalid, invalid},
		"newer":                      {func(facts *validity.TokenFacts) { facts.CreatedSequence, facts.Account.CreatedSequence = 101, 101 }, valid, valid},
		"newer, of an older account": {func(facts *validity.TokenFacts) { facts.CreatedSequence = 101 }, unavailable, valid},
		"newer, revoked":             {func(facts *validity.TokenFacts) { facts.CreatedSequence, facts.Revoked = 101, true }, invalid, invalid},
	} {
		facts := validity.TokenFacts{Expiry: 10, Exists: true, CreatedSequence: 100, QuarantinedThrough: 100, Account: validity.AccountFacts{Exists: true, CreatedSequence: 1}}
		test.change(&facts)
		during, _ := validity.Decide(&facts, 0)
		facts.QuarantinedThrough = 0
		after, _ := validity.Decide(&facts, 0)
		require.Equal(t, []tessalyv1.CheckResult{test.expectedDuring, test.expectedAfter}, []tessalyv1.CheckResult{during, after}, name)
	}
}
