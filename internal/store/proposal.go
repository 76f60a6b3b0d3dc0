package store

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/store/storepb"
)

// proposalFormatVersion is the first byte of every Raft entry that a shard leader proposes.
const proposalFormatVersion = 1

// proposalEntriesField is the number of storepb.Proposal.entries.
const proposalEntriesField = 3

// errTermMismatch reports a proposal that entered the log in another term than the one that evaluated it.
var errTermMismatch = errors.New("proposal was evaluated in another term")

// decodeProposal parses the data of a Raft entry. The result aliases it.
func decodeProposal(data []byte) (*storepb.Proposal, error) {
	proposal := new(storepb.Proposal)
	if err := decodeVersioned(data, proposalFormatVersion, proposal); err != nil {
		return nil, fmt.Errorf("decode proposal: %w", err)
	}
	return proposal, nil
}

// appendProposalEntry adds an entry with the given logentry.ComputeEncodedSize to the data of a proposal. encoded aliases the result.
func appendProposalEntry(data []byte, entry *logentry.Entry, size int) (extended, encoded []byte) {
	data = protowire.AppendVarint(protowire.AppendTag(data, proposalEntriesField, protowire.BytesType), uint64(size))
	extended = slices.Grow(data, size)[:len(data)+size]
	logentry.EncodeInto(extended[len(data):], entry)
	return extended, extended[len(data):]
}

// followProposal returns the entries of a proposal that committed in term, and the position after them.
// Every replica skips the whole proposal if the error is errTermMismatch or logentry.ErrChainMismatch.
// Any other error means that this release cannot read it.
func followProposal(position *logentry.Position, term uint64, data []byte) ([]*logentry.Entry, *logentry.Position, error) {
	entries, err := visitProposalEntries(term, data, func(entry *logentry.Entry, encoded []byte) (err error) {
		position, err = position.Advance(entry, encoded)
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	return entries, position, nil
}

// decodeProposalEntries is a follow.DecodeEntries.
func decodeProposalEntries(term uint64, data []byte) ([]*logentry.Entry, error) {
	return visitProposalEntries(term, data, func(*logentry.Entry, []byte) error { return nil })
}

// visitProposalEntries decodes the entries of a proposal in the log of term, and stops at the first error of visit.
func visitProposalEntries(term uint64, data []byte, visit func(entry *logentry.Entry, encoded []byte) error) ([]*logentry.Entry, error) {
	proposal, err := decodeProposal(data)
	if err != nil {
		return nil, err
	}
	if proposal.GetTerm() != term {
		return nil, fmt.Errorf("%w: term=%d, expected %d", errTermMismatch, proposal.GetTerm(), term)
	}
	entries := make([]*logentry.Entry, len(proposal.GetEntries()))
	for index, encoded := range proposal.GetEntries() {
		if entries[index], err = logentry.Decode(encoded); err != nil {
			return nil, err
		}
		if err := visit(entries[index], encoded); err != nil {
			return nil, err
		}
	}
	return entries, nil
}
