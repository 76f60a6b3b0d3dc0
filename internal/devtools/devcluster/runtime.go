package devcluster

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// sharedMemoryDirectory is on tmpfs, where a store's high-water mark counts as evidence.
const sharedMemoryDirectory = "/dev/shm"

// ClearRuntimeDirectory removes a stopped node's runtime directory, as a reboot would.
func (c *Cluster) ClearRuntimeDirectory(name string) error {
	return c.updateStoppedNode(name, func(*Node) error { return c.removeRuntimeDirectory(c.Manifest(), name) })
}

// getRuntimeDirectory returns the node's runtime_directory, which is a link to getRuntimeTarget.
func (c *Cluster) getRuntimeDirectory(name string) string {
	return filepath.Join(c.getNodeDirectory(name), "runtime")
}

// getRuntimeTarget differs between copies of a cluster, and the random cluster ID hides it from other users.
func (c *Cluster) getRuntimeTarget(manifest *Manifest, name string) string {
	digest := sha256.Sum256([]byte(manifest.ClusterID + c.directory))
	return filepath.Join(sharedMemoryDirectory, fmt.Sprintf("tessaly-%x-%s", digest[:12], name))
}

// createRuntimeDirectory keeps an intact link. Without sharedMemoryDirectory it creates nothing, and a restarted
// store then behaves as after a reboot.
func (c *Cluster) createRuntimeDirectory(manifest *Manifest, name string) error {
	link, target := c.getRuntimeDirectory(name), c.getRuntimeTarget(manifest, name)
	if linked, _ := os.Readlink(link); linked == target {
		if _, err := os.Stat(target); err == nil {
			return nil
		}
	}
	if err := os.RemoveAll(target); err != nil {
		return err
	}
	if os.Mkdir(target, 0o700) != nil {
		return os.RemoveAll(link)
	}
	return errors.Join(os.RemoveAll(link), os.Symlink(target, link))
}

func (c *Cluster) removeRuntimeDirectory(manifest *Manifest, name string) error {
	return errors.Join(os.RemoveAll(c.getRuntimeDirectory(name)), os.RemoveAll(c.getRuntimeTarget(manifest, name)))
}
