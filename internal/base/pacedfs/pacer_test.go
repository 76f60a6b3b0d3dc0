package pacedfs

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const testMemTableBytes = 8 << 20

// recordingFS records the lengths that its files pass to SyncTo.
type recordingFS struct {
	vfs.FS
	lengths   []int64
	fullSync  bool
	syncError error
}

type recordingFile struct {
	vfs.File
	owner *recordingFS
}

func (s *recordingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	created, err := s.FS.Create(name, category)
	return recordingFile{created, s}, err
}

func (f recordingFile) SyncTo(length int64) (bool, error) {
	f.owner.lengths = append(f.owner.lengths, length)
	return f.owner.fullSync, f.owner.syncError
}

type fixture struct {
	*Pacer
	disk     *recordingFS
	listener pebble.EventListener
}

func newFixture() *fixture {
	f := &fixture{disk: &recordingFS{FS: vfs.NewMem()}}
	f.Pacer = NewPacer(f.disk, testMemTableBytes)
	f.Observe(&f.listener)
	return f
}

func (f *fixture) writeFile(t *testing.T, name string, category vfs.DiskWriteCategory, content []byte) {
	created, err := f.Create(name, category)
	require.NoError(t, err)
	count, err := created.Write(bytes.Clone(content))
	require.NoError(t, errors.Join(err, created.Close()))
	require.Len(t, content, count)
}

var memTableContent = make([]byte, testMemTableBytes)

// discardingFile saves the copies of a file in memory, which are slow under the race detector.
type discardingFile struct{ vfs.File }

func (discardingFile) Write(data []byte) (int, error) { return len(data), nil }

func (discardingFile) SyncTo(int64) (bool, error) { return false, nil }

// measureFlush returns the virtual time that a flush of one memtable takes, while runConcurrently runs until done is closed.
func measureFlush(t *testing.T, inputBytes uint64, runConcurrently func(f *fixture, done <-chan struct{})) (duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		f, done, startTime := newFixture(), make(chan struct{}), time.Now()
		defer close(done)
		f.listener.FlushBegin(pebble.FlushInfo{InputBytes: inputBytes})
		go runConcurrently(f, done)
		created, err := f.Create("000001.blob", flushCategory)
		require.NoError(t, err)
		created.(*output).File = discardingFile{}
		_, err = created.Write(memTableContent)
		require.NoError(t, err)
		duration = time.Since(startTime)
	})
	return duration
}

func TestFlushEndsBeforeTheNextMemtableIsFull(t *testing.T) {
	for _, commitRate := range []float64{0, 10 << 20, 60 << 20} {
		duration := measureFlush(t, testMemTableBytes, func(f *fixture, done <-chan struct{}) {
			for {
				select {
				case <-done:
					return
				case <-time.After(time.Millisecond):
					f.RecordCommit(int(commitRate / 1000))
				}
			}
		})
		require.Greater(t, duration.Seconds(), 0.9*testMemTableBytes/(baseFlushRate+commitRateFactor*commitRate), "commit_rate=%f", commitRate)
		require.LessOrEqual(t, duration.Seconds(), testMemTableBytes/max(commitRate*0.9, baseFlushRate), "commit_rate=%f", commitRate)
	}
}

func TestRateIsUnlimitedForAWaiterOrABacklog(t *testing.T) {
	require.Zero(t, measureFlush(t, 2*testMemTableBytes, func(*fixture, <-chan struct{}) {}))
	for name, interrupt := range map[string]func(*fixture){
		"waiter":        func(f *fixture) { f.Suspend() },
		"write stall":   func(f *fixture) { f.listener.WriteStallBegin(pebble.WriteStallBeginInfo{}) },
		"full memtable": func(f *fixture) { f.RecordCommit(testMemTableBytes) },
	} {
		duration := measureFlush(t, testMemTableBytes, func(f *fixture, _ <-chan struct{}) {
			time.Sleep(maxWriteDelay)
			interrupt(f)
		})
		require.LessOrEqual(t, duration, 2*maxWriteDelay, name)
	}
	require.Greater(t, measureFlush(t, testMemTableBytes, func(f *fixture, _ <-chan struct{}) { f.Suspend()() }), 2*maxWriteDelay)
}

func TestFileReachesTheDiskInSmallParts(t *testing.T) {
	f, content := newFixture(), make([]byte, 3*writebackBytes+100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	f.writeFile(t, "MANIFEST-000001", vfs.WriteCategoryUnspecified, content)
	require.Empty(t, f.disk.lengths)
	f.writeFile(t, "000002.sst", vfs.WriteCategoryUnspecified, content)
	require.Equal(t, []int64{writebackBytes, 2 * writebackBytes, 3 * writebackBytes}, f.disk.lengths)
	opened, err := f.Open("000002.sst")
	require.NoError(t, err)
	stored, err := io.ReadAll(opened)
	require.NoError(t, err)
	require.Equal(t, content, stored)
}

func TestWritebackIsLeftToPebbleDuringABacklogOrWithoutRangeSyncs(t *testing.T) {
	f, content := newFixture(), make([]byte, 3*writebackBytes)
	f.listener.FlushBegin(pebble.FlushInfo{InputBytes: 2 * testMemTableBytes})
	f.writeFile(t, "000001.sst", flushCategory, content)
	require.Empty(t, f.disk.lengths)

	f = newFixture()
	f.disk.fullSync = true
	f.writeFile(t, "000001.sst", vfs.WriteCategoryUnspecified, content)
	f.writeFile(t, "000002.sst", vfs.WriteCategoryUnspecified, content)
	require.Len(t, f.disk.lengths, 1)
}

// The kernel reports a failed writeback once, so the final sync would succeed.
func TestFailedWritebackFailsTheWrite(t *testing.T) {
	f := newFixture()
	f.disk.syncError = errors.New("injected")
	created, err := f.Create("000001.sst", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = created.Write(make([]byte, writebackBytes))
	require.ErrorIs(t, err, f.disk.syncError)
}

func TestObserveKeepsEarlierCallbacks(t *testing.T) {
	callCount := 0
	listener := pebble.EventListener{FlushEnd: func(pebble.FlushInfo) { callCount++ }}
	NewPacer(vfs.NewMem(), testMemTableBytes).Observe(&listener)
	listener.FlushEnd(pebble.FlushInfo{})
	require.Equal(t, 1, callCount)
}
