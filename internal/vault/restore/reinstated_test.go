package restore

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/vault/history"
)

// listUndoneWritesNaively compares each field of each restore with every older version.
func listUndoneWritesNaively(versions []recordVersion, targetSequence uint64) (undone []*history.Version) {
	targetIndex := slices.IndexFunc(versions, func(version recordVersion) bool { return version.Sequence <= targetSequence })
	isUndone := make([]bool, len(versions))
	for restoreIndex, restored := range versions[:targetIndex] {
		if !registry.IsRestorePrincipal(restored.Principal) {
			continue
		}
		for field, value := range restored.fields {
			first := restoreIndex + 1
			count := slices.IndexFunc(versions[first:], func(version recordVersion) bool { return version.fields[field] == value })
			for index := targetIndex; index < first+count; index++ {
				isUndone[index] = isUndone[index] || versions[index].fields[field] != versions[index+1].fields[field]
			}
		}
	}
	for index, version := range versions {
		if isUndone[index] && version.Principal != "" {
			undone = append(undone, version.Version)
		}
	}
	return undone
}

// collectUndoneWrites also returns the number of versions that the scan has read.
func collectUndoneWrites(t *testing.T, versions []recordVersion, targetSequence uint64) (undone []*history.Version, readCount int) {
	var scan iter.Seq2[recordVersion, error] = func(yield func(recordVersion, error) bool) {
		for index := 0; index < len(versions) && yield(versions[index], nil); index++ {
			readCount++
		}
	}
	for version, err := range scanUndoneWrites(scan, targetSequence) {
		require.NoError(t, err)
		undone = append(undone, version)
	}
	return undone, readCount
}

func TestUndoneWritesEqualThoseOfANaiveComparison(t *testing.T) {
	const versionCount = 12
	undoneCount := 0
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var versions []recordVersion
		for sequence := uint64(versionCount); sequence > 0; sequence-- {
			version := recordVersion{Version: &history.Version{Sequence: sequence, Principal: []string{"", "client:a", "client:b", "restore:job"}[random.IntN(4)]}}
			if random.IntN(6) > 0 {
				version.fields = recordFields{"1", fmt.Sprint(random.IntN(8)), fmt.Sprint(random.IntN(3)), fmt.Sprint(random.IntN(2))}
			}
			versions = append(versions, version)
		}
		versions, targetSequence := append(versions, recordVersion{Version: new(history.Version)}), random.Uint64N(versionCount)
		actual, _ := collectUndoneWrites(t, versions, targetSequence)
		require.Equal(t, listUndoneWritesNaively(versions, targetSequence), actual, "seed=%d", seed)
		undoneCount += len(actual)
	}
	require.Greater(t, undoneCount, 1000)
}

func TestSearchForUndoneWritesEndsAtTheRestoredVersion(t *testing.T) {
	const versionCount = 10_000
	versions := []recordVersion{{&history.Version{Sequence: versionCount + 1, Principal: "restore:job"}, recordFields{"1", fmt.Sprint(versionCount - 5)}}}
	for sequence := uint64(versionCount); sequence > 0; sequence-- {
		versions = append(versions, recordVersion{&history.Version{Sequence: sequence, Principal: "client:a"}, recordFields{"1", fmt.Sprint(sequence)}})
	}
	undone, readCount := collectUndoneWrites(t, versions, versionCount-2)
	require.Len(t, undone, 3)
	require.Less(t, readCount, 20)
}

func TestUndoneWritesThatTheHistoryLacksAreReportedAsUnknown(t *testing.T) {
	restored := recordVersion{&history.Version{Sequence: 9, Principal: "restore:job"}, recordFields{"1", "original"}}
	image := recordVersion{&history.Version{Sequence: 5, FromImage: true}, recordFields{"1", "damaged"}}
	original := recordVersion{&history.Version{Sequence: 1, Principal: "client:owner"}, restored.fields}
	later := recordVersion{&history.Version{Sequence: 8, Principal: "client:a"}, image.fields}
	absent := recordVersion{Version: new(history.Version)}
	for name, test := range map[string]struct {
		versions        []recordVersion
		expectedUnknown bool
	}{
		"the write is in a gap":               {[]recordVersion{restored, image, original, absent}, true},
		"the history starts after the write":  {[]recordVersion{restored, image, absent}, true},
		"the creation is missing":             {[]recordVersion{{Version: restored.Version}, image, absent}, true},
		"the write is after the target time":  {[]recordVersion{restored, later, {image.Version, original.fields}, absent}, false},
		"the history is whole, the value new": {[]recordVersion{restored, {original.Version, image.fields}, absent}, false},
	} {
		undone, _ := collectUndoneWrites(t, test.versions, 6)
		require.Equal(t, test.expectedUnknown, slices.ContainsFunc(undone, func(version *history.Version) bool { return version.FromImage }), name)
	}
}
