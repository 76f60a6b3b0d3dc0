package history

import (
	"bytes"
	"context"
	"crypto/sha256"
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
	cacheDirectory      = "cache"
	stagingDirectory    = "staging"
	checkpointDirectory = "checkpoints"
)

const (
	shardNamePrefix = "shard-"
	shardNameFormat = shardNamePrefix + "%04d"
	// manifestNameFormat follows formatManifestPrefix, and is followed by a hyphen and a keyed tag.
	manifestNameFormat = "%012x/%016x"
	// The shifts keep a directory near 5,000 files.
	manifestGroupShift = 12
	segmentGroupShift  = 46
)

func formatShardName(shard uint32) string { return fmt.Sprintf(shardNameFormat, shard) }

func formatManifestPrefix(shard uint32) string { return formatShardName(shard) + "/manifests/" }

// formatManifestName returns names whose bytewise order is the order of their numbers. Only the holder of the
// copy's keys can predict one, so write access to the object store does not suffice to take the next name. Two
// nodes that write one chain by mistake still collide.
func (o *Options) formatManifestName(shard uint32, number uint64) string {
	name := formatManifestPrefix(shard) + fmt.Sprintf(manifestNameFormat, number>>manifestGroupShift, number)
	return fmt.Sprintf("%s-%x", name, o.Keys.ComputeNameTag(name))
}

// parseManifestName reverses formatManifestName. isOwn is false for any other name.
func (o *Options) parseManifestName(shard uint32, name string) (number uint64, isOwn bool) {
	digits, _, _ := strings.Cut(path.Base(name), "-")
	number, err := strconv.ParseUint(digits, 16, 63)
	return number, err == nil && name == o.formatManifestName(shard, number)
}

func locateSegmentObject(descriptor *vaultpb.Segment) objectstore.Object {
	header := descriptor.GetHeader()
	return objectstore.Object{
		Name:    fmt.Sprintf("%s/segments/%05x/%016x", formatShardName(header.GetShard()), header.GetId()>>segmentGroupShift, header.GetId()) + descriptor.GetNameSuffix(),
		Version: descriptor.GetObjectVersion(), MaxSize: descriptor.GetSize(),
		IsAuthentic: func(content []byte) bool {
			hash := sha256.Sum256(content)
			return bytes.Equal(hash[:], descriptor.GetSha256())
		},
	}
}

func (o *Options) locateManifestObject(shard uint32, number uint64) objectstore.Object {
	return objectstore.Object{Name: o.formatManifestName(shard, number), MaxSize: maxManifestSize, IsAuthentic: func(content []byte) bool {
		manifest, err := o.parseManifest(shard, content)
		return err == nil && manifest.GetNumber() == number
	}}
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
		err := options.Store.List(ctx, shardNamePrefix, after, func(name string) bool {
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
	return dropForeignShards(ctx, options, slices.Compact(shards)), nil
}

// dropForeignShards removes the numbers beyond the signed shard count, which only a foreign object can have. An
// error is left to the caller, who meets it again when it reads the same chain.
func dropForeignShards(ctx context.Context, options Options, shards []uint32) []uint32 {
	for _, shard := range shards {
		if tail, err := options.findChainTail(ctx, shard); err == nil {
			return slices.DeleteFunc(shards, func(number uint32) bool { return number >= tail.newest.GetState().GetShardCount() })
		}
	}
	return shards
}

// listManifests visits the stored manifest numbers above after in ascending order.
func (o *Options) listManifests(ctx context.Context, shard uint32, after uint64, visit func(number uint64) (more bool)) error {
	return o.Store.List(ctx, formatManifestPrefix(shard), o.formatManifestName(shard, after), func(name string) bool {
		number, isOwn := o.parseManifestName(shard, name)
		return !isOwn || visit(number)
	})
}
