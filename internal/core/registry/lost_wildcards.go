package registry

import (
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
)

// maxWildcardMatchesPerEntry bounds an entry's size and the time of its evaluation. A writer can issue any number of IDs with one digest.
const maxWildcardMatchesPerEntry = 1000

// WildcardSearch finds the tokens of the wildcard IDs among one request's lost revocations. No gateway does that, so the
// shard revokes them, and only then takes back the wildcard ID, which no vault copy would send again.
//
// The leader passes it to each evaluation of the request as Environment.WildcardSearch, and discards it after any failure.
type WildcardSearch struct {
	// prefixesByDigest has the revoker prefixes of each searched wildcard ID. It does not change.
	prefixesByDigest map[token.Digest][]string
	// pendingIDs may name tokens that are still to be revoked.
	pendingIDs []token.ID
	// omittedDigests have a token outside the range of the request's job.
	omittedDigests map[token.Digest]bool
}

// NewWildcardSearch returns nil if rows has no wildcard ID whose tokens the shard must search for.
func NewWildcardSearch(reader Reader, rows []*logentry.Row) (search *WildcardSearch, err error) {
	revocations, _ := decodeLostRevocations(rows) // The evaluation reports the error.
	t, prefixesByDigest := transaction{reader: reader}, map[token.Digest][]string{}
	for _, revocation := range revocations {
		if id := revocation.key.TokenID; revocation.isWildcard() {
			if _, isMissing := t.mergeWildcardPrefixes(id, revocation.revokerPrefixes); isMissing {
				prefixesByDigest[id.Digest()] = revocation.revokerPrefixes
			}
			if own := t.findUnsearchedWildcard(revocation); own != nil {
				prefixesByDigest[id.Digest()], _ = logentry.MergeRevokerPrefixes(own.GetRevokerPrefixes(), revocation.revokerPrefixes)
			}
		}
	}
	if len(prefixesByDigest) > 0 {
		search = &WildcardSearch{prefixesByDigest: prefixesByDigest, omittedDigests: map[token.Digest]bool{}}
	}
	return search, t.err
}

// findUnsearchedWildcard returns the shard's own row of a shared wildcard ID if that precedes the epoch, and no merge has searched for
// its tokens. Their revocations followed it, so the recovery may have lost only those.
func (t *transaction) findUnsearchedWildcard(revocation lostRevocation) *logentry.RevocationRow {
	own := new(logentry.RevocationRow)
	if !revocation.isWildcard() || revocation.sequence != 0 || !t.getRow(logentry.IDKey(logentry.KindTokenRevocation, revocation.key.TokenID), own) ||
		own.GetReapplied() || own.GetSequence() > t.getRecovery().GetStartSequence() {
		return nil
	}
	return own
}

// ScanMarkers reads every marker, so it must not run on the write path. It may run concurrently with the other methods.
func (s *WildcardSearch) ScanMarkers(reader Reader) (matches []token.ID, err error) {
	t := transaction{reader: reader}
	t.scanRows(logentry.SingletonKey(logentry.KindTokenMarker), logentry.SingletonKey(logentry.KindTokenMarker+1), func(key, _ []byte) bool {
		matches = s.appendIfMatching(matches, t.parseKey(key).TokenID)
		return true
	})
	return matches, t.err
}

// AddMatches takes the result of ScanMarkers.
func (s *WildcardSearch) AddMatches(matches []token.ID) {
	s.pendingIDs = append(s.pendingIDs, matches...)
}

// AddEntry takes each entry that the reader of ScanMarkers may lack, up to the request's last.
func (s *WildcardSearch) AddEntry(entry *logentry.Entry) {
	for _, mutation := range entry.GetMutations() {
		if key, _ := logentry.ParseKey(mutation.GetKey()); key.Kind == logentry.KindToken { // An evaluation has built the key.
			s.pendingIDs = s.appendIfMatching(s.pendingIDs, key.TokenID)
		}
	}
}

func (s *WildcardSearch) appendIfMatching(ids []token.ID, id token.ID) []token.ID {
	if _, isSearched := s.prefixesByDigest[id.Digest()]; isSearched {
		return append(ids, id)
	}
	return ids
}

func (l lostRevocation) isWildcard() bool {
	return l.key.Kind == logentry.KindTokenRevocation && l.key.TokenID.IsWildcardID()
}

// revokeWildcardMatches revokes the search's next tokens in names. With needsRepeat, the entry must take back no row.
func (r *restorer) revokeWildcardMatches(names NameRange) (needsRepeat bool) {
	search := r.WildcardSearch
	if search == nil {
		return false
	}
	count := min(len(search.pendingIDs), maxWildcardMatchesPerEntry)
	for _, id := range search.pendingIDs[:count] {
		switch account, firstMutation := r.getMarker(id).GetAccount(), len(r.mutations); {
		case account == "" || id.Expiry() <= r.getWatermark() || r.isIDRevoked(id):
		case !IsUnderRevokerPrefixes(account, search.prefixesByDigest[id.Digest()]):
		case !names.Contains(account):
			search.omittedDigests[id.Digest()] = true
		default:
			// An imported token's own revocation preceded the wildcard's, so it was lost too.
			record := r.getTokenRecord(id)
			r.putRow(logentry.IDKey(logentry.KindTokenRevocation, id), &logentry.RevocationRow{Sequence: r.Sequence, Reapplied: record != nil && record.row.GetImported()})
			r.recordOperation(account, firstMutation)
		}
	}
	search.pendingIDs = search.pendingIDs[count:]
	return len(search.pendingIDs) > 0
}

// omitWildcardsOutsideRange leaves a wildcard ID to a job of its token's range.
func (r *restorer) omitWildcardsOutsideRange(revocations []lostRevocation) []lostRevocation {
	return slices.DeleteFunc(revocations, func(revocation lostRevocation) bool {
		return r.WildcardSearch != nil && revocation.isWildcard() && r.WildcardSearch.omittedDigests[revocation.key.TokenID.Digest()]
	})
}
