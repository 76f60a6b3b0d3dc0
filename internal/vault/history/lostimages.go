package history

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// MayRecoverImage reports whether RetryLostObjects may still add an image to extent, one of ListUnbasedExtents.
func (r *Reader) MayRecoverImage(extent *vaultpb.Extent) bool {
	return r.lost.maySupply(r.GetState(), func(content lostContent) bool {
		return (content.imageID != 0 || content.isEstimate) && containsSequence(extent, content.last)
	})
}

// recoverImages writes the lost images of states that are not restorable again, oldest first. It returns those of which
// a read failed.
func (s *Shard) recoverImages(ctx context.Context, images []lostContent) (unread []lostContent, err error) {
	slices.SortFunc(images, func(left, right lostContent) int { return cmp.Compare(left.last, right.last) })
	for _, content := range images {
		if !content.isMissingFrom(s.GetState()) {
			continue
		}
		if err := s.recoverImage(ctx, content); isFailedRead(err) {
			unread = append(unread, content)
		} else if err != nil && !isDamage(err) {
			return images, fmt.Errorf("retry lost image: shard=%d sequence=%d: %w", s.number, content.last, err)
		}
	}
	return unread, nil
}

// recoverImage copies the image under a new ID, because an aborted image of the same sequence may have left index
// records that the old ID would admit.
func (s *Shard) recoverImage(ctx context.Context, content lostContent) error {
	image, descriptors, err := s.findLostImage(ctx, content.imageID)
	if image == nil {
		return err
	}
	// Every segment is verified first, so that a repeated failure stores nothing.
	for _, descriptor := range descriptors {
		if _, err := readVerifiedSegment(ctx, s.options.Store, descriptor); err != nil {
			return err
		}
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if err := s.chain.completeFailedCommit(ctx); err != nil || !content.isMissingFrom(s.GetState()) {
		return err
	}
	s.logger.Info("a lost image is readable again", "sequence", content.last)
	image.SegmentCount = 0
	return s.writeImage(ctx, image, s.readLostRows(ctx, descriptors), dropRedundantImports)
}

// findLostImage returns the image as the last state before its loss has it, and its segments. It returns nil if the
// image was never complete, or was removed for another reason than a loss.
func (s *Shard) findLostImage(ctx context.Context, id uint64) (image *vaultpb.Image, descriptors []*vaultpb.Segment, err error) {
	state, last := s.chain.getCommitted()
	var numbers []uint64
	var damageErr error
	for number := state.GetFirstManifest(); number <= last; number++ {
		manifest, err := s.options.readManifest(ctx, s.number, number)
		if isDamage(err) {
			damageErr = err
			continue
		} else if err != nil {
			return nil, nil, err
		}
		if manifest.GetSegment().GetImageId() == id {
			numbers, descriptors = append(numbers, number), append(descriptors, manifest.GetSegment())
		}
		listed := manifest.GetState().GetImages()
		switch index := slices.IndexFunc(listed, func(image *vaultpb.Image) bool { return image.GetId() == id }); {
		case index >= 0:
			image = listed[index]
		case image == nil:
		case len(descriptors) < int(image.GetSegmentCount()):
			return nil, nil, damageErr
		case slices.ContainsFunc(numbers, func(number uint64) bool { return isManifestLost(manifest.GetState(), number) }):
			return proto.CloneOf(image), descriptors, nil
		default:
			return nil, nil, nil
		}
	}
	return nil, nil, damageErr
}

func (s *Shard) readLostRows(ctx context.Context, descriptors []*vaultpb.Segment) RowBatches {
	return NewScan(func(emit func([]*logentry.Row) error) error {
		for _, descriptor := range descriptors {
			if err := s.options.scanSegment(ctx, descriptor, func(frame decodedFrame) (err error) {
				rows := make([]*logentry.Row, len(frame.Items))
				for index, item := range frame.Items {
					if rows[index], err = decodeImageRow(descriptor.GetHeader().GetId(), item); err != nil {
						return err
					}
				}
				return emit(rows)
			}); err != nil {
				return err
			}
		}
		return nil
	})
}
