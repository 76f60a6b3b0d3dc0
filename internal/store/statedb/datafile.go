package statedb

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

const (
	blobSuffix  = ".blob"
	tableSuffix = ".sst"
	// The index block of a blob file has a header of this size, and the offsets of the value blocks in this column.
	blobIndexHeaderSize    = 4
	blobIndexOffsetsColumn = 1
)

// dataFile is a table file or a blob file.
type dataFile struct {
	number uint64
	suffix string
}

func (f dataFile) getName() string { return fmt.Sprintf("%06d%s", f.number, f.suffix) }

// listDataFiles returns the files that the database refers to, which are complete and immutable. A table file can
// occur more than once.
func listDataFiles(database *pebble.DB) (files []dataFile, err error) {
	for {
		// Only this call lists the blob files. It takes no reference on the version, but an iterator does.
		version := database.DebugCurrentVersion()
		iterator, err := database.NewIter(nil)
		if err != nil {
			return nil, err
		}
		isReferenced := version == database.DebugCurrentVersion()
		if isReferenced {
			for file := range version.BlobFiles.All() {
				files = append(files, dataFile{uint64(file.Physical.FileNum), blobSuffix})
			}
			for level := range version.Levels {
				for table := range version.Levels[level].All() {
					files = append(files, dataFile{uint64(table.TableBacking.DiskFileNum), tableSuffix})
				}
			}
		}
		if err := iterator.Close(); err != nil || isReferenced {
			return files, err
		}
	}
}

// isDamage reports whether an error from reading a data file means that its content is lost.
func isDamage(err error) bool {
	return pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO)
}

// verifyFile reads every block of a data file, bypassing the block cache, and closes the file.
func (db *DB) verifyFile(file sstable.ReadableFile, suffix string) error {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	if suffix == blobSuffix {
		return errors.Join(verifyBlobBlocks(readable), file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, db.pebbleOptions.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, file.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

func verifyBlobBlocks(readable objstorage.Readable) error {
	ctx := context.Background()
	reader, err := blob.NewFileReader(ctx, readable, blob.FileReaderOptions{})
	if err != nil {
		return err
	}
	index, err := reader.ReadIndexBlock(ctx, block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	decoder := colblk.DecodeBlock(index.BlockData(), blobIndexHeaderSize)
	offsets := colblk.DecodeColumn(&decoder, blobIndexOffsetsColumn, decoder.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for row := range decoder.Rows() {
		handle := block.Handle{Offset: offsets.At(row), Length: offsets.At(row+1) - offsets.At(row) - block.TrailerLen}
		values, err := reader.ReadValueBlock(ctx, block.NoReadEnv, nil, handle)
		if err != nil {
			return err
		}
		values.Release()
	}
	return nil
}
