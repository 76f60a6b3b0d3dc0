package node

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessaly/registry/internal/gateway/checkpoint"
)

const (
	checkpointDirectoryName = "checkpoints"
	// checkpointTimeout counts from the start of the shutdown, which then still ends within stopTimeout.
	checkpointTimeout = stopTimeout - 5*time.Second
)

// locateCheckpoints reserves so much space that a store on the same disk is not short of it when it starts.
func (n *node) locateCheckpoints() checkpoint.Directory {
	return checkpoint.Directory{
		FS: vfs.Default, Path: n.directory.locate(checkpointDirectoryName), ReservedBytes: 2 * uint64(n.config.Store.MinimumFreeSpace),
	}
}

// saveCheckpointsOnClose makes the gateway's checkpoints the last step before the data directory is unlocked, so that they delay
// neither callers nor the store. A node that stops after a failure, before ctx has ended, saves none.
func (n *node) saveCheckpointsOnClose(ctx context.Context) error {
	saveContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() { time.AfterFunc(checkpointTimeout, cancel) })
	n.closers = append(n.closers, func() error {
		if ctx.Err() == nil {
			cancel()
		}
		if n.gateway != nil {
			n.gateway.SaveCheckpoints(saveContext)
		}
		return nil
	})
	return nil
}
