package logentry

import (
	"encoding/binary"
	"slices"
)

// maxDiscontinuities bounds a DiscontinuitiesRow.
const maxDiscontinuities = 64

// AddDiscontinuity appends the entry that follows previous and has commitTime. Beyond maxDiscontinuities it drops, of the older
// half, the one with the shortest time since its predecessor, which can hide the fewest writes, and returns it.
func (r *DiscontinuitiesRow) AddDiscontinuity(previous *Position, commitTime int64) (dropped *Discontinuity) {
	if len(r.Discontinuities) >= maxDiscontinuities {
		shortest := 0
		for index, listed := range r.Discontinuities[:maxDiscontinuities/2] {
			if listed.measureInterval() < r.Discontinuities[shortest].measureInterval() {
				shortest = index
			}
		}
		dropped = r.Discontinuities[shortest]
		r.Discontinuities = slices.Delete(r.Discontinuities, shortest, shortest+1)
	}
	r.Discontinuities = append(r.Discontinuities, &Discontinuity{Sequence: previous.GetSequence() + 1, CommitTime: commitTime, PreviousCommitTime: previous.GetCommitTime()})
	return dropped
}

// DroppedDiscontinuityKey returns the key of the KindDroppedDiscontinuity row of the entry with sequence.
func DroppedDiscontinuityKey(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(SingletonKey(KindDroppedDiscontinuity), sequence)
}

// ListAdjacent returns the last discontinuity through sequence and the first one after it, as far as they exist. The row need not be
// in order, and may be nil.
func (r *DiscontinuitiesRow) ListAdjacent(sequence uint64) []*Discontinuity {
	var before, after *Discontinuity
	for _, listed := range r.GetDiscontinuities() {
		if listed.GetSequence() <= sequence && listed.GetSequence() > before.GetSequence() {
			before = listed
		} else if listed.GetSequence() > sequence && (after == nil || listed.GetSequence() < after.GetSequence()) {
			after = listed
		}
	}
	return slices.DeleteFunc([]*Discontinuity{before, after}, func(listed *Discontinuity) bool { return listed == nil })
}

func (d *Discontinuity) measureInterval() int64 { return d.GetCommitTime() - d.GetPreviousCommitTime() }

// Excludes reports whether the row's history cannot contain a committed position. r may be nil.
func (r *DiscontinuitiesRow) Excludes(position *Position) bool {
	return slices.ContainsFunc(r.GetDiscontinuities(), func(listed *Discontinuity) bool {
		return (&Position{Sequence: listed.GetSequence(), CommitTime: listed.GetCommitTime()}).Excludes(position)
	})
}

// Excludes reports whether no history contains both p and other, because sequences and commit times increase together.
// other needs no hash, and its commit time may be an upper bound.
func (p *Position) Excludes(other *Position) bool {
	return p.GetSequence() <= other.GetSequence() && p.GetCommitTime() > other.GetCommitTime()
}

// FindPositionBefore returns, without a hash, the latest position in the row that precedes commitTime, or nil.
func (r *DiscontinuitiesRow) FindPositionBefore(commitTime int64) (latest *Position) {
	for _, listed := range r.GetDiscontinuities() {
		if listed.GetCommitTime() < commitTime {
			latest = &Position{Sequence: listed.GetSequence(), CommitTime: listed.GetCommitTime()}
		} else if listed.GetPreviousCommitTime() < commitTime {
			latest = &Position{Sequence: listed.GetSequence() - 1, CommitTime: listed.GetPreviousCommitTime()}
		}
	}
	return latest
}
