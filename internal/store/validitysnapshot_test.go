package store

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store/statedb"
)

// The accounts have no expired token, a few, just enough for a seek, and many. One has more unexpired tokens than a chunk scans.
func TestValiditySnapshotOmitsExactlyTheExpiredRows(t *testing.T) {
	leader := startCluster(t, nil).waitForLeader(0)
	const expiredThrough = 4_000_000_000
	var mutations []*logentry.Mutation
	var unexpiredKeys, permanentKeys []string
	addRow := func(key []byte, expiry token.Expiry) {
		if mutations = append(mutations, &logentry.Mutation{Key: key}); expiry > expiredThrough {
			unexpiredKeys = append(unexpiredKeys, string(key))
		}
		if expiry > token.NoExpiry {
			permanentKeys = append(permanentKeys, string(key))
		}
	}
	for account, counts := range [][2]int{{0, 2}, {3, 1}, {minSeekRunLength, 1}, {500, 0}, {500, maxChunkScanCount}, {minSeekRunLength - 1, 0}, {2, 2}} {
		for offset := 1 - counts[0]; offset <= counts[1]; offset++ {
			id := token.Digest{byte(account)}.BuildID(0, token.Expiry(expiredThrough+offset))
			addRow(logentry.TokenKey(logentry.KindToken, fmt.Sprint("account/", account), 1, id), id.Expiry())
			if offset < 3 {
				addRow(logentry.IDKey(logentry.KindTokenRevocation, id), id.Expiry())
			}
		}
	}
	tombstone := token.Digest{1}.ID()
	addRow(logentry.IDKey(logentry.KindTokenRevocation, tombstone), tombstone.Expiry())
	_, err := leader.store.Submit(newContext(t), 0, Task{Evaluate: func(registry.Reader, registry.Environment) (registry.Outcome, error) {
		return registry.Outcome{Mutations: mutations}, nil
	}})
	require.NoError(t, err)

	readKeys := func(expiredThrough uint32) (keys []string, hasOmitted bool) {
		stream, err := leader.shards.ReadValiditySnapshot(newContext(t), &nodepb.SnapshotRequest{ExpiredThrough: expiredThrough})
		require.NoError(t, err)
		for _, chunk := range receiveChunks(t, stream) {
			hasOmitted = hasOmitted || chunk.GetOmitsExpiredRows()
			require.NoError(t, logentry.UnpackRows(chunk.GetPackedRows(), func(key, _ []byte) error {
				if logentry.KindOf(key) != logentry.KindWatermark {
					keys = append(keys, string(key))
				}
				return nil
			}))
		}
		return keys, hasOmitted
	}
	waitUntil(t, "the rows are applied", func() bool {
		keys, hasOmitted := readKeys(0)
		return len(keys) == len(mutations) && !hasOmitted
	})
	for limit, expected := range map[uint32][]string{expiredThrough: unexpiredKeys, math.MaxUint32: permanentKeys} {
		actual, hasOmitted := readKeys(limit)
		require.True(t, hasOmitted)
		require.Equal(t, slices.Sorted(slices.Values(expected)), actual, "expired_through=%d", limit)
	}
}

func TestValidityScanNeedsASlotAndReturnsIt(t *testing.T) {
	leader, slots := startCluster(t, nil).waitForLeader(0), semaphore.NewWeighted(1)
	require.NoError(t, leader.store.readView(0, func(view *statedb.View) error {
		scan := validityScan{view: view, hasMore: true}
		require.NoError(t, scan.fillChunk(t.Context(), slots, new(nodepb.SnapshotChunk)))
		require.True(t, slots.TryAcquire(1))
		ctx, cancel := context.WithCancel(t.Context())
		go cancel()
		require.ErrorIs(t, scan.fillChunk(ctx, slots, new(nodepb.SnapshotChunk)), context.Canceled)
		return nil
	}))
}

func TestFindPositionRequiresTheHash(t *testing.T) {
	leader := startCluster(t, nil).waitForLeader(0)
	findPosition := func(sequence, hash uint64) *nodepb.FindPositionResponse {
		response, err := leader.shards.FindPosition(newContext(t), &nodepb.FindPositionRequest{Sequence: sequence, Hash: hash})
		require.NoError(t, err)
		return response
	}
	leader.write(buildCreateAccount("first", nil))
	position := findPosition(0, 1).GetPosition()
	sequence, hash := position.GetSequence(), logentry.ShortenHash(position.GetHash())
	for _, name := range []string{"second", "third"} {
		require.True(t, findPosition(sequence, hash).GetFound())
		require.False(t, findPosition(sequence, hash+1).GetFound())
		require.False(t, findPosition(sequence+1, hash).GetFound())
		require.False(t, findPosition(sequence+1000, hash).GetFound())
		leader.write(buildCreateAccount(name, nil))
	}
}
