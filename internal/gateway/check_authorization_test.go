package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/gateway/barrier"
)

// authorize returns "allowed", "undecided" or the reason of the refusal.
func (f *checkFixture) authorize(presented caller, arrival time.Duration) string {
	switch _, isDecided, err := new(tokenAttempt).tryAuthorizeChecks(&presented, freshness.Instant{Monotonic: arrival, Wall: f.options.Clock.UnixNano()}, 0); {
	case !isDecided:
		return "undecided"
	case err != nil:
		return apierror.ReasonOf(err).String()
	default:
		return "allowed"
	}
}

func TestAdminTokenCheckCoversOnlyTheArrivalsBeforeItsRound(t *testing.T) {
	const unauthenticated, denied = "ERROR_REASON_UNAUTHENTICATED", "ERROR_REASON_PERMISSION_DENIED"
	for name, test := range map[string]struct {
		withdraw func(*checkFixture)
		expected string
	}{
		"revocation": {func(f *checkFixture) {
			f.commitRow(fixtureAdminAccount, logentry.IDKey(logentry.KindTokenRevocation, f.admin.adminTokenID), &logentry.RevocationRow{Sequence: 1000})
		}, unauthenticated},
		"lost scope": {func(f *checkFixture) { f.putAccount(fixtureAdminAccount, "other") }, denied},
		"expiry":     {func(f *checkFixture) { f.options.Clock.SetOffset(48 * time.Hour) }, unauthenticated},
	} {
		t.Run(name, func(t *testing.T) {
			f := newCheckFixture(t, 1)
			f.completeRound(100)
			require.Equal(t, "allowed", f.authorize(f.admin, 10))
			test.withdraw(f)
			require.Equal(t, "allowed", f.authorize(f.admin, 99), "the check is not repeated")
			require.Equal(t, "undecided", f.authorize(f.admin, 100), "equal readings prove no order")
			f.completeRound(200)
			for range 2 {
				require.Equal(t, test.expected, f.authorize(f.admin, 100))
			}
		})
	}
}

func TestAdminTokenCheckTakesNoProofFromTheBarrier(t *testing.T) {
	f := newCheckFixture(t, 1)
	f.completeRound(100)
	// Another shard's voters have answered this round.
	f.prober.barrier.ObserveProgress(barrier.Progress{AllShardsTime: 200, AnyShardTime: 200})
	require.Equal(t, "allowed", f.authorize(f.admin, 99))
	require.Equal(t, "undecided", f.authorize(f.admin, 150))
}

func TestAdminTokenCheckIsSharedWithNoOtherCredential(t *testing.T) {
	f := newCheckFixture(t, 1)
	wide := caller{gateway: f.Gateway, adminToken: f.issueToken("admins/writer", "tessaly:check", "tessaly:write")}
	wide.parseAdminToken()
	f.completeRound(100)
	require.Equal(t, "allowed", f.authorize(wide, 10))
	wide.isCheckOnly = true
	require.Equal(t, "ERROR_REASON_PERMISSION_DENIED", f.authorize(wide, 10))

	require.Equal(t, "allowed", f.authorize(f.admin, 10))
	other := caller{gateway: f.Gateway}
	for range 4 * accessCacheSize {
		other.adminToken, _ = token.Generate(f.admin.adminTokenID.Slot(), f.admin.adminTokenID.Expiry())
		other.parseAdminToken()
		require.Equal(t, "ERROR_REASON_UNAUTHENTICATED", f.authorize(other, 10))
	}
}

func TestPrincipalIsRecognizedFromTheCredentialOfTheCall(t *testing.T) {
	f := newCheckFixture(t, 1)
	recognizePrincipal := func(secret string) string {
		return f.recognizePrincipal(metadata.NewIncomingContext(t.Context(), metadata.Pairs("authorization", "Bearer "+secret)))
	}
	for _, account := range []string{"admins/first", "admins/second"} {
		admin := caller{gateway: f.Gateway, adminToken: f.issueToken(account, "tessaly:write")}
		admin.parseAdminToken()
		require.Equal(t, registry.TokenPrincipalPrefix+admin.adminTokenID.String(), recognizePrincipal(admin.adminToken))
	}
	unknown, _ := token.Generate(f.admin.adminTokenID.Slot(), f.admin.adminTokenID.Expiry())
	for _, secret := range []string{unknown, f.issueToken("payments/ledger", "read"), "malformed", ""} {
		require.Empty(t, recognizePrincipal(secret))
	}
	require.Empty(t, f.recognizePrincipal(t.Context()))
}

// inlineResponder passes each result to a function.
type inlineResponder func(*tessalyv1.CheckResponse, error)

func (inlineResponder) Post(task func()) { task() }

func (r inlineResponder) Respond(response *tessalyv1.CheckResponse, err error) { r(response, err) }

func TestSingleCheckAllocatesNothing(t *testing.T) {
	f := newCheckFixture(t, 1)
	secret := f.issueToken("payments/ledger", "read", "write")
	arrival := f.readClocks()
	f.completeRound(arrival.Monotonic + 1)
	checkCount, validCount := 0, 0
	var responder CheckResponder = inlineResponder(func(response *tessalyv1.CheckResponse, _ error) {
		if response.GetAccount() == "payments/ledger" && response.GetRequirementMet() {
			validCount++
		}
	})
	// The race detector makes a pool drop some values, and the list of uses grows now and then.
	leastCount := 1.0
	for range 100 {
		leastCount = min(leastCount, testing.AllocsPerRun(1, func() {
			checkCount++
			f.admin.startCheck(secret, arrival, 0, registry.Requirement{Scope: "read"}).respondLater(responder)
		}))
	}
	require.Zero(t, leastCount)
	require.Equal(t, checkCount, validCount)
}

func TestResultOfABlockingCheckOutlastsLaterChecks(t *testing.T) {
	f := newCheckFixture(t, 1)
	first, second := f.issueToken("payments/first", "read"), f.issueToken("payments/other", "write")
	arrival := f.readClocks()
	f.completeRound(arrival.Monotonic + 1)
	for range 100 {
		response, err := f.admin.startCheck(first, arrival, 0, registry.Requirement{}).wait(t.Context(), new(tessalyv1.CheckResponse))
		require.NoError(t, err)
		f.admin.startCheck(second, arrival, 0, registry.Requirement{}).respondLater(inlineResponder(func(*tessalyv1.CheckResponse, error) {}))
		require.Equal(t, []any{"payments/first", []string{"read"}}, []any{response.GetAccount(), response.GetScopes()})
	}
}
