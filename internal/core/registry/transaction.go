package registry

import (
	"fmt"

	"github.com/tessaly/registry/internal/core/logentry"
)

// Reader reads one shard's rows by their logentry keys.
type Reader interface {
	// Get returns a row's value, which stays valid and unchanged after the call. On a leader it includes
	// the puts and deletes of proposed entries. It need not reflect range deletes, because no key that
	// one covers is read again.
	Get(key []byte) (value []byte, found bool, err error)
	// Scan visits the rows in [start, end) in key order, until visit returns false. It may omit the
	// entries that are not yet applied. key and value are valid only during the call to visit.
	Scan(start, end []byte, visit func(key, value []byte) (more bool)) error
}

// rowMessage is the value of a row.
type rowMessage interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT(value []byte) error
}

// transaction collects the mutations of one entry, and reads rows as if they were applied.
//
// The first read or decoding failure is kept in err, and the row counts as absent. So the rules need no
// error paths for I/O, and whoever created the transaction discards its results if err is set.
type transaction struct {
	reader    Reader
	err       error
	mutations []*logentry.Mutation
	block     []logentry.Mutation
	// mutationBytes is the size of the mutations' keys and values.
	mutationBytes int
	// written maps a key to the last of mutations[:indexedCount] that has it. The next read extends it,
	// so a request that ends with its first write never builds it.
	written      map[string]*logentry.Mutation
	indexedCount int

	fences          []*logentry.RestoreFence
	restoreBlocks   []*logentry.RestoreFence
	areFencesLoaded bool
}

// reserveMutations sizes the transaction's storage for the usual result of a number of operations or
// restore steps: two rows each, and one row for the request or job.
func (t *transaction) reserveMutations(operationCount int) {
	t.mutations = make([]*logentry.Mutation, 0, 2*operationCount+1)
}

func (t *transaction) recordError(err error) {
	if t.err == nil {
		t.err = err
	}
}

func (t *transaction) getValue(key []byte) ([]byte, bool) {
	for _, mutation := range t.mutations[t.indexedCount:] {
		if t.written == nil {
			t.written = make(map[string]*logentry.Mutation, cap(t.mutations))
		}
		t.written[string(mutation.GetKey())] = mutation
	}
	t.indexedCount = len(t.mutations)
	if mutation, found := t.written[string(key)]; found {
		return mutation.GetValue(), mutation.GetType() == logentry.MutationType_MUTATION_TYPE_PUT
	}
	value, found, err := t.reader.Get(key)
	if err != nil {
		t.recordError(fmt.Errorf("get row: key=%x: %w", key, err))
		return nil, false
	}
	return value, found
}

// getRow decodes the row of key into row, which must be empty, and reports whether it exists.
func (t *transaction) getRow(key []byte, row rowMessage) bool {
	value, found := t.getValue(key)
	return found && t.decodeRow(key, value, row)
}

func (t *transaction) decodeRow(key, value []byte, row rowMessage) bool {
	err := row.UnmarshalVT(value)
	if err != nil {
		t.recordError(fmt.Errorf("decode row: key=%x: %w", key, err))
	}
	return err == nil
}

func (t *transaction) parseKey(encoded []byte) logentry.Key {
	key, err := logentry.ParseKey(encoded)
	t.recordError(err)
	return key
}

// scanRows is Reader.Scan. It does not see the transaction's own mutations.
func (t *transaction) scanRows(start, end []byte, visit func(key, value []byte) (more bool)) {
	if err := t.reader.Scan(start, end, visit); err != nil {
		t.recordError(fmt.Errorf("scan rows: start=%x end=%x: %w", start, end, err))
	}
}

func (t *transaction) addMutation(mutationType logentry.MutationType, key, value []byte) *logentry.Mutation {
	if len(t.block) == 0 {
		t.block = make([]logentry.Mutation, max(cap(t.mutations)-len(t.mutations), len(t.mutations), 1))
	}
	t.mutationBytes += len(key) + len(value)
	mutation := &t.block[0]
	mutation.Type, mutation.Key, mutation.Value = mutationType, key, value
	t.block, t.mutations = t.block[1:], append(t.mutations, mutation)
	return mutation
}

func (t *transaction) putValue(key, value []byte) *logentry.Mutation {
	return t.addMutation(logentry.MutationType_MUTATION_TYPE_PUT, key, value)
}

func (t *transaction) putRow(key []byte, row rowMessage) *logentry.Mutation {
	value, err := row.MarshalVT()
	t.recordError(err)
	return t.putValue(key, value)
}

func (t *transaction) deleteRow(key []byte) {
	t.addMutation(logentry.MutationType_MUTATION_TYPE_DELETE, key, nil)
}

// deleteRange deletes [start, end). The caller guarantees that no later entry reads a key in it.
func (t *transaction) deleteRange(start, end []byte) {
	t.addMutation(logentry.MutationType_MUTATION_TYPE_DELETE_RANGE, start, end)
}

// replaceDocument writes a stored document. An empty document has no row.
func (t *transaction) replaceDocument(key, stored []byte) {
	if len(stored) == 0 {
		t.deleteRow(key)
	} else {
		t.putValue(key, stored)
	}
}
