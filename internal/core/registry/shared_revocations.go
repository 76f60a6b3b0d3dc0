package registry

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
)

// Every shard holds the revocation of a prefix or a wildcard ID, so a recovered shard can take such a shared revocation from the
// others. Their sequences mean nothing to it, so the row has only its commit time. See journal/prefix-revocation-attempts.md.

// ScanSharedRevocations passes visit the shared revocations that committed after afterTime, without their sequences. Each attempt
// to revoke a prefix has that prefix's key.
func ScanSharedRevocations(reader Reader, afterTime int64, visit func(*logentry.Row) error) error {
	t := transaction{reader: reader}
	visitRow := func(key, value []byte) bool {
		var row logentry.RevocationRow
		if logentry.KindOf(key) == logentry.KindTokenRevocation && !t.parseKey(key).TokenID.IsWildcardID() {
			return true
		}
		if t.decodeRow(key, value, &row) && row.GetCommitTime() > max(afterTime, 0) {
			shared, err := (&logentry.RevocationRow{
				CommitTime: row.GetCommitTime(), RevokerPrefixes: row.GetRevokerPrefixes(), RequestHashes: row.GetRequestHashes(),
			}).MarshalVT()
			if err == nil {
				err = visit(&logentry.Row{Key: bytes.Clone(key), Value: shared})
			}
			t.recordError(err)
		}
		return t.err == nil
	}
	t.scanKind(logentry.KindPrefixAttempt, func(key, value []byte) bool {
		return visitRow(logentry.NameKey(logentry.KindPrefixRevocation, parseAttemptPrefix(key)), value)
	})
	// A part from before the upgrade, or one that a merge has brought back, has no attempt row.
	t.scanKind(logentry.KindPrefixRevocation, visitRow)
	// No ID has a later expiry than a digest ID, and the expiry orders the keys.
	firstID := token.Digest{}.BuildID(0, token.Digest{}.ID().Expiry())
	t.scanRows(logentry.IDKey(logentry.KindTokenRevocation, firstID), logentry.SingletonKey(logentry.KindTokenRevocation+1), visitRow)
	return t.err
}

// ScanUndatedPrefixes passes visit the key of each prefix revocation without a commit time, and the shard's KindUpgradeMarker row.
func ScanUndatedPrefixes(reader Reader, visit func(*logentry.Row) error) error {
	t := transaction{reader: reader}
	t.scanKind(logentry.KindPrefixRevocation, func(key, value []byte) bool {
		if row := new(logentry.RevocationRow); t.decodeRow(key, value, row) && row.GetCommitTime() == 0 {
			t.recordError(visit(&logentry.Row{Key: bytes.Clone(key)}))
		}
		return t.err == nil
	})
	markerKey := logentry.SingletonKey(logentry.KindUpgradeMarker)
	if value, found := t.getValue(markerKey); found {
		t.recordError(visit(&logentry.Row{Key: markerKey, Value: value}))
	}
	return t.err
}

func (t *transaction) scanKind(kind logentry.Kind, visit func(key, value []byte) (more bool)) {
	t.scanRows(logentry.SingletonKey(kind), logentry.SingletonKey(kind+1), visit)
}

// putUpgradeMarker writes the KindUpgradeMarker row, unless the shard has it.
func (s *sweepStep) putUpgradeMarker() {
	key := logentry.SingletonKey(logentry.KindUpgradeMarker)
	if _, found := s.getValue(key); !found {
		s.putValue(key, binary.BigEndian.AppendUint64(nil, uint64(s.CommitTime)))
	}
}

// GetSharedLossInterval returns the commit times (after, through] of the other shards' revocations whose part on this shard the
// recovery may have lost. The repeat of an interrupted revocation may have committed that part, and one in the
// quarantine may have overwritten a row of the other shards that has no attempt row.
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

// boundSharedPrefix returns this shard's row for another one's attempt to revoke a prefix, or an empty row if it has committed
// that attempt or a later one. The row covers every token before the first that is certain to follow the attempt, because a
// deleted token has no time.
func (t *transaction) boundSharedPrefix(revocation lostRevocation) (*logentry.RevocationRow, error) {
	prefix, hash := string(revocation.key.Name), getAttemptHash(revocation.requestHashes)
	own, recoveries := t.getNameRevocation(logentry.KindPrefixRevocation, prefix), ListRecoveries(t.getRecovery())
	_, hasAttemptRow := t.getValue(buildAttemptKey(prefix, hash))
	// Without an attempt row, a hash may also be that of an earlier call with the same request ID. Only its pause is certain.
	hasRequest, coveredTime := slices.Contains(own.GetRequestHashes(), hash), own.GetCommitTime()
	if hasRequest {
		coveredTime += int64(MaxIssuancePause)
	}
	if len(recoveries) == 0 || hasAttemptRow || coveredTime >= revocation.commitTime {
		return new(logentry.RevocationRow), nil
	}
	// An attempt from after the recovery covers only the tokens from before it.
	revocation.commitTime = min(revocation.commitTime, recoveries[len(recoveries)-1].GetMissingUntil())
	recovery := recoveries[slices.IndexFunc(recoveries, func(recovery *logentry.RecoveryRow) bool {
		return revocation.commitTime <= recovery.GetMissingUntil()
	})]
	source, latestTime := recovery.GetSourceEnd(), revocation.commitTime
	// The attempt was not answered while the source lacked it, so the source has no replacements, unless it was rolled back.
	if !hasRequest && source.GetDivergedSequence() == 0 {
		latestTime += int64(MaxIssuancePause)
	}
	if revocation.sequence = recovery.GetStartSequence(); source != nil && latestTime > source.GetPosition().GetCommitTime() {
		return revocation.buildRow(), nil
	}
	lastEarlier, beforeFirstLater, err := findRevocationBounds(t.reader, revocation, latestTime)
	if revocation.sequence = max(lastEarlier, beforeFirstLater); revocation.sequence <= own.GetSequence() {
		return new(logentry.RevocationRow), err
	}
	return revocation.buildRow(), err
}
