package logentry

import (
	"fmt"

	"github.com/tessaly/registry/internal/core/token"
)

// FormatLevel counts the additions to the rows that an earlier release would misapply. Each node publishes its own in the
// topology, and no such row is written until all have reached its level.
const FormatLevel = ProcessIDFormatLevel

// ProcessIDFormatLevel adds no row. Its stores send a process ID with each Raft call, which tells them from every earlier release.
const ProcessIDFormatLevel = 4

// IssuanceHoldFormatLevel is the first FormatLevel with KindIssuanceHolds.
const IssuanceHoldFormatLevel = 3

// WildcardFormatLevel is the first FormatLevel whose stores enforce the revocation of a wildcard ID.
const WildcardFormatLevel = 3

// PrefixTimeFormatLevel is the first FormatLevel whose gateways can report the earliest commit time of a prefix revocation.
const PrefixTimeFormatLevel = 2

// AliasFormatLevel is the first FormatLevel with KindAlias.
const AliasFormatLevel = 1

// aliasSize is the size of an ID without its digest, which the row's key has.
const aliasSize = token.IDSize - len(token.Digest{})

// EncodeAlias returns the value of the KindAlias or KindSecretID row of an imported token.
func EncodeAlias(id token.ID) []byte { return id[:aliasSize] }

// DecodeAlias returns the token ID of the KindAlias or KindSecretID row with a digest ID and a value.
func DecodeAlias(digestID token.ID, value []byte) (token.ID, error) {
	if len(value) != aliasSize {
		return token.ID{}, fmt.Errorf("decode alias: size=%d, expected %d", len(value), aliasSize)
	}
	copy(digestID[:], value)
	return digestID, nil
}
