package freshness

import "sort"

// maxComparedChanges bounds the calls of Query.IsAffectedBy for one key or subkey and one read. A query that depends on one with more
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

// changeKeys are those under which a change is listed. subkey may be zero.
type changeKeys struct{ key, subkey Key }

func (c changesByKey[Change]) addChange(table Table[Change], change SequencedChange[Change]) changeKeys {
	keys := changeKeys{key: table.KeyOf(change.Change)}
	c[keys.key] = append(c[keys.key], change)
	if divided, ok := table.(SubkeyTable[Change]); ok {
		if keys.subkey = divided.SubkeyOf(keys.key, change.Change); keys.subkey != 0 {
			c[keys.subkey] = append(c[keys.subkey], change)
		}
	}
	return keys
}

func (c changesByKey[Change]) removeOldest(key Key) {
	if changes := c[key]; len(changes) > 1 {
		c[key] = changes[1:]
	} else {
		delete(c, key)
	}
}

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
		var sequence uint64
		isDivided := false
		if len(candidates) > maxComparedChanges {
			sequence, isDivided = c.findBlockingSubkey(query, key, after, through)
		}
		if !isDivided {
			sequence = findBlockingChange(query, candidates)
		}
		if sequence != 0 {
			return sequence
		}
	}
	return 0
}

// findBlockingChange returns the sequence of the newest candidate that could alter the query's last result, or zero.
func findBlockingChange[Change any](query Query[Change], candidates []SequencedChange[Change]) uint64 {
	for index := len(candidates) - 1; index >= 0; index-- {
		if index >= maxComparedChanges || query.IsAffectedBy(candidates[index].Change) {
			return candidates[index].Sequence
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
	// queue has the keys of each change, in sequence order.
	queue []changeKeys
	byKey changesByKey[Change]
	// filter has the key of each change, without its subkey.
	filter keyFilter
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
	keys := p.byKey.addChange(p.table, change)
	p.queue = append(p.queue, keys)
	p.filter.update(keys.key, 1)
}

func (p *pendingChanges[Change]) release(released uint64) {
	for ; len(p.queue) > 0; p.queue = p.queue[1:] {
		keys := p.queue[0]
		oldest := p.byKey[keys.key][0]
		if oldest.Sequence > released {
			return
		}
		p.table.Apply(oldest.Change)
		p.filter.update(keys.key, -1)
		if p.byKey.removeOldest(keys.key); keys.subkey != 0 {
			p.byKey.removeOldest(keys.subkey)
		}
	}
}
