package history

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"iter"

	"github.com/tessaly/registry/internal/base/parallel"
	"github.com/tessaly/registry/internal/vault/objectstore"
	"github.com/tessaly/registry/internal/vault/segment"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// An auditor holds this many segments of a remote object store, within that size.
const maxAuditedSegments, maxAuditedBytes = 32, 96 << 20

// contentFunc returns the stored bytes of a segment, which have the signed hash.
type contentFunc func() ([]byte, error)

func (o *Options) newContentFunc(ctx context.Context, descriptor *vaultpb.Segment) contentFunc {
	return func() ([]byte, error) { return readVerifiedSegment(ctx, o.Store, descriptor) }
}

func readVerifiedSegment(ctx context.Context, store objectstore.Store, descriptor *vaultpb.Segment) ([]byte, error) {
	content, err := readObject(ctx, store, locateSegmentObject(descriptor))
	if err != nil {
		return nil, err
	}
	if hash := sha256.Sum256(content); !bytes.Equal(hash[:], descriptor.GetSha256()) {
		return nil, fmt.Errorf("%w: segment has size=%d sha256=%x, expected %d and %x", segment.ErrCorrupt, len(content), hash, descriptor.GetSize(), descriptor.GetSha256())
	}
	return content, nil
}

type manifestRead struct {
	number   uint64
	manifest *signedManifest
	err      error
	// readContent is set if the manifest has a needed segment.
	readContent contentFunc
}

// readObjects is readManifests with the segments. Its only error is that of ctx.
func (a *auditor) readObjects(ctx context.Context, first, last uint64) iter.Seq2[manifestRead, error] {
	window := parallel.Window[manifestRead]{MaxCount: 1}
	if a.readsEverySegment && a.options.Store.IsRemote() {
		window = parallel.Window[manifestRead]{MaxCount: maxAuditedSegments, MaxBytes: maxAuditedBytes, GetSize: func(read manifestRead) int64 {
			return read.getSegment().GetSize()
		}}
	}
	return parallel.ReadAhead(ctx, a.readManifests(ctx, first, last), window, func(ctx context.Context, read manifestRead) (manifestRead, error) {
		if descriptor := read.getSegment(); isSegmentNeeded(a.state, descriptor) {
			if read.readContent = a.options.newContentFunc(ctx, descriptor); window.MaxCount > 1 {
				content, err := read.readContent()
				read.readContent = func() ([]byte, error) { return content, err }
			}
		}
		return read, nil
	})
}

func (r manifestRead) getSegment() *vaultpb.Segment {
	if r.err != nil {
		return nil
	}
	return r.manifest.GetSegment()
}

// readManifests yields the manifests in [first, last] that are not lost. It reads several at once.
func (a *auditor) readManifests(ctx context.Context, first, last uint64) iter.Seq2[manifestRead, error] {
	return NewScan(func(emit func(manifestRead) error) error {
		for ; first <= last; first += maxPassBatchSize {
			reads := make([]manifestRead, min(maxPassBatchSize, last+1-first))
			_ = visitInParallel(reads, func(index int, _ manifestRead) error {
				read := &reads[index]
				if read.number = first + uint64(index); !isManifestLost(a.state, read.number) {
					read.manifest, read.err = a.options.readManifest(ctx, a.shard, read.number)
				}
				return nil
			})
			for _, read := range reads {
				err := ctx.Err()
				if err == nil && !isManifestLost(a.state, read.number) {
					err = emit(read)
				}
				if err != nil {
					return err
				}
			}
		}
		return nil
	})
}
