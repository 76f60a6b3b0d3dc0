package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessaly/registry/internal/base/atomicfile"
)

// The node's files in its data directory, beside those of the store.
const (
	lockFileName     = "lock"
	ownerFileName    = "owner.json"
	hostFileName     = "host"
	topologyFileName = "topology"
	metadataFileName = "metadata-applied"

	ownerFormatVersion = 1
	// storeOwnerFormatVersion adds nothing. Earlier releases refuse it, because their stores would misapply the rows of
	// logentry.FormatLevel. It rises with that level.
	storeOwnerFormatVersion = 4
)

// lostDiskAdvice ends an error that no restart can repair.
const lostDiskAdvice = "move the data directory away and start again; the node then rejoins as a new store and copies its replicas from the others"

// fullDiskAdvice ends an error after which the data directory is intact.
const fullDiskAdvice = "add disk space without deleting anything in the data directory, and start again"

// directoryOwner binds a data directory to one node of one cluster.
type directoryOwner struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	NodeName      string `json:"node_name"`
}

// dataDirectory is a locked data directory.
type dataDirectory struct {
	path  string
	lock  io.Closer
	owner directoryOwner
}

// openDataDirectory creates and locks the directory, and rejects one that belongs to another node.
func openDataDirectory(path, clusterID, nodeName string) (*dataDirectory, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("create data_directory: %w", err)
	}
	directory := &dataDirectory{path: path}
	var err error
	if directory.lock, err = vfs.Default.Lock(directory.locate(lockFileName)); err != nil {
		return nil, fmt.Errorf("lock data_directory=%s, which another process may be using: %w", path, err)
	}
	if err := directory.claimOwnership(directoryOwner{ownerFormatVersion, clusterID, nodeName}); err != nil {
		return nil, errors.Join(fmt.Errorf("open data_directory=%s: %w", path, err), directory.lock.Close())
	}
	return directory, nil
}

func (d *dataDirectory) locate(name string) string { return filepath.Join(d.path, name) }

func (d *dataDirectory) claimOwnership(expected directoryOwner) error {
	data, err := os.ReadFile(d.locate(ownerFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return d.writeOwner(expected)
	}
	if err != nil {
		return err
	}
	var found directoryOwner
	switch err := json.Unmarshal(data, &found); {
	case err != nil:
		return fmt.Errorf("parse %s: %w; %s", ownerFileName, err, lostDiskAdvice)
	case found.FormatVersion < ownerFormatVersion || found.FormatVersion > storeOwnerFormatVersion:
		return fmt.Errorf("format_version=%d, expected %d to %d; a later release may have written it", found.FormatVersion, ownerFormatVersion, storeOwnerFormatVersion)
	case found.ClusterID != expected.ClusterID || found.NodeName != expected.NodeName:
		return fmt.Errorf("it belongs to node %q of cluster %q, expected node %q of cluster %q",
			found.NodeName, found.ClusterID, expected.NodeName, expected.ClusterID)
	}
	d.owner = found
	return nil
}

func (d *dataDirectory) writeOwner(owner directoryOwner) error {
	data, err := json.Marshal(owner)
	if err != nil {
		return err
	}
	d.owner = owner
	return atomicfile.Write(d.locate(ownerFileName), append(data, '\n'), 0o600)
}

// preventDowngrade must succeed before a store publishes its format level.
func (d *dataDirectory) preventDowngrade() error {
	if d.owner.FormatVersion == storeOwnerFormatVersion {
		return nil
	}
	return d.writeOwner(directoryOwner{storeOwnerFormatVersion, d.owner.ClusterID, d.owner.NodeName})
}
