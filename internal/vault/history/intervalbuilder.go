package history

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/tessaly/registry/internal/vault/indexfile"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// intervalBuilder collects the content of one index file: the records of the segments that state needs.
type intervalBuilder struct {
	shardContext
	state    *vaultpb.ShardState
	interval *vaultpb.IndexInterval
	records  indexfile.Builder
	summary  activitySummary
}

func newIntervalBuilder(base shardContext, state *vaultpb.ShardState, manifests manifestRange) *intervalBuilder {
	interval := &vaultpb.IndexInterval{FirstManifest: manifests.first, LastManifest: manifests.last, FloorSequence: getExpiryBoundary(state).GetSequence()}
	for number := manifests.first; number <= manifests.last; number++ {
		if !isManifestNeeded(state, number) {
			interval.OmittedManifests = append(interval.OmittedManifests, number)
		}
	}
	return &intervalBuilder{shardContext: base, state: state, interval: interval}
}

func isManifestNeeded(state *vaultpb.ShardState, number uint64) bool {
	return number >= state.GetFirstManifest() && !isManifestLost(state, number)
}

// omitsNeededSegments reports whether state needs a segment that was not needed when the file of interval was built.
func omitsNeededSegments(state *vaultpb.ShardState, interval *vaultpb.IndexInterval) bool {
	return getExpiryBoundary(state).GetSequence() < interval.GetFloorSequence() ||
		slices.ContainsFunc(interval.GetOmittedManifests(), func(number uint64) bool { return isManifestNeeded(state, number) }) ||
		slices.ContainsFunc(interval.GetOmittedImageIds(), func(id uint64) bool { return hasImage(state, id) })
}

// addManifest must follow the addSegment of its segment, if that is needed.
func (b *intervalBuilder) addManifest(manifest *signedManifest) {
	interval, number := b.interval, manifest.GetNumber()
	interval.AnchorManifest, interval.AnchorHash, interval.CreateTime = number, manifest.computeHash(), manifest.GetCreateTime()
	if number == interval.GetFirstManifest() && manifest.GetPreviousNumber() == number-1 {
		interval.PreviousHash = manifest.GetPreviousHash()
	}
	if isSegmentNeeded(b.state, manifest.GetSegment()) {
		interval.Segments[len(interval.GetSegments())-1].Manifest = number
	} else if id := manifest.GetSegment().GetImageId(); id != 0 && !slices.Contains(interval.GetOmittedImageIds(), id) {
		interval.OmittedImageIds = append(interval.OmittedImageIds, id)
	}
}

func (b *intervalBuilder) addSegment(ctx context.Context, descriptor *vaultpb.Segment) error {
	header := descriptor.GetHeader()
	b.records.AddRecord(encodeNumberKey(b.number, tableSegments, header.GetId()), mustMarshal(descriptor))
	b.interval.Segments = append(b.interval.Segments, &vaultpb.IndexedSegment{
		Id: header.GetId(), ImageId: descriptor.GetImageId(),
		AfterSequence: header.GetAfter().GetSequence(), LastSequence: descriptor.GetLast().GetSequence(),
	})
	return b.options.scanSegment(ctx, descriptor, func(frame decodedFrame) error {
		records, err := deriveRecords(nil, header, frame)
		for _, record := range records {
			if b.records.AddRecord(record.key, record.value); record.key[tablePrefixSize-1] <= tableOtherVersions {
				b.records.AddRow(indexfile.HashRow(record.key[:len(record.key)-stampSize]))
			}
			if record.key[tablePrefixSize-1] == tableAccountVersions {
				b.records.AddRow(indexfile.HashRow(record.key[:tablePrefixSize+bytes.IndexByte(record.key[tablePrefixSize:], 0)]))
			}
		}
		b.summary.addActivities(summarizeActivity(frame.entries).GetActivities())
		return cmp.Or(err, b.archive.waitForMaintenanceRate(ctx, int(frame.EndOffset-frame.Offset)))
	})
}
