package devcluster

import (
	"fmt"
	"os"
	"path/filepath"
)

// WipeData removes a stopped node's data directory, as a replaced disk would.
func (c *Cluster) WipeData(name string) error {
	return c.updateStoppedNode(name, func(node *Node) error { return os.RemoveAll(node.DataDirectory) })
}

// SaveData copies a stopped node's data directory for RestoreData, replacing any earlier copy.
func (c *Cluster) SaveData(name string) error {
	return c.updateStoppedNode(name, func(node *Node) error {
		return replaceDirectory(c.getSavedDataDirectory(name), node.DataDirectory)
	})
}

// RestoreData replaces a stopped node's data directory with the copy from SaveData, as the rollback
// of a disk snapshot would.
func (c *Cluster) RestoreData(name string) error {
	return c.updateStoppedNode(name, func(node *Node) error {
		return replaceDirectory(node.DataDirectory, c.getSavedDataDirectory(name))
	})
}

func (c *Cluster) getSavedDataDirectory(name string) string {
	return filepath.Join(c.getNodeDirectory(name), "saved-data")
}

func (c *Cluster) updateStoppedNode(name string, update func(*Node) error) error {
	return c.updateNode(name, func(_ *Manifest, node *Node) error {
		if node.PID != 0 {
			return fmt.Errorf("%w: node=%s is running with pid=%d, expected it to be stopped", ErrInvalidArgument, name, node.PID)
		}
		return update(node)
	})
}

func replaceDirectory(destination, source string) error {
	if _, err := os.Stat(source); err != nil {
		return err
	}
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}
