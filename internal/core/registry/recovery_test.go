package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
)

func TestQuarantineRefusesEveryTokenThatMayPredateIt(t *testing.T) {
	const (
		valid       = tessalyv1.CheckResult_CHECK_RESULT_VALID
		invalid     = tessalyv1.CheckResult_CHECK_RESULT_INVALID
		unavailable = tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE
	)
	for name, test := range map[string]struct {
		change                        func(*registry.TokenFacts)
		expectedDuring, expectedAfter tessalyv1.CheckResult
	}{
		"older":                      {func(*registry.TokenFacts) {}, unavailable, valid},
		"older, revoked":             {func(facts *registry.TokenFacts) { facts.Revoked = true }, unavailable, invalid},
		"older, disabled":            {func(facts *registry.TokenFacts) { facts.Account.Disabled = true }, unavailable, invalid},
		"unknown":                    {func(facts *registry.TokenFacts) { facts.Exists, facts.CreatedSequence = false, 101 }, unavailable, invalid},
		"expired":                    {func(facts *registry.TokenFacts) { facts.Watermark = facts.Expiry }, invalid, invalid},
		"newer":                      {func(facts *registry.TokenFacts) { facts.CreatedSequence, facts.Account.CreatedSequence = 101, 101 }, valid, valid},
		"newer, of an older account": {func(facts *registry.TokenFacts) { facts.CreatedSequence = 101 }, unavailable, valid},
		"newer, revoked":             {func(facts *registry.TokenFacts) { facts.CreatedSequence, facts.Revoked = 101, true }, invalid, invalid},
	} {
		facts := registry.TokenFacts{Expiry: 10, Exists: true, CreatedSequence: 100, QuarantinedThrough: 100, Account: registry.AccountFacts{Exists: true, CreatedSequence: 1}}
		test.change(&facts)
		during, _ := registry.Decide(&facts, 0)
		facts.QuarantinedThrough = 0
		after, _ := registry.Decide(&facts, 0)
		require.Equal(t, []tessalyv1.CheckResult{test.expectedDuring, test.expectedAfter}, []tessalyv1.CheckResult{during, after}, name)
	}
}
