package checker

import (
	"testing"

	"github.com/tessaly/registry/internal/devtools/verify/history"
)

func (s *script) addRepeatedImport(start int, state history.State) {
	s.add(start, start+1, history.RepeatImport, tokenRequest).Result.State = state
}

func TestRepeatedImportChangesNothing(t *testing.T) {
	runScripts(t, map[string]scriptCase{
		"reports an existing, a deleted and a revoked token": {build: func(s *script) {
			s.addRepeatedImport(30, history.StateActive)
			s.add(40, 41, history.DeleteToken, tokenRequest)
			s.addRepeatedImport(50, history.StateAbsent)
			s.add(60, 61, history.RevokeAccountTokens, history.Request{})
			s.addRepeatedImport(70, history.StateRevoked)
		}},
		"reports a revoked token as existing": {func(s *script) {
			s.add(30, 31, history.RevokeToken, tokenRequest)
			s.addRepeatedImport(40, history.StateActive)
		}, []string{Revocation, Linearizability}},
		"makes a revoked token valid": {func(s *script) {
			s.add(30, 31, history.RevokeToken, tokenRequest)
			s.addRepeatedImport(40, history.StateRevoked)
			s.addCheck(50, 51, history.StateActive)
		}, []string{Revocation, Linearizability}},
		"issues a deleted token again": {func(s *script) {
			s.add(30, 31, history.DeleteToken, tokenRequest)
			s.addRepeatedImport(40, "imported")
		}, []string{Linearizability}},
		"invalidates a valid token": {func(s *script) {
			s.addRepeatedImport(30, history.StateActive)
			s.addCheck(40, 41, history.StateAbsent)
		}, []string{FalseInvalid, Linearizability}},
		"reports a revoked token as existing after a restore": {func(s *script) {
			s.add(30, 31, history.RevokeToken, tokenRequest)
			s.addRestore(50, 70, 25)
			s.addRepeatedImport(80, history.StateActive)
		}, []string{Revocation, RestoreResult}},
	})
}
