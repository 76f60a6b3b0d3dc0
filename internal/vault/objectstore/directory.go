package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessaly/registry/internal/base/durable"
	"github.com/tessaly/registry/internal/vault/directio"
)

// temporaryDirectory holds copies in progress. It is emptied by the first Create that needs it.
const temporaryDirectory = ".incoming"

// Directory stores each object as one file. A file system has no lock that binds its owner, so Directory
// records none: only the vault's retention logic and the directory's permissions protect the files.
type Directory struct {
	fs   vfs.FS
	root string
	// syncedDirectories holds the directories whose own entries are known to be durable.
	syncedDirectories sync.Map
	clearTemporary    func() error
	// knownObjects maps the name of a top-level directory to a knownObject.
	knownObjects sync.Map
}

// NewDirectory returns a store rooted at root. It writes nothing before the first Create.
func NewDirectory(fileSystem vfs.FS, root string) *Directory {
	return &Directory{fs: fileSystem, root: root, clearTemporary: sync.OnceValue(func() error {
		return fileSystem.RemoveAll(path.Join(root, temporaryDirectory))
	})}
}

// IsRemote implements Store.
func (d *Directory) IsRemote() bool { return false }

// Create hard-links the source, which writes no byte twice and fails if the name exists. A source on
// another file system is copied first.
func (d *Directory) Create(_ context.Context, name string, source Source, _ time.Time) (string, error) {
	// A write below a mount point would be hidden by the next mount, and would defeat checkVolume.
	if err := d.checkVolume(name); err != nil {
		return "", fmt.Errorf("create object: name=%s: %w", name, err)
	}
	if !fs.ValidPath(name) {
		return "", fmt.Errorf("create object: name=%q is not a relative path", name)
	}
	target := path.Join(d.root, name)
	if _, synced := d.syncedDirectories.Load(path.Dir(target)); !synced {
		if err := CreateDirectory(d.fs, path.Dir(target)); err != nil {
			return "", fmt.Errorf("create object: name=%s: %w", name, err)
		}
		d.syncedDirectories.Store(path.Dir(target), nil)
	}
	err := errors.ErrUnsupported
	if source.FS == d.fs {
		err = d.fs.Link(source.Path, target)
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		err = d.copyAndLink(source, target)
	}
	if errors.Is(err, fs.ErrExist) {
		err = ErrExists
	}
	// An existing name is synced too: the call that linked it may have failed before its own sync.
	if err == nil || errors.Is(err, ErrExists) {
		if syncErr := durable.SyncDirectory(d.fs, path.Dir(target)); syncErr != nil {
			err = syncErr
		}
	}
	if err != nil {
		d.syncedDirectories.Delete(path.Dir(target))
		return "", fmt.Errorf("create object: name=%s: %w", name, err)
	}
	d.recordObject(name)
	return "", nil
}

func (d *Directory) copyAndLink(source Source, target string) error {
	directory := path.Join(d.root, temporaryDirectory)
	if err := errors.Join(d.clearTemporary(), d.fs.MkdirAll(directory, 0o700)); err != nil {
		return err
	}
	temporary := path.Join(directory, fmt.Sprintf("%016x", rand.Uint64()))
	defer func() { _ = d.fs.Remove(temporary) }()
	if err := vfs.CopyAcrossFS(source.FS, source.Path, d.fs, temporary); err != nil {
		return err
	}
	return d.fs.Link(temporary, target)
}

// ReadAt implements Store.
func (d *Directory) ReadAt(ctx context.Context, object Object, buffer []byte, offset int64) error {
	err := directio.ReadFileAt(ctx, d.fs, path.Join(d.root, object.Name), buffer, offset)
	if errors.Is(err, io.EOF) {
		err = ErrTruncated
	}
	if err != nil {
		return fmt.Errorf("read object: name=%s offset=%d length=%d: %w", object.Name, offset, len(buffer), d.mapReadError(object.Name, err))
	}
	return nil
}

// Stat implements Store.
func (d *Directory) Stat(_ context.Context, object Object) (Object, int64, error) {
	info, err := d.fs.Stat(path.Join(d.root, object.Name))
	if err != nil {
		return Object{}, 0, fmt.Errorf("stat object: name=%s: %w", object.Name, d.mapReadError(object.Name, err))
	}
	if _, isKnown := d.knownObjects.Load(getTopDirectory(object.Name)); !isKnown {
		d.recordObject(object.Name)
	}
	return object, info.Size(), nil
}

// List implements Store.
func (d *Directory) List(ctx context.Context, prefix, after string, visit func(name string) bool) error {
	if err := d.checkVolume(prefix); err != nil {
		return fmt.Errorf("list objects: prefix=%s: %w", prefix, err)
	}
	_, err := d.listDirectory(ctx, prefix[:strings.LastIndexByte(prefix, '/')+1], prefix, after, visit)
	return err
}

// listDirectory walks directory, which is empty or ends with a slash.
func (d *Directory) listDirectory(ctx context.Context, directory, prefix, after string, visit func(string) bool) (more bool, err error) {
	names, err := d.readDirectory(directory)
	if err != nil {
		return false, fmt.Errorf("list objects: directory=%s: %w", directory, err)
	}
	more = true
	for _, name := range names {
		switch isDirectory := strings.HasSuffix(name, "/"); {
		case !strings.HasPrefix(name, prefix):
		case isDirectory && (name > after || strings.HasPrefix(after, name)):
			more, err = d.listDirectory(ctx, name, prefix, after, visit)
		case name > after:
			more = visit(name)
		}
		if err != nil || !more {
			return false, err
		}
	}
	return true, ctx.Err()
}

// readDirectory returns the sorted names below the root, with a slash after each subdirectory.
func (d *Directory) readDirectory(directory string) ([]string, error) {
	children, err := d.fs.List(path.Join(d.root, directory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	names := make([]string, 0, len(children))
	for _, child := range children {
		info, err := d.fs.Stat(path.Join(d.root, directory, child))
		switch {
		case child == temporaryDirectory || errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return nil, err
		case info.IsDir():
			names = append(names, directory+child+"/")
		default:
			names = append(names, directory+child)
		}
	}
	slices.Sort(names)
	return names, nil
}

// ExtendLock does nothing, because Directory records no lock.
func (d *Directory) ExtendLock(context.Context, Object, time.Time) error { return nil }

// CheckLock does nothing, for the same reason.
func (d *Directory) CheckLock(context.Context, Object, time.Time) error { return nil }

// SetLegalHold does nothing, for the same reason.
func (d *Directory) SetLegalHold(context.Context, Object, bool) error { return nil }

// DeleteExpired implements Store.
func (d *Directory) DeleteExpired(_ context.Context, object Object) error {
	err := d.fs.Remove(path.Join(d.root, object.Name))
	if errors.Is(err, fs.ErrNotExist) {
		err = d.checkVolume(object.Name)
	}
	if err != nil {
		return fmt.Errorf("delete object: name=%s: %w", object.Name, err)
	}
	return nil
}

func (d *Directory) mapReadError(name string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(d.checkVolume(name), ErrNotFound)
	}
	if errors.Is(err, ErrTruncated) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrUnreadable, err)
}

// CreateDirectory creates directory and its parents, and makes their entries durable.
func CreateDirectory(fileSystem vfs.FS, directory string) error {
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for parent := path.Dir(directory); parent != directory; directory, parent = parent, path.Dir(parent) {
		// An ancestor that cannot be opened was not created by this call.
		if err := durable.SyncDirectory(fileSystem, parent); err != nil && !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	return nil
}
