package restore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

func TestMergeScansTheSurvivingRevocationsOnceForAllRecoveries(t *testing.T) {
	const entryCount, lostSequence = 200, 150
	log, archive := historytest.NewLog(0), historytest.OpenArchive(t, historytest.NewOptions(t), 1)
	formatKey := func(sequence uint64) []byte {
		return logentry.NameKey(logentry.KindAccountRevocation, fmt.Sprint(sequence))
	}
	for sequence := uint64(1); sequence <= entryCount; sequence++ {
		value, err := (&logentry.RevocationRow{Sequence: sequence}).MarshalVT()
		require.NoError(t, err)
		// The last entry hides the lost version from a scan of the newest ones.
		key := formatKey(sequence)
		if sequence == entryCount {
			key = formatKey(lostSequence)
		}
		log.Add(&logentry.Entry{Mutations: []*logentry.Mutation{{Key: key, Value: value}}})
	}
	require.NoError(t, archive.ListShards()[0].Append(t.Context(), log.Entries))
	recovery := &logentry.RecoveryRow{Epoch: 1, StartSequence: lostSequence + 1, SourceEnd: &logentry.HistoryEnd{CommittedSequence: lostSequence - 1}}
	abandoned := newAbandonedHistory(t.Context(), archive.ListShards()[0], recovery)
	measureScan := func() (indexBytes int64) {
		_, before := archive.CountBytesRead()
		sequences := map[string]uint64{}
		require.NoError(t, abandoned.ScanRevocations(logentry.KindAccountRevocation, recovery.GetStartSequence(), func(key, value []byte) error {
			var row logentry.RevocationRow
			err := row.UnmarshalVT(value)
			sequences[string(key)] = row.GetSequence()
			return err
		}))
		require.EqualValues(t, lostSequence, sequences[string(formatKey(lostSequence))])
		_, after := archive.CountBytesRead()
		return after - before
	}
	firstBytes := measureScan()
	require.Less(t, measureScan(), firstBytes/10)
}
