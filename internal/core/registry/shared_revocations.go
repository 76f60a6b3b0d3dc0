package registry

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
)

// Every shard holds the revocation of a prefix or a wildcard ID, so a recovered shard can take such a shared revocation from the
// others. Their sequences mean nothing to it, so the row has only its commit time. See journal/bug-shared-revocation-lost-on-one-shard.md.

// maxRequestHashes bounds logentry.RevocationRow.RequestHashes. Concurrent revocations of a prefix can commit in another order on each shard.
const maxRequestHashes = 16

// EntryFinder returns a shard's committed entry at sequence, or nil if that is no longer known.
type EntryFinder func(sequence uint64) (*logentry.Entry, error)

// ScanSharedRevocations passes visit the shared revocations that committed after afterTime, without their sequences. The row of an
// earlier release has no commit time, and is omitted unless findEntry has its entry.
func ScanSharedRevocations(reader Reader, findEntry EntryFinder, afterTime int64, visit func(*logentry.Row) error) error {
	t := transaction{reader: reader}
	sendRow := func(key []byte, row *logentry.RevocationRow) {
		if t.err != nil || row.GetCommitTime() <= afterTime {
			return
		}
		shared, err := (&logentry.RevocationRow{CommitTime: row.GetCommitTime(), RevokerPrefixes: row.GetRevokerPrefixes(), RequestHashes: row.GetRequestHashes()}).MarshalVT()
		if err == nil {
			err = visit(&logentry.Row{Key: bytes.Clone(key), Value: shared})
		}
		t.recordError(err)
	}
	var rowsWithoutTime []keyedRevocation
	visitRow := func(key, value []byte) bool {
		if logentry.KindOf(key) == logentry.KindTokenRevocation && !t.parseKey(key).TokenID.IsWildcardID() {
			return true
		}
		row := new(logentry.RevocationRow)
		if t.decodeRow(key, value, row); row.GetCommitTime() == 0 {
			rowsWithoutTime = append(rowsWithoutTime, keyedRevocation{bytes.Clone(key), row})
		} else {
			sendRow(key, row)
		}
		return t.err == nil
	}
	t.scanRows(logentry.SingletonKey(logentry.KindPrefixRevocation), logentry.SingletonKey(logentry.KindPrefixRevocation+1), visitRow)
	// No ID has a later expiry than a digest ID, and the expiry orders the keys.
	firstID := token.Digest{}.BuildID(0, token.Digest{}.ID().Expiry())
	t.scanRows(logentry.IDKey(logentry.KindTokenRevocation, firstID), logentry.SingletonKey(logentry.KindTokenRevocation+1), visitRow)
	t.fillCommitTimes(rowsWithoutTime, findEntry, afterTime)
	for _, revocation := range rowsWithoutTime {
		sendRow(revocation.key, revocation.row)
	}
	return t.err
}

type keyedRevocation struct {
	key []byte
	row *logentry.RevocationRow
}

// fillCommitTimes sorts revocations by sequence, and sets the commit time of each whose entry is known and committed after afterTime.
func (t *transaction) fillCommitTimes(revocations []keyedRevocation, findEntry EntryFinder, afterTime int64) {
	slices.SortFunc(revocations, func(a, b keyedRevocation) int { return cmp.Compare(a.row.GetSequence(), b.row.GetSequence()) })
	readEntry := func(revocation keyedRevocation) *logentry.Entry {
		entry, err := findEntry(revocation.row.GetSequence())
		t.recordError(err)
		return entry
	}
	isTooOld := func(entry *logentry.Entry) bool { return entry != nil && entry.GetCommitTime() <= afterTime }
	for len(revocations) > 0 && t.err == nil {
		first := revocations[0]
		revocations = revocations[1:]
		if entry := readEntry(first); isTooOld(entry) {
			// Commit times increase with the sequence. An unknown entry can only make the search skip fewer rows.
			skipCount := sort.Search(len(revocations), func(index int) bool { return !isTooOld(readEntry(revocations[index])) })
			revocations = revocations[skipCount:]
		} else if slices.ContainsFunc(entry.GetMutations(), func(mutation *logentry.Mutation) bool { return bytes.Equal(mutation.GetKey(), first.key) }) {
			// The key is compared because a merged revocation has the sequence of another history.
			first.row.CommitTime = entry.GetCommitTime()
		}
	}
}

// GetSharedLossInterval returns the commit times (after, through] of the other shards' revocations whose part on this shard the
// recovery may have lost. The repeat of an interrupted revocation may have committed that part, and one in the
// quarantine may have overwritten the other shards' rows.
func GetSharedLossInterval(recovery *logentry.RecoveryRow) (after, through int64) {
	return recovery.GetMissingSince() - int64(RequestRetention), max(recovery.GetMissingUntil(), recovery.GetAcceptTime())
}

// BuildImpliedTombstone returns the tombstone of a secret whose wildcard ID row revokes under every name, and its slot. Otherwise it returns nil.
func BuildImpliedTombstone(row *logentry.Row) (*logentry.Row, token.Slot) {
	revocation, err := decodeLostRevocation(row)
	if err != nil || !revocation.isWildcard() || len(revocation.revokerPrefixes) > 0 {
		return nil, 0
	}
	digest := revocation.key.TokenID.Digest()
	return &logentry.Row{Key: logentry.IDKey(logentry.KindTokenRevocation, digest.ID())}, digest.Slot()
}

func (l lostRevocation) isSharedPrefix() bool {
	return l.key.Kind == logentry.KindPrefixRevocation && l.sequence == 0
}

// listRequestHashes returns logentry.RevocationRow.request_hashes for this request's revocation of a prefix.
func (e *evaluator) listRequestHashes(prefix string) []uint64 {
	if e.requestID == "" {
		return nil
	}
	digest := computeKeyDigest(e.access.principalName, e.requestID)
	hashes := append(e.getNameRevocation(logentry.KindPrefixRevocation, prefix).GetRequestHashes(), binary.BigEndian.Uint64(digest[:]))
	return hashes[max(len(hashes)-maxRequestHashes, 0):]
}

// isRequestMissingFrom reports whether own proves that its shard has not committed the request that last wrote l.
func (l lostRevocation) isRequestMissingFrom(own *logentry.RevocationRow) bool {
	return len(l.requestHashes) > 0 && len(own.GetRequestHashes()) > 0 && !slices.Contains(own.GetRequestHashes(), l.requestHashes[len(l.requestHashes)-1])
}

// boundSharedPrefix returns this shard's row for another one's revocation of a prefix, or an empty row if it needs none.
func (t *transaction) boundSharedPrefix(revocation lostRevocation) (*logentry.RevocationRow, error) {
	own := t.getNameRevocation(logentry.KindPrefixRevocation, string(revocation.key.Name))
	recoveries := ListRecoveries(t.getRecovery())
	index := slices.IndexFunc(recoveries, func(recovery *logentry.RecoveryRow) bool { return revocation.commitTime <= recovery.GetMissingUntil() })
	if len(recoveries) == 0 || own.GetCommitTime() >= revocation.commitTime {
		return new(logentry.RevocationRow), nil
	}
	// A revocation from after the recovery may have overwritten a lost one, and stands only for that.
	if latest := recoveries[len(recoveries)-1]; index < 0 {
		return &logentry.RevocationRow{Sequence: latest.GetStartSequence(), CommitTime: latest.GetMissingUntil()}, nil
	}
	// The replacement of a merged rotation has a sequence between the source's end and the epoch's start.
	source := recoveries[index].GetSourceEnd()
	revocation.sequence = recoveries[index].GetStartSequence()
	// Either the whole source precedes the revocation, or it ends before the shard committed its own part.
	mayHaveOwnPart := own != nil && (own.GetCommitTime() == 0 || own.GetCommitTime() > revocation.commitTime-int64(RequestRetention))
	isNearEnd := revocation.commitTime > source.GetCommittedTime()-int64(MaxIssuanceHold) && source.GetDivergedSequence() == 0
	if source != nil && (revocation.commitTime > source.GetPosition().GetCommitTime() || !mayHaveOwnPart && isNearEnd) {
		return revocation.buildRow(), nil
	}
	// Tokens from after the revocation are its replacements. A deleted token has no time, so it is covered only without an own part.
	lastEarlier, beforeFirstLater, err := findRevocationBounds(t.reader, revocation, revocation.commitTime)
	if revocation.sequence = lastEarlier; !mayHaveOwnPart || revocation.isRequestMissingFrom(own) {
		revocation.sequence = max(lastEarlier, beforeFirstLater)
	}
	if revocation.sequence <= own.GetSequence() {
		return new(logentry.RevocationRow), err
	}
	return revocation.buildRow(), err
}
