package sandbox

import (
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const (
	// DefaultSyncLatency is the SyncLatency of a new disk.
	DefaultSyncLatency = 300 * time.Microsecond
	diskBytes          = 1 << 40
)

// Disk holds a machine's DataDirectory and RuntimeDirectory.
//
// Files that are written through vfs.Default are in memory, and a power loss keeps only what was synced and a random
// part of the rest. Files that are written through package os are real ones under the same paths. No fault can
// interrupt such a write, because it takes no virtual time, so they must be written atomically and durably.
type Disk struct {
	DataDirectory string
	// RuntimeDirectory is like /run: a power loss empties it.
	RuntimeDirectory string
	// SyncLatency is the minimum duration of an fsync that starts from now on. Jitter adds up to as much again.
	SyncLatency time.Duration

	data, runtime *vfs.MemFS
}

func newDisk(directory string) *Disk {
	d := &Disk{SyncLatency: DefaultSyncLatency}
	if directory != "" {
		d.DataDirectory, d.RuntimeDirectory = filepath.Join(directory, "data"), filepath.Join(directory, "run")
		d.Erase()
		d.clearRuntimeDirectory()
	}
	return d
}

// Erase replaces DataDirectory with an empty one. The machine must have no process.
func (d *Disk) Erase() { d.data = createVolume(d.DataDirectory) }

func (d *Disk) clearRuntimeDirectory() { d.runtime = createVolume(d.RuntimeDirectory) }

// createVolume returns a file system in which directory is durable and empty. It also empties the real directory.
func createVolume(directory string) *vfs.MemFS {
	volume := vfs.NewCrashableMem()
	requireNoError(errors.Join(os.RemoveAll(directory), os.MkdirAll(directory, 0o700), volume.MkdirAll(directory, 0o700)))
	return cloneVolume(volume, 100)
}

func cloneVolume(volume *vfs.MemFS, unsyncedPercent int) *vfs.MemFS {
	return volume.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))})
}

func (d *Disk) losePower() {
	d.data = cloneVolume(d.data, []int{0, 0, 50, 100}[rand.IntN(4)])
	d.clearRuntimeDirectory()
}

// TakeSnapshot copies the synced part of DataDirectory, like a volume snapshot. The result puts the copy back, and must
// be called at most once, while the machine has no process.
func (d *Disk) TakeSnapshot() (restore func()) {
	waitUntilIdle()
	volume := cloneVolume(d.data, 0)
	directory, err := os.MkdirTemp(filepath.Dir(d.DataDirectory), "snapshot")
	requireNoError(errors.Join(err, os.CopyFS(directory, os.DirFS(d.DataDirectory))))
	return func() {
		d.data = volume
		requireNoError(errors.Join(os.RemoveAll(d.DataDirectory), os.Rename(directory, d.DataDirectory)))
	}
}

// DetachRuntimeDirectory empties RuntimeDirectory, like a move to another host. The result puts a copy of its content back.
// Both require a machine without a process.
func (d *Disk) DetachRuntimeDirectory() (attach func()) {
	detached := d.runtime
	d.clearRuntimeDirectory()
	return func() { d.runtime = cloneVolume(detached, 100) }
}

// CopyFrom replaces DataDirectory with the content of source's, as if that volume had been attached. The machine must have
// no process.
func (d *Disk) CopyFrom(source *Disk) {
	waitUntilIdle()
	d.Erase()
	_, err := vfs.Clone(cloneVolume(source.data, 0), d.data, source.DataDirectory, d.DataDirectory, vfs.CloneSync)
	requireNoError(errors.Join(err, os.CopyFS(d.DataDirectory, os.DirFS(source.DataDirectory))))
}

// requireNoError ends the run after a failure of the real file system.
func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

// delaySync implements errorfs.InjectorFunc.
func (d *Disk) delaySync(operation errorfs.Op) error {
	if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
		time.Sleep(d.SyncLatency + rand.N(d.SyncLatency+1))
	}
	return nil
}

// mountTable is a vfs.FS that passes each call to the calling machine's volume for the path. The embedded file system
// serves only the methods that do no I/O.
type mountTable struct{ vfs.FS }

func findVolume(path string) vfs.FS {
	disk := getCurrentMachine().Disk
	if strings.HasPrefix(path, disk.RuntimeDirectory) {
		return disk.runtime
	}
	return errorfs.Wrap(disk.data, errorfs.InjectorFunc(disk.delaySync))
}

func (mountTable) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return findVolume(path).Create(path, category)
}

func (mountTable) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return findVolume(path).Open(path, options...)
}

func (mountTable) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return findVolume(path).OpenReadWrite(path, category, options...)
}

func (mountTable) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return findVolume(oldPath).ReuseForWrite(oldPath, newPath, category)
}

func (mountTable) OpenDir(path string) (vfs.File, error) { return findVolume(path).OpenDir(path) }
func (mountTable) Link(oldPath, newPath string) error {
	return findVolume(oldPath).Link(oldPath, newPath)
}
func (mountTable) Rename(oldPath, newPath string) error {
	return findVolume(oldPath).Rename(oldPath, newPath)
}
func (mountTable) Remove(path string) error               { return findVolume(path).Remove(path) }
func (mountTable) RemoveAll(path string) error            { return findVolume(path).RemoveAll(path) }
func (mountTable) List(path string) ([]string, error)     { return findVolume(path).List(path) }
func (mountTable) Stat(path string) (vfs.FileInfo, error) { return findVolume(path).Stat(path) }

func (mountTable) MkdirAll(path string, mode os.FileMode) error {
	return findVolume(path).MkdirAll(path, mode)
}

// Lock locks nothing, because a machine has one process, and a killed one would never release its locks.
func (mountTable) Lock(path string) (io.Closer, error) {
	return findVolume(path).OpenReadWrite(path, vfs.WriteCategoryUnspecified)
}

func (mountTable) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: diskBytes, TotalBytes: diskBytes}, nil
}
