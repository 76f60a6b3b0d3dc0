package freshness_test

import (
	"math"
	"slices"

	"github.com/tessaly/registry/internal/core/freshness"
)

// change sets the version of one row to the sequence of its entry. Rows below tokenCount are tokens; the
// others are accounts. Version zero is an absent row.
type change struct {
	row     int
	version uint64
}

// table is the simulated index.
type table [tokenCount + accountCount]uint64

func (t *table) Apply(applied change) { t[applied.row] = applied.version }

func (*table) KeyOf(keyed change) freshness.Key { return freshness.Key(keyed.row + 1) }

// readToken returns the rows that a check reads: the token and, if it exists, its account.
func (t *table) readToken(token int) []change {
	if t[token] == 0 {
		return []change{{token, 0}}
	}
	account := tokenCount + token%accountCount
	return []change{{token, t[token]}, {account, t[account]}}
}

type logEntry struct {
	hash    uint64
	changes []change
	roster  *freshness.Roster
}

// history is the committed log. Because the order of the writes is known, the replies are linearizable
// exactly if each can be given a sequence that it describes, no lower than those of the replies that
// preceded its request. Giving each the lowest such sequence decides that.
type history struct {
	// entries[i] has sequence i. The first is empty.
	entries []logEntry
	// revealed is the highest sequence given to a reply so far.
	revealed uint64
}

func newHistory() history { return history{entries: make([]logEntry, 1)} }

func (h *history) lastSequence() uint64 { return uint64(len(h.entries) - 1) }

func (h *history) buildState(sequence uint64) (state *table, roster freshness.Roster) {
	state = new(table)
	for _, entry := range h.entries[:sequence+1] {
		for _, applied := range entry.changes {
			state.Apply(applied)
		}
		if entry.roster != nil {
			roster = *entry.roster
		}
	}
	return state, roster
}

// findInterval returns the sequences at which all the rows had the given versions. It is empty if one never committed.
func (h *history) findInterval(rows []change) (first, last uint64) {
	last = math.MaxUint64
	for _, row := range rows {
		if row.version > h.lastSequence() || row.version > 0 && !slices.Contains(h.entries[row.version].changes, row) {
			return 1, 0
		}
		first = max(first, row.version)
		for sequence := row.version + 1; sequence <= min(last, h.lastSequence()); sequence++ {
			if changes := h.entries[sequence].changes; len(changes) > 0 && changes[0].row == row.row {
				last = sequence - 1
			}
		}
	}
	return first, last
}

// listChanges returns those of a log's entries after the given sequence.
func listChanges(log []logEntry, after uint64) (changes []freshness.SequencedChange[change]) {
	changes = make([]freshness.SequencedChange[change], 0, max(len(log)-1-int(after), 0))
	for sequence := after + 1; sequence < uint64(len(log)); sequence++ {
		for _, listed := range log[sequence].changes {
			changes = append(changes, freshness.SequencedChange[change]{Sequence: sequence, Change: listed})
		}
	}
	return changes
}
