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
	// digitValues maps a character to its index in alphabet, and any other byte to 255.
	digitValues = func() (values [256]byte) {
		for character := range values {
			values[character] = byte(strings.IndexByte(alphabet, byte(character)))
		}
		return values
	}()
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

// decodePayload reports whether every character after Prefix is in alphabet. Unlike encoding.Decode, it needs
// no copy of the text and no handling of newlines, padding or a partial group.
func decodePayload(payload *[payloadSize]byte, text *[Length]byte) bool {
	var union byte
	for group := range payloadSize / 5 {
		var bits uint64
		for _, character := range (*[8]byte)(text[len(Prefix)+group*8:]) {
			union |= digitValues[character]
			bits = bits<<5 | uint64(digitValues[character])
		}
		payload[group*5] = byte(bits >> 32)
		binary.BigEndian.PutUint32(payload[group*5+1:], uint32(bits))
	}
	return int(union) < len(alphabet)
}

// computeChecksum equals crc32.Checksum, whose indirect call would move every payload to the heap.
func computeChecksum(payload *[payloadSize]byte) uint32 {
	checksum := ^uint32(0)
	for _, value := range payload[:checksumOffset] {
		checksum = checksumTable[byte(checksum)^value] ^ checksum>>8
	}
	return ^checksum
}

func computeID(payload *[payloadSize]byte, text *[Length]byte) ID {
	var id ID
	digest := sha256.Sum256(text[:])
	copy(id[:digestOffset], payload[1:])
	copy(id[digestOffset:], digest[:])
	return id
}
