package freshness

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

// changesByKey lists changes that the table lacks.
type changesByKey[Change any] map[Key][]SequencedChange[Change]

// findBlockingSequence returns the sequence of a change in (after, through] that could alter the query's last result,
// or zero if there is none.
func (c changesByKey[Change]) findBlockingSequence(query Query[Change], keys Dependencies, after, through uint64) uint64 {
	if len(c) == 0 {
		return 0
	}
	for _, key := range keys {
		if key == 0 {
			continue
		}
		for _, candidate := range c[key] {
			if candidate.Sequence > after && candidate.Sequence <= through && query.IsAffectedBy(candidate.Change) {
				return candidate.Sequence
			}
		}
	}
	return 0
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
