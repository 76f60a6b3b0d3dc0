// Package logentry defines what stores, gateways and the vault share: the entries of a shard's
// history, their hash chain, and the keys and values of rows.
package logentry

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"
)

// FormatVersion is the first byte of every encoded entry. It also covers row keys and values.
const FormatVersion = 1

// MaxCommitTimeUncertainty is the largest uncertainty of a commit time that an entry does not record.
const MaxCommitTimeUncertainty = time.Second

// ErrChainMismatch reports an entry that does not directly follow a position.
var ErrChainMismatch = errors.New("entry does not extend the hash chain")

// Encode returns FormatVersion followed by the entry's protobuf form. The hash chain covers exactly
// these bytes, so they are stored and forwarded unchanged, never encoded again.
func Encode(entry *Entry) []byte {
	encoded := make([]byte, ComputeEncodedSize(entry))
	EncodeInto(encoded, entry)
	return encoded
}

// ComputeEncodedSize returns the length of the result of Encode.
func ComputeEncodedSize(entry *Entry) int { return 1 + entry.SizeVT() }

// EncodeInto is Encode into a buffer whose length is ComputeEncodedSize.
func EncodeInto(encoded []byte, entry *Entry) {
	encoded[0] = FormatVersion
	if _, err := entry.MarshalToSizedBufferVT(encoded[1:]); err != nil {
		panic(fmt.Sprintf("encode entry: sequence=%d: %v", entry.GetSequence(), err))
	}
}

// Decode parses an encoded entry. The result's strings and byte slices alias encoded.
func Decode(encoded []byte) (*Entry, error) {
	if len(encoded) == 0 || encoded[0] != FormatVersion {
		return nil, fmt.Errorf("decode entry: version=%v, expected %d", encoded[:min(len(encoded), 1)], FormatVersion)
	}
	entry, err := unmarshalEntry(encoded[1:])
	if err != nil {
		return nil, fmt.Errorf("decode entry: %w", err)
	}
	for index, mutation := range entry.GetMutations() {
		if len(mutation.GetKey()) == 0 {
			return nil, fmt.Errorf("decode entry: sequence=%d mutation=%d has an empty key", entry.GetSequence(), index)
		}
	}
	return entry, nil
}

// GenesisPosition returns the position of an empty shard. Its hash binds the history to one shard of
// one cluster.
func GenesisPosition(clusterID string, shard uint32) *Position {
	hash := sha256.Sum256(fmt.Appendf(nil, "tessaly history %d %s %d", FormatVersion, clusterID, shard))
	return &Position{Hash: hash[:]}
}

// Advance returns the position after entry, whose encoded form is encoded. It returns an error that
// wraps ErrChainMismatch unless the entry directly follows p.
func (p *Position) Advance(entry *Entry, encoded []byte) (*Position, error) {
	if entry.GetSequence() != p.GetSequence()+1 || entry.GetCommitTime() <= p.GetCommitTime() ||
		!bytes.Equal(entry.GetPreviousHash(), p.GetHash()) {
		return nil, fmt.Errorf("%w: entry has sequence=%d commit_time=%d previous_hash=%x, position has sequence=%d commit_time=%d hash=%x",
			ErrChainMismatch, entry.GetSequence(), entry.GetCommitTime(), entry.GetPreviousHash(),
			p.GetSequence(), p.GetCommitTime(), p.GetHash())
	}
	next := new(struct {
		Position
		hash [sha256.Size]byte
	})
	next.Sequence, next.CommitTime, next.hash, next.Hash = entry.GetSequence(), entry.GetCommitTime(), sha256.Sum256(encoded), next.hash[:]
	return &next.Position, nil
}

// ShortenHash returns the first 64 bits of an entry's hash, which tell two histories apart. It returns zero for no hash.
func ShortenHash(hash []byte) uint64 {
	var short [8]byte
	copy(short[:], hash)
	return binary.LittleEndian.Uint64(short[:])
}

// AffectsValidity reports whether gateways need the mutation.
func (m *Mutation) AffectsValidity() bool {
	return KindOf(m.GetKey()) < FirstNonValidityKind && !m.GetValidityUnchanged()
}
