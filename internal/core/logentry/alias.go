package logentry

import (
	"fmt"

	"github.com/tessaly/registry/internal/core/token"
)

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
