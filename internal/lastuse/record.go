// Package lastuse tracks when each token was last used. Gateways collect the uses, and report them to every replica's store.
// The data is outside Raft, the vault and restores, and decides no validity, so a failure here only makes it unknown:
// whatever may have lost a use moves the start of the tracking. See journal/bug-used-token-was-listed-as-unused.md.
package lastuse

import (
	"encoding/binary"
	"time"

	"github.com/tessaly/registry/internal/core/token"
)

// Resolution is how much earlier than the true one a token's last use may be.
const Resolution = 3 * time.Minute

const recordSize = 16

// record is one use, in the encoding of nodepb.UsesRequest and of a table's file.
type record struct {
	key uint64
	use
}

type use struct {
	expiry token.Expiry
	// time is a Unix second.
	time uint32
}

func newRecord(id *token.ID, useTime uint32) record {
	digest := id.Digest()
	return record{binary.BigEndian.Uint64(digest[:]), use{id.Expiry(), useTime}}
}

func (r record) appendTo(encoded []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(encoded, uint32(r.expiry)), r.key), r.time)
}

func decodeRecord(encoded []byte) record {
	return record{binary.BigEndian.Uint64(encoded[4:]), use{token.Expiry(binary.BigEndian.Uint32(encoded)), binary.BigEndian.Uint32(encoded[12:])}}
}
