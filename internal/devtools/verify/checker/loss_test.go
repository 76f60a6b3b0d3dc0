package checker

import (
	"testing"
	"time"

	"github.com/tessaly/registry/internal/devtools/verify/history"
)

// addLoss adds an operator's command at 200 ms that may lose the writes since 100 ms. The quarantine ends at 250 ms,
// and the recovery at 300 ms.
func (s *script) addLoss() {
	s.addFault(50, 300, history.Fault{
		Loss: &history.Interval{Start: convertMilliseconds(100), End: convertMilliseconds(200)}, QuarantineEnd: convertMilliseconds(250),
	})
}

func TestCommandsThatMayLoseWrites(t *testing.T) {
	revokeAndCheck := func(revocationStart, revocationEnd, checkStart int) func(*script) {
		return func(s *script) {
			s.addLoss()
			s.add(revocationStart, revocationEnd, history.RevokeToken, tokenRequest)
			s.addCheck(checkStart, checkStart+1, history.StateActive)
		}
	}
	afterLostWrite := func(build func(*script)) func(*script) {
		return func(s *script) {
			s.add(150, 151, history.UpdateToken, history.Request{TokenID: "t", Document: "second"})
			build(s)
		}
	}
	// The issue of token u is acknowledged during the quarantine, and its ID was revoked before that.
	revokeDuringIssue := func(revocationStart, issueCommitTime int) func(*script) {
		return func(s *script) {
			s.addLoss()
			s.add(90, 230, history.IssueToken, history.Request{NewTokenID: "u"}).Result.CommitTime = convertMilliseconds(issueCommitTime)
			s.add(revocationStart, revocationStart+1, history.RevokeToken, history.Request{TokenID: "u"})
			s.addCheck(240, 241, history.StateActive).Request.TokenID = "u"
		}
	}
	archiveAndLose := func(archivedThrough int) func(*script) {
		return func(s *script) {
			revokeAndCheck(150, 151, 400)(s)
			s.addStatus(170, history.VaultShard{ArchivedThrough: convertMilliseconds(archivedThrough)}).Vault.ArchivedThrough = convertMilliseconds(archivedThrough)
		}
	}
	rotation := history.Request{ID: "rotation", TokenID: "t", NewTokenID: "u"}
	revokeWithoutReplacement := func(rotationStart int) func(*script) {
		return func(s *script) {
			s.addFault(50, 300, history.Fault{Loss: &history.Interval{Start: endOfTime, End: convertMilliseconds(200)}})
			s.addUnknown(rotationStart, rotationStart+1, history.RotateToken, rotation)
			s.addCheck(400, 401, history.StateRevoked)
			s.addCheck(410, 411, history.StateAbsent).Request.TokenID = "u"
		}
	}
	repeatRotation := func(rotationStart int, outcome history.Outcome, replacementState history.State) func(*script) {
		return func(s *script) {
			revokeWithoutReplacement(rotationStart)(s)
			s.add(420, 421, history.RotateToken, rotation).Outcome = outcome
			s.addCheck(430, 431, replacementState).Request.TokenID = "u"
		}
	}
	mergeNameRevocation := func(laterState history.State) func(*script) {
		return func(s *script) {
			s.addFault(50, 300, history.Fault{Loss: &history.Interval{Start: endOfTime, End: convertMilliseconds(200)}})
			s.addUnknown(60, 61, history.RevokeAccountTokens, history.Request{})
			s.add(310, 311, history.IssueToken, history.Request{NewTokenID: "u"})
			s.addCheck(320, 321, history.StateActive)
			s.addCheck(400, 401, history.StateRevoked)
			s.addCheck(410, 411, laterState).Request.TokenID = "u"
		}
	}
	rejectRotation := func(start int) func(*script) {
		return func(s *script) {
			s.addLoss()
			s.add(start, start+1, history.RotateToken, history.Request{TokenID: "t", NewTokenID: "u"}).Outcome = history.Rejected
		}
	}
	returnAndCheck := func(checkStart int) func(*script) {
		return func(s *script) {
			revokeAndCheck(150, 151, checkStart)(s)
			s.addFault(310, 350, history.Fault{IsMerge: true})
		}
	}
	repeatRevocation := func(starts ...int) func(*script) {
		return func(s *script) {
			s.addLoss()
			for _, start := range starts {
				attempt := s.add(start, start+1, history.RevokeToken, tokenRequest)
				attempt.Request.ID, attempt.Result.CommitTime = "repeated", attempt.Start
			}
		}
	}
	runScripts(t, map[string]scriptCase{
		"loses a revocation of the interval":            {build: revokeAndCheck(100, 101, 250)},
		"loses it during the quarantine":                {revokeAndCheck(100, 101, 249), []string{Revocation}},
		"loses it before the command":                   {revokeAndCheck(100, 101, 199), []string{Revocation, Linearizability}},
		"loses an earlier revocation":                   {revokeAndCheck(99, 100, 400), []string{Revocation, Linearizability}},
		"loses a later revocation":                      {revokeAndCheck(201, 202, 400), []string{Revocation, Linearizability}},
		"loses a revocation that is acknowledged later": {revokeAndCheck(150, 201, 400), []string{Revocation}},
		"loses a write and an earlier revocation":       {afterLostWrite(revokeAndCheck(99, 100, 400)), []string{Revocation}},
		"loses a write and a later revocation":          {afterLostWrite(revokeAndCheck(201, 202, 400)), []string{Revocation}},
		"loses a revocation and its later repetition": {func(s *script) {
			revokeAndCheck(150, 151, 400)(s)
			s.add(250, 251, history.RevokeAccountTokens, history.Request{})
		}, []string{Revocation}},
		"issues an ID whose revocation was lost":              {revokeDuringIssue(150, 201), []string{Revocation}},
		"loses a revocation that a copy has":                  {archiveAndLose(160), []string{Revocation}},
		"loses a revocation that no copy has":                 {build: archiveAndLose(140)},
		"answers for an older token whose issue was repeated": {revokeDuringIssue(150, 140), []string{Revocation}},
		"issues an ID that was revoked before the interval":   {revokeDuringIssue(95, 201), []string{Revocation}},
		"issues an ID that was revoked after the interval":    {revokeDuringIssue(210, 201), []string{Revocation}},
		"loses a token of an unaffected account": {func(s *script) {
			s.addLoss()
			s.addCheck(400, 401, history.StateAbsent)
		}, []string{FalseInvalid, Linearizability}},
		"merges only the revocation of an unanswered rotation": {build: revokeWithoutReplacement(60)},
		"completes it for its repeat":                          {build: repeatRotation(60, history.OK, history.StateActive)},
		"acknowledges its repeat without a replacement":        {repeatRotation(60, history.OK, history.StateAbsent), []string{FalseInvalid, Linearizability}},
		"rejects its repeat":                                   {repeatRotation(60, history.Rejected, history.StateAbsent), []string{Linearizability}},
		"completes a rotation outside a recovery":              {repeatRotation(310, history.OK, history.StateActive), []string{Linearizability}},
		"completes it after another revocation": {func(s *script) {
			repeatRotation(60, history.OK, history.StateActive)(s)
			s.add(415, 416, history.RevokeToken, tokenRequest)
		}, []string{Linearizability}},
		"completes it with another replacement": {func(s *script) {
			revokeWithoutReplacement(60)(s)
			s.add(420, 421, history.RotateToken, history.Request{TokenID: "t", NewTokenID: "v"})
		}, []string{Linearizability}},
		"loses a revocation until its store returns": {build: returnAndCheck(340)},
		"loses a revocation of a returned store":     {returnAndCheck(400), []string{Revocation}},
		"answers a lost request anew":                {build: repeatRevocation(150, 210)},
		"answers a request anew before the command":  {repeatRevocation(150, 160), []string{Idempotence}},
		"answers a lost request anew twice":          {repeatRevocation(150, 210, 220), []string{Idempotence}},
		"merges an unanswered revocation of a name":  {build: mergeNameRevocation(history.StateActive)},
		"loses a write beside a merged revocation":   {mergeNameRevocation(history.StateAbsent), []string{Linearizability}},
		"divides a rotation outside a recovery":      {revokeWithoutReplacement(310), []string{Linearizability}},
		"rejects a rotation during the recovery":     {rejectRotation(300), []string{Linearizability}},
		"rejects a rotation after the recovery":      {rejectRotation(301), []string{Linearizability}},
	})
}

func TestOneZonesClockPermitsNoWrongExpiry(t *testing.T) {
	acceptExpiredToken := func(faults ...history.Fault) func(*script) {
		return func(s *script) {
			for _, fault := range faults {
				s.addFault(50, 5000, fault)
			}
			s.add(2000, 2001, history.CheckExpiry, history.Request{ExpireTime: convertMilliseconds(1000)}).Result.State = history.StateActive
		}
	}
	start, step := history.Fault{StartClockOffset: -10 * time.Minute}, history.Fault{ClockOffset: -time.Minute, IsOneZone: true}
	runScripts(t, map[string]scriptCase{
		"a wrong start":           {acceptExpiredToken(start), []string{Expiry}},
		"a step":                  {acceptExpiredToken(step), []string{Expiry}},
		"both":                    {build: acceptExpiredToken(start, step)},
		"a step of several zones": {build: acceptExpiredToken(history.Fault{ClockOffset: -time.Minute})},
	})
}

func TestRollingUpgradeFailsNoCheck(t *testing.T) {
	failCheck := func(caller string, faultNames ...string) func(*script) {
		return func(s *script) {
			for _, name := range faultNames {
				s.addFault(50, 100, history.Fault{Name: name})
			}
			s.addUnknown(200, 201, history.Check, tokenRequest).Node = caller
		}
	}
	runScripts(t, map[string]scriptCase{
		"through the Go client":                 {failCheck(history.FailoverClient, history.UpgradeFault), []string{Availability}},
		"through the agent":                     {failCheck(history.Agent, history.UpgradeFault), []string{Availability}},
		"with another fault":                    {build: failCheck(history.FailoverClient, history.UpgradeFault, "kill-all")},
		"with unrecorded faults and no upgrade": {build: failCheck(history.FailoverClient)},
	})
}

func TestRequirements(t *testing.T) {
	// The token names the scopes a and b and the audience x, and its account has since lost b.
	check := func(scope, audience string, state history.State) func(*script) {
		return func(s *script) {
			s.add(30, 31, history.UpdateAccount, history.Request{Scope: "a b c"})
			s.add(40, 41, history.IssueToken, history.Request{NewTokenID: "u", Scope: "a b", Audience: "x"})
			s.add(50, 51, history.UpdateAccount, history.Request{Scope: "a c"})
			event := s.add(60, 61, history.Check, history.Request{TokenID: "u", Scope: scope, Audience: audience})
			if event.Result.State = state; state == history.StateActive {
				event.Result.Scope = "a"
			}
		}
	}
	wrong := []string{Linearizability}
	runScripts(t, map[string]scriptCase{
		"met and valid":                    {build: check("a", "x", history.StateActive)},
		"met and insufficient":             {check("a", "x", history.StateInsufficientScope), wrong},
		"met and invalid":                  {check("a", "x", history.StateInvalid), wrong},
		"lost scope and valid":             {check("a b", "", history.StateActive), wrong},
		"scope of the account only, valid": {check("c", "", history.StateActive), wrong},
		"lost scope and insufficient":      {build: check("b", "x", history.StateInsufficientScope)},
		"lost scope and the other reason":  {check("b", "x", history.StateWrongAudience), wrong},
		"other audience and valid":         {check("", "y", history.StateActive), wrong},
		"other audience and its reason":    {build: check("", "y", history.StateWrongAudience)},
		"other audience and no reason":     {build: check("", "y", history.StateInvalid)},
		"a revoked token has a requirement's reason": {func(s *script) {
			s.add(30, 40, history.RevokeToken, tokenRequest)
			s.addCheck(50, 51, history.StateInsufficientScope).Request.Scope = "a"
		}, []string{Revocation, Linearizability}},
	})
}

func TestAdminRevocationAfterALoss(t *testing.T) {
	// The loss may include each write from 100 ms to 200 ms.
	buildScript := func(updateStart, updateEnd, revocationStart, useStart int, outcome history.Outcome) func(*script) {
		return func(s *script) {
			s.addLoss()
			s.add(updateStart, updateEnd, history.UpdateToken, history.Request{TokenID: "t", Document: "second"})
			s.add(revocationStart, revocationStart+1, history.RevokeToken, tokenRequest)
			s.add(useStart, useStart+1, history.UseAdminToken, history.Request{Account: testAccount, TokenID: "t"}).Outcome = outcome
		}
	}
	commitLate := func(revocationStart int) func(*script) {
		return func(s *script) {
			buildScript(150, 151, revocationStart, 500, history.Rejected)(s)
			s.add(600, 601, history.FindLastAdminWrite, tokenRequest).Result.CommitTime = convertMilliseconds(450)
		}
	}
	violated := []string{AdminRevocation}
	runScripts(t, map[string]scriptCase{
		"refused after a lost write":        {build: buildScript(150, 151, 500, 400, history.Rejected)},
		"refused after a surviving write":   {buildScript(150, 210, 500, 400, history.Rejected), violated},
		"accepted after a lost revocation":  {build: buildScript(150, 151, 160, 400, history.OK)},
		"accepted during the quarantine":    {buildScript(150, 151, 160, 240, history.OK), violated},
		"accepted after a later revocation": {buildScript(150, 151, 350, 400, history.OK), violated},
		"commits after a lost revocation":   {build: commitLate(160)},
		"commits after a later revocation":  {commitLate(350), violated},
	})
}
