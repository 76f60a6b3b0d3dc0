package revocations

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/history"
)

// maxCollectedWildcards bounds the revocations of wildcard IDs that each page reads first. Beyond it, a page looks up each token's.
const maxCollectedWildcards = 50_000

// listByWildcard lists the tokens that were deleted when the principal revoked their SHA-256, so that no revocation names their IDs.
func (l *revocationLister) listByWildcard(ctx context.Context, after []byte) error {
	digests, isComplete, err := l.collectListedDigests(ctx)
	if err != nil || isComplete && len(digests) == 0 {
		return err
	}
	for row, err := range l.rows.ScanKindHistories(ctx, logentry.KindTokenMarker, after) {
		var key logentry.Key
		if err == nil {
			key, err = logentry.ParseKey(row.Key)
		}
		var read recordReader
		if !isComplete || digests[key.TokenID.Digest()] {
			read = func(ctx context.Context) (*vaultv1.RevokedRecord, error) {
				return l.readTokenOfWildcard(ctx, key.TokenID)
			}
		}
		if err == nil {
			err = l.pages.addRow(ctx, pagePosition{phase: phaseWildcards, row: row.Position}, read)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// getPositionBeforeDigests returns the position after which the revocations by SHA-256 are. An ID starts with its expiry, and
// theirs have the highest one.
func (l *revocationLister) getPositionBeforeDigests() []byte {
	lastExpiring := token.ID(bytes.Repeat([]byte{0xff}, token.IDSize))
	binary.BigEndian.PutUint32(lastExpiring[:], uint32(token.NoExpiry))
	return l.shard.GetPosition(logentry.IDKey(logentry.KindTokenRevocation, lastExpiring))
}

// hasRevocationByDigest reports whether the shard has any, by any principal.
func (l *revocationLister) hasRevocationByDigest(ctx context.Context) (bool, error) {
	for _, err := range l.rows.ScanKindHistories(ctx, logentry.KindTokenRevocation, l.getPositionBeforeDigests()) {
		return err == nil, err
	}
	return false, nil
}

// collectListedDigests returns the digests of the wildcard IDs that the principal revoked in the interval.
func (l *revocationLister) collectListedDigests(ctx context.Context) (digests map[token.Digest]bool, isComplete bool, err error) {
	digests, rowCount := map[token.Digest]bool{}, 0
	for row, err := range l.writes.ScanKind(ctx, logentry.KindTokenRevocation, l.getPositionBeforeDigests()) {
		var key logentry.Key
		var listed *history.Version
		if err == nil {
			key, err = logentry.ParseKey(row.Key)
		}
		if err == nil {
			listed, err = l.findListedVersion(row)
		}
		if rowCount++; err != nil || rowCount > maxCollectedWildcards {
			return nil, false, err
		} else if listed != nil && key.TokenID.IsWildcardID() {
			digests[key.TokenID.Digest()] = true
		}
	}
	return digests, true, nil
}

func (l *revocationLister) readTokenOfWildcard(ctx context.Context, id token.ID) (*vaultv1.RevokedRecord, error) {
	wildcards, err := l.readHistory(ctx, logentry.IDKey(logentry.KindTokenRevocation, id.Digest().BuildWildcardID()))
	if !slices.ContainsFunc(wildcards, l.isSuspect) {
		return nil, err
	}
	marker, err := l.rows.FindMarker(ctx, id)
	if err != nil || marker.GetAccount() == "" {
		return nil, err
	}
	newest, err := l.rows.FindNewestValue(ctx, logentry.TokenKey(logentry.KindToken, marker.GetAccount(), marker.GetAccountUid(), id))
	if newest == nil {
		return nil, err
	}
	return l.readToken(ctx, newest, phaseWildcards)
}

// listCoveringWildcards returns the revocations of a wildcard ID that cover the token with a key and a row.
func (l *revocationLister) listCoveringWildcards(ctx context.Context, key logentry.Key, row *logentry.TokenRow) (covering []*history.Version, err error) {
	if mayHaveWildcards, err := l.mayHaveWildcards(); !mayHaveWildcards || row.GetImported() {
		return nil, err
	}
	versions, err := l.readHistory(ctx, logentry.IDKey(logentry.KindTokenRevocation, key.TokenID.Digest().BuildWildcardID()))
	for _, version := range versions {
		var wildcard logentry.RevocationRow
		if err := wildcard.UnmarshalVT(version.Value); err != nil {
			return nil, fmt.Errorf("decode revocation: key=%x: %w", version.Key, err)
		}
		if registry.IsUnderRevokerPrefixes(string(key.Name), wildcard.GetRevokerPrefixes()) {
			covering = append(covering, version)
		}
	}
	return covering, err
}

// isDerivedRevocation reports whether a shard has written the revocation of an ID only because another one covers that token.
func isDerivedRevocation(version *history.Version) bool {
	var row logentry.RevocationRow
	return version.Operation == logentry.OperationType_OPERATION_TYPE_RESTORE && row.UnmarshalVT(version.Value) == nil &&
		row.GetSequence() == version.Sequence && !row.GetReapplied()
}
