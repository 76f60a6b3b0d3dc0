package store

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/tessaly/registry/internal/core/logentry"
)

// decodedProposal is one successful call of followProposal, or a leader's own proposal, for which that call would give the same.
type decodedProposal struct {
	previous, position *logentry.Position
	term               uint64
	entries            []*logentry.Entry
	// data is nil for an own proposal, whose buffer the leader reuses. That has checksum instead, because term and previous identify a
	// proposal only while a term has one leader, which disks that were rolled back together can break.
	data     []byte
	checksum uint64
}

// newOwnProposal does not retain data.
func newOwnProposal(previous, position *logentry.Position, term uint64, entries []*logentry.Entry, data []byte) decodedProposal {
	return decodedProposal{previous: previous, position: position, term: term, entries: entries, checksum: xxhash.Sum64(data)}
}

func (p *decodedProposal) hasData(data []byte) bool {
	if p.data == nil {
		return p.checksum == xxhash.Sum64(data)
	}
	return bytes.Equal(p.data, data)
}

// proposalCache has the decoded proposals after a replica's committed position, so that the evaluation, the answers to probes and
// the commit share one decoding and one hash of each entry. The zero value is empty. It is safe for concurrent use.
type proposalCache struct {
	mutex sync.Mutex
	// proposals is in sequence order.
	proposals []decodedProposal
}

// followProposal is the function of that name. The caller must not change the results.
func (c *proposalCache) followProposal(previous *logentry.Position, term uint64, data []byte) ([]*logentry.Entry, *logentry.Position, error) {
	if found := c.findProposal(previous.GetSequence()); found.term == term &&
		bytes.Equal(found.previous.GetHash(), previous.GetHash()) && found.hasData(data) {
		return found.entries, found.position, nil
	}
	entries, position, err := followProposal(previous, term, data)
	if err == nil && len(entries) > 0 {
		c.addProposal(decodedProposal{previous: previous, position: position, term: term, entries: entries, data: data})
	}
	return entries, position, err
}

// findProposal returns the proposal that follows sequence, or the zero value.
func (c *proposalCache) findProposal(sequence uint64) decodedProposal {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index, isFound := c.findIndex(sequence); isFound {
		return c.proposals[index]
	}
	return decodedProposal{}
}

// findIndex returns the first proposal after sequence, and whether it follows that directly. It requires c.mutex.
func (c *proposalCache) findIndex(sequence uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(c.proposals, sequence, func(cached decodedProposal, sequence uint64) int {
		return cmp.Compare(cached.previous.GetSequence(), sequence)
	})
}

// addProposal replaces a proposal with the same first sequence.
func (c *proposalCache) addProposal(added decodedProposal) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index, isFound := c.findIndex(added.previous.GetSequence()); isFound {
		c.proposals[index] = added
	} else {
		c.proposals = slices.Insert(c.proposals, index, added)
	}
}

// removeProposal removes the proposal that follows sequence, which has not entered the log.
func (c *proposalCache) removeProposal(sequence uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index, isFound := c.findIndex(sequence); isFound {
		c.proposals = slices.Delete(c.proposals, index, index+1)
	}
}

// removeCommitted removes the proposals that cannot follow a commit in term, after which the history ends at sequence.
func (c *proposalCache) removeCommitted(term, sequence uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.proposals = slices.DeleteFunc(c.proposals, func(cached decodedProposal) bool {
		return cached.term < term || cached.previous.GetSequence() < sequence
	})
}
