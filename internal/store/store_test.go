package store

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/store/storepb"
)

// The applier fills every memtable while no flush can succeed, so Pebble blocks it, and Run with it.
func TestFullDiskIsReportedWhileAWriteIsStalled(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	options := (&testNode{cluster: &testCluster{t: t}, name: "store-0", fs: vfs.NewMem()}).buildOptions()
	options.Metrics = nil
	options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	}))
	store, err := Open(options)
	require.NoError(t, err)
	require.NoError(t, store.Host().CreateReplica(GetGroup(0)))
	runResult, stopResult := make(chan error, 1), make(chan error, 1)
	go func() { runResult <- store.Run(context.Background()) }()
	go func() { stopResult <- store.WaitForStop() }()

	isFull.Store(true)
	require.NoError(t, store.getReplica(0).applier.enqueue(0, func() (err error) {
		for index := 0; err == nil && index < 64; index++ {
			mutation := &logentry.Mutation{Key: fmt.Append(nil, "row", index), Value: make([]byte, options.MemTableBytes/4)}
			err = store.db.Write(0, []*logentry.Entry{{Mutations: []*logentry.Mutation{mutation}}}, new(storepb.AppliedState))
		}
		return err
	}))
	select {
	case err := <-stopResult:
		require.ErrorIs(t, err, syscall.ENOSPC)
	case <-time.After(testTimeout):
		require.Fail(t, "the store has not reported the full disk")
	}
	require.Empty(t, runResult)

	isFull.Store(false)
	require.ErrorIs(t, <-runResult, syscall.ENOSPC)
	_ = store.Close() // Its flush may report the earlier failure.
}

func TestStoreKnowsItsFreeSpaceBeforeItRuns(t *testing.T) {
	t.Parallel()
	options := (&testNode{cluster: &testCluster{t: t}, name: "store-0", fs: vfs.NewMem()}).buildOptions()
	options.Metrics, options.FS, options.ReserveBytes = nil, nearlyFullDisk{options.FS}, 10<<30
	store, err := Open(options)
	require.NoError(t, err)
	isLow := store.IsLowOnSpace()

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, store.Run(ctx))
	require.True(t, isLow)
}
