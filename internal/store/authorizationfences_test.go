package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestFenceRefusesOnlyEarlierChecksOfItsNames(t *testing.T) {
	const start, checkTime = time.Hour, int64(1000 * time.Hour)
	const deadline, later = checkTime + int64(registry.AuthorizationLifetime), start + time.Second
	var fences authorizationFences
	fences.addFences(start, checkTime, &nodepb.CompleteRevocationRequest{Accounts: []string{"admin", "token:revoked"}, Prefix: "team/"})
	for account, expected := range map[string]bool{"admin": true, "team/": true, "team/a": true, "admin/a": false, "team": false, "": false} {
		require.Equal(t, expected, fences.isFenced(later, &nodepb.Principal{Name: "token:valid", Account: account}, deadline, later), "account=%q", account)
	}
	admin := &nodepb.Principal{Name: "token:revoked"}
	require.False(t, fences.isFenced(later, admin, deadline+int64(time.Second), later))
	require.True(t, fences.isFenced(later, admin, deadline+int64(time.Hour), start), "a gateway's clock is ahead")
	require.False(t, fences.isFenced(start+3*fenceLifetime, admin, deadline, later))
}
