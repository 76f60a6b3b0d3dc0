package fault

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tessaly/registry/internal/devtools/devcluster"
)

const (
	// tmpfsSize is the limit of a disk that is not full. Only the used part takes memory.
	tmpfsSize = 4 << 30
	// fullDiskDuration outlasts the space that a store has preallocated for its log.
	fullDiskDuration = 10 * time.Second
)

// probeMountPermission mounts and removes a tmpfs.
func probeMountPermission() error {
	directory, err := os.MkdirTemp("", "tessaly-verify-")
	if err != nil {
		return err
	}
	if err = mountTmpfs(directory, tmpfsSize); err != nil {
		err = fmt.Errorf("fault=%s needs permission to mount a tmpfs: %w", fullDisk, err)
	} else {
		err = unmount(directory)
	}
	return errors.Join(err, os.Remove(directory))
}

// fillDisk moves the data of a store or vault node to a tmpfs, and shrinks the tmpfs to what is in use.
// The node may exit while its disk is full; it is started again when there is space.
func (i *Injector) fillDisk(ctx context.Context, zone string, injected *injection) error {
	if i.pickStore(zone, injected); i.hasChance(35) {
		injected.Target, injected.zones = i.listNodes(devcluster.RoleVault, zone)[0], nil
	}
	node, err := i.Cluster.GetNode(injected.Target)
	if err != nil {
		return err
	}
	directory, staging := node.DataDirectory, node.DataDirectory+".staging"
	if err := errors.Join(i.killNodes(node.Name), os.Rename(directory, staging), os.Mkdir(directory, 0o700), mountTmpfs(directory, tmpfsSize)); err != nil {
		return err
	}
	injected.duration = fullDiskDuration
	injected.undo = func(ctx context.Context) error {
		err := errors.Join(resizeTmpfs(directory, tmpfsSize), i.Cluster.Refresh(), i.startNodes(node.Name))
		if err == nil {
			err = i.awaitRecovery(ctx)
		}
		i.nodeWithFullDisk = ""
		return errors.Join(err, i.Cluster.KillNodes(node.Name), os.CopyFS(staging, os.DirFS(directory)), unmount(directory),
			os.Remove(directory), os.Rename(staging, directory), i.startNodes(node.Name))
	}
	if err := errors.Join(os.CopyFS(directory, os.DirFS(staging)), os.RemoveAll(staging), i.startNodes(node.Name)); err != nil {
		return err
	}
	if err := i.awaitRecovery(ctx); err != nil {
		return err
	}
	i.nodeWithFullDisk = node.Name
	// The kernel refuses a size below the current use, which may grow between the two calls.
	return pollUntilSuccess(ctx, func(context.Context) error {
		usedBytes, err := getUsedBytes(directory)
		if err != nil {
			return err
		}
		return resizeTmpfs(directory, usedBytes)
	})
}
