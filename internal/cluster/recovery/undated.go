package recovery

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
)

const (
	// maxListedPrefixes bounds the size of a refusal.
	maxListedPrefixes = 20
	upgradeMarkerSize = 8
)

var errUndatedPrefixes = errors.New("it may lack writes from before the upgrade, whose prefix revocations have no commit time")

// undatedPrefixes collects the rows of registry.ScanUndatedPrefixes. Nothing shows whether a recovered shard has lost such a
// revocation, or has issued valid tokens for months since, so the operator decides.
type undatedPrefixes struct {
	prefixes map[string]bool
	// upgradeTime is that of the earliest marker, which follows every undated revocation.
	upgradeTime int64
	// unreadShards are those of which no store has sent the rows.
	unreadShards []uint32
}

// newUndatedPrefixes takes the epochs of the recovered shards, by shard.
func newUndatedPrefixes(shardCount uint32, epochs map[uint32]uint64) *undatedPrefixes {
	u := &undatedPrefixes{prefixes: map[string]bool{}, upgradeTime: math.MaxInt64}
	for shard := range shardCount {
		if epochs[shard] == 0 {
			u.unreadShards = append(u.unreadShards, shard)
		}
	}
	return u
}

// isUndatedRow is false for a row of registry.ScanSharedRevocations.
func isUndatedRow(row *logentry.Row) bool {
	key, _ := logentry.ParseKey(row.GetKey()) // The merge rejects a malformed key.
	return key.Kind == logentry.KindUpgradeMarker && len(row.GetValue()) == upgradeMarkerSize || key.Kind == logentry.KindPrefixRevocation && len(row.GetValue()) == 0
}

// tryAddRow returns the result of isUndatedRow.
func (u *undatedPrefixes) tryAddRow(row *logentry.Row) bool {
	if !isUndatedRow(row) {
		return false
	}
	if key, _ := logentry.ParseKey(row.GetKey()); key.Kind == logentry.KindUpgradeMarker { // isUndatedRow has parsed it.
		u.upgradeTime = min(u.upgradeTime, int64(binary.BigEndian.Uint64(row.GetValue())))
	} else {
		u.prefixes[string(key.Name)] = true
	}
	return true
}

// recordShards follows the last row of a store that has a state of shards.
func (u *undatedPrefixes) recordShards(shards []uint32) {
	u.unreadShards = slices.DeleteFunc(u.unreadShards, func(shard uint32) bool { return slices.Contains(shards, shard) })
}

// selectRevocations returns the rows to send to a recovered shard, or an error that wraps errUndatedPrefixes if action is insufficient.
func (u *undatedPrefixes) selectRevocations(recovery *logentry.RecoveryRow, action tessalyv1.UndatedPrefixAction) (sharedRevocations, error) {
	rows, prefixes := sharedRevocations{}, slices.Sorted(maps.Keys(u.prefixes))
	switch {
	case u.upgradeTime <= recovery.GetMissingSince() || action == tessalyv1.UndatedPrefixAction_UNDATED_PREFIX_ACTION_SKIP:
		return rows, nil
	case len(prefixes) > 0 && action != tessalyv1.UndatedPrefixAction_UNDATED_PREFIX_ACTION_REVOKE:
		return nil, fmt.Errorf("%w: prefix_count=%d, starting with %q; set undated_prefixes=revoke to revoke its tokens from before "+
			"the recovery under them, or set undated_prefixes=skip", errUndatedPrefixes, len(prefixes), prefixes[:min(len(prefixes), maxListedPrefixes)])
	case len(u.unreadShards) > 0:
		return nil, fmt.Errorf("%w, and no store has listed those of shards %v; start one, or set undated_prefixes=skip",
			errUndatedPrefixes, u.unreadShards)
	}
	value, err := (&logentry.RevocationRow{CommitTime: recovery.GetMissingUntil()}).MarshalVT()
	for _, prefix := range prefixes {
		row := &logentry.Row{Key: logentry.NameKey(logentry.KindPrefixRevocation, prefix), Value: value}
		rows["undated "+prefix] = sharedRevocation{row, recovery.GetMissingUntil()}
	}
	return rows, err
}
