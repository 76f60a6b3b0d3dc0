package freshness

import "sort"

// maxComparedChanges bounds the calls of Query.IsAffectedBy for one key and one read. A query that depends on a key with more
// unreleased changes counts as affected by them, and waits for a lower floor or for their release.
const maxComparedChanges = 32

// Key is a hash of a row's identity. A collision only costs a call of Query.IsAffectedBy. Zero is no key.
type Key uint64

// Table is the state that queries read. It contains released changes only, apart from its snapshot.
type Table[Change any] interface {
	// Apply makes a released change visible.
	Apply(change Change)
	// KeyOf returns a key on which every later query depends if the change can affect its answer.
	KeyOf(change Change) Key
}

// SequencedChange is one change of the entry with the given sequence.
type SequencedChange[Change any] struct {
	Sequence uint64
	Change   Change
}

// changesByKey lists changes that the table lacks, in sequence order.
type changesByKey[Change any] map[Key][]SequencedChange[Change]

// findBlockingSequence returns the sequence of a change in (after, through] that could alter the query's last result,
// or zero if there is none. It is the newest such change of its key, so that the query is not read again for each earlier one.
func (c changesByKey[Change]) findBlockingSequence(query Query[Change], keys Dependencies, after, through uint64) uint64 {
	if len(c) == 0 {
		return 0
	}
	for _, key := range keys {
		if key == 0 {
			continue
		}
		candidates := c.listChanges(key, after, through)
		for index := len(candidates) - 1; index >= 0; index-- {
			if index >= maxComparedChanges || query.IsAffectedBy(candidates[index].Change) {
				return candidates[index].Sequence
			}
		}
	}
	return 0
}

// listChanges returns the changes of key in (after, through].
func (c changesByKey[Change]) listChanges(key Key, after, through uint64) []SequencedChange[Change] {
	changes := c[key]
	end := sort.Search(len(changes), func(index int) bool { return changes[index].Sequence > through })
	return changes[sort.Search(end, func(index int) bool { return changes[index].Sequence > after }):end]
}

// pendingChanges holds the changes that are received but not released.
type pendingChanges[Change any] struct {
	table Table[Change]
	// queue has the key of each change, in sequence order.
	queue []Key
	byKey changesByKey[Change]
}

func newPendingChanges[Change any](table Table[Change]) pendingChanges[Change] {
	return pendingChanges[Change]{table: table, byKey: make(changesByKey[Change])}
}

// add appends a change. The caller has already called release(released).
func (p *pendingChanges[Change]) add(change SequencedChange[Change], released uint64) {
	if change.Sequence <= released {
		p.table.Apply(change.Change)
		return
	}
	key := p.table.KeyOf(change.Change)
	p.queue, p.byKey[key] = append(p.queue, key), append(p.byKey[key], change)
}

func (p *pendingChanges[Change]) release(released uint64) {
	for ; len(p.queue) > 0; p.queue = p.queue[1:] {
		key := p.queue[0]
		changes := p.byKey[key]
		if changes[0].Sequence > released {
			return
		}
		p.table.Apply(changes[0].Change)
		if len(changes) > 1 {
			p.byKey[key] = changes[1:]
		} else {
			delete(p.byKey, key)
		}
	}
}
