// Package token defines the formats of token strings, token IDs and account UIDs, and the mapping
// from account names to slots and shards.
package token

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"unsafe"
)

// A token is Prefix followed by the base32 form of: version (1 byte), expiry (4), slot (2), secret
// (24), and the CRC-32C of those bytes (4). Integers are big-endian.
const (
	// Prefix starts every token string.
	Prefix = "tsr_"
	// Length is the length of every token string.
	Length = len(Prefix) + payloadSize*8/5
	// SecretSize is the number of random bytes in a token.
	SecretSize = 24

	alphabet       = "abcdefghijklmnopqrstuvwxyz234567"
	formatVersion  = 1
	secretOffset   = 1 + digestOffset
	checksumOffset = secretOffset + SecretSize
	payloadSize    = checksumOffset + 4
)

// ErrMalformed is wrapped by every parse error. No error contains the parsed text, which may be a secret.
var ErrMalformed = errors.New("malformed token")

var (
	encoding      = base32.NewEncoding(alphabet).WithPadding(base32.NoPadding)
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

// Generate returns a new token string with a random secret, and its ID.
func Generate(slot Slot, expiry Expiry) (string, ID) {
	var secret [SecretSize]byte
	_, _ = rand.Read(secret[:]) // crypto/rand.Read never returns an error.
	return Build(slot, expiry, secret)
}

// Build returns the token string with the given secret, and its ID.
func Build(slot Slot, expiry Expiry, secret [SecretSize]byte) (string, ID) {
	var payload [payloadSize]byte
	payload[0] = formatVersion
	binary.BigEndian.PutUint32(payload[1:], uint32(expiry))
	binary.BigEndian.PutUint16(payload[1+slotOffset:], uint16(slot))
	copy(payload[secretOffset:], secret[:])
	binary.BigEndian.PutUint32(payload[checksumOffset:], computeChecksum(&payload))

	var text [Length]byte
	copy(text[:], Prefix)
	encoding.Encode(text[len(Prefix):], payload[:])
	return string(text[:]), computeID(&payload, &text)
}

// Parse validates the format of a token string and returns its ID.
func Parse(tokenString string) (ID, error) {
	if !strings.HasPrefix(tokenString, Prefix) {
		return ID{}, fmt.Errorf("%w: prefix is not %q", ErrMalformed, Prefix)
	}
	if len(tokenString) != Length {
		return ID{}, fmt.Errorf("%w: length=%d, expected %d", ErrMalformed, len(tokenString), Length)
	}
	var text [Length]byte
	var payload [payloadSize]byte
	copy(text[:], tokenString)
	if !decodePayload(&payload, &text) {
		return ID{}, fmt.Errorf("%w: a character is outside a-z and 2-7", ErrMalformed)
	}
	if binary.BigEndian.Uint32(payload[checksumOffset:]) != computeChecksum(&payload) {
		return ID{}, fmt.Errorf("%w: checksum mismatch", ErrMalformed)
	}
	if payload[0] != formatVersion {
		return ID{}, fmt.Errorf("%w: version=%d, expected %d", ErrMalformed, payload[0], formatVersion)
	}
	return computeID(&payload, &text), nil
}

// decodePayload reports whether every character after Prefix is in alphabet. It handles the eight characters of a group in one
// word. Unlike encoding.Decode, it needs no copy of the text and no handling of newlines, padding or a partial group.
func decodePayload(payload *[payloadSize]byte, text *[Length]byte) bool {
	const lowBits, highBits = 0x0101010101010101, 0x8080808080808080
	// selectRange sets the high bit of each ASCII character from first to last.
	selectRange := func(characters, first, last uint64) uint64 {
		return (characters + (0x80-first)*lowBits) &^ (characters + (0x7f-last)*lowBits) & highBits
	}
	var invalidBits uint64
	for group := range payloadSize / 5 {
		characters := binary.BigEndian.Uint64(text[len(Prefix)+group*8:])
		letters, digits := selectRange(characters, 'a', 'z'), selectRange(characters, '2', '7')
		invalidBits |= characters | ^(letters | digits)
		// Adding to the digits moves them behind the letters.
		bits := characters + digits>>7*('z'+1-'2') - 'a'*lowBits
		bits = bits>>3&0x03e003e003e003e0 | bits&0x001f001f001f001f
		bits = bits>>6&0x000ffc00000ffc00 | bits&0x000003ff000003ff
		bits = bits>>12&0xfffff00000 | bits&0xfffff
		payload[group*5] = byte(bits >> 32)
		binary.BigEndian.PutUint32(payload[group*5+1:], uint32(bits))
	}
	return invalidBits&highBits == 0
}

// computeChecksum hides payload from escape analysis, because the indirect call in crc32.Checksum would move every payload to the
// heap. That function retains nothing, and the stack cannot move between the two conversions.
func computeChecksum(payload *[payloadSize]byte) uint32 {
	address := uintptr(unsafe.Pointer(payload))                //nolint:gosec // See above.
	hidden := *(**[payloadSize]byte)(unsafe.Pointer(&address)) //nolint:gosec // See above.
	return crc32.Checksum(hidden[:checksumOffset], checksumTable)
}

func computeID(payload *[payloadSize]byte, text *[Length]byte) ID {
	var id ID
	digest := sha256.Sum256(text[:])
	copy(id[:digestOffset], payload[1:])
	copy(id[digestOffset:], digest[:])
	return id
}
