package registry_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
)

// A gateway fences only the accounts that its own results name. The first request's gateway may be slow, or have crashed.
func TestSecondOfTwoOverlappingWithdrawalsRequestsAFence(t *testing.T) {
	for _, first := range [][]*tessalyv1.Operation{{setScopes("admin")}, {deleteAccount("admin"), createAccount("admin")}} {
		f := newFixture(t)
		f.write(createAccount("admin", "tessaly:write"), createAccount("other", "read"))
		require.Equal(t, "admin", f.submit(operator, "", first...).Results[0].GetWithdrawnAccount())
		for name, expected := range map[string]string{"admin": "admin", "other": ""} {
			for _, second := range []*tessalyv1.Operation{setScopes(name), setDisabled(name, true), deleteAccount(name), revokeAccountTokens(name), revokeAccount(name)} {
				require.Equal(t, expected, f.write(second).GetWithdrawnAccount(), "operation=%v", second)
			}
		}
	}
}

// A store of release 31139cc fences withdrawn_account verbatim, and ignores earlier_withdrawal_time.
func TestEarlierWithdrawalTimeIsSeparateFromTheAccountName(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("admin", "tessaly:write"))
	first := f.write(setScopes("admin"))
	require.Zero(t, first.GetEarlierWithdrawalTime())
	for attempt := range 2 {
		f.advanceTime(time.Millisecond)
		second := f.submit(operator, "request", setScopes("admin")).Results[0]
		require.Equal(t, "admin", second.GetWithdrawnAccount(), "attempt=%d", attempt)
		require.Equal(t, first.GetCommitTime().AsTime().UnixNano(), second.GetEarlierWithdrawalTime(), "attempt=%d", attempt)
	}
}

// The request that removes the scope may not have fenced the token's writes yet.
func TestRevocationOfATokenRequestsAFenceOnlyIfItMayHaveWritten(t *testing.T) {
	for _, earlier := range [][]*tessalyv1.Operation{nil, {setScopes("admin")}, {deleteAccount("admin")}, {deleteAccount("admin"), createAccount("admin")}} {
		f := newFixture(t)
		f.write(createAccount("admin", "read", "tessaly:write"), createAccount("other", "read"))
		writer, reader, other := f.issue("admin", time.Hour, "tessaly:write"), f.issue("admin", time.Hour, "read"), f.issue("other", time.Hour)
		for _, operation := range earlier {
			f.write(operation)
		}
		for id, expected := range map[string]string{writer: registry.TokenPrincipalPrefix + writer, reader: "", other: ""} {
			require.Equal(t, expected, f.write(revokeToken(id)).GetWithdrawnAccount(), "earlier=%v", earlier)
		}
	}
}
