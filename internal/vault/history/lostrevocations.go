package history

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
)

// Revocation is the highest sequence with which a revocation row was ever archived, and the row with that sequence.
type Revocation struct {
	// Value has the revoker prefixes of all versions.
	Key, Value []byte
	Sequence   uint64
	// CommitTime is the latest of all versions, and is in Value too. It is another version's if two histories have used the same sequences.
	CommitTime int64
	// ExtentEnd is the end of the latest unbroken history that holds the row.
	ExtentEnd *logentry.Position
}

// ScanRevocations yields the revocations of one kind with a sequence below end, ordered by key length and then by key.
// It omits those of tokens that expire at or before expiredThrough. It also takes KindSecretID, whose rows have
// the sequence of their entry or image, and then yields each ID that a secret has had.
//
// It reads every version, not one state: the epoch after a recovery can lack a revocation of the epoch before it, or
// have an older one of the same name, and entries that no image precedes count too.
func (r *Reader) ScanRevocations(ctx context.Context, kind logentry.Kind, end uint64, expiredThrough token.Expiry) iter.Seq2[Revocation, error] {
	prefix := append(appendTablePrefix(nil, r.number, tableOtherVersions), byte(kind))
	start := prefix
	if kind == logentry.KindTokenRevocation {
		// An ID starts with its expiry.
		var first token.ID
		binary.BigEndian.PutUint32(first[:], uint32(expiredThrough)+1)
		start = appendRowPrefix(nil, r.number, logentry.IDKey(kind, first))
	}
	return r.scanRevocationRange(ctx, kind, keyRange{start: start, end: logentry.PrefixEnd(prefix)}, end)
}

// ScanKeyRevocation is ScanRevocations for the row with a non-empty key.
func (r *Reader) ScanKeyRevocation(ctx context.Context, key []byte, end uint64) iter.Seq2[Revocation, error] {
	return r.scanRevocationRange(ctx, logentry.KindOf(key), r.selectRow(key), end)
}

// ListRevocationKeys returns, in the order of ScanRevocations, the keys of one kind of which any version has a selected sequence.
func (r *Reader) ListRevocationKeys(ctx context.Context, kind logentry.Kind, isSelected func(sequence uint64) bool) (keys [][]byte, err error) {
	prefix := append(appendTablePrefix(nil, r.number, tableOtherVersions), byte(kind))
	err = r.scanRows(ctx, keyRange{start: prefix, end: logentry.PrefixEnd(prefix)}, nil, func(c *cursor, _ []snapshot) error {
		for _, inRow := c.getStamp(); inRow; _, inRow = c.getStamp() {
			version, err := c.readVersion()
			if c.step(); err != nil {
				return err
			}
			// ScanKeyRevocation decides whether a malformed version is archived, and reports it.
			var row logentry.RevocationRow
			if row.UnmarshalVT(version.Value) != nil || !version.Deleted && isSelected(row.GetSequence()) {
				keys = append(keys, version.Key)
				break
			}
		}
		return nil
	})
	return keys, err
}

func (r *Reader) scanRevocationRange(ctx context.Context, kind logentry.Kind, keys keyRange, end uint64) iter.Seq2[Revocation, error] {
	return NewScan(func(emit func(Revocation) error) error {
		state := r.GetState()
		return r.scanRows(ctx, keys, nil, func(c *cursor, _ []snapshot) error {
			var newest Revocation
			var latestCommitTime int64
			var revokerPrefixes, newestPrefixes []string
			for current, inRow := c.getStamp(); inRow; current, inRow = c.getStamp() {
				version, err := c.readVersion()
				if c.step(); err != nil {
					return err
				} else if version.Deleted || findExtent(state, current.getSequence()) == nil || version.FromImage && !isInListedImage(state, version) {
					continue
				}
				var row logentry.RevocationRow
				if kind == logentry.KindSecretID {
					row.Sequence = current.getSequence()
				} else if err := row.UnmarshalVT(version.Value); err != nil {
					return fmt.Errorf("decode revocation: key=%x: %w", version.Key, err)
				}
				sequence, extentEnd := row.GetSequence(), findExtent(state, current.getSequence()).GetLast()
				if kind == logentry.KindSecretID && sequence < end && newest.Key != nil && !bytes.Equal(newest.Value, version.Value) {
					if err := emit(newest); err != nil {
						return err
					}
					newest = Revocation{}
				}
				if sequence < end {
					latestCommitTime = max(latestCommitTime, row.GetCommitTime())
					if revokerPrefixes, _ = logentry.MergeRevokerPrefixes(revokerPrefixes, row.GetRevokerPrefixes()); newest.Key == nil {
						revokerPrefixes = row.GetRevokerPrefixes()
					}
				}
				if sequence < end && cmp.Or(cmp.Compare(sequence, newest.Sequence), cmp.Compare(extentEnd.GetSequence(), newest.ExtentEnd.GetSequence())) > 0 {
					newest = Revocation{Key: version.Key, Value: version.Value, Sequence: sequence, CommitTime: row.GetCommitTime(), ExtentEnd: extentEnd}
					newestPrefixes = row.GetRevokerPrefixes()
				}
			}
			if err := c.iterator.Error(); newest.Key == nil || err != nil {
				return err
			}
			if newest.CommitTime < latestCommitTime || !slices.Equal(newestPrefixes, revokerPrefixes) {
				value, err := (&logentry.RevocationRow{Sequence: newest.Sequence, CommitTime: latestCommitTime, RevokerPrefixes: revokerPrefixes}).MarshalVT()
				if err != nil {
					return err
				}
				newest.Value, newest.CommitTime = value, latestCommitTime
			}
			return emit(newest)
		})
	})
}
