// Package objectstore stores the vault's immutable objects. No operation changes an object or shortens
// its lock.
package objectstore

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var (
	// ErrExists is returned by Create if the name already has a version.
	ErrExists = errors.New("object exists")
	// ErrNotFound is returned by ReadAt and Stat if the object does not exist.
	ErrNotFound = errors.New("object not found")
	// ErrTruncated is returned by ReadAt if the object ends before the requested range does.
	ErrTruncated = errors.New("object is shorter than the requested range")
	// ErrUnreadable is returned by ReadAt and Stat if the read of an existing object fails, for whatever reason. That may
	// concern the object alone or the whole store, and may be temporary.
	ErrUnreadable = errors.New("object is unreadable")
	// ErrLocked is returned by DeleteExpired while the back end still enforces the object's lock.
	ErrLocked = errors.New("object is locked")
	// ErrUnlocked is returned by CheckLock if somebody could delete the object too early.
	ErrUnlocked = errors.New("object is not locked")
)

// Object identifies one version of a name. Names are slash-separated relative paths.
type Object struct {
	Name string
	// Version is the value that Create returned, or empty. It is only a preference, because a copy of a bucket has
	// other version IDs. The oldest version comes next, so that overwrites and delete markers never hide the original.
	Version string
	// IsAuthentic, if set, selects among several versions of at most MaxSize bytes. A name's only version is selected
	// without it, so the caller must still verify what it reads.
	IsAuthentic func(content []byte) bool
	MaxSize     int64
}

// Source is a complete, synced local file that the caller never modifies again. The caller may remove it
// after Create returns.
type Source struct {
	FS   vfs.FS
	Path string
	Size int64
}

// Store is safe for concurrent use.
type Store interface {
	// IsRemote reports whether each request takes a network round trip, so that only many at once give throughput.
	IsRemote() bool
	// Create durably stores source under a new name, locked until retainUntil, and returns its version.
	// A crash leaves the whole object or nothing.
	Create(ctx context.Context, name string, source Source, retainUntil time.Time) (version string, err error)
	// ReadAt fills buffer with the object's bytes from offset on.
	ReadAt(ctx context.Context, object Object, buffer []byte, offset int64) error
	// Stat returns the object with its version resolved, and its size in bytes.
	Stat(ctx context.Context, object Object) (resolved Object, size int64, err error)
	// List visits, in bytewise order and once each, the names that start with prefix, are above after and
	// have a version, until visit returns false.
	List(ctx context.Context, prefix, after string, visit func(name string) (more bool)) error
	// ExtendLock locks the object until at least retainUntil. An earlier time changes nothing.
	ExtendLock(ctx context.Context, object Object, retainUntil time.Time) error
	// CheckLock returns ErrUnlocked if the back end has locks, and the object's is absent, removable or ends before retainUntil.
	CheckLock(ctx context.Context, object Object, retainUntil time.Time) error
	// SetLegalHold forbids the deletion of the object, whatever its lock, until a call with isHeld false.
	// A hold that another party had set before stays.
	SetLegalHold(ctx context.Context, object Object, isHeld bool) error
	// DeleteExpired removes an object whose retention has ended. An absent object is not an error.
	DeleteExpired(ctx context.Context, object Object) error
}
