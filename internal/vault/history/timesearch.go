package history

import (
	"context"

	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// FindSequence returns the last position of extent that was committed at or before commitTime, or its first one. Unlike
// ResolveTime, it does not ask whether the commit times are reliable.
func (r *Reader) FindSequence(ctx context.Context, extent *vaultpb.Extent, commitTime int64) (uint64, error) {
	return r.searchTime(ctx, extent.GetAfter().GetSequence(), extent.GetLast().GetSequence(), commitTime)
}
