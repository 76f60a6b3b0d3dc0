package objectstore

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// knownObject is an object that existed, and the device that had it. Each top-level directory has one, because each
// may be a volume of its own.
type knownObject struct {
	path   string
	device vfs.DeviceID
}

func getTopDirectory(name string) string {
	directory, _, _ := strings.Cut(name, "/")
	return directory
}

// recordObject makes name, which exists, the known object of its top-level directory.
func (d *Directory) recordObject(name string) {
	objectPath := path.Join(d.root, name)
	if info, err := d.fs.Stat(path.Dir(objectPath)); err == nil && strings.Contains(name, "/") {
		d.knownObjects.Store(getTopDirectory(name), knownObject{path: objectPath, device: info.DeviceID()})
	}
}

// checkVolume fails if the volume of name is no longer mounted, whatever lies below its mount point. Its objects may
// be intact then, so they must not be reported as ErrNotFound. No operation removes a directory, so a deleted object
// leaves its own behind, on the same device.
func (d *Directory) checkVolume(name string) error {
	stored, isKnown := d.knownObjects.Load(getTopDirectory(name))
	if !isKnown {
		return nil
	}
	known := stored.(knownObject)
	if _, err := d.fs.Stat(known.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	info, err := d.fs.Stat(path.Dir(known.path))
	if errors.Is(err, fs.ErrNotExist) || err == nil && info.DeviceID() != known.device {
		return fmt.Errorf("directory=%s has vanished or is on another device; check its mount", path.Dir(known.path))
	}
	return err
}
