package history

import (
	"context"
	"errors"
	"fmt"
)

// ErrForeignObject reports that someone other than the vault has written to the object store.
var ErrForeignObject = errors.New("the object store has an object that the vault did not write")

// foreignObjectScanner lists a shard's manifests incrementally, after lastOwnName.
type foreignObjectScanner struct {
	shardContext
	lastOwnName string
}

// CheckForeignObjects returns ErrForeignObject while an object among the shard's manifests has a name that the
// vault never uses. Such an object cannot affect the history, but shows that another party has write access. The
// first call lists every manifest, and a later one only the newer ones. Calls must not overlap.
func (f *foreignObjectScanner) CheckForeignObjects(ctx context.Context) error {
	var foreignName string
	err := f.options.Store.List(ctx, formatManifestPrefix(f.number), f.lastOwnName, func(name string) bool {
		if _, isOwn := f.options.parseManifestName(f.number, name); isOwn {
			f.lastOwnName = name
		} else {
			foreignName = name
		}
		return foreignName == ""
	})
	if foreignName != "" {
		return fmt.Errorf("%w: object=%q", ErrForeignObject, foreignName)
	}
	return err
}
