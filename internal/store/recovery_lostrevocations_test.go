package store

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
)

func TestEntryFinderReadsTheLogOfAnEarlierProcess(t *testing.T) {
	node := startCluster(t, nil).waitForLeader(0)
	result := node.write(buildCreateAccount("first", nil))
	last := node.write(buildCreateAccount("last", nil)).GetRevision()
	node.stop()
	node.start()
	node.readRowsAt(last)
	findEntry := node.store.newEntryFinder(newContext(t), 0)
	entry, err := findEntry(result.GetRevision())
	require.NoError(t, err)
	require.Equal(t, result.GetCommitTime().AsTime().UnixNano(), entry.GetCommitTime())
	for _, sequence := range []uint64{0, 1 << 40} {
		entry, err = findEntry(sequence)
		require.NoError(t, err)
		require.Nil(t, entry, "sequence=%d", sequence)
	}
}

// commitPrefixRowsWithoutTimes commits rowCount entries as releases before 31139cc did, in descending key order.
func (n *testNode) commitPrefixRowsWithoutTimes(rowCount int) {
	for index := range rowCount {
		task := buildControlTask("operator:root")
		task.Evaluate = func(_ registry.Reader, environment registry.Environment) (registry.Outcome, error) {
			value, err := (&logentry.RevocationRow{Sequence: environment.Sequence}).MarshalVT()
			key := logentry.NameKey(logentry.KindPrefixRevocation, fmt.Sprintf("%04d/", rowCount-index))
			return registry.Outcome{Mutations: []*logentry.Mutation{{Key: key, Value: value}}}, err
		}
		_, err := n.store.Submit(newContext(n.cluster.t), 0, task)
		require.NoError(n.cluster.t, err)
	}
}

func TestSharedRevocationScanDoesNotRereadTheLogForEachRow(t *testing.T) {
	const rowCount = 200
	var readCount atomic.Uint64
	cluster := startCluster(t, func(options *Options) {
		options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, raftDirectoryName) {
				readCount.Add(1)
			}
			return nil
		}))
	})
	node := cluster.waitForLeader(0)
	node.commitPrefixRowsWithoutTimes(rowCount)
	last := node.write(buildCreateAccount("last", nil)).GetRevision()
	node.stop()
	node.start()
	node.readRowsAt(last)
	for _, other := range cluster.listOtherNodes(node) {
		other.stop()
	}
	readCount.Store(0)
	visitCount := 0
	require.NoError(t, node.store.ScanSharedRevocations(newContext(t), 0, func(*logentry.Row) error {
		visitCount++
		return nil
	}))
	require.Equal(t, rowCount, visitCount)
	require.Less(t, readCount.Load(), 3*node.store.getReplica(0).committed.Load().GetIndex())
}

func TestEntryFinderFailsAfterCancellation(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := startCluster(t, nil).waitForLeader(0).store.newEntryFinder(ctx, 0)(1)
	require.ErrorIs(t, err, context.Canceled)
}
