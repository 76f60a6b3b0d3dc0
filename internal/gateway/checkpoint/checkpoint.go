// Package checkpoint keeps a gateway's indexes on its own disk from an orderly stop until the next start. A checkpoint is
// a cache and proves nothing: the gateway uses it only if a store finds its position in the shard's history, and then treats it
// like that store's snapshot. So no file is synced, and a missing or damaged one costs only time. See journal/gateway-start.md.
package checkpoint

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/gateway/index"
)

// State is a shard's index, with the position of the last entry that it includes.
type State struct {
	Shard    uint32
	Position freshness.Position
	Index    *index.Index
}

// header starts the data of a file's frames, and is followed by the index's image. Both have the machine's byte order.
type header struct {
	ImageVersion, FormatLevel, Shard uint32
	Position                         freshness.Position
}

func buildHeader(shard uint32, position freshness.Position) header {
	return header{index.ImageVersion, logentry.FormatLevel, shard, position}
}

// Directory has one file for each shard.
type Directory struct {
	FS   vfs.FS
	Path string
	// ReservedBytes is the disk space that Save leaves free.
	ReservedBytes uint64
}

func (d Directory) locate(shard uint32) string {
	return filepath.Join(d.Path, fmt.Sprintf("shard-%d", shard))
}

// Save writes the states in parallel until ctx ends. After an error, the files that it has finished stay usable.
func (d Directory) Save(ctx context.Context, states []State) error {
	// Only the owner may read the indexes' secrets.
	if err := d.FS.MkdirAll(d.Path, 0o700); err != nil {
		return err
	}
	usage, err := d.FS.GetDiskUsage(d.Path)
	if err != nil {
		return err
	}
	requiredBytes := d.ReservedBytes
	for _, state := range states {
		requiredBytes += uint64(state.Index.ComputeStatistics().Bytes)
	}
	if usage.AvailBytes < requiredBytes {
		return fmt.Errorf("path=%s has available_bytes=%d, expected at least %d", d.Path, usage.AvailBytes, requiredBytes)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, state := range states {
		group.Go(func() error { return d.saveState(ctx, state) })
	}
	return group.Wait()
}

func (d Directory) saveState(ctx context.Context, state State) error {
	path := d.locate(state.Shard)
	file, err := d.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := newFrameWriter(ctx, file)
	if err = binary.Write(writer, binary.NativeEndian, buildHeader(state.Shard, state.Position)); err == nil {
		err = state.Index.WriteImage(writer)
	}
	if err == nil {
		err = writer.flush()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(fmt.Errorf("write path=%s: %w", path, err), d.FS.Remove(path))
	}
	return nil
}

// File is a checkpoint of which only the header has been read.
type File struct {
	Position freshness.Position
	// Size is that of the file, and about that of its index.
	Size int64

	directory Directory
	path      string
	file      vfs.File
	reader    *frameReader
}

// Open returns nil and no error if the shard has no checkpoint. It removes a file that it cannot use. The caller must
// finally call Close or Remove.
func (d Directory) Open(shard uint32) (*File, error) {
	path := d.locate(shard)
	file, err := d.FS.Open(path, vfs.SequentialReadsOption)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	opened := &File{directory: d, path: path, file: file, reader: newFrameReader(file)}
	var actual header
	err = binary.Read(opened.reader, binary.NativeEndian, &actual)
	if expected := buildHeader(shard, actual.Position); err == nil && actual != expected {
		err = fmt.Errorf("header=%+v, expected %+v", actual, expected)
	}
	info, statErr := file.Stat()
	if err = errors.Join(err, statErr); err != nil {
		return nil, errors.Join(fmt.Errorf("read path=%s: %w", path, err), opened.Remove())
	}
	opened.Position, opened.Size = actual.Position, info.Size()
	return opened, nil
}

// ReadIndex may be called once.
func (f *File) ReadIndex() (*index.Index, error) {
	loaded, err := index.ReadImage(f.reader)
	if err != nil {
		return nil, fmt.Errorf("read path=%s: %w", f.path, err)
	}
	return loaded, nil
}

// Close keeps the file for the next start.
func (f *File) Close() error { return f.file.Close() }

// Remove closes the file and deletes it.
func (f *File) Remove() error { return errors.Join(f.Close(), f.directory.FS.Remove(f.path)) }
