package freshness

import "iter"

// SubkeyTable is a Table that divides the changes of a key on which all queries depend. A query is then compared only with
// those of its subkeys, however many others there are.
type SubkeyTable[Change any] interface {
	// SubkeyOf returns zero if key, which is that of the change, is not divided.
	SubkeyOf(key Key, change Change) Key
}

// SubkeyQuery is a Query of a SubkeyTable.
type SubkeyQuery interface {
	// ListSubkeys yields the subkey of every change of key that could affect the last result. It returns nil if key is not divided.
	ListSubkeys(key Key) iter.Seq[Key]
}

// findBlockingSubkey is findBlockingChange for the subkeys of key. isDivided is false if the query has none.
func (c changesByKey[Change]) findBlockingSubkey(query Query[Change], key Key, after, through uint64) (sequence uint64, isDivided bool) {
	divided, ok := query.(SubkeyQuery)
	if !ok {
		return 0, false
	}
	subkeys := divided.ListSubkeys(key)
	if subkeys == nil {
		return 0, false
	}
	for subkey := range subkeys {
		if sequence = findBlockingChange(query, c.listChanges(subkey, after, through)); sequence != 0 {
			break
		}
	}
	return sequence, true
}
