package registry

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/validity"
)

// BoundLostRevocations lowers, in place, the sequence of each revocation of a name or prefix so that it spares the
// records that were created after latestCommitTimes[i]. Such records have lower sequences than the revocation only if the
// shard has used those sequences twice, as it does after an undetected rollback. A revocation keeps covering every
// earlier record. It scans the tokens of each revocation that the shard lacks, so it must not run on the write path.
func BoundLostRevocations(reader Reader, rows []*logentry.Row, latestCommitTimes []int64) error {
	revocations, err := decodeLostRevocations(rows)
	if err != nil {
		return nil //nolint:nilerr // The evaluation rejects the rows.
	}
	t := transaction{reader: reader}
	for index, revocation := range revocations[:min(len(revocations), len(latestCommitTimes))] {
		if revocation.isSharedPrefix() {
			bounded, err := t.boundSharedPrefix(revocation)
			if err == nil {
				rows[index].Value, err = bounded.MarshalVT()
			}
			t.recordError(err)
			continue
		}
		kind := revocation.key.Kind
		if kind == logentry.KindTokenRevocation || kind == logentry.KindTokenMarker || kind == logentry.KindSecretID || latestCommitTimes[index] == 0 ||
			t.getRevokedThrough(kind, string(revocation.key.Name)) >= revocation.sequence {
			continue
		}
		// No committed record of the source is newer than such a revocation, and the times of the others prove no order.
		if source := findEarlierSource(t.getRecovery(), revocation); source != nil && latestCommitTimes[index] > source.GetCommittedTime() {
			continue
		}
		lastEarlier, beforeFirstLater, err := findRevocationBounds(reader, revocation, latestCommitTimes[index])
		if revocation.sequence = max(lastEarlier, beforeFirstLater); err == nil {
			rows[index].Value, err = revocation.buildRow().MarshalVT()
		}
		if err != nil {
			return fmt.Errorf("bound revocation: name=%q: %w", revocation.key.Name, err)
		}
	}
	return t.err
}

// findEarlierSource returns the source of the first recovery after a revocation if its committed entries precede that, or nil.
// After a rollback only the times show the order.
func findEarlierSource(row *logentry.RecoveryRow, revocation lostRevocation) *logentry.HistoryEnd {
	recoveries := ListRecoveries(row)
	index := slices.IndexFunc(recoveries, func(recovery *logentry.RecoveryRow) bool { return revocation.sequence < recovery.GetStartSequence() })
	if index < 0 {
		return nil
	}
	source := recoveries[index].GetSourceEnd()
	if revocation.commitTime > source.GetCommittedTime() || revocation.commitTime == 0 && revocation.sequence > source.GetCommittedSequence() {
		return source
	}
	return nil
}

// createdRow is the row of an account or a token.
type createdRow interface {
	Reset()
	UnmarshalVT([]byte) error
	GetCreatedSequence() uint64
	GetCreateTime() int64
}

// findRevocationBounds returns the sequence of the last covered record that was created by latestCommitTime, and the one before the first later record.
func findRevocationBounds(reader Reader, revocation lostRevocation, latestCommitTime int64) (lastEarlier, beforeFirstLater uint64, err error) {
	lastEarlier, beforeFirstLater = uint64(validity.ImportedSequence), revocation.sequence
	scanRows := func(kind logentry.Kind, row createdRow) (decodeErr error) {
		start, end := revocation.getRange().KeyBounds(kind)
		err := reader.Scan(start, end, func(_, value []byte) bool {
			row.Reset()
			decodeErr = row.UnmarshalVT(value)
			switch created := row.GetCreatedSequence(); {
			case created <= validity.ImportedSequence || created > revocation.sequence:
			case row.GetCreateTime() > latestCommitTime:
				beforeFirstLater = min(beforeFirstLater, created-1)
			default:
				lastEarlier = max(lastEarlier, created)
			}
			return decodeErr == nil
		})
		return cmp.Or(err, decodeErr)
	}
	err = scanRows(logentry.KindToken, new(logentry.TokenRow))
	if err == nil && revocation.key.Kind == logentry.KindAccountRevocation {
		err = scanRows(logentry.KindAccount, new(logentry.AccountRow))
	}
	return lastEarlier, beforeFirstLater, err
}

// getRange returns a range whose valid names are those that the revocation of a name or prefix concerns.
func (l lostRevocation) getRange() NameRange {
	name := string(l.key.Name)
	if l.key.Kind == logentry.KindPrefixRevocation {
		return PrefixRange(name)
	}
	// A zero byte follows the name in the key of a token.
	return NameRange{Start: name, End: name + "\x01"}
}
