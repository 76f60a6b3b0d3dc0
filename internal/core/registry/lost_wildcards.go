package registry

import (
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
)

// No gateway searches for the tokens of a wildcard ID whose revocation a recovery had lost, so the shard does when it takes that back.

func (r *restorer) recordReappliedID(id token.ID) {
	if !id.IsWildcardID() {
		return
	}
	if r.reappliedDigests == nil {
		r.reappliedDigests = map[token.Digest]bool{}
	}
	r.reappliedDigests[id.Digest()] = true
}

// omitWildcardsOutsideRange leaves a wildcard ID to a job of its token's range. No copy sends a row that the shard has.
func (r *restorer) omitWildcardsOutsideRange(revocations []lostRevocation, names NameRange) []lostRevocation {
	digests, omitted := map[token.Digest]bool{}, map[token.ID]bool{}
	for _, revocation := range revocations {
		if id := revocation.key.TokenID; id.IsWildcardID() {
			digests[id.Digest()] = true
		}
	}
	for _, record := range r.findUnrevokedNativeTokens(digests) {
		if !names.Contains(record.account) {
			omitted[record.id.Digest().BuildWildcardID()] = true
		}
	}
	return slices.DeleteFunc(revocations, func(revocation lostRevocation) bool { return omitted[revocation.key.TokenID] })
}

func (r *restorer) revokeTokensOfReappliedDigests() {
	for _, record := range r.findUnrevokedNativeTokens(r.reappliedDigests) {
		if firstMutation := len(r.mutations); r.mutationBytes < maxMutationBytes {
			r.putRow(logentry.IDKey(logentry.KindTokenRevocation, record.id), &logentry.RevocationRow{Sequence: r.Sequence})
			r.recordOperation(record.account, firstMutation)
		}
	}
}

// findUnrevokedNativeTokens reads every marker, unless digests is empty.
func (r *restorer) findUnrevokedNativeTokens(digests map[token.Digest]bool) (records []*tokenRecord) {
	if len(digests) == 0 {
		return nil
	}
	var ids []token.ID
	r.scanRows(logentry.SingletonKey(logentry.KindTokenMarker), logentry.SingletonKey(logentry.KindTokenMarker+1), func(key, _ []byte) bool {
		if id := r.parseKey(key).TokenID; digests[id.Digest()] {
			ids = append(ids, id)
		}
		return true
	})
	for _, id := range ids {
		if record := r.getTokenRecord(id); record != nil && !record.row.GetImported() && id.Expiry() > r.getWatermark() && !r.isIDRevoked(id) {
			records = append(records, record)
		}
	}
	return records
}
