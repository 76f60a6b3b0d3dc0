package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/registry/registrytest"
)

// buildSweptRows returns the rows of a shard whose sweeps begin at upgradeTime, or of an unswept one if that is zero.
func buildSweptRows(t *testing.T, upgradeTime int64) registrytest.Rows {
	rows, sweeper := registrytest.Rows{}, registry.Sweeper{}
	if upgradeTime == 0 {
		return rows
	}
	for _, commitTime := range []int64{upgradeTime, upgradeTime + int64(time.Second)} {
		outcome, _, err := sweeper.Step(rows, registry.Environment{CommitTime: commitTime}, 0)
		require.NoError(t, err)
		for _, mutation := range outcome.Mutations {
			rows[string(mutation.GetKey())] = mutation.GetValue()
		}
	}
	return rows
}

func TestUndatedPrefixesNeedADecisionOnlyBeforeTheUpgradeMarker(t *testing.T) {
	const (
		missingSince = 100
		revoke, skip = tessalyv1.UndatedPrefixAction_UNDATED_PREFIX_ACTION_REVOKE, tessalyv1.UndatedPrefixAction_UNDATED_PREFIX_ACTION_SKIP
	)
	for name, test := range map[string]struct {
		upgradeTime, revocationTime int64
		lacksReplica                bool
		action                      tessalyv1.UndatedPrefixAction
		expectedRowCount            int
		expectedError               string
	}{
		"the source follows the marker":  {upgradeTime: missingSince, lacksReplica: true, action: revoke},
		"the source precedes the marker": {upgradeTime: missingSince + 1, expectedError: `["app/"]`},
		"there is no marker":             {expectedError: `["app/"]`},
		"the row has a time":             {revocationTime: 1},
		"revoke":                         {action: revoke, expectedRowCount: 1},
		"skip":                           {action: skip},
		"revoke with an unread shard":    {lacksReplica: true, action: revoke, expectedError: "shards [1]"},
		"skip with an unread shard":      {lacksReplica: true, action: skip},
	} {
		rows := buildSweptRows(t, test.upgradeTime)
		value, err := (&logentry.RevocationRow{Sequence: 1, CommitTime: test.revocationTime}).MarshalVT()
		require.NoError(t, err)
		rows[string(logentry.NameKey(logentry.KindPrefixRevocation, "app/"))] = value
		undated := newUndatedPrefixes(2, map[uint32]uint64{0: testEpoch})
		require.NoError(t, registry.ScanUndatedPrefixes(rows, func(row *logentry.Row) error {
			assert.True(t, undated.tryAddRow(row), name)
			return nil
		}))
		if !test.lacksReplica {
			undated.recordShards([]uint32{1})
		}

		selected, err := undated.selectRevocations(&logentry.RecoveryRow{MissingSince: missingSince}, test.action)
		if assert.Len(t, selected, test.expectedRowCount, name); test.expectedError == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.expectedError, name)
		}
	}
}
