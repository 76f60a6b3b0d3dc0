package vault

import (
	"cmp"
	"context"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessaly/registry/internal/vault/objectstore"
)

// Storage selects the object store.
type Storage struct {
	// Directory defaults to "objects" in the data directory. On the data directory's file system, segments are
	// linked into it instead of copied.
	Directory string `toml:"directory,omitempty" config:"path"`
}

func (s *Storage) validate() error { return nil }

// openObjectStore writes nothing, so that offline verification can use it.
func (c *Config) openObjectStore(_ context.Context) (objectstore.Store, error) {
	return objectstore.NewDirectory(vfs.Default, cmp.Or(c.Storage.Directory, filepath.Join(c.DataDirectory, "objects"))), nil
}
