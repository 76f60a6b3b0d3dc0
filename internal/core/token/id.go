package token

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"
)

const (
	// IDPrefix starts the text form of every ID. The digit is the format version.
	IDPrefix = "tid1_"
	// IDSize is the size of an ID in bytes.
	IDSize = digestOffset + 16

	slotOffset   = 4
	digestOffset = slotOffset + 2
	idLength     = len(IDPrefix) + (IDSize*8+4)/5
)

// ErrMalformedID is wrapped by every error of ParseID.
var ErrMalformedID = errors.New("malformed token ID")

// Expiry is the Unix second from which a token is expired.
type Expiry uint32

// ExpiryAt returns the first Expiry that is not before instant, limited to the range of the type.
func ExpiryAt(instant time.Time) Expiry {
	return Expiry(min(max(instant.Add(time.Second-1).Unix(), 0), math.MaxUint32))
}

// Time returns the expiry as a UTC time.
func (e Expiry) Time() time.Time { return time.Unix(int64(e), 0).UTC() }

// ID is the public name of a token: expiry (4 bytes), slot (2), and the first 16 bytes of the SHA-256
// of the token string. Bytewise order is therefore expiry order.
type ID [IDSize]byte

// Expiry returns the token's expiry.
func (id ID) Expiry() Expiry { return Expiry(binary.BigEndian.Uint32(id[:])) }

// Slot returns the slot of the token's account.
func (id ID) Slot() Slot { return Slot(binary.BigEndian.Uint16(id[slotOffset:])) }

// String returns the text form, which is not secret.
func (id ID) String() string {
	text := id.EncodeText()
	return string(text[:])
}

// EncodeText is String without an allocation.
func (id ID) EncodeText() (text [idLength]byte) {
	encoding.Encode(text[copy(text[:], IDPrefix):], id[:])
	return text
}

// ParseID parses the text form of an ID. Its errors omit the text, because callers may have pasted a
// token by mistake.
func ParseID(text string) (ID, error) {
	if strings.HasPrefix(text, Prefix) {
		return ID{}, fmt.Errorf("%w: the value is a token secret, expected an ID with prefix %q", ErrMalformedID, IDPrefix)
	}
	if !strings.HasPrefix(text, IDPrefix) {
		return ID{}, fmt.Errorf("%w: prefix is not %q", ErrMalformedID, IDPrefix)
	}
	if len(text) != idLength {
		return ID{}, fmt.Errorf("%w: length=%d, expected %d", ErrMalformedID, len(text), idLength)
	}
	var id ID
	_, err := encoding.Decode(id[:], []byte(text[len(IDPrefix):]))
	if canonical := id.EncodeText(); err != nil || string(canonical[:]) != text {
		return ID{}, fmt.Errorf("%w: not canonical base32 (a-z, 2-7)", ErrMalformedID)
	}
	return id, nil
}
