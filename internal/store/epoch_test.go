package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/freshness"
	"github.com/tessaly/registry/internal/logentry"
)

func TestSurvivingLogIncludesOnlyItsOwnHistory(t *testing.T) {
	buildPosition := func(sequence uint64, hash string) *logentry.Position {
		return &logentry.Position{Sequence: sequence, Hash: []byte(hash)}
	}
	log := &survivingLog{
		committed: buildPosition(5, "five"), last: buildPosition(7, "seven"),
		entries: []*logentry.Entry{{Sequence: 6, PreviousHash: []byte("five")}, {Sequence: 7, PreviousHash: []byte("six")}},
	}
	for _, position := range []*logentry.Position{nil, buildPosition(4, "four"), buildPosition(6, "six"), buildPosition(7, "seven")} {
		require.True(t, log.includes(position), "position=%v", position)
	}
	for _, position := range []*logentry.Position{buildPosition(6, "another leader's six"), buildPosition(8, "eight")} {
		require.False(t, log.includes(position), "position=%v", position)
	}
}

func TestArchivedRowsGetAQuarantineAndARoster(t *testing.T) {
	previous, err := (&logentry.RecoveryRow{StartSequence: 1, MissingSince: 10}).MarshalVT()
	require.NoError(t, err)
	account, marker := &logentry.Row{Key: logentry.NameKey(logentry.KindAccount, "a")}, &logentry.Row{Key: logentry.SingletonKey(logentry.KindTokenMarker)}
	for name, test := range map[string]struct {
		rows                 []*logentry.Row
		expectedKinds        []byte
		expectedMissingSince int64
	}{
		"empty":      {nil, []byte{0x08, 0x24}, 20},
		"inserted":   {[]*logentry.Row{account, marker, {Key: logentry.SingletonKey(logentry.KindPrefixLengths)}}, []byte{0x06, 0x08, 0x20, 0x24, 0x25}, 20},
		"unaccepted": {[]*logentry.Row{account, {Key: logentry.SingletonKey(logentry.KindRecovery), Value: previous}}, []byte{0x06, 0x08, 0x24}, 10},
	} {
		builder := &epochBuilder{
			EpochStart: EpochStart{Epoch: 7, FenceDelay: 4 * time.Second, Archived: &ArchivedState{Rows: func(yield func([]*logentry.Row, error) bool) { yield(test.rows, nil) }}},
			store:      &Store{options: Options{Lease: freshness.LeaderConfig{LeaseDuration: time.Second}}},
			recovery:   &logentry.RecoveryRow{StartSequence: 2, MissingSince: 20},
		}
		var kinds []byte
		var recovery logentry.RecoveryRow
		var roster logentry.RosterRow
		require.NoError(t, builder.mergeArchivedRows(func(key, value []byte) error {
			if kinds = append(kinds, key[0]); bytes.Equal(key, logentry.SingletonKey(logentry.KindRoster)) {
				return roster.UnmarshalVT(value)
			}
			return recovery.UnmarshalVT(value)
		}), name)
		require.Equal(t, []any{test.expectedKinds, test.expectedMissingSince, int64(5 * time.Second), 1},
			[]any{kinds, recovery.GetMissingSince(), roster.GetLeaseBound(), len(roster.GetHolderIds())}, name)
	}
}
