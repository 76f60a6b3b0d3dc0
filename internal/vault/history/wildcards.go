package history

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
)

// LoadWildcards returns the newest revocation of each wildcard ID, by its digest.
func (r *Reader) LoadWildcards(ctx context.Context) (map[token.Digest]*logentry.RevocationRow, error) {
	wildcards := map[token.Digest]*logentry.RevocationRow{}
	for revocation, err := range r.ScanRevocations(ctx, logentry.KindTokenRevocation, math.MaxUint64, token.NoExpiry) {
		key, keyErr := logentry.ParseKey(revocation.Key)
		row := new(logentry.RevocationRow)
		if err := cmp.Or(err, keyErr, row.UnmarshalVT(revocation.Value)); err != nil {
			return nil, fmt.Errorf("load revocations of wildcard IDs: shard=%d: %w", r.number, err)
		}
		if key.TokenID.IsWildcardID() {
			wildcards[key.TokenID.Digest()] = row
		}
	}
	return wildcards, nil
}
