package follow

import (
	"fmt"
	"time"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
)

// ReadRoster returns a shard's committed roster, which is empty if none was ever committed.
func ReadRoster(reader registry.Reader) (freshness.Roster, error) {
	encoded, _, err := reader.Get(logentry.SingletonKey(logentry.KindRoster))
	if err != nil {
		return freshness.Roster{}, err
	}
	var row logentry.RosterRow
	if err := row.UnmarshalVT(encoded); err != nil {
		return freshness.Roster{}, fmt.Errorf("decode roster: %w", err)
	}
	roster := freshness.Roster{LeaseBound: time.Duration(row.GetLeaseBound())}
	for _, id := range row.GetHolderIds() {
		roster.Holders = append(roster.Holders, freshness.HolderID(id))
	}
	return roster, nil
}

func encodeRoster(roster freshness.Roster) *logentry.Mutation {
	row := &logentry.RosterRow{LeaseBound: int64(roster.LeaseBound)}
	for _, id := range roster.Holders {
		row.HolderIds = append(row.HolderIds, uint64(id))
	}
	encoded, err := row.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("encode roster: holder_count=%d: %v", len(roster.Holders), err))
	}
	return &logentry.Mutation{Key: logentry.SingletonKey(logentry.KindRoster), Value: encoded}
}

func isRosterEntry(entry *logentry.Entry) bool {
	mutations := entry.GetMutations()
	return len(mutations) > 0 && logentry.KindOf(mutations[0].GetKey()) == logentry.KindRoster
}
