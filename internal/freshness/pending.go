package freshness

// Key is a hash of a row's identity. A collision only makes a query wait longer. Zero is no key.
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

type keyedChange[Change any] struct {
	SequencedChange[Change]
	key Key
}

// pendingChanges holds the changes that are received but not released.
type pendingChanges[Change any] struct {
	table Table[Change]
	queue []keyedChange[Change]
	// sequences lists each pending key's unreleased changes in ascending order.
	sequences map[Key][]uint64
}

func newPendingChanges[Change any](table Table[Change]) pendingChanges[Change] {
	return pendingChanges[Change]{table: table, sequences: make(map[Key][]uint64)}
}

// add appends a change. The caller has already called release(released).
func (p *pendingChanges[Change]) add(change SequencedChange[Change], released uint64) {
	if change.Sequence <= released {
		p.table.Apply(change.Change)
		return
	}
	key := p.table.KeyOf(change.Change)
	p.queue = append(p.queue, keyedChange[Change]{change, key})
	p.sequences[key] = append(p.sequences[key], change.Sequence)
}

func (p *pendingChanges[Change]) release(released uint64) {
	count := 0
	for ; count < len(p.queue) && p.queue[count].Sequence <= released; count++ {
		p.table.Apply(p.queue[count].Change)
		key := p.queue[count].key
		if remaining := p.sequences[key][1:]; len(remaining) > 0 {
			p.sequences[key] = remaining
		} else {
			delete(p.sequences, key)
		}
	}
	clear(p.queue[:count])
	p.queue = p.queue[count:]
}

// findBlockingSequence returns a sequence at or below floor whose release the keys must wait for, or
// zero if there is none.
func (p *pendingChanges[Change]) findBlockingSequence(keys Dependencies, floor uint64) uint64 {
	if len(p.queue) == 0 {
		return 0
	}
	var blocking uint64
	for _, key := range keys {
		if key == 0 {
			continue
		}
		if sequences := p.sequences[key]; len(sequences) > 0 && sequences[0] <= floor {
			blocking = max(blocking, sequences[0])
		}
	}
	return blocking
}
