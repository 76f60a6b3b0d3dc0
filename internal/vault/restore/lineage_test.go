package restore

import (
	"context"
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/registry/registrytest"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/history"
)

func buildChainID(index uint32) (id token.ID) {
	binary.BigEndian.PutUint32(id[:], index)
	return id
}

func formatChainPrincipal(index uint32) string { return "token:" + buildChainID(index).String() }

// findChainIssuance describes a chain in which token i is issued at time i, by token i-1 or as its child. The thief issues token 1.
func findChainIssuance(_ context.Context, id token.ID) (*vaultv1.Issuance, error) {
	index := binary.BigEndian.Uint32(id[:])
	issuance := &vaultv1.Issuance{Event: &vaultv1.Event{CommitTime: int64(index), Principal: formatChainPrincipal(index - 1)}}
	if index == 1 {
		issuance.Event.Principal = "operator:thief"
	} else if index%3 == 0 {
		issuance.Event.Principal, issuance.AncestorTokenIds = "federation:rule:subject", []string{buildChainID(index - 1).String()}
	}
	return issuance, nil
}

func TestLineageTracesAChainOfAnyDepthOnce(t *testing.T) {
	const depth = 5000
	lookupCount := 0
	l := &lineage{named: []string{"operator:thief"}, findIssuance: func(ctx context.Context, id token.ID) (*vaultv1.Issuance, error) {
		lookupCount++
		return findChainIssuance(ctx, id)
	}}
	for index := uint32(depth); index > 0; index-- {
		actual, err := l.findOrigin(t.Context(), formatChainPrincipal(index))
		require.NoError(t, err)
		require.Equal(t, origin{principal: "operator:thief"}, actual)
	}
	require.Equal(t, depth, lookupCount)

	actual, err := (&lineage{named: l.named, findIssuance: findChainIssuance, afterTime: 1}).findOrigin(t.Context(), formatChainPrincipal(10))
	require.NoError(t, err)
	require.Zero(t, actual, "the first token precedes the target time")
}

func TestJobDoesNotSkipAnAccountWhoseWriterTheVaultCannotTrace(t *testing.T) {
	principals := []string{"operator:thief"}
	c := &comparison{principals: principals, selection: &lineage{named: principals, findIssuance: func(context.Context, token.ID) (*vaultv1.Issuance, error) {
		return &vaultv1.Issuance{IsMissing: true}, nil
	}}}
	_, err := c.isSelected(t.Context(), &accountChanges{writers: []history.Writer{{Principal: formatChainPrincipal(1)}}})
	require.ErrorContains(t, err, "lacks the issuance")
}

func TestNamedPrincipalIsNeverSummedWithTheOthers(t *testing.T) {
	many := newPlan()
	for index := range registry.MaxReportEntries {
		many.RemovedTokens[fmt.Sprint("client:", index)] = 1
	}
	request := &vaultv1.PlanRestoreRequest{Specification: &tessalyv1.RestoreSpecification{ChangedByPrincipal: "operator:thief"}}
	total := MergePlans(request, []*vaultv1.RestorePlan{many, {RemovedTokens: map[string]uint64{"operator:thief": 7}}})
	require.EqualValues(t, 7, total.GetRemovedTokens()["operator:thief"])
}

func TestAccountsOwnEarlierTokenIsNotTraced(t *testing.T) {
	_, secretID := token.Generate(token.SlotOf("a"), token.NoExpiry)
	_, adminID := token.Generate(token.SlotOf("a"), token.NoExpiry)
	shard, _ := archiveStates(t, registrytest.Rows{string(logentry.TokenKey(logentry.KindToken, "a", 1, secretID)): {0x20, 1}})
	var tracedIDs []token.ID
	principals := []string{"operator:thief"}
	c := &comparison{shard: shard, targetSequence: 1, principals: principals}
	c.selection = &lineage{named: principals, findIssuance: func(_ context.Context, id token.ID) (*vaultv1.Issuance, error) {
		tracedIDs = append(tracedIDs, id)
		return &vaultv1.Issuance{Event: &vaultv1.Event{CommitTime: 1, Principal: principals[0]}}, nil
	}}
	// The admin token is in another account of the same slot.
	writers := []history.Writer{{Principal: "token:" + secretID.String()}, {Principal: "token:" + adminID.String()}}
	isSelected, err := c.isSelected(t.Context(), &accountChanges{name: "a", tokenUID: 1, writers: writers})
	require.NoError(t, err)
	require.True(t, isSelected)
	require.Equal(t, []token.ID{adminID}, tracedIDs)
}
