package history_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/objectstore"
)

// useFileSystem moves the data directory and the object store to fileSystem.
func useFileSystem(fileSystem vfs.FS) func(*history.Options) {
	return func(options *history.Options) {
		options.FS, options.Store = fileSystem, objectstore.NewDirectory(fileSystem, "/objects")
	}
}

// isArchiveWrite excludes Pebble's operations, which run in the background.
func isArchiveWrite(operation errorfs.Op) bool {
	return operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && !strings.HasPrefix(operation.Path, "/data/index")
}

// TestPowerLossAtEveryWrite cuts the power before each write of a workload, keeping a random part of the unsynced
// data. Every published entry must survive, with nothing damaged.
func TestPowerLossAtEveryWrite(t *testing.T) {
	t.Parallel()
	type crash struct {
		disk      *vfs.MemFS
		published uint64
	}
	var crashes []crash
	var current atomic.Pointer[history.Shard]
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	f := newFixture(t, 1, useIndexFiles(4), useFileSystem(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isArchiveWrite(operation) {
			point := crash{disk: disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})}
			if shard := current.Load(); shard != nil {
				point.published = shard.GetHead().GetSequence()
			}
			crashes = append(crashes, point)
		}
		return nil
	}))))
	current.Store(f.shard)
	for range 3 {
		require.NoError(t, f.shard.Append(t.Context(), f.generate(20)))
		f.write(5)
		require.NoError(t, f.shard.BuildImage(t.Context()))
		f.skip(5)
		f.maintainIndexFiles()
		f.backfill(f.shard.ListGaps()[0])
		f.reopen()
		current.Store(f.shard)
	}
	f.close()

	for index, point := range crashes {
		t.Run(fmt.Sprint("write=", index), func(t *testing.T) {
			recovered := &fixture{TB: t, options: f.options, log: f.log}
			useFileSystem(point.disk)(&recovered.options)
			recovered.open()
			defer recovered.close()
			head := recovered.shard.GetHead().GetSequence()
			require.GreaterOrEqual(t, head, point.published)
			require.Empty(t, recovered.shard.GetState().GetLostManifests())
			recovered.requireState(head)
			require.NoError(t, recovered.shard.Append(t.Context(), f.log.Entries[head:]))
			require.NoError(t, recovered.shard.Finalize(t.Context()))
			for _, gap := range recovered.shard.ListGaps() {
				recovered.backfill(gap)
			}
			recovered.maintainIndexFiles()
			recovered.requireState(head * 9 / 10)
			recovered.requireState(f.log.GetHead().GetSequence())
			recovered.requireIntact()
		})
	}
}

// responseLosingStore stores an object and then reports a failure, while isFailing says so.
type responseLosingStore struct {
	objectstore.Store
	isFailing func() bool
}

func (s responseLosingStore) Create(ctx context.Context, name string, source objectstore.Source, retainUntil time.Time) (string, error) {
	version, err := s.Store.Create(ctx, name, source, retainUntil)
	if err == nil && s.isFailing() {
		return "", errors.New("the response was lost")
	}
	return version, err
}

func TestIngestContinuesAfterWriteErrors(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		random, failurePercent := rand.New(rand.NewPCG(seed, 1)), 0
		isFailing := func() bool { return random.IntN(100) < failurePercent }
		f := newFixture(t, seed, useFileSystem(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isArchiveWrite(operation) && isFailing() {
				return syscall.ENOSPC
			}
			return nil
		}))), func(options *history.Options) { options.Store = responseLosingStore{options.Store, isFailing} })
		failurePercent = 10
		errorCount := 0
		for range 100 {
			f.generate(1 + f.random.IntN(60))
			if err := f.shard.Append(t.Context(), f.log.Entries[f.shard.GetHead().GetSequence():]); err != nil {
				errorCount++
			}
		}
		require.Positive(t, errorCount)
		failurePercent = 0
		require.NoError(t, f.shard.Append(t.Context(), f.log.Entries[f.shard.GetHead().GetSequence():]))
		require.NoError(t, f.shard.Finalize(t.Context()))
		f.requireIntact()
		f.reopen("/data")
		require.Empty(t, f.shard.ListGaps())
		f.requireState(f.log.GetHead().GetSequence())
	}
}

type limitedDisk struct {
	vfs.FS
	freeBytes atomic.Uint64
}

func (d *limitedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.freeBytes.Load()}, nil
}

func TestFullDiskStopsIngestAndKeepsHistory(t *testing.T) {
	disk := &limitedDisk{FS: vfs.NewMem()}
	disk.freeBytes.Store(1 << 30)
	f := newFixture(t, 1, useFileSystem(disk), func(options *history.Options) { options.MinimumFreeBytes = 100 })
	f.write(10)
	disk.freeBytes.Store(99)
	entries := f.generate(10)
	require.ErrorIs(t, f.shard.Append(t.Context(), entries), history.ErrDiskFull)
	require.ErrorIs(t, f.shard.BuildImage(t.Context()), history.ErrDiskFull)
	require.NoError(t, f.shard.EnforceRetention(t.Context()))
	f.reopen()
	f.requireState(1)
	require.EqualValues(t, 10, f.shard.GetHead().GetSequence())

	// The index's reserve changes in the background, so an attempt counts only if it was the same before and after.
	appendNothing := func(missingBytes uint64) error {
		for {
			requiredBytes := f.archive.ComputeRequiredFreeBytes()
			disk.freeBytes.Store(requiredBytes - missingBytes)
			if err := f.shard.Append(t.Context(), nil); f.archive.ComputeRequiredFreeBytes() == requiredBytes {
				return err
			}
		}
	}
	require.ErrorIs(t, appendNothing(1), history.ErrDiskFull)
	require.NoError(t, appendNothing(0))
	disk.freeBytes.Store(1 << 30)
	require.NoError(t, f.shard.Append(t.Context(), entries))
}
