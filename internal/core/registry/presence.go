package registry

import (
	"cmp"
	"slices"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// if_revision and scope_subset have presence, so a zero from an unset variable differs from an omitted field and is refused.
// A gateway copies them to expected_revision and scopes, which alone a shard evaluates. See journal/fields-with-presence.md.

func getRevisionFields(operation *tessalyv1.Operation) (ifRevision, expectedRevision *uint64) {
	switch {
	case operation.GetUpdateAccount() != nil:
		return operation.GetUpdateAccount().IfRevision, &operation.GetUpdateAccount().ExpectedRevision
	case operation.GetDeleteAccount() != nil:
		return operation.GetDeleteAccount().IfRevision, &operation.GetDeleteAccount().ExpectedRevision
	case operation.GetUpdateToken() != nil:
		return operation.GetUpdateToken().IfRevision, &operation.GetUpdateToken().ExpectedRevision
	case operation.GetDeleteToken() != nil:
		return operation.GetDeleteToken().IfRevision, &operation.GetDeleteToken().ExpectedRevision
	default:
		return nil, nil
	}
}

func prepareRevision(operation *tessalyv1.Operation) (err error) {
	if ifRevision, expectedRevision := getRevisionFields(operation); ifRevision != nil {
		*expectedRevision, err = SelectRevision(ifRevision, *expectedRevision)
	}
	return err
}

// SelectRevision returns the revision on which a write is conditional, or zero for none.
func SelectRevision(ifRevision *uint64, expectedRevision uint64) (uint64, error) {
	switch {
	case ifRevision == nil:
		return expectedRevision, nil
	case *ifRevision == 0:
		return 0, newArgumentError("if_revision=0, expected a record's revision; omit it for an unconditional write")
	case cmp.Or(expectedRevision, *ifRevision) != *ifRevision:
		return 0, newArgumentError("if_revision=%d and expected_revision=%d differ", *ifRevision, expectedRevision)
	default:
		return *ifRevision, nil
	}
}

// prepareTokenScopes normalizes the scopes of a new token. subset may be nil.
func prepareTokenScopes(subset *tessalyv1.ScopeList, scopes *[]string) error {
	switch {
	case subset == nil:
	case len(subset.GetScopes()) == 0:
		return newArgumentError("scope_subset is empty, expected at least one scope; omit it for all of the account's scopes")
	case len(*scopes) > 0 && !slices.Equal(*scopes, subset.GetScopes()):
		return newArgumentError("scope_subset and scopes differ")
	default:
		*scopes = slices.Clone(subset.GetScopes())
	}
	return normalizeScopes(scopes)
}
