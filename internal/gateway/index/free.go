package index

import "github.com/tessaly/registry/internal/core/validity"

// freeStepEntries is the number of token entries after which a step of FreeRevokedLists ends with its partition.
const freeStepEntries = 4096

// listSearch is the state of the search for tokens that a revocation of a name or prefix covers.
type listSearch struct {
	// isDue is set if such a revocation has arrived since the last pass began.
	isDue bool
	// remainingCount is the number of partitions that the running pass has not reached.
	remainingCount int
}

// isRevoked reports whether a revocation covers an existing token until its expiry, so that no check reads its lists again.
// It disregards the revocation of an imported token's ID, which a leader of 31139cc may delete just after it has put the row.
func (x *Index) isRevoked(entry *tokenEntry, kind validity.Kind, accountName []byte) bool {
	facts := validity.TokenFacts{Exists: true, Kind: kind}
	x.collectOwnerFacts(entry, accountName, &facts)
	facts.Revoked = entry.flags&flagRevoked != 0 && !facts.MayBeImported()
	return facts.IsRevoked()
}

func (x *Index) unrefProfile(reference *profileReference) {
	x.profiles.unref(*reference)
	*reference = 0
}

// HasListsToFree reports whether a pass is running, or is due in an index that is charged at least minBytes.
func (x *Index) HasListsToFree(minBytes int) bool {
	return x.listSearch.remainingCount > 0 || x.listSearch.isDue && x.GetChargedBytes() >= minBytes
}

// FreeRevokedLists takes a bounded step of a pass that frees the lists of the tokens that were revoked by name
// or prefix. A revocation by ID frees at once.
func (x *Index) FreeRevokedLists() {
	search := &x.listSearch
	if search.isDue && search.remainingCount == 0 {
		*search = listSearch{remainingCount: len(x.tokens.partitions)}
	}
	for visitedCount := 0; search.remainingCount > 0 && visitedCount < freeStepEntries; {
		search.remainingCount--
		partition := &x.tokens.partitions[search.remainingCount]
		for index := range partition.capacity() {
			if entry := partition.getEntry(index); entry.flags&flagExists != 0 && entry.profile != 0 &&
				x.isRevoked(entry, x.profiles.readKind(entry.profile), x.accounts.readNameOnce(x.accounts.getEntry(entry.account))) {
				x.unrefProfile(&entry.profile)
			}
		}
		visitedCount += partition.capacity()
	}
}
