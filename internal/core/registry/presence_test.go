package registry_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
)

func buildConditionalWrites(tokenID string, ifRevision, expectedRevision uint64) []*tessalyv1.Operation {
	return []*tessalyv1.Operation{
		wrapRequest(&tessalyv1.UpdateAccountRequest{Name: "a", Disabled: new(true), IfRevision: &ifRevision, ExpectedRevision: expectedRevision}),
		wrapRequest(&tessalyv1.DeleteAccountRequest{Name: "a", IfRevision: &ifRevision, ExpectedRevision: expectedRevision}),
		wrapRequest(&tessalyv1.UpdateTokenRequest{TokenId: tokenID, IfRevision: &ifRevision, ExpectedRevision: expectedRevision}),
		wrapRequest(&tessalyv1.DeleteTokenRequest{TokenId: tokenID, IfRevision: &ifRevision, ExpectedRevision: expectedRevision}),
	}
}

func TestIfRevisionRestrictsEveryConditionalWrite(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	tokenID := f.issue("a", time.Hour)
	for _, operation := range append(buildConditionalWrites(tokenID, 0, 0), buildConditionalWrites(tokenID, 1, 2)...) {
		_, err := registry.PrepareOperation(operation, f.Now)
		require.ErrorContains(t, err, "if_revision=")
	}
	for _, operation := range append(buildConditionalWrites(tokenID, 99, 0), buildConditionalWrites(tokenID, 99, 99)...) {
		f.requireOutcome(tessalyv1.ErrorReason_ERROR_REASON_REVISION_MISMATCH, operator, operation)
	}
}

func TestScopeSubsetRestrictsAnImport(t *testing.T) {
	imported := &tessalyv1.ImportedToken{Account: "a", Sha256: strings.Repeat("ab", 32), ScopeSubset: new(tessalyv1.ScopeList)}
	_, err := registry.PrepareImport(imported)
	require.ErrorContains(t, err, "scope_subset is empty")
	imported.ScopeSubset.Scopes = []string{"write", "read"}
	_, err = registry.PrepareImport(imported)
	require.NoError(t, err)
	require.Equal(t, []string{"read", "write"}, imported.GetScopes())
}
