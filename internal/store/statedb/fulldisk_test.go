package statedb

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// fullDiskVariable makes the test binary the child process. Its value is a fullDisk's remainingCount and a directory.
const fullDiskVariable = "TESSALY_FULL_DISK"

// fullDisk is full from the remainingCount-th operation on a manifest, its marker or the output of a blob rewrite on.
// A write that fails stores half of its data. A sync does nothing, since the crash of a process loses no write.
type fullDisk struct {
	vfs.FS
	mutex          sync.Mutex
	remainingCount int
}

func (d *fullDisk) allocate(target string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.remainingCount > 0 && target != "" {
		if d.remainingCount--; d.remainingCount == 0 {
			fmt.Printf("full=%s\n", target)
		}
	}
	if d.remainingCount == 0 {
		return syscall.ENOSPC
	}
	return nil
}

func (d *fullDisk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	created := fullDiskFile{disk: d}
	if category == blobRewriteCategory {
		created.target = "rewrite"
	} else if strings.Contains(d.PathBase(path), "MANIFEST") {
		created.target = "manifest"
	}
	err := d.allocate(created.target)
	if err == nil {
		created.File, err = d.FS.Create(path, category)
	}
	if err != nil {
		return nil, err
	}
	return created, nil
}

type fullDiskFile struct {
	vfs.File
	disk   *fullDisk
	target string
}

func (f fullDiskFile) Write(data []byte) (int, error) {
	if err := f.disk.allocate(f.target); err != nil {
		count, _ := f.File.Write(data[:len(data)/2])
		return count, err
	}
	return f.File.Write(data)
}

func (f fullDiskFile) Sync() error     { return f.disk.allocate(f.target) }
func (f fullDiskFile) SyncData() error { return f.disk.allocate(f.target) }

// writeUntilFull flushes, imports, rewrites a blob file and rotates the manifest. It prints each index that is durable, and
// ends the process at the first error, as a store does.
func writeUntilFull(t *testing.T, directory string, remainingCount int) {
	exitIfFailed := func(err error) {
		if err != nil {
			fmt.Printf("error=%v\n", err)
			os.Exit(1)
		}
	}
	options := buildOptions(&fullDisk{FS: vfs.Default, remainingCount: remainingCount})
	options.Directory = directory
	pebbleOptions := buildPebbleOptions(options)
	pebbleOptions.MaxManifestFileSize = 1
	db, err := openPebble(options, pebbleOptions)
	exitIfFailed(err)
	go func() {
		<-db.Failed()
		exitIfFailed(db.Err())
	}()
	// The second flush deletes most values of the first.
	for index := uint64(1); index <= 19; index++ {
		if writeIndex(t, db, 1, index); index == 10 || index == 19 {
			exitIfFailed(db.Flush())
			fmt.Printf("durable=%d\n", index)
		}
	}
	exitIfFailed(compactShard(t, db, 1))
	require.Eventually(t, func() bool {
		return db.pebble.Metrics().Compact.BlobFileRewriteCount > 0 && db.pebble.Metrics().Compact.NumInProgress == 0
	}, time.Minute, time.Millisecond)
	importIndex(t, db, 1, 30)
	fmt.Println("durable=30")
	exitIfFailed(db.Close())
}

// Pebble cannot continue if it fails to write its manifest or to finish a rewritten blob file, so each run is a child process. A store
// acknowledges from its Raft log, and keeps that from the durable index on.
func TestFullDiskAtAnyManifestOrRewriteOperationLosesNothingDurable(t *testing.T) {
	if count, directory, isChild := strings.Cut(os.Getenv(fullDiskVariable), " "); isChild {
		remainingCount, err := strconv.Atoi(count)
		require.NoError(t, err)
		writeUntilFull(t, directory, remainingCount)
		return
	}
	t.Parallel()
	runChild := func(directory string, remainingCount int) (string, error) {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), fmt.Sprintf("%s=%d %s", fullDiskVariable, remainingCount, directory))
		output, err := command.CombinedOutput()
		require.NotContains(t, string(output), ErrCorrupt.Error(), "an operator would discard the directory")
		require.NotContains(t, string(output), "Condition never satisfied")
		return string(output), err
	}
	var outputs string
	for remainingCount := 1; ; remainingCount++ {
		options := buildOptions(vfs.Default)
		options.Directory = t.TempDir()
		output, err := runChild(options.Directory, remainingCount)
		if outputs += output; !strings.Contains(output, "full=") {
			require.NoError(t, err, output)
			break
		}
		if err != nil {
			require.Contains(t, output, syscall.ENOSPC.Error())
		}
		_, err = runChild(options.Directory, 0)
		require.Error(t, err, "a restart succeeded on the full disk")

		var durableIndex uint64
		for _, match := range regexp.MustCompile(`durable=(\d+)`).FindAllStringSubmatch(output, -1) {
			durableIndex, _ = strconv.ParseUint(match[1], 10, 64)
		}
		db, err := Open(options)
		require.NoError(t, err, output)
		if view, err := db.NewView(1); durableIndex > 0 {
			require.NoError(t, err)
			index := readConsistentIndex(t, view)
			require.GreaterOrEqual(t, index, durableIndex, output)
			writeIndex(t, db, 1, index+1)
		} else if err == nil {
			readConsistentIndex(t, view)
		}
		require.NoError(t, db.Close())
	}
	require.Contains(t, outputs, "full=manifest")
	require.Contains(t, outputs, "full=rewrite")
}
