package logentry

import "slices"

// Includes reports whether r, the revocation of a name or prefix, is other or follows it in one history. r may be nil.
func (r *RevocationRow) Includes(other *RevocationRow) bool {
	return r.GetSequence() >= other.GetSequence() && (r.GetCommitTime() == 0 || r.GetCommitTime() >= other.GetCommitTime())
}

// MergeRevokerPrefixes returns the RevokerPrefixes of a token ID's row after a further revocation, and whether earlier lacks any of them.
// An empty list stands for every name.
func MergeRevokerPrefixes(earlier, further []string) (merged []string, isWider bool) {
	if len(earlier) == 0 || len(further) == 0 {
		return nil, len(earlier) > 0
	}
	merged = slices.Compact(slices.Sorted(slices.Values(slices.Concat(earlier, further))))
	return merged, len(merged) > len(earlier)
}
