package history

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/tessaly/registry/internal/vault/objectstore"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// Subdirectories of Options.Directory.
const (
	indexDirectory      = "index"
	stagingDirectory    = "staging"
	checkpointDirectory = "checkpoints"
)

const (
	shardNameFormat    = "shard-%04d"
	manifestNameFormat = shardNameFormat + "/manifests/%012x/%016x"
	// The shifts keep a directory near 5,000 files.
	manifestGroupShift = 12
	segmentGroupShift  = 46
)

func formatShardName(shard uint32) string { return fmt.Sprintf(shardNameFormat, shard) }

// formatManifestName returns names whose bytewise order is the order of their numbers.
func formatManifestName(shard uint32, number uint64) string {
	return fmt.Sprintf(manifestNameFormat, shard, number>>manifestGroupShift, number)
}

func locateSegmentObject(descriptor *vaultpb.Segment) objectstore.Object {
	header := descriptor.GetHeader()
	return objectstore.Object{
		Name:    fmt.Sprintf("%s/segments/%05x/%016x", formatShardName(header.GetShard()), header.GetId()>>segmentGroupShift, header.GetId()),
		Version: descriptor.GetObjectVersion(),
	}
}

func (o *Options) formatStagingPath(shard uint32, suffix string) string {
	return path.Join(o.Directory, stagingDirectory, formatShardName(shard)+"."+suffix)
}

func (o *Options) formatCheckpointPath(shard uint32) string {
	return path.Join(o.Directory, checkpointDirectory, formatShardName(shard))
}

// listShards returns the owned shards that have an object or a checkpoint, in ascending order.
func listShards(ctx context.Context, options Options) ([]uint32, error) {
	var names []string
	if options.Directory != "" {
		var err error
		if names, err = options.FS.List(path.Join(options.Directory, checkpointDirectory)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("list checkpoints: %w", err)
		}
	}
	for after, found := "", true; found; {
		found = false
		err := options.Store.List(ctx, "shard-", after, func(name string) bool {
			directory, _, _ := strings.Cut(name, "/")
			names, after, found = append(names, directory), max(name, directory+"/~"), true
			return false
		})
		if err != nil {
			return nil, err
		}
	}
	var shards []uint32
	for _, name := range names {
		var shard uint32
		if _, err := fmt.Sscanf(name, shardNameFormat, &shard); err == nil && name == formatShardName(shard) && options.ownsShard(shard) {
			shards = append(shards, shard)
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards), nil
}

// listManifests visits the stored manifest numbers above after in ascending order.
func listManifests(ctx context.Context, store objectstore.Store, shard uint32, after uint64, visit func(number uint64) (more bool)) error {
	return store.List(ctx, formatShardName(shard)+"/manifests/", formatManifestName(shard, after), func(name string) bool {
		number, err := strconv.ParseUint(path.Base(name), 16, 63)
		return err != nil || name != formatManifestName(shard, number) || visit(number)
	})
}
