package checker

import (
	"testing"

	"github.com/tessaly/registry/internal/devtools/verify/history"
)

func TestOnlyAPrefixRevocationMayApplyAgainUntilItsReply(t *testing.T) {
	// Token t is revoked by 36 ms, and token u is issued at issueTime and then revoked too.
	buildScript := func(kind history.Kind, request history.Request, isRepeated bool, issueTime int) func(*script) {
		return func(s *script) {
			if isRepeated {
				requestID := s.addUnknown(30, 32, kind, request).Request.ID
				s.add(50, 60, kind, request).Request.ID = requestID
			} else {
				s.add(30, 60, kind, request)
			}
			s.addCheck(35, 36, history.StateRevoked)
			s.add(issueTime, issueTime+1, history.IssueToken, history.Request{NewTokenID: "u"})
			s.add(80, 81, history.Check, history.Request{TokenID: "u"}).Result.State = history.StateRevoked
		}
	}
	prefix := history.Request{Prefix: "te"}
	runScripts(t, map[string]scriptCase{
		"between two calls":   {build: buildScript(history.RevokePrefix, prefix, true, 40)},
		"after the reply":     {buildScript(history.RevokePrefix, prefix, true, 70), []string{Linearizability, FalseInvalid}},
		"within one call":     {buildScript(history.RevokePrefix, prefix, false, 40), []string{Linearizability}},
		"an account's tokens": {buildScript(history.RevokeAccountTokens, history.Request{}, true, 40), []string{Linearizability}},
	})
}
