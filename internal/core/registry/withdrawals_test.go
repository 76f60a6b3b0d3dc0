package registry_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// A gateway fences only the accounts that its own results name. The first request's gateway may be slow, or have crashed.
func TestSecondOfTwoOverlappingWithdrawalsRequestsAFence(t *testing.T) {
	for _, first := range [][]*tessalyv1.Operation{{setScopes("admin")}, {deleteAccount("admin"), createAccount("admin")}} {
		f := newFixture(t)
		f.write(createAccount("admin", "tessaly:write"), createAccount("other", "read"))
		require.Equal(t, "admin", f.submit(operator, "", first...).Results[0].GetWithdrawnAccount())
		for name, expected := range map[string]string{"admin": fmt.Sprintf("admin %016x", f.Now.UnixNano()), "other": ""} {
			for _, second := range []*tessalyv1.Operation{setScopes(name), setDisabled(name, true), deleteAccount(name), revokeAccountTokens(name), revokeAccount(name)} {
				require.Equal(t, expected, f.write(second).GetWithdrawnAccount(), "operation=%v", second)
			}
		}
	}
}
