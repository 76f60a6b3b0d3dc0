// Package registrytest provides an in-memory shard for tests of code that builds on package registry.
package registrytest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
)

// Rows maps keys to values. It is a registry.Reader.
type Rows map[string][]byte

// Get returns the value of a key.
func (r Rows) Get(key []byte) (value []byte, found bool, err error) {
	value, found = r[string(key)]
	return value, found, nil
}

// Scan visits the rows in [start, end) in key order.
func (r Rows) Scan(start, end []byte, visit func(key, value []byte) (more bool)) error {
	var keys []string
	for key := range r {
		if key >= string(start) && key < string(end) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		if !visit([]byte(key), r[key]) {
			break
		}
	}
	return nil
}

// Apply applies mutations in order.
func (r Rows) Apply(mutations []*logentry.Mutation) {
	for _, mutation := range mutations {
		switch key := string(mutation.GetKey()); mutation.GetType() {
		case logentry.MutationType_MUTATION_TYPE_PUT:
			r[key] = mutation.GetValue()
		case logentry.MutationType_MUTATION_TYPE_DELETE:
			delete(r, key)
		case logentry.MutationType_MUTATION_TYPE_DELETE_RANGE:
			maps.DeleteFunc(r, func(other string, _ []byte) bool { return other >= key && other < string(mutation.GetValue()) })
		}
	}
}

// Count returns the number of rows of a kind.
func (r Rows) Count(kind logentry.Kind) (count int) {
	for key := range r {
		if logentry.Kind(key[0]) == kind {
			count++
		}
	}
	return count
}

// Shard is a shard as its leader sees it, with the weakest guarantees that registry.Reader allows: Scan
// omits the entries that are not applied, and Get fails for a key that a range delete has covered.
type Shard struct {
	// Rows includes every committed entry.
	Rows     Rows
	Sequence uint64
	// Now is the commit time of the last entry. A test may move it forward.
	Now    time.Time
	Limits registry.Limits
	// ApplyLag is the number of newest entries that Scan omits.
	ApplyLag int
	// GetCount counts the calls of Get.
	GetCount int

	random        *rand.Rand
	applied       Rows
	unapplied     [][]*logentry.Mutation
	deletedRanges []*logentry.Mutation
}

// NewShard returns an empty shard whose first entry commits just after now.
func NewShard(now time.Time) *Shard {
	return &Shard{Rows: Rows{}, Now: now, random: rand.New(rand.NewPCG(1, 2)), applied: Rows{}}
}

// Get returns the committed value of a key.
func (s *Shard) Get(key []byte) (value []byte, found bool, err error) {
	s.GetCount++
	for _, deleted := range s.deletedRanges {
		if string(key) >= string(deleted.GetKey()) && string(key) < string(deleted.GetValue()) {
			return nil, false, fmt.Errorf("key=%x is inside deleted range [%x, %x)", key, deleted.GetKey(), deleted.GetValue())
		}
	}
	return s.Rows.Get(key)
}

// Scan visits the applied rows in [start, end) in key order.
func (s *Shard) Scan(start, end []byte, visit func(key, value []byte) (more bool)) error {
	for ; len(s.unapplied) > s.ApplyLag; s.unapplied = s.unapplied[1:] {
		s.applied.Apply(s.unapplied[0])
	}
	return s.applied.Scan(start, end, visit)
}

// GetEnvironment returns the environment of the next entry.
func (s *Shard) GetEnvironment() registry.Environment {
	return registry.Environment{Sequence: s.Sequence + 1, CommitTime: s.Now.UnixNano() + 1, Random: s.random.Uint64, Limits: s.Limits}
}

// Commit appends the entry that was evaluated with GetEnvironment.
func (s *Shard) Commit(mutations []*logentry.Mutation) {
	s.Sequence, s.Now = s.Sequence+1, s.Now.Add(1)
	s.Rows.Apply(mutations)
	s.unapplied = append(s.unapplied, mutations)
	for _, mutation := range mutations {
		if mutation.GetType() == logentry.MutationType_MUTATION_TYPE_DELETE_RANGE {
			s.deletedRanges = append(s.deletedRanges, mutation)
		}
	}
}
