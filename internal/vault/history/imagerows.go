package history

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/segment"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// ReadUnorderedRows yields the rows of ReadAllRows in any order. At the sequence of an image it reads that image's segments,
// so the cost does not grow with the other images, whose rows a scan of the index must skip.
func (r *Reader) ReadUnorderedRows(ctx context.Context, sequence uint64) RowBatches {
	image, err := findBase(r.GetState(), sequence)
	if err != nil || image.GetPosition().GetSequence() != sequence {
		return r.ReadAllRows(ctx, sequence)
	}
	descriptors, err := r.listImageSegments(ctx, image)
	if err != nil || len(descriptors) != int(image.GetSegmentCount()) {
		return r.ReadAllRows(ctx, sequence)
	}
	return NewScan(func(emit func([]*logentry.Row) error) error {
		frames := &frameReader{shard: r, findNext: func(_ context.Context, previous *vaultpb.Segment) *vaultpb.Segment {
			index := slices.IndexFunc(descriptors, func(other *vaultpb.Segment) bool { return other.GetHeader().GetId() == previous.GetHeader().GetId() })
			if index+1 == len(descriptors) {
				return nil
			}
			return descriptors[index+1]
		}}
		for _, descriptor := range descriptors {
			for offset := uint32(0); offset < descriptor.GetEndOffset(); {
				rows, endOffset, err := frames.readImageRows(ctx, descriptor.GetHeader().GetId(), offset)
				if err != nil {
					return fmt.Errorf("read image: shard=%d sequence=%d: %w", r.number, sequence, r.segments.reportReadError(ctx, descriptor.GetHeader().GetId(), err))
				}
				if err := emit(rows); err != nil {
					return err
				}
				offset = endOffset
			}
		}
		return nil
	})
}

// listImageSegments returns the descriptors that the index has of image's segments, whose IDs follow the image's. Of a
// descriptor only the header is authenticated, by its wrapped key.
func (r *Reader) listImageSegments(ctx context.Context, image *vaultpb.Image) (descriptors []*vaultpb.Segment, err error) {
	iterator, err := r.archive.index.newIterator(encodeNumberKey(r.number, tableSegments, image.GetId()), appendTablePrefix(nil, r.number, tableSegments+1))
	if err != nil {
		return nil, err
	}
	var ids []uint64
	for valid := iterator.First(); valid && err == nil && len(ids) < int(image.GetSegmentCount()); valid = iterator.Next() {
		descriptor := new(vaultpb.Segment)
		if err = descriptor.UnmarshalVT(iterator.Value()); descriptor.GetImageId() == image.GetId() &&
			descriptor.GetHeader().GetAfter().GetSequence() == image.GetPosition().GetSequence() {
			ids = append(ids, descriptor.GetHeader().GetId())
		}
	}
	for _, file := range r.segments.listFiles() {
		for _, indexed := range file.Interval.GetSegments() {
			if indexed.GetImageId() == image.GetId() && len(ids) < int(image.GetSegmentCount()) && !slices.Contains(ids, indexed.GetId()) {
				ids = append(ids, indexed.GetId())
			}
		}
	}
	descriptors = make([]*vaultpb.Segment, len(ids))
	return descriptors, errors.Join(err, iterator.Close(), visitInParallel(ids, func(index int, id uint64) (err error) {
		descriptors[index], err = r.segments.getDescriptor(ctx, id)
		return err
	}))
}

func (f *frameReader) readImageRows(ctx context.Context, segmentID uint64, offset uint32) (rows []*logentry.Row, endOffset uint32, err error) {
	frame, err := f.readFrame(ctx, segmentID, offset)
	if err != nil {
		return nil, 0, err
	}
	for _, item := range frame.Items {
		row, err := decodeImageRow(segmentID, item)
		if err != nil {
			return nil, 0, err
		}
		rows = append(rows, row)
	}
	return rows, frame.EndOffset, nil
}

// decodeImageRow returns a row that aliases item.Data.
func decodeImageRow(segmentID uint64, item segment.Item) (*logentry.Row, error) {
	row := new(logentry.Row)
	if err := row.UnmarshalVTUnsafe(item.Data); err != nil || len(row.GetKey()) == 0 {
		return nil, fmt.Errorf("%w: segment=%016x offset=%d is not a row", segment.ErrCorrupt, segmentID, item.Offset)
	}
	return row, nil
}
