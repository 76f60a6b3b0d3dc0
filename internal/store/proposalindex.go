package store

import (
	"cmp"
	"slices"
	"sync"
)

// proposalRange locates the entries of one applied proposal.
type proposalRange struct {
	index uint64
	// endSequence follows the last entry. It is zero in the zero value, which stands for no proposal.
	firstSequence, endSequence uint64
}

// proposalIndex lists the proposals that a replica has applied since it was opened, so that a search by sequence
// need not read them from the disk. It is safe for concurrent use.
type proposalIndex struct {
	mutex sync.Mutex
	// ranges is ascending, and has every applied proposal from firstIndex on.
	ranges     []proposalRange
	firstIndex uint64
}

// reset empties the list. The next Raft entry to be applied is at firstIndex or later.
func (p *proposalIndex) reset(firstIndex uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.ranges, p.firstIndex = nil, firstIndex
}

func (p *proposalIndex) addRange(added proposalRange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.ranges = append(p.ranges, added)
}

// removeBefore forgets the proposals below firstIndex.
func (p *proposalIndex) removeBefore(firstIndex uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.ranges, p.firstIndex = p.listRangesFrom(firstIndex), max(p.firstIndex, firstIndex)
}

// findFirstRange returns the first proposal in [first, end), or the zero value. isKnown is false if the list starts
// after first.
func (p *proposalIndex) findFirstRange(first, end uint64) (found proposalRange, isKnown bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if first < p.firstIndex {
		return proposalRange{}, false
	}
	if ranges := p.listRangesFrom(first); len(ranges) > 0 && ranges[0].index < end {
		return ranges[0], true
	}
	return proposalRange{}, true
}

func (p *proposalIndex) listRangesFrom(index uint64) []proposalRange {
	start, _ := slices.BinarySearchFunc(p.ranges, index, func(candidate proposalRange, index uint64) int { return cmp.Compare(candidate.index, index) })
	return p.ranges[start:]
}
