package checker

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/verify/history"
)

const testAccount = "team/account"

// script builds a history of one account. Times are in milliseconds, and each write commits at its start.
type script struct{ events []*history.Event }

func convertMilliseconds(count int) history.Time {
	return history.Time(count) * history.Time(time.Millisecond)
}

func (s *script) add(start, end int, kind history.Kind, request history.Request) *history.Event {
	if request.ID = fmt.Sprint(len(s.events)); request.Prefix == "" && (kind.IsRead() || kind.IsWrite()) {
		request.Account = testAccount
	}
	event := &history.Event{Kind: kind, Start: convertMilliseconds(start), End: convertMilliseconds(end), Node: "a1", Request: request, Outcome: history.OK}
	if kind.IsWrite() {
		event.Result.CommitTime = event.Start
	}
	if kind == history.CreateAccount || kind == history.UpdateAccount {
		event.Result.Revision = uint64(start)
	}
	s.events = append(s.events, event)
	return event
}

func (s *script) addUnknown(start, end int, kind history.Kind, request history.Request) *history.Event {
	event := s.add(start, end, kind, request)
	event.Outcome, event.Result = history.Unknown, history.Result{}
	return event
}

func (s *script) addCheck(start, end int, state history.State) *history.Event {
	event := s.add(start, end, history.Check, tokenRequest)
	event.Result.State = state
	return event
}

func (s *script) addRestore(start, end, targetTime int) {
	request := history.Request{Prefix: "team/", TargetTime: convertMilliseconds(targetTime)}
	s.add(start, start+1, history.OpenRestore, request)
	s.add(start+10, end, history.ApplyRestore, request)
}

func (s *script) addStatus(start int, shard history.VaultShard, gaps ...history.VaultGap) *history.Event {
	event := s.add(start, start+1, history.GetVaultStatus, history.Request{})
	event.Vault = &history.VaultStatus{ShardCount: 1, Shards: []history.VaultShard{shard}, Gaps: gaps}
	return event
}

func (s *script) addFault(start, end int, fault history.Fault) {
	s.add(start, end, history.InjectFault, history.Request{}).Fault = &fault
}

var tokenRequest = history.Request{TokenID: "t"}

// checkScript creates the account at 10 ms, issues token t at 20 ms, continues with build, and checks the history.
func checkScript(build func(*script)) []Result {
	var s script
	s.add(10, 11, history.CreateAccount, history.Request{Document: "first"})
	s.add(20, 21, history.IssueToken, history.Request{NewTokenID: "t", Document: "first"})
	build(&s)
	return CheckHistory(&history.History{Header: history.Header{VaultCopies: []string{"a1"}}, Events: sortByStart(s.events)})
}

type scriptCase struct {
	build func(*script)
	// expected lists the checkers that must fail, apart from progress, which every script fails.
	expected []string
}

func runScripts(t *testing.T, cases map[string]scriptCase) {
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			var actual []string
			for _, result := range checkScript(testCase.build) {
				if result.ViolationCount > 0 {
					actual = append(actual, result.Name)
				}
			}
			require.ElementsMatch(t, append(testCase.expected, Progress), actual)
		})
	}
}

func TestEveryRevocationIsFinal(t *testing.T) {
	cases := map[string]scriptCase{}
	for kind, request := range map[history.Kind]history.Request{
		history.RevokeToken: tokenRequest, history.RotateToken: {TokenID: "t", NewTokenID: "u"},
		history.RevokeAccount: {}, history.RevokeAccountTokens: {}, history.RevokePrefix: {Prefix: "te"},
	} {
		cases[string(kind)+" overlaps a valid answer"] = scriptCase{build: func(s *script) {
			s.add(30, 40, kind, request)
			s.addCheck(39, 50, history.StateActive)
			s.addCheck(41, 42, history.StateRevoked)
		}}
		cases[string(kind)+" precedes a valid answer"] = scriptCase{func(s *script) {
			s.add(30, 40, kind, request)
			s.addCheck(41, 50, history.StateActive)
		}, []string{Revocation, Linearizability}}
		cases[string(kind)+" survives a restore"] = scriptCase{build: func(s *script) {
			s.add(30, 40, kind, request)
			s.addRestore(50, 70, 25)
			s.addCheck(80, 81, history.StateRevoked)
		}}
		cases[string(kind)+" is undone by a restore"] = scriptCase{func(s *script) {
			s.add(30, 40, kind, request)
			s.addRestore(50, 70, 25)
			s.addCheck(80, 81, history.StateActive)
		}, []string{Revocation, RestoreResult}}
	}
	runScripts(t, cases)
}

func TestUnknownOutcomes(t *testing.T) {
	runScripts(t, map[string]scriptCase{
		"never takes effect": {build: func(s *script) {
			s.addUnknown(30, 40, history.RevokeToken, tokenRequest)
			s.addCheck(50, 51, history.StateActive)
		}},
		"takes effect long after its timeout": {build: func(s *script) {
			s.addUnknown(30, 40, history.RevokeToken, tokenRequest)
			s.addCheck(50, 51, history.StateActive)
			s.addCheck(60, 61, history.StateRevoked)
		}},
		"is revealed and then lost": {func(s *script) {
			s.addUnknown(30, 40, history.RevokeToken, tokenRequest)
			s.addCheck(50, 51, history.StateRevoked)
			s.addCheck(60, 61, history.StateActive)
		}, []string{Revocation, Linearizability}},
		"is decided by a repeat": {build: func(s *script) {
			first := s.addUnknown(30, 40, history.RevokeToken, tokenRequest)
			s.addCheck(50, 51, history.StateRevoked)
			s.add(60, 61, history.RevokeToken, tokenRequest).Request.ID = first.Request.ID
		}},
		"a refused write takes effect": {func(s *script) {
			s.addUnknown(30, 40, history.RevokeToken, tokenRequest).Outcome = history.Refused
			s.addCheck(50, 51, history.StateRevoked)
		}, []string{FalseInvalid, Linearizability}},
	})
}

func TestWritesAndReads(t *testing.T) {
	readAfterUpdate := func(start int, allowStale bool) func(*script) {
		return func(s *script) {
			s.add(30, 40, history.UpdateToken, history.Request{TokenID: "t", Document: "second"})
			s.add(start, start+1, history.GetToken, history.Request{TokenID: "t", AllowStale: allowStale}).Result =
				history.Result{State: history.StateActive, Document: "first"}
		}
	}
	runScripts(t, map[string]scriptCase{
		"a read overlaps an update":      {build: readAfterUpdate(40, false)},
		"an update is lost":              {readAfterUpdate(41, false), []string{Durability, Linearizability}},
		"a stale read within its bound":  {build: readAfterUpdate(2040, true)},
		"a stale read exceeds its bound": {readAfterUpdate(2041, true), []string{Staleness}},
		"two rotations succeed": {func(s *script) {
			s.add(30, 40, history.RotateToken, history.Request{TokenID: "t", NewTokenID: "u"})
			s.add(31, 41, history.RotateToken, history.Request{TokenID: "t", NewTokenID: "v"})
		}, []string{Linearizability}},
		"a reused name inherits a token": {func(s *script) {
			s.add(30, 31, history.DeleteAccount, history.Request{})
			s.add(40, 41, history.CreateAccount, history.Request{})
			s.addCheck(50, 51, history.StateActive)
		}, []string{Linearizability}},
		"a conditional write ignores the revision": {func(s *script) {
			s.add(30, 31, history.UpdateAccount, history.Request{Document: "second", ExpectedRevision: 9})
		}, []string{Linearizability}},
		"a repeat is evaluated again": {func(s *script) {
			s.add(30, 31, history.CreateAccount, history.Request{Document: "first"}).Request.ID = s.events[0].Request.ID
		}, []string{Idempotence}},
		"commit times go backwards": {func(s *script) {
			s.add(30, 31, history.RevokeToken, tokenRequest).Result.CommitTime = convertMilliseconds(15)
		}, []string{VaultCompleteness, Linearizability}},
	})
}

func TestMinorityRefusal(t *testing.T) {
	answerDuringCut := func(start int, hasSendTime, hasLeases bool) func(*script) {
		return func(s *script) {
			s.addFault(100, 2000, history.Fault{Minority: []string{"a1"}, HasLeases: hasLeases})
			s.addCheck(start, start+2, history.StateActive).Request.HasSendTime = hasSendTime
		}
	}
	runScripts(t, map[string]scriptCase{
		"under a lease":         {build: answerDuringCut(1100, true, true)},
		"without leases":        {answerDuringCut(101, true, false), []string{MinorityRefusal}},
		"after the lease":       {answerDuringCut(1101, true, true), []string{MinorityRefusal}},
		"on the barrier path":   {answerDuringCut(101, false, true), []string{MinorityRefusal}},
		"answered after a heal": {build: answerDuringCut(1999, false, true)},
		"commits a write": {func(s *script) {
			s.addFault(100, 2000, history.Fault{Minority: []string{"a1"}})
			s.add(101, 110, history.RevokeToken, tokenRequest)
		}, []string{MinorityRefusal}},
	})
}

func TestRestoreResult(t *testing.T) {
	restoreDeletion := func(targetTime int, actual history.State) func(*script) {
		return func(s *script) {
			s.add(30, 31, history.DeleteToken, tokenRequest)
			s.addRestore(50, 70, targetTime)
			s.addCheck(80, 81, actual)
		}
	}
	disableAfterFence := func(actual history.State) func(*script) {
		return func(s *script) {
			s.addRestore(50, 70, 25)
			s.add(55, 56, history.UpdateAccount, history.Request{Disable: true})
			s.addCheck(80, 81, actual)
		}
	}
	enableAfterFence := func(actual history.State) func(*script) {
		return func(s *script) {
			s.add(22, 23, history.UpdateAccount, history.Request{Disable: true})
			restoreDeletion(29, actual)(s)
			s.add(55, 56, history.UpdateAccount, history.Request{Enable: true})
		}
	}
	// Token u names a scope that its account lacks at the target time, and regains after the fence.
	addScopeAfterFence := func(actual history.State) func(*script) {
		return func(s *script) {
			s.add(22, 23, history.UpdateAccount, history.Request{Scope: "a b"})
			s.add(24, 25, history.IssueToken, history.Request{NewTokenID: "u", Scope: "b"})
			s.add(26, 27, history.UpdateAccount, history.Request{Scope: "a"})
			s.add(30, 31, history.DeleteToken, history.Request{TokenID: "u"})
			s.addRestore(50, 70, 29)
			s.add(55, 56, history.UpdateAccount, history.Request{Scope: "a b"})
			check := s.addCheck(80, 81, actual)
			if check.Request.TokenID = "u"; actual == history.StateActive {
				check.Result.Scope = "b"
			}
		}
	}
	runScripts(t, map[string]scriptCase{
		"keeps a deletion under a regained scope": {build: addScopeAfterFence(history.StateAbsent)},
		"revives a token under a regained scope":  {addScopeAfterFence(history.StateActive), []string{RestoreResult}},
		"keeps a deletion under an enable":        {build: enableAfterFence(history.StateAbsent)},
		"revives a token under an enable":         {enableAfterFence(history.StateActive), []string{RestoreResult}},
		"undoes a deletion":                       {build: restoreDeletion(29, history.StateActive)},
		"misses a deletion":                       {restoreDeletion(29, history.StateAbsent), []string{RestoreResult}},
		"includes the target time":                {build: restoreDeletion(30, history.StateAbsent)},
		"excludes the target time":                {restoreDeletion(30, history.StateActive), []string{RestoreResult}},
		"keeps a write after the fence":           {build: disableAfterFence(history.StateDisabled)},
		"reverts a write after the fence":         {disableAfterFence(history.StateActive), []string{RestoreResult}},
		"grants what neither end state grants": {func(s *script) {
			s.add(30, 31, history.UpdateAccount, history.Request{Disable: true})
			s.addRestore(50, 70, 15)
			s.addCheck(65, 66, history.StateActive)
		}, []string{RestoreResult}},
		"does not finish": {func(s *script) {
			s.addUnknown(50, 70, history.ApplyRestore, history.Request{Prefix: "team/"})
		}, []string{Recovery}},
	})
}

func TestVaultStatus(t *testing.T) {
	head := history.VaultShard{Sequence: 1, ArchivedThrough: convertMilliseconds(10), Hash: "first"}
	gap := history.VaultGap{Reason: "feed_behind", FirstSequence: 2, Start: head.ArchivedThrough}
	loseHistory := func(s *script) {
		s.addStatus(100, head)
		s.addStatus(200, history.VaultShard{})
	}
	runScripts(t, map[string]scriptCase{
		"behind within the deadline": {build: func(s *script) { s.addStatus(30_021, head) }},
		"behind without a gap":       {func(s *script) { s.addStatus(30_022, head) }, []string{VaultCompleteness}},
		"behind with the exact gap":  {build: func(s *script) { s.addStatus(30_022, head, gap) }},
		"behind with a smaller gap": {func(s *script) {
			s.addStatus(30_022, head, history.VaultGap{Reason: "feed_behind", FirstSequence: 3, Start: head.ArchivedThrough})
		}, []string{VaultCompleteness}},
		"history shrinks": {loseHistory, []string{VaultImmutability}},
		"history shrinks with a lost disk": {build: func(s *script) {
			loseHistory(s)
			s.addFault(150, 160, history.Fault{ErasedCopy: "a1"})
		}},
		"copies differ": {func(s *script) {
			s.addStatus(100, head)
			s.addStatus(200, history.VaultShard{Sequence: 1, ArchivedThrough: head.ArchivedThrough, Hash: "other"}).Node = "b1"
		}, []string{VaultImmutability}},
	})
}

func TestExcerptIsMinimal(t *testing.T) {
	var revocation, staleCheck *history.Event
	results := checkScript(func(s *script) {
		for start := 30; start < 300; start += 2 {
			s.addCheck(start, start+1, history.StateActive)
			s.addCheck(start+400, start+401, history.StateRevoked)
		}
		revocation, staleCheck = s.add(310, 311, history.RevokeToken, tokenRequest), s.addCheck(320, 321, history.StateActive)
		s.add(900, 901, history.DeleteToken, tokenRequest)
	})
	excerpt := results[slices.IndexFunc(results, func(result Result) bool { return result.Name == Linearizability })].Violations[0].Excerpt
	require.Len(t, excerpt, 4, "expected the creation, the issue, the revocation and one check")
	require.Equal(t, []string{revocation.String(), staleCheck.String()}, excerpt[2:])
}

func TestAnswerWithoutReason(t *testing.T) {
	runScripts(t, map[string]scriptCase{
		"follows a deletion": {build: func(s *script) {
			s.add(30, 31, history.DeleteToken, tokenRequest)
			s.addCheck(40, 41, history.StateInvalid)
		}},
		"denies a valid token": {func(s *script) { s.addCheck(40, 41, history.StateInvalid) }, []string{FalseInvalid, Linearizability}},
	})
}

func TestAdminRevocation(t *testing.T) {
	useAroundRevocation := func(start int, outcome history.Outcome) func(*script) {
		return func(s *script) {
			s.add(30, 40, history.RevokeToken, tokenRequest)
			s.add(start, start+1, history.UseAdminToken, history.Request{Account: testAccount, TokenID: "t"}).Outcome = outcome
		}
	}
	commitAt := func(commitTime int) func(*script) {
		return func(s *script) {
			s.add(30, 40, history.RevokeToken, tokenRequest)
			s.add(50, 51, history.FindLastAdminWrite, tokenRequest).Result.CommitTime = convertMilliseconds(commitTime)
		}
	}
	runScripts(t, map[string]scriptCase{
		"commits during":  {build: commitAt(40)},
		"commits after":   {commitAt(41), []string{AdminRevocation}},
		"refused before":  {useAroundRevocation(28, history.Rejected), []string{AdminRevocation}},
		"refused during":  {build: useAroundRevocation(29, history.Rejected)},
		"accepted during": {build: useAroundRevocation(40, history.OK)},
		"accepted after":  {useAroundRevocation(41, history.OK), []string{AdminRevocation}},
		"refused after":   {build: useAroundRevocation(41, history.Rejected)},
	})
}

func TestParentRevocation(t *testing.T) {
	useAroundRevocation := func(start int, kind history.Kind, state history.State) func(*script) {
		return func(s *script) {
			s.add(30, 40, history.RevokeParent, history.Request{TokenID: "parent"})
			s.add(start, start+1, kind, history.Request{TokenID: "parent", NewTokenID: "child"}).Result.State = state
		}
	}
	runScripts(t, map[string]scriptCase{
		"invalid before":  {useAroundRevocation(28, history.CheckChild, history.StateAbsent), []string{ParentRevocation}},
		"valid during":    {build: useAroundRevocation(40, history.CheckChild, history.StateActive)},
		"valid after":     {useAroundRevocation(41, history.CheckChild, history.StateActive), []string{ParentRevocation}},
		"revoked after":   {build: useAroundRevocation(41, history.CheckChild, history.StateRevoked)},
		"obtained during": {build: useAroundRevocation(40, history.ObtainChild, "")},
		"obtained after":  {useAroundRevocation(41, history.ObtainChild, ""), []string{ParentRevocation}},
	})
}

func TestAttemptExpiry(t *testing.T) {
	commitWithAge := func(age int, clockOffset time.Duration) func(*script) {
		return func(s *script) {
			s.addFault(50, 100_000, history.Fault{ClockOffset: clockOffset})
			s.add(100+age, 101+age, history.RevokeToken, tokenRequest).Request.AttemptTime = convertMilliseconds(100)
		}
	}
	runScripts(t, map[string]scriptCase{
		"commits within the bound":    {build: commitWithAge(60_100, 0)},
		"commits beyond the bound":    {commitWithAge(60_101, 0), []string{AttemptExpiry}},
		"commits during a clock step": {build: commitWithAge(61_000, -time.Second)},
	})
}
