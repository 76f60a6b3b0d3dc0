package registry_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/registry/registrytest"
	"github.com/tessaly/registry/internal/core/token"
)

func TestTokenRotatedDuringARestoreRegainsNoWithdrawnScope(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("pay/ledger", "transfer", "tessaly:check"))
	target := maps.Clone(f.Rows)
	tokenID := f.issue("pay/ledger", time.Hour, "transfer")
	f.write(setScopes("pay/ledger"))

	f.openJob(operator, "job", nil)
	replacementID := f.generateID("pay/ledger", time.Hour)
	f.requireOutcome(committed, newClient("tessaly:write:pay/", "tessaly:revoke:pay/"), rotateToken(tokenID, replacementID))
	hasTransferScope := func() bool {
		replacement := f.getToken(replacementID)
		return replacement.GetState() == stateActive && slices.Contains(replacement.GetScopes(), "transfer") &&
			slices.Contains(f.getAccount("pay/ledger").GetScopes(), "transfer")
	}
	require.False(t, hasTransferScope())

	report := f.completeJob("job", target)
	require.Contains(t, f.getAccount("pay/ledger").GetScopes(), "transfer")
	require.False(t, hasTransferScope())
	require.Equal(t, replacementID, report.GetOverriddenWrites()[0].GetTokenId())
}

func TestRestoreRemovesOnlyReplacementsOfLaterTokensThatGainAScope(t *testing.T) {
	for name, test := range map[string]struct {
		scopes                                       []string
		isOfTargetTime, isOriginalDeleted, isRemoved bool
	}{
		"withdrawn scope":          {scopes: []string{"transfer"}, isRemoved: true},
		"no scopes":                {isRemoved: true},
		"deleted original":         {scopes: []string{"transfer"}, isOriginalDeleted: true, isRemoved: true},
		"remaining scope":          {scopes: []string{"read"}},
		"token of the target time": {scopes: []string{"transfer"}, isOfTargetTime: true},

		"deleted original of the target time": {scopes: []string{"transfer"}, isOfTargetTime: true, isOriginalDeleted: true},
	} {
		for _, comparesLiveRows := range []bool{false, true} {
			f := newFixture(t)
			f.write(createAccount("a", "read", "transfer"))
			target := maps.Clone(f.Rows)
			originalID := f.issue("a", time.Hour, test.scopes...)
			if test.isOfTargetTime {
				target = maps.Clone(f.Rows)
			}
			f.write(setScopes("a", "read"))
			f.openJob(operator, "job", nil)
			compared, id := maps.Clone(f.Rows), originalID
			for range 3 {
				replacementID := f.generateID("a", time.Hour)
				f.write(rotateToken(id, replacementID))
				id = replacementID
			}
			if test.isOriginalDeleted {
				f.write(deleteToken(originalID))
			}
			if comparesLiveRows {
				compared = f.Rows
			}
			require.Nil(t, f.applySteps("job", registrytest.ComputeRestoreSteps(t, target, compared, registry.NameRange{})...).GetError())
			report := f.finishJob("job").GetJobs()[0].GetReport()
			require.Equal(t, test.isRemoved, f.getToken(id) == nil, "case=%q compares_live_rows=%t", name, comparesLiveRows)
			require.Equal(t, test.isRemoved, report.GetOverriddenWriteCount() == 1, "case=%q compares_live_rows=%t", name, comparesLiveRows)
		}
	}
}

func TestRestoreKeepsTheReplacementOfATokenImportedAfterTheFence(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a", "read", "transfer"))
	target := maps.Clone(f.Rows)
	f.write(setScopes("a", "read"))
	f.openJob(operator, "job", nil)
	importedID, replacementID := buildImportedID("secret", "a", token.ExpiryAt(f.Now.Add(time.Hour))), f.generateID("a", time.Hour)
	require.Equal(t, committed, f.submitImportStep(importedID, &tessalyv1.ImportStep{Token: &tessalyv1.ImportedToken{Account: "a"}}))
	f.write(rotateToken(importedID.String(), replacementID))

	require.Nil(t, f.applySteps("job", registrytest.ComputeRestoreSteps(t, target, f.Rows, registry.NameRange{})...).GetError())
	require.Zero(t, f.finishJob("job").GetJobs()[0].GetReport().GetOverriddenWriteCount())
	require.Equal(t, stateActive, f.getToken(replacementID).GetState())
}
