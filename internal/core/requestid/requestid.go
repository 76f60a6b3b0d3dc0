// Package requestid generates request IDs.
package requestid

import (
	"crypto/rand"
	"encoding/base32"
	"encoding/binary"
	"time"
)

// OrderedPrefixLength is the number of leading characters by which a store orders the rows of request IDs.
const OrderedPrefixLength = 10

// encoding preserves the order of bytes.
var encoding = base32.HexEncoding.WithPadding(base32.NoPadding)

// Generate returns an ID of 112 random bits after the time in milliseconds. The rows of consecutive IDs are
// neighbors in a store, which makes them cheaper to look up, insert and compact. Nothing else depends on the time.
func Generate() string {
	var id [20]byte
	binary.BigEndian.PutUint64(id[:], uint64(time.Now().UnixMilli())<<16)
	_, _ = rand.Read(id[6:]) // It never returns an error.
	return encoding.EncodeToString(id[:])
}
