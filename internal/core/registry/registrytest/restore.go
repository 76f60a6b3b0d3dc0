package registrytest

import (
	"maps"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

// ComputeRestoreSteps returns the steps that turn the rows of a range from current into target.
func ComputeRestoreSteps(t require.TestingT, target, current Rows, names registry.NameRange) []*nodepb.RestoreStep {
	allRows := maps.Clone(target)
	maps.Copy(allRows, current)
	// compareDocument returns the target document if it differs, and otherwise nil.
	compareDocument := func(key []byte) []byte {
		if slices.Equal(target[string(key)], current[string(key)]) {
			return nil
		}
		return append([]byte{}, target[string(key)]...)
	}
	var steps []*nodepb.RestoreStep
	for encoded := range allRows {
		key, err := logentry.ParseKey([]byte(encoded))
		require.NoError(t, err)
		name := string(key.Name)
		if (key.Kind != logentry.KindAccount && key.Kind != logentry.KindToken) || !names.Contains(name) || slices.Equal(target[encoded], current[encoded]) {
			continue
		}
		account := decodeAccount(t, target, name)
		step := &nodepb.RestoreStep{Account: name, TargetUid: account.GetUid()}
		switch value, existed := target[encoded]; {
		case key.Kind == logentry.KindAccount:
			document := compareDocument(logentry.OwnerKey(logentry.KindAccountDocument, name, account.GetUid()))
			step.Action = &nodepb.RestoreStep_RestoreAccount{RestoreAccount: &nodepb.AccountRestoration{Row: account, Document: document}}
		case !existed:
			removal := &nodepb.TokenRemoval{
				AccountUid: key.UID, TokenId: key.TokenID[:], RegainedScopes: registry.ListRegainedScopes(decodeAccount(t, current, name), account, key.UID),
			}
			row := new(logentry.TokenRow)
			require.NoError(t, row.UnmarshalVT(current[encoded]))
			if id := row.GetFencedOriginalId(); len(id) > 0 && len(removal.GetRegainedScopes()) > 0 &&
				target[string(logentry.TokenKey(logentry.KindToken, name, key.UID, token.ID(id)))] != nil {
				removal.TargetOriginalId = id
			}
			step.Action = &nodepb.RestoreStep_RemoveToken{RemoveToken: removal}
		default:
			row, document := new(logentry.TokenRow), compareDocument(logentry.TokenKey(logentry.KindTokenDocument, name, key.UID, key.TokenID))
			require.NoError(t, row.UnmarshalVT(value))
			var descendantScopes []string
			if _, isLive := current[encoded]; !isLive && registry.NeedsDescendantScopes(account, key.UID, row) {
				descendantScopes = listDescendantScopes(t, target, account, &key)
			}
			action := registry.BuildTokenRestoration(account, key.UID, key.TokenID[:], row, descendantScopes)
			action.Document, step.Action = document, &nodepb.RestoreStep_RestoreToken{RestoreToken: action}
		}
		steps = append(steps, step)
	}
	slices.SortFunc(steps, registry.CompareRestoreSteps)
	return steps
}

// listDescendantScopes returns the scopes that account lacks, and that the descendants of parent in rows name.
func listDescendantScopes(t require.TestingT, rows Rows, account *logentry.AccountRow, parent *logentry.Key) (scopes []string) {
	for encoded, value := range rows {
		key, err := logentry.ParseKey([]byte(encoded))
		require.NoError(t, err)
		if key.Kind != logentry.KindToken || key.UID != parent.UID || !slices.Equal(key.Name, parent.Name) {
			continue
		}
		row := new(logentry.TokenRow)
		require.NoError(t, row.UnmarshalVT(value))
		if slices.Contains(row.ListAncestors(), parent.TokenID) {
			scopes = registry.AddDescendantScopes(scopes, account, row)
		}
	}
	return scopes
}

// decodeAccount returns nil if rows has no account of that name.
func decodeAccount(t require.TestingT, rows Rows, name string) *logentry.AccountRow {
	value, found := rows[string(logentry.NameKey(logentry.KindAccount, name))]
	if !found {
		return nil
	}
	account := new(logentry.AccountRow)
	require.NoError(t, account.UnmarshalVT(value))
	return account
}
