package revocations

import (
	"context"
	"fmt"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/history"
)

// listByWildcard lists the tokens that were deleted when the principal revoked their SHA-256, so that no revocation names their IDs.
func (l *revocationLister) listByWildcard(ctx context.Context, after []byte) error {
	digests, err := l.collectListedDigests(ctx)
	if len(digests) == 0 {
		return err
	}
	for row, err := range l.rows.ScanKindHistories(ctx, logentry.KindTokenMarker, after) {
		var key logentry.Key
		if err == nil {
			key, err = logentry.ParseKey(row.Key)
		}
		var read recordReader
		if digests[key.TokenID.Digest()] {
			read = func(ctx context.Context) (*vaultv1.RevokedRecord, error) {
				return l.readTokenOfWildcard(ctx, key.TokenID)
			}
		}
		if err == nil {
			err = l.pages.addRow(ctx, phaseWildcards, row.Position, read)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// collectListedDigests returns the digests of the wildcard IDs that the principal revoked in the interval.
func (l *revocationLister) collectListedDigests(ctx context.Context) (map[token.Digest]bool, error) {
	digests := map[token.Digest]bool{}
	for row, err := range l.scanWrites(ctx, logentry.KindTokenRevocation, nil) {
		var key logentry.Key
		var listed *history.Version
		if err == nil {
			key, err = logentry.ParseKey(row.Key)
		}
		if err == nil {
			listed, err = l.findListedVersion(row)
		}
		if err != nil {
			return nil, err
		} else if listed != nil && key.TokenID.IsWildcardID() {
			digests[key.TokenID.Digest()] = true
		}
	}
	return digests, nil
}

func (l *revocationLister) readTokenOfWildcard(ctx context.Context, id token.ID) (*vaultv1.RevokedRecord, error) {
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
	if row.GetImported() {
		return nil, nil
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
