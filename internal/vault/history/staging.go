package history

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"math/rand/v2"
	"path"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/base/durable"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/directio"
	"github.com/tessaly/registry/internal/vault/objectstore"
	"github.com/tessaly/registry/internal/vault/retention"
	"github.com/tessaly/registry/internal/vault/segment"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

const (
	// segmentTargetSize is the size at which a segment is finalized.
	segmentTargetSize = 32 << 20
	// maxFutureSkew and maxReceiptDelay bound the commit times that agree with the vault's clock.
	maxFutureSkew   = time.Second
	maxReceiptDelay = 30 * time.Second

	// headSuffix marks a staged segment whose entries may have been acknowledged, and that Open recovers.
	headSuffix = "head"
	// temporarySuffix marks one that Open discards.
	temporarySuffix = "temporary"
)

// stagedSegment is a local file that becomes a segment object without being written again.
type stagedSegment struct {
	store *segmentStore
	path  string
	// file is nil once the segment accepts no more frames.
	file   vfs.File
	writer *segment.Writer
	// output is nil if the file's content is unknown: after an error, or in a recovered segment.
	output       *hashingWriter
	finalizeTime time.Duration
	// descriptor covers the frames that are written and indexed.
	descriptor *vaultpb.Segment
	originTime int64
	flags      vaultpb.CommitTimeFlags
	detector   mismatchDetector
}

// hashingWriter hashes what it writes, so that finalizing need not read the file again.
type hashingWriter struct {
	file io.Writer
	hash hash.Hash
	size int64
}

func (w *hashingWriter) Write(data []byte) (int, error) {
	// A vfs.File may modify the buffer.
	w.hash.Write(data)
	count, err := w.file.Write(data)
	w.size += int64(count)
	return count, err
}

func (s *segmentStore) formatSegmentPath(id uint64, suffix string) string {
	return s.options.formatStagingPath(s.number, fmt.Sprintf("%016x.%s", id, suffix))
}

func (s *segmentStore) createSegment(after *logentry.Position, suffix string) (*stagedSegment, error) {
	id, err := s.allocateSegmentID()
	if err != nil {
		return nil, fmt.Errorf("create segment: %w", err)
	}
	header := &vaultpb.SegmentHeader{Id: id, Shard: s.number, After: after}
	staged := &stagedSegment{
		store: s, path: s.formatSegmentPath(header.GetId(), suffix), finalizeTime: s.options.Clock.Monotonic() + finalizeInterval - rand.N(finalizeJitter),
		descriptor: &vaultpb.Segment{Header: header, Last: after},
	}
	if staged.file, err = s.options.FS.Create(staged.path, vfs.WriteCategoryUnspecified); err != nil {
		return nil, fmt.Errorf("create segment: %w", err)
	}
	staged.file = directio.Wrap(staged.file)
	staged.output = &hashingWriter{file: staged.file, hash: sha256.New()}
	if staged.writer, err = segment.NewWriter(staged.output, s.options.Keys, header); err == nil && suffix == headSuffix {
		err = errors.Join(durable.SyncDirectory(s.options.FS, path.Dir(staged.path)), s.putDescriptor(staged.descriptor))
	}
	if err != nil {
		staged.discard()
		return nil, fmt.Errorf("create segment: %w", err)
	}
	return staged, nil
}

// appendFrame makes a frame durable, then indexes it. entries is empty for the rows of an image.
func (g *stagedSegment) appendFrame(items [][]byte, entries []*logentry.Entry, last *logentry.Position) error {
	frame, err := g.writeFrame(items)
	if err != nil {
		return err
	}
	if err = g.addFrame(decodedFrame{Frame: frame, entries: entries}, last); err != nil {
		g.closeFile()
	}
	return err
}

// writeFrame makes a frame durable. After an error the segment accepts no more frames, and can still be finalized
// with the earlier ones.
func (g *stagedSegment) writeFrame(items [][]byte) (segment.Frame, error) {
	frame, err := g.writer.AppendFrame(g.store.options.Clock.Now().UnixNano(), items)
	// The manifest's hash will cover a torn frame too, so it is synced as well.
	if err = errors.Join(err, g.file.SyncData()); err != nil {
		g.output = nil
		g.closeFile()
	}
	return frame, err
}

func (g *stagedSegment) addFrame(frame decodedFrame, last *logentry.Position) error {
	if err := g.store.indexFrame(g.descriptor.GetHeader(), frame); err != nil {
		return err
	}
	g.detector.addFrame(frame, g.descriptor.GetLast().GetCommitTime(), g.store.chain.getState().GetClockMismatches(), g.store.archive.getClusterClock())
	g.descriptor.EndOffset, g.descriptor.Last = frame.EndOffset, last
	for _, entry := range frame.entries {
		if entry.GetSequence() == 1 {
			g.originTime = entry.GetCommitTime()
		}
		if delay := time.Duration(frame.ReceiptTime - entry.GetCommitTime()); delay < -maxFutureSkew {
			g.flags.FutureCount++
		} else if delay > maxReceiptDelay {
			g.flags.LateCount++
		}
	}
	return nil
}

// describeEntries returns the argument of mergeEntries.
func (g *stagedSegment) describeEntries() *vaultpb.ShardState {
	return &vaultpb.ShardState{
		Extents:         addExtent(nil, g.descriptor.GetHeader().GetAfter(), g.descriptor.GetLast()),
		OriginTime:      g.originTime,
		ClockMismatches: g.detector.mismatches,
		Flags:           &vaultpb.CommitTimeFlags{FutureCount: g.flags.GetFutureCount(), LateCount: g.flags.GetLateCount()},
	}
}

func (g *stagedSegment) isFull() bool { return g.descriptor.GetEndOffset() >= segmentTargetSize }

// finalize stores the segment, commits its manifest and removes the file. It may be repeated after an error.
func (g *stagedSegment) finalize(ctx context.Context) error {
	if g.closeFile(); g.descriptor.GetEndOffset() > 0 {
		uploadRetention := g.store.chain.getState().GetRetention()
		if err := g.upload(ctx, g.store.computeLockTime(uploadRetention)); err != nil {
			return fmt.Errorf("seal segment: %w", err)
		}
		err := g.store.chain.commit(ctx, proto.CloneOf(g.descriptor), func(state *vaultpb.ShardState) error {
			if g.descriptor.GetImageId() == 0 {
				mergeEntries(state, g.describeEntries())
			}
			// The manifest gets the longer lock, so extendLocks would never visit this segment.
			if state.GetRetention() > uploadRetention {
				return g.store.options.Store.ExtendLock(ctx, locateSegmentObject(g.descriptor), g.store.computeLockTime(state.GetRetention()))
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	g.discard()
	return nil
}

// computeHash returns the size and SHA-256 of the closed file.
func (g *stagedSegment) computeHash() (size int64, sum []byte, err error) {
	if g.output != nil {
		return g.output.size, g.output.hash.Sum(nil), nil
	}
	content, err := readFile(g.store.options.FS, g.path)
	contentSum := sha256.Sum256(content)
	return int64(len(content)), contentSum[:], err
}

// computeLockTime returns a time that is not before the lock time of the manifest, which is written a little later.
func (s *segmentStore) computeLockTime(retentionNanoseconds int64) time.Time {
	now, _ := s.chain.guard.Observe()
	return retention.ComputeLockTime(now, now, time.Duration(retentionNanoseconds)).Add(time.Hour)
}

// upload takes a new, unpredictable name if the segment's has other content. A failed attempt reveals the name to the
// bucket's other writers, and nobody can replace what they store under it.
func (g *stagedSegment) upload(ctx context.Context, retainUntil time.Time) error {
	err := g.uploadUnderCurrentName(ctx, retainUntil)
	if errors.Is(err, segment.ErrCorrupt) || errors.Is(err, objectstore.ErrTruncated) {
		g.store.logger.Error("a foreign object has taken a segment's name", "object", locateSegmentObject(g.descriptor).Name)
		g.descriptor.NameSuffix, g.descriptor.ObjectVersion = "-"+cryptorand.Text(), ""
		err = g.uploadUnderCurrentName(ctx, retainUntil)
	}
	return err
}

func (g *stagedSegment) uploadUnderCurrentName(ctx context.Context, retainUntil time.Time) error {
	options := g.store.options
	size, sum, err := g.computeHash()
	if err != nil {
		return err
	}
	g.descriptor.Size, g.descriptor.Sha256 = size, sum
	object := locateSegmentObject(g.descriptor)
	object.Version, err = options.Store.Create(ctx, object.Name, objectstore.Source{FS: options.FS, Path: g.path, Size: size}, retainUntil)
	if errors.Is(err, objectstore.ErrExists) {
		// An earlier attempt stored it, or this object is not the vault's.
		if object, _, err = options.Store.Stat(ctx, object); err == nil {
			_, err = readVerifiedSegment(ctx, options.Store, g.descriptor)
		}
		if err == nil {
			err = options.Store.ExtendLock(ctx, object, retainUntil)
		}
	}
	if err != nil {
		return err
	}
	g.descriptor.ObjectVersion = object.Version
	return g.store.putDescriptor(g.descriptor)
}

// closeFile ignores errors, because every frame that counts has been synced.
func (g *stagedSegment) closeFile() {
	if g.file != nil {
		_ = g.file.Close()
		g.file = nil
	}
}

// discard removes the file. If that fails, the next Open does.
func (g *stagedSegment) discard() {
	g.closeFile()
	_ = g.store.options.FS.Remove(g.path)
}
