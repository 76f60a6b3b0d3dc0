package history_test

import (
	"maps"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/segment"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// segmentReplay is the history that the stored manifests and segments hold. It shares no code with the index.
type segmentReplay struct {
	// images has the rows of each listed image, by its sequence.
	images  map[uint64]map[string]string
	entries map[uint64]*logentry.Entry
}

// replaySegments reads the object store's files directly. The shard must have no open segment.
func (f *fixture) replaySegments() *segmentReplay {
	var manifests []*vaultpb.Manifest
	for _, path := range f.listFiles("manifests") {
		envelope, manifest := new(vaultpb.SignedManifest), new(vaultpb.Manifest)
		require.NoError(f, envelope.UnmarshalVT(f.readFile(path)[1:]))
		require.NoError(f, manifest.UnmarshalVT(envelope.GetManifest()))
		manifests = append(manifests, manifest)
	}
	state := manifests[len(manifests)-1].GetState()
	boundary := state.GetExtents()[0].GetAfter().GetSequence()
	replay, imageRows := &segmentReplay{images: map[uint64]map[string]string{}, entries: map[uint64]*logentry.Entry{}}, map[uint64]map[string]string{}
	for _, image := range state.GetImages() {
		imageRows[image.GetId()] = map[string]string{}
		replay.images[image.GetPosition().GetSequence()] = imageRows[image.GetId()]
	}
	for _, manifest := range manifests {
		number, descriptor := manifest.GetNumber(), manifest.GetSegment()
		isLost := slices.ContainsFunc(state.GetLostManifests(), func(lost *vaultpb.NumberRange) bool { return lost.GetFirst() <= number && number <= lost.GetLast() })
		rows := imageRows[descriptor.GetImageId()]
		isNeeded := rows != nil && descriptor.GetImageId() != 0 || descriptor.GetImageId() == 0 && descriptor.GetLast().GetSequence() > boundary
		if isLost || !isNeeded {
			continue
		}
		for _, item := range f.readSegmentItems(descriptor) {
			if row := new(logentry.Row); descriptor.GetImageId() != 0 {
				require.NoError(f, row.UnmarshalVT(item))
				rows[string(row.GetKey())] = string(row.GetValue())
			} else {
				entry := decodeEntry(f, item)
				replay.entries[entry.GetSequence()] = entry
			}
		}
	}
	return replay
}

func (f *fixture) readSegmentItems(descriptor *vaultpb.Segment) (items [][]byte) {
	reader, err := segment.NewReader(f.options.Keys, descriptor.GetHeader(), segment.ReadFromMemory(f.readFile("/objects/"+history.FormatSegmentName(descriptor))))
	require.NoError(f, err)
	for offset := uint32(0); offset < descriptor.GetEndOffset(); {
		frame, err := reader.ReadFrame(f.Context(), offset)
		require.NoError(f, err)
		for _, item := range frame.Items {
			items = append(items, item.Data)
		}
		offset = frame.EndOffset
	}
	return items
}

// computeStates returns every state to which an image and consecutive entries lead, by its sequence.
func (r *segmentReplay) computeStates() map[uint64]map[string]string {
	states := map[uint64]map[string]string{}
	for sequence, rows := range r.images {
		states[sequence] = rows
		for sequence++; r.entries[sequence] != nil && r.images[sequence] == nil; sequence++ {
			rows = maps.Clone(rows)
			for _, mutation := range r.entries[sequence].GetMutations() {
				if delete(rows, string(mutation.GetKey())); mutation.GetType() == logentry.MutationType_MUTATION_TYPE_PUT {
					rows[string(mutation.GetKey())] = string(mutation.GetValue())
				}
			}
			states[sequence] = rows
		}
	}
	return states
}
