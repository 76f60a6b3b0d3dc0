package registry_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

func listReasons(outcome registry.Outcome) (reasons []tessalyv1.ErrorReason) {
	for _, result := range outcome.Results {
		reasons = append(reasons, result.GetError().GetReason())
	}
	return reasons
}

func TestEachOperationNeedsItsPermissionsOnTheName(t *testing.T) {
	const write, revoke = "tessaly:write", "tessaly:revoke"
	for _, test := range []struct {
		scopes []string
		build  func(id string) *tessalyv1.Operation
	}{
		{[]string{write}, func(string) *tessalyv1.Operation { return createAccount("pay/new") }},
		{[]string{write}, func(string) *tessalyv1.Operation { return setDisabled("pay/a", true) }},
		{[]string{write}, func(string) *tessalyv1.Operation { return deleteAccount("pay/a") }},
		{[]string{write}, func(string) *tessalyv1.Operation { return issueToken("pay/a", "") }},
		{[]string{write}, func(id string) *tessalyv1.Operation { return setTokenDocument(id, "d") }},
		{[]string{write}, deleteToken},
		{[]string{revoke}, revokeToken},
		{[]string{revoke}, func(string) *tessalyv1.Operation { return revokeAccount("pay/a") }},
		{[]string{revoke}, func(string) *tessalyv1.Operation { return revokeAccountTokens("pay/a") }},
		{[]string{write, revoke}, func(id string) *tessalyv1.Operation { return rotateToken(id, "") }},
	} {
		f := newFixture(t)
		f.write(createAccount("pay/a"))
		id := f.issue("pay/a", time.Hour)
		var limited []string
		for _, scope := range test.scopes {
			others := slices.DeleteFunc(slices.Clone(admin.GetScopes()), func(other string) bool { return other == scope })
			f.requireOutcome(permissionDenied, newClient(others...), test.build(id))
			f.requireOutcome(permissionDenied, newClient(append(others, scope+":pay/b", scope+":", scope+"pay/")...), test.build(id))
			limited = append(limited, scope+":other/", scope+":pay/")
		}
		f.requireOutcome(committed, newClient(limited...), test.build(id))
	}
}

func TestDenialDoesNotRevealATokensAccount(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("hidden"))
	id, principal := f.issue("hidden", time.Hour), newClient("tessaly:write:pay/", "tessaly:revoke:pay/", "tessaly:read:pay/")
	refusals := []*tessalyv1.Error{f.read(principal, queryToken(id)).GetError()}
	for _, result := range f.submit(principal, "", revokeToken(id), deleteToken(id)).Results {
		refusals = append(refusals, result.GetError())
	}
	for _, refusal := range refusals {
		require.Equal(t, permissionDenied, refusal.GetReason())
		require.NotContains(t, refusal.GetMessage(), "hidden")
	}
}

func TestAdminTokenCannotCreateOrReviveAnAdminCredential(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("ci", "tessaly:write", "deploy"), createAccount("plain", "deploy"))
	id := f.issue("ci", time.Hour, "tessaly:write")

	f.requireOutcome(permissionDenied, admin, createAccount("new", "tessaly:read:a/"))
	f.requireOutcome(permissionDenied, admin, setScopes("plain", "tessaly:check"))
	f.requireOutcome(permissionDenied, admin, setScopes("ci", "tessaly:write", "tessaly:revoke"))
	f.requireOutcome(permissionDenied, admin, issueToken("ci", ""))
	f.requireOutcome(permissionDenied, admin, issueToken("plain", "", "tessaly:write"))
	f.requireOutcome(permissionDenied, admin, rotateToken(id, ""))
	f.requireOutcome(permissionDenied, admin, revokePrefix("c"))

	f.requireOutcome(committed, admin, setScopes("ci", "tessaly:write"))
	f.requireOutcome(committed, admin, setDisabled("ci", true))
	f.requireOutcome(permissionDenied, admin, setDisabled("ci", false))

	// Without its reserved scope the account is an ordinary one, but its admin token is not.
	f.requireOutcome(committed, admin, setScopes("ci"))
	f.requireOutcome(committed, admin, setDisabled("ci", false))
	f.requireOutcome(permissionDenied, admin, rotateToken(id, ""))
	f.requireOutcome(permissionDenied, admin, setScopes("ci", "tessaly:write"))
	f.requireOutcome(committed, admin, deleteToken(id))
	f.requireOutcome(alreadyExists, admin, issueToken("ci", id))
}

func TestRotationCopiesEverythingButTheID(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("ci", "tessaly:revoke"))
	require.Equal(t, uint32(60), f.getToken(f.issue("ci", time.Hour, "tessaly:revoke")).GetRevocationsPerMinute())
	require.Zero(t, f.getToken(f.issue("ci", time.Hour)).GetRevocationsPerMinute())
	id := f.write(wrapRequest(&tessalyv1.IssueTokenRequest{
		Account: "ci", Scopes: []string{"tessaly:revoke"}, Audiences: []string{"api"}, Document: []byte("policy"), RevocationsPerMinute: 7,
	})).GetTokenId()
	expected := f.getToken(id)

	result := f.write(rotateToken(id, ""))
	rotated := f.getToken(result.GetTokenId())
	expected.TokenId, expected.Revision, expected.CreateTime, expected.ExpireTime = result.GetTokenId(), f.Sequence, result.GetCommitTime(), rotated.GetExpireTime()
	require.True(t, proto.Equal(expected, rotated), "expected %v, actual %v", expected, rotated)
	require.Equal(t, stateRevoked, f.getToken(id).GetState())
	f.requireOutcome(failedPrecondition, operator, rotateToken(id, ""))
}

func TestRotationsCopyABoundedAmountOfDocuments(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	var rotations []*tessalyv1.Operation
	for range 15 {
		id := f.write(wrapRequest(&tessalyv1.IssueTokenRequest{Account: "a", Document: generateRandomDocument(registry.MaxDocumentSize)})).GetTokenId()
		rotations = append(rotations, rotateToken(id, ""))
	}
	require.Equal(t, []tessalyv1.ErrorReason{committed, invalidArgument}, listReasons(f.submit(admin, "", rotations...))[13:])
}

func TestIssuanceChecksLifetimeAndScopes(t *testing.T) {
	f := newFixture(t)
	f.Limits.MaxTokenLifetime = 24 * time.Hour
	f.write(createAccount("a", "read"))
	f.requireOutcome(committed, admin, issueToken("a", f.generateID("a", 24*time.Hour), "read"))
	f.requireOutcome(invalidArgument, admin, issueToken("a", f.generateID("a", 25*time.Hour)))
	f.requireOutcome(failedPrecondition, admin, issueToken("a", "", "write"))
}

func TestConditionalWrites(t *testing.T) {
	f := newFixture(t)
	accountRevision := f.write(createAccount("a")).GetRevision()
	issued := f.write(issueToken("a", ""))
	id, tokenRevision := issued.GetTokenId(), issued.GetRevision()
	for _, build := range []func(offset uint64) any{
		func(offset uint64) any {
			return &tessalyv1.UpdateTokenRequest{TokenId: id, ExpectedRevision: tokenRevision + offset}
		},
		func(offset uint64) any {
			return &tessalyv1.DeleteTokenRequest{TokenId: id, ExpectedRevision: f.getToken(id).GetRevision() + offset}
		},
		func(offset uint64) any {
			return &tessalyv1.UpdateAccountRequest{Name: "a", Document: []byte("d"), ExpectedRevision: accountRevision + offset}
		},
		func(offset uint64) any {
			return &tessalyv1.DeleteAccountRequest{Name: "a", ExpectedRevision: f.getAccount("a").GetRevision() + offset}
		},
	} {
		f.requireOutcome(revisionMismatch, admin, wrapRequest(build(1)))
		f.requireOutcome(committed, admin, wrapRequest(build(0)))
	}
}

func TestRecordCreatedAfterARevocationInTheSameEntryIsRejected(t *testing.T) {
	for _, revocation := range []*tessalyv1.Operation{revokeAccountTokens("pay/a"), revokePrefix("pay/"), revokeAccount("pay/a")} {
		f := newFixture(t)
		outcome := f.submit(operator, "", createAccount("pay/a"), issueToken("pay/a", ""), revocation, issueToken("pay/a", ""), createAccount("z"), issueToken("z", ""))
		require.Equal(t, []tessalyv1.ErrorReason{committed, committed, committed, failedPrecondition, committed, committed}, listReasons(outcome))
		require.Equal(t, stateRevoked, f.getToken(outcome.Results[1].GetTokenId()).GetState())
		require.Equal(t, stateActive, f.getToken(outcome.Results[5].GetTokenId()).GetState())
	}
	f := newFixture(t)
	require.Contains(t, f.submit(admin, "", revokeAccount("a"), createAccount("a")).Results[1].GetError().GetMessage(), "separate request")
	f.write(createAccount("a"))
	require.Equal(t, stateActive, f.getAccount("a").GetState())
}

func TestOnlyNeverIssuedIDsCountAgainstTheQuota(t *testing.T) {
	f := newFixture(t)
	f.Limits.UnissuedRevocationsPerDay = 2
	f.write(createAccount("a"))
	deleted, unissued := f.issue("a", time.Hour), f.generateID("a", time.Hour)
	f.write(deleteToken(deleted))
	revokeUnissued := func() *tessalyv1.Operation { return revokeToken(f.generateID("a", time.Hour)) }

	outcome := f.submit(admin, "", revokeToken(unissued), revokeToken(unissued), revokeUnissued(), revokeUnissued(), revokeToken(deleted))
	require.Equal(t, []tessalyv1.ErrorReason{committed, committed, committed, limitExceeded, committed}, listReasons(outcome))
	require.Equal(t, 3, f.Rows.Count(logentry.KindTokenRevocation))
	f.requireOutcome(failedPrecondition, operator, issueToken("a", unissued))
	f.requireOutcome(limitExceeded, admin, revokeUnissued())
	f.requireOutcome(committed, &nodepb.Principal{Name: "client:other", Scopes: admin.GetScopes()}, revokeUnissued())
	f.write(revokeUnissued(), revokeUnissued(), revokeUnissued())
	f.advanceTime(24 * time.Hour)
	f.requireOutcome(committed, admin, revokeUnissued())
}

func TestGatewaysReceiveOnlyValidityChanges(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a", "read"))
	id := f.issue("a", time.Hour)
	affectsValidity := func(operation *tessalyv1.Operation) bool {
		return slices.ContainsFunc(f.submit(admin, "", operation).Mutations, (*logentry.Mutation).AffectsValidity)
	}
	require.False(t, affectsValidity(setAccountDocument("a", "d")))
	require.False(t, affectsValidity(setTokenDocument(id, "d")))
	require.False(t, affectsValidity(setScopes("a", "read")))
	require.True(t, affectsValidity(setScopes("a")))
	require.True(t, affectsValidity(setDisabled("a", true)))
}

func requireEqualResults(t *testing.T, expected, actual registry.Outcome) {
	t.Helper()
	require.True(t, proto.Equal(&nodepb.WriteResponse{Results: expected.Results}, &nodepb.WriteResponse{Results: actual.Results}),
		"expected %v, actual %v", expected.Results, actual.Results)
}

func TestRepeatedRequestReturnsTheFirstResultsThroughoutTheRetention(t *testing.T) {
	for offset := time.Duration(0); offset < time.Hour; offset += 7 * time.Minute {
		f := newFixture(t)
		f.advanceTime(offset)
		clientID := f.generateID("a", time.Hour)
		submit := func() registry.Outcome {
			return f.submit(admin, "request", deleteAccount("a"), createAccount("a"), issueToken("a", ""), issueToken("a", clientID))
		}
		first := submit()
		require.Equal(t, []tessalyv1.ErrorReason{notFound, committed, committed, committed}, listReasons(first))

		f.advanceTime(registry.RequestRetention - time.Millisecond)
		f.sweep()
		repeated := submit()
		require.Empty(t, repeated.Mutations)
		requireEqualResults(t, first, repeated)

		f.sweepFor(2 * registry.RequestRetention)
		require.Zero(t, f.Rows.Count(logentry.KindRequest))
		require.Nil(t, submit().Results[0].GetError())
	}
}

func TestRequestIDIsScopedByPrincipalAndBoundToItsRequest(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, []tessalyv1.ErrorReason{committed}, listReasons(f.submit(admin, "request", createAccount("a"))))
	require.Equal(t, []tessalyv1.ErrorReason{requestIDReused}, listReasons(f.submit(admin, "request", createAccount("b"))))
	require.Equal(t, []tessalyv1.ErrorReason{committed}, listReasons(f.submit(operator, "request", createAccount("b"))))
	require.Empty(t, f.submit(newClient("tessaly:check"), "other", createAccount("c")).Mutations)
}

func TestDelayedAttemptOfARejectedRequestStaysRejected(t *testing.T) {
	f := newFixture(t)
	retry := f.submit(admin, "request", deleteAccount("a"))
	f.write(createAccount("a"))
	requireEqualResults(t, retry, f.submit(admin, "request", deleteAccount("a")))
	require.NotNil(t, f.getAccount("a"))
}

func TestCostDoesNotDependOnTheAccountsTokenCount(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	operations := make([]*tessalyv1.Operation, registry.MaxBatchOperations)
	for index := range operations {
		operations[index] = issueToken("a", f.generateID("a", time.Hour))
	}
	f.GetCount = 0
	f.write(operations...)
	require.Equal(t, 2*len(operations)+5, f.GetCount, "the marker and the wildcard revocation of each token, plus the fences, the recovery, the prefix lengths, the account and its revocation")
	require.Len(t, f.submit(admin, "", deleteAccount("a")).Mutations, 2)
}

type failingReader struct{ err error }

func (r failingReader) Get([]byte) ([]byte, bool, error) { return nil, false, r.err }

func (r failingReader) Scan([]byte, []byte, func(key, value []byte) bool) error { return r.err }

func TestUnreadableRowIsAnErrorAndNeverAnAbsentRow(t *testing.T) {
	f := newFixture(t)
	f.Rows[string(logentry.NameKey(logentry.KindAccount, "a"))] = []byte{0xff}
	for expected, reader := range map[string]registry.Reader{"disk failure": failingReader{errors.New("disk failure")}, "decode row": f} {
		outcome, err := registry.Evaluate(reader, f.GetEnvironment(), f.prepareRequest(admin, "", createAccount("a")))
		require.ErrorContains(t, err, expected)
		require.Empty(t, outcome.Mutations)
		_, err = registry.Read(reader, &nodepb.ReadRequest{Principal: admin, Query: queryAccount("a").GetQuery()})
		require.ErrorContains(t, err, expected)
	}
}

func BenchmarkEvaluate(b *testing.B) {
	f := newFixture(b)
	var issues []*tessalyv1.Operation
	for index := range registry.MaxBatchOperations {
		name := fmt.Sprintf("payments/prod/service-%d", index/15)
		if index%15 == 0 {
			f.write(createAccount(name, "read", "write"))
		}
		issues = append(issues, issueToken(name, f.generateID(name, time.Hour)))
	}
	const name = "payments/prod/service-0"
	for label, operations := range map[string][]*tessalyv1.Operation{
		"issue":       issues[:1],
		"issue_10000": issues,
		"revoke":      {revokeToken(f.issue(name, time.Hour))},
		"update":      {setAccountDocument(name, "document")},
	} {
		b.Run(label, func(b *testing.B) {
			request := f.prepareRequest(admin, "request", operations...)
			b.ReportAllocs()
			for f.GetCount = 0; b.Loop(); {
				if outcome, err := registry.Evaluate(f, f.GetEnvironment(), request); err != nil || outcome.Results[0].GetError() != nil {
					b.Fatal(err, outcome.Results)
				}
			}
			b.ReportMetric(float64(f.GetCount)/float64(b.N), "gets/op")
		})
	}
}
