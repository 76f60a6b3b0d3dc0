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
	proposal, err := decodeProposal(data)
	if err != nil {
		return nil, nil, err
	}
	if proposal.GetTerm() != term {
		return nil, nil, fmt.Errorf("%w: term=%d, expected %d", errTermMismatch, proposal.GetTerm(), term)
	}
	entries := make([]*logentry.Entry, len(proposal.GetEntries()))
	for index, encoded := range proposal.GetEntries() {
		if entries[index], err = logentry.Decode(encoded); err != nil {
			return nil, nil, err
		}
		if position, err = position.Advance(entries[index], encoded); err != nil {
			return nil, nil, err
		}
	}
	return entries, position, nil
}
