package yieldfs

import (
	"errors"
	"fmt"
	"strings"
)

// markerPrefix starts the names of the empty files with which Pebble selects its manifest and format version.
const markerPrefix = "marker."

func (s fileSystem) Remove(name string) error {
	if err := s.syncDirectoryIfMarker(name); err != nil {
		return err
	}
	return s.FS.Remove(name)
}

// syncDirectoryIfMarker makes all earlier changes of a marker's directory durable before the marker is created or
// removed. Pebble v2.1.7 creates a manifest, creates its marker and removes the old marker with one directory sync at
// the end. POSIX lets a power loss keep any subset of those changes, such as a marker without its manifest.
func (s fileSystem) syncDirectoryIfMarker(name string) error {
	if !strings.HasPrefix(s.PathBase(name), markerPrefix) {
		return nil
	}
	directory, err := s.OpenDir(s.PathDir(name))
	if err == nil {
		err = errors.Join(directory.Sync(), directory.Close())
	}
	if err != nil {
		return fmt.Errorf("sync directory: marker=%s: %w", name, err)
	}
	return nil
}
