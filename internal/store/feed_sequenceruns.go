package store

import (
	"maps"
	"slices"

	"github.com/tessaly/registry/internal/nodepb"
)

// sequenceRun is the entries in [first, end).
type sequenceRun struct{ first, end uint64 }

func decodeRun(run *nodepb.SequenceRun) sequenceRun {
	return sequenceRun{run.GetFirstSequence(), run.GetEndSequence()}
}

func (r sequenceRun) encode() *nodepb.SequenceRun {
	return &nodepb.SequenceRun{FirstSequence: r.first, EndSequence: r.end}
}

func (r sequenceRun) countEntries() uint64 { return max(r.end, r.first) - r.first }

// findOverlaps returns, in order, the longest runs whose entries are each in at least minCount of runs.
func findOverlaps(runs []sequenceRun, minCount int) (overlaps []sequenceRun) {
	depthChanges := map[uint64]int{}
	for _, run := range runs {
		if run.countEntries() > 0 {
			depthChanges[run.first]++
			depthChanges[run.end]--
		}
	}
	depth := 0
	for _, sequence := range slices.Sorted(maps.Keys(depthChanges)) {
		wasInside := depth >= minCount
		if depth += depthChanges[sequence]; depth >= minCount && !wasInside {
			overlaps = append(overlaps, sequenceRun{first: sequence})
		} else if depth < minCount && wasInside {
			overlaps[len(overlaps)-1].end = sequence
		}
	}
	return overlaps
}

// countEntriesOutside returns the number of entries that none of the disjoint runs has.
func (r sequenceRun) countEntriesOutside(runs []sequenceRun) uint64 {
	entryCount := r.countEntries()
	for _, run := range runs {
		entryCount -= sequenceRun{max(r.first, run.first), min(r.end, run.end)}.countEntries()
	}
	return entryCount
}
