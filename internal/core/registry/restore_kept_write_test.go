package registry_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestOnlyAnOperatorUndoesADisableOfARestoredAdminAccount(t *testing.T) {
	type write struct {
		writer     *nodepb.Principal
		isDisabled bool
	}
	for name, test := range map[string]struct {
		writes   []write
		expected tessalyv1.RecordState
	}{
		"operator's disable":           {[]write{{operator, true}, {admin, false}}, stateDisabled},
		"admin's disable":              {[]write{{admin, true}, {admin, false}}, stateDisabled},
		"superseded operator's enable": {[]write{{operator, false}, {admin, true}, {admin, false}}, stateDisabled},
		"operator's enable":            {[]write{{admin, true}, {operator, false}}, stateActive},
		"repeated operator's enable":   {[]write{{operator, true}, {operator, false}, {admin, false}}, stateActive},
	} {
		for _, isTargetDisabled := range []bool{false, true} {
			f := newFixture(t)
			f.write(createAccount("a", writeScope), setDisabled("a", isTargetDisabled))
			target := maps.Clone(f.Rows)
			f.write(setScopes("a"))
			f.openJob(operator, "job", nil)
			for _, each := range test.writes {
				f.requireOutcome(committed, each.writer, setDisabled("a", each.isDisabled))
			}
			report := f.completeJob("job", target)
			require.Equal(t, test.expected, f.getAccount("a").GetState(), "case=%q is_target_disabled=%t", name, isTargetDisabled)
			require.Equal(t, test.expected == stateDisabled, report.GetOverriddenWriteCount() == 1, name)
		}
	}
}

func TestRestoreRemovesOnlyImportsBeforeTheFence(t *testing.T) {
	for _, isDisabled := range []bool{false, true} {
		f := newFixture(t)
		f.write(createAccount("a"), setDisabled("a", isDisabled))
		target := maps.Clone(f.Rows)
		importSecret := func(secret string) string {
			f.advanceTime(time.Nanosecond)
			id := buildImportedID(secret, "a", token.NoExpiry)
			require.Equal(t, committed, f.submitImportStep(id, &tessalyv1.ImportStep{Token: &tessalyv1.ImportedToken{Account: "a"}}))
			return id.String()
		}
		before := importSecret("before")
		f.openJob(operator, "job", nil)
		after := importSecret("after")
		requireReport(t, &tessalyv1.RestoreReport{TokensRemoved: 1}, f.completeJob("job", target))
		require.Nil(t, f.getToken(before))
		require.NotNil(t, f.getToken(after))
	}
}

func TestDocumentWriteKeepsNoLaterTokenWhoseScopeWasWithdrawn(t *testing.T) {
	for _, scopes := range [][]string{{"pay"}, nil} {
		f := newFixture(t)
		f.write(createAccount("a", "pay"))
		target := maps.Clone(f.Rows)
		id := f.issue("a", time.Hour, scopes...)
		f.write(setScopes("a"))
		f.openJob(operator, "job", nil)
		f.write(setTokenDocument(id, "inventory"))
		require.EqualValues(t, 1, f.completeJob("job", target).GetOverriddenWriteCount(), "scopes=%v", scopes)
		require.Nil(t, f.getToken(id))
	}
}
