package restore

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
)

// maxIndexedParents bounds a descendantIndex. An account in which more tokens have a descendant with a withdrawn scope is scanned
// again for the remaining ones.
const maxIndexedParents = 1 << 16

// descendantIndex finds the withdrawn scopes that the descendants of one account's tokens named at the target time. It reads
// nothing until a step needs them. See journal/restore-gains-no-access.md.
type descendantIndex struct {
	comparison *comparison
	account    *accountChanges
	// scopesByParent is nil before the first scan. It omits the tokens that have no such descendant.
	scopesByParent map[token.ID][]string
	// endID is the lowest ID that the last scan has left out for lack of memory, or nil.
	endID *token.ID
}

// listScopes returns descendantScopes of registry.BuildTokenRestoration for the token of change, which had row at the target time.
// Calls must be in key order.
func (d *descendantIndex) listScopes(ctx context.Context, change *rowChange, row *logentry.TokenRow) ([]string, error) {
	if change.isLive || !registry.NeedsDescendantScopes(d.account.target, change.key.UID, row) {
		return nil, nil
	}
	id := change.key.TokenID
	if d.scopesByParent == nil || !d.isBelowEnd(id) {
		if err := d.scanTokens(ctx, id); err != nil {
			return nil, fmt.Errorf("scan the descendants of token_id=%s: %w", id, err)
		}
	}
	return d.scopesByParent[id], nil
}

func (d *descendantIndex) isBelowEnd(id token.ID) bool {
	return d.endID == nil || compareTokenIDs(id, *d.endID) < 0
}

// scanTokens rebuilds the index for the parents from startID on. It always covers startID.
func (d *descendantIndex) scanTokens(ctx context.Context, startID token.ID) error {
	c := d.comparison
	d.scopesByParent, d.endID = map[token.ID][]string{}, nil
	for version, err := range c.shard.ScanState(ctx, convertNameRange(selectName(d.account.name)), c.targetSequence) {
		if err != nil {
			return err
		}
		key, err := logentry.ParseKey(version.Key)
		// The documents follow the tokens.
		if err != nil || logentry.IsDocument(key.Kind) {
			return err
		}
		if key.Kind != logentry.KindToken || key.UID != d.account.target.GetUid() || key.TokenID.Expiry() <= c.watermark {
			continue
		}
		var row logentry.TokenRow
		if err := row.UnmarshalVT(version.Value); err != nil {
			return fmt.Errorf("%w: decode archived row of token_id=%s: %w", errPermanent, key.TokenID, err)
		}
		for _, id := range row.ListAncestors() {
			if compareTokenIDs(id, startID) >= 0 && d.isBelowEnd(id) {
				d.addDescendant(id, &row)
			}
		}
	}
	return nil
}

// addDescendant drops the upper half of the parents if the index exceeds maxIndexedParents.
func (d *descendantIndex) addDescendant(parentID token.ID, descendant *logentry.TokenRow) {
	if scopes := registry.AddDescendantScopes(d.scopesByParent[parentID], d.account.target, descendant); len(scopes) > 0 {
		d.scopesByParent[parentID] = scopes
	}
	if len(d.scopesByParent) > d.comparison.maxIndexedParents {
		ids := slices.SortedFunc(maps.Keys(d.scopesByParent), compareTokenIDs)
		d.endID = new(ids[len(ids)/2])
		maps.DeleteFunc(d.scopesByParent, func(id token.ID, _ []string) bool { return !d.isBelowEnd(id) })
	}
}

func compareTokenIDs(left, right token.ID) int { return bytes.Compare(left[:], right[:]) }
