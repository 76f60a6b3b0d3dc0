package raftlog

import (
	"os"
	"syscall"
)

// directWriter makes blocks durable with one system call that bypasses the page cache. The kernel
// invalidates the cached copies of those blocks, so the segment can still be read through the cache.
type directWriter struct{ *os.File }

func openDirectWriter(path string) (blockWriter, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|syscall.O_DIRECT|syscall.O_DSYNC, 0)
	if err != nil {
		return nil, err
	}
	return directWriter{file}, nil
}

func (w directWriter) writeBlocks(blocks []byte, offset int64) error {
	_, err := w.WriteAt(blocks, offset)
	return err
}
