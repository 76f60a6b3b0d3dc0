package registry_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/nodepb"
)

const writeScope = "tessaly:write"

type operations = []*tessalyv1.Operation

func TestMixOfKeptAndRestoredFieldsGrantsNoNewAccess(t *testing.T) {
	disable, enable := func() *tessalyv1.Operation { return setDisabled("a", true) }, func() *tessalyv1.Operation { return setDisabled("a", false) }
	for name, test := range map[string]struct {
		beforeTarget, beforeFence, afterFence operations
		writer                                *nodepb.Principal
		expectedScopes                        []string
		expectedState                         tessalyv1.RecordState
		expectedOverriddenCount               uint64
	}{
		"enable of an admin account whose scopes were cleared": {
			operations{createAccount("a", writeScope), disable()}, operations{setScopes("a")}, operations{enable()}, admin, []string{writeScope}, stateDisabled, 1,
		},
		"repeat of an operator's enable": {
			operations{createAccount("a", writeScope), disable()}, operations{enable()}, operations{enable()}, admin, []string{writeScope}, stateDisabled, 1,
		},
		"repeat of an operator's grant": {
			operations{createAccount("a", "read")}, operations{setScopes("a", writeScope)}, operations{setScopes("a", "read", writeScope)}, admin, []string{"read"}, stateActive, 1,
		},
		"operator's grant": {
			operations{createAccount("a", "read")}, operations{setScopes("a")}, operations{setScopes("a", writeScope)}, operator, []string{writeScope}, stateActive, 0,
		},
		"enable with other scopes": {
			operations{createAccount("a", "pay", "read"), disable()}, operations{setScopes("a", "read", "stolen")}, operations{enable()}, operator, []string{"read"}, stateActive, 0,
		},
		"added scope of a disabled account": {
			operations{createAccount("a", "read")}, operations{disable()}, operations{setScopes("a", "pay", "read")}, admin, []string{"pay", "read"}, stateDisabled, 0,
		},
		"removed scope of a disabled account": {
			operations{createAccount("a", "pay", "read")}, operations{disable()}, operations{setScopes("a", "read")}, admin, []string{"read"}, stateActive, 0,
		},
		"enable that the target time has too": {
			operations{createAccount("a", writeScope)}, operations{disable(), setScopes("a")}, operations{enable()}, admin, []string{writeScope}, stateActive, 0,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.write(test.beforeTarget...)
			target := maps.Clone(f.Rows)
			f.write(test.beforeFence...)
			f.openJob(operator, "job", nil)
			for _, operation := range test.afterFence {
				f.requireOutcome(committed, test.writer, operation)
			}
			report := f.completeJob("job", target)
			require.Equal(t, test.expectedScopes, f.getAccount("a").GetScopes())
			require.Equal(t, test.expectedState, f.getAccount("a").GetState())
			require.Equal(t, test.expectedOverriddenCount, report.GetOverriddenWriteCount())
		})
	}
}

func TestDocumentWriteKeepsNoTokenThatTheRestoreWouldGiveAccess(t *testing.T) {
	for name, damage := range map[string]*tessalyv1.Operation{"scopes": setScopes("a"), "disabled": setDisabled("a", true), "deleted": deleteAccount("a")} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.write(createAccount("a", writeScope))
			target := maps.Clone(f.Rows)
			var scopes []string
			if name == "scopes" {
				scopes = []string{writeScope}
			}
			id := f.issue("a", time.Hour, scopes...)
			f.write(damage)
			f.openJob(operator, "job", nil)
			f.requireOutcome(committed, admin, setTokenDocument(id, "document"))
			report := f.completeJob("job", target)
			require.Nil(t, f.getToken(id))
			require.Equal(t, id, report.GetOverriddenWrites()[0].GetTokenId())
		})
	}
}

func TestIssuanceDoesNotProtectAnAccountCreatedAfterTheTargetTime(t *testing.T) {
	const issuedCount = 40
	f := newFixture(t)
	uid := f.write(createAccount("recreated")).GetAccountUid()
	original := f.issue("recreated", time.Hour)
	target := maps.Clone(f.Rows)
	f.write(deleteAccount("recreated"), createAccount("recreated"), createAccount("added"))
	ids := []string{f.issue("recreated", time.Hour)}
	f.openJob(operator, "job", nil)
	for range issuedCount / 2 {
		ids = append(ids, f.issue("recreated", time.Hour), f.issue("added", time.Hour))
	}
	report := f.completeJob("job", target)

	require.Zero(t, report.GetConflictCount())
	require.Equal(t, uid, f.getAccount("recreated").GetUid())
	require.Nil(t, f.getAccount("added"))
	require.Equal(t, stateActive, f.getToken(original).GetState())
	for _, id := range ids {
		require.NotEqual(t, stateActive, f.getToken(id).GetState())
	}
	require.EqualValues(t, len(ids), report.GetTokensRemoved())
	require.EqualValues(t, issuedCount, report.GetOverriddenWriteCount())
	for _, id := range ids[1:3] {
		require.True(t, slices.ContainsFunc(report.GetOverriddenWrites(), func(write *tessalyv1.KeptWrite) bool { return write.GetTokenId() == id }))
	}
}

func TestRestoreGivesABlockedTokenNoAccessBack(t *testing.T) {
	for _, remedy := range []string{"disable", "delete_account", "delete_token", "clear_scopes"} {
		t.Run(remedy, func(t *testing.T) {
			f := newFixture(t)
			f.write(createAccount("job", writeScope), setAccountDocument("job", "target"), createAccount("other"))
			id := f.issue("job", time.Hour, writeScope)
			target := maps.Clone(f.Rows)
			f.write(setAccountDocument("job", "damaged"), setDisabled("other", true), map[string]*tessalyv1.Operation{
				"disable": setDisabled("job", true), "delete_account": deleteAccount("job"), "delete_token": deleteToken(id), "clear_scopes": setScopes("job"),
			}[remedy])
			f.openJob(operator, "job", nil, "token:"+id)
			report := f.completeJob("job", target)

			require.False(t, f.getToken(id).GetState() == stateActive && slices.Contains(f.getAccount("job").GetScopes(), writeScope))
			require.EqualValues(t, 1, report.GetKeptWriteCount())
			require.Equal(t, "target", string(f.getAccount("job").GetDocument()))
			require.Equal(t, stateActive, f.getAccount("other").GetState())
		})
	}
}
