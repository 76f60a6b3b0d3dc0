package restore

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry/registrytest"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

const mergedTokenExpiry = 200

var mergedTokenKey = string(logentry.IDKey(logentry.KindTokenRevocation, token.Digest{1}.BuildID(0, mergedTokenExpiry)))

type mergeRecorder struct {
	nodepb.RecoveryImportServiceClient
	rows []*logentry.Row
}

func (r *mergeRecorder) MergeRevocations(_ context.Context, request *nodepb.MergeRevocationsRequest, _ ...grpc.CallOption) (*logentry.RecoveryRow, error) {
	r.rows = append(r.rows, request.GetRevocations()...)
	return &logentry.RecoveryRow{Epoch: request.GetEpoch()}, nil
}

// listMergedRows returns what a copy with the archived states sends to a recovered shard with the live one.
func listMergedRows(t *testing.T, live registrytest.Rows, archived ...registrytest.Rows) []*logentry.Row {
	shard, _ := archiveStates(t, archived...)
	recorder := new(mergeRecorder)
	m := &Manager{mergeSlots: semaphore.NewWeighted(1), options: Options{CopyNames: []string{"a"}, FindLeader: func(uint32) (Leader, bool) {
		return Leader{Client: &mockLeader{rows: live, streamErr: io.EOF}, Recovery: recorder}, true
	}}}
	require.NoError(t, m.mergeShard(t.Context(), shard, &logentry.RecoveryRow{Epoch: 7, StartSequence: 100}))
	return recorder.rows
}

func encodeMergedRow(t *testing.T, row proto.Message) []byte {
	value, err := proto.Marshal(row)
	require.NoError(t, err)
	return value
}

// A copy reports once. It would find an omitted revocation in a later comparison, and then stop the shard's checks.
func TestCopyReportsARevocationThatOnlyItsOwnWatermarkHasPassed(t *testing.T) {
	watermarkKey := string(logentry.SingletonKey(logentry.KindWatermark))
	archived := registrytest.Rows{
		mergedTokenKey: encodeMergedRow(t, &logentry.RevocationRow{Sequence: 1}), watermarkKey: encodeMergedRow(t, &logentry.WatermarkRow{Expiry: mergedTokenExpiry + 1}),
	}
	for liveWatermark, expectedCount := range map[uint32]int{mergedTokenExpiry - 1: 1, mergedTokenExpiry: 0} {
		require.Len(t, listMergedRows(t, registrytest.Rows{watermarkKey: encodeMergedRow(t, &logentry.WatermarkRow{Expiry: liveWatermark})}, archived), expectedCount)
	}
}

func TestCopyReportsARevocationWhoseRevokersTheShardLacks(t *testing.T) {
	buildRows := func(sequence uint64, revokerPrefixes ...string) registrytest.Rows {
		return registrytest.Rows{mergedTokenKey: encodeMergedRow(t, &logentry.RevocationRow{Sequence: sequence, RevokerPrefixes: revokerPrefixes})}
	}
	live := buildRows(2, "other/")
	require.Empty(t, listMergedRows(t, live, buildRows(1, "other/")))
	rows := listMergedRows(t, live, buildRows(1, "a/"), live)
	require.Len(t, rows, 1)
	var actual logentry.RevocationRow
	require.NoError(t, actual.UnmarshalVT(rows[0].GetValue()))
	require.Equal(t, []string{"a/", "other/"}, actual.GetRevokerPrefixes())
}
