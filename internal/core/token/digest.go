package token

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"strings"
	"unicode"
	"unicode/utf8"
	"unsafe"
)

const (
	// MaxImportedLength is the length of the longest secret that a check hashes to find an imported token.
	MaxImportedLength = 8 << 10
	// NoExpiry is the expiry of an imported token that has none. It is in the year 2106.
	NoExpiry Expiry = digestIDExpiry - 1

	// digestIDExpiry is above every watermark, so no sweep removes a row of a digest ID.
	digestIDExpiry Expiry = math.MaxUint32
)

// Digest is the first 16 bytes of the SHA-256 of a secret.
type Digest [IDSize - digestOffset]byte

var emptyDigest = computeDigest("")

// HasNativePrefix reports whether a text is a native token or malformed, and so not an imported secret.
func HasNativePrefix(text string) bool { return strings.HasPrefix(text, Prefix) }

// ComputeImportedDigest returns the digest of a text that Parse rejects. isImportable is false if the text is never
// valid: it is empty, too long, not UTF-8, or starts with Prefix.
func ComputeImportedDigest(text string) (digest Digest, isImportable bool) {
	if !hasImportedForm(text) || !utf8.ValidString(text) {
		return Digest{}, false
	}
	return computeDigest(text), true
}

// IdentifySecret returns the ID of a native token, or the digest ID of any other secret. isPossible is false if the text
// is never valid.
func IdentifySecret(text string) (id ID, isPossible bool) {
	if id, err := Parse(text); err == nil {
		return id, true
	}
	// A gateway of an earlier release accepts a secret that is not UTF-8, so it must remain revocable.
	return computeDigest(text).ID(), hasImportedForm(text)
}

// UnwrapSecret removes what surrounds a secret that was copied from a configuration file or a header. It keeps white space
// directly inside the innermost quotes, which may belong to an imported secret.
func UnwrapSecret(text string) string {
	const scheme = "Bearer"
	for {
		switch trimmed := strings.TrimSpace(text); {
		case len(trimmed) >= 2 && trimmed[0] == trimmed[len(trimmed)-1] && strings.ContainsAny(trimmed[:1], "\"'`"):
			text = trimmed[1 : len(trimmed)-1]
		case strings.IndexFunc(trimmed, unicode.IsSpace) == len(scheme) && strings.EqualFold(trimmed[:len(scheme)], scheme):
			text = strings.TrimLeftFunc(trimmed[len(scheme):], unicode.IsSpace)
		default:
			return text
		}
	}
}

func hasImportedForm(text string) bool {
	return text != "" && len(text) <= MaxImportedLength && !HasNativePrefix(text)
}

func computeDigest(text string) Digest {
	hash := sha256.Sum256(unsafe.Slice(unsafe.StringData(text), len(text)))
	return Digest(hash[:])
}

// ParseSHA256 parses the SHA-256 of a secret: hexadecimal, also with PostgreSQL's prefix \x, or Base64 in either
// alphabet. Its errors omit the text, which may be the secret itself.
func ParseSHA256(text string) (Digest, error) {
	var hash []byte
	var err error
	hexText, base64Text := strings.TrimPrefix(text, `\x`), strings.TrimSuffix(text, "=")
	switch {
	case len(hexText) == hex.EncodedLen(sha256.Size):
		hash, err = hex.DecodeString(hexText)
	case len(base64Text) != base64.RawStdEncoding.EncodedLen(sha256.Size):
		return Digest{}, fmt.Errorf("length=%d, expected 64 hexadecimal digits or 44 Base64 characters", len(text))
	case strings.ContainsAny(text, "-_"):
		hash, err = base64.RawURLEncoding.Strict().DecodeString(base64Text)
	default:
		hash, err = base64.RawStdEncoding.Strict().DecodeString(base64Text)
	}
	if err != nil || len(hash) != sha256.Size {
		return Digest{}, errors.New("the value is neither hexadecimal nor Base64")
	}
	if Digest(hash) == emptyDigest {
		return Digest{}, errors.New("the value is the SHA-256 of the empty string")
	}
	return Digest(hash), nil
}

// BuildID returns the ID of an imported token.
func (d Digest) BuildID(slot Slot, expiry Expiry) (id ID) {
	binary.BigEndian.PutUint32(id[:], uint32(expiry))
	binary.BigEndian.PutUint16(id[slotOffset:], uint16(slot))
	copy(id[digestOffset:], d[:])
	return id
}

// Slot returns the slot that holds the digest's alias and tombstone.
func (d Digest) Slot() Slot { return Slot(binary.BigEndian.Uint16(d[:])) }

// ID returns the digest ID, which names a secret whatever its account and expiry. It is the key of the secret's alias,
// and its revocation is the secret's tombstone.
func (d Digest) ID() ID { return d.BuildID(d.Slot(), digestIDExpiry) }

// BuildWildcardID returns the ID that stands for every native ID with the digest. Every shard holds its revocation.
func (d Digest) BuildWildcardID() ID { return d.BuildID(^d.Slot(), digestIDExpiry) }

// IsWildcardID reports whether the ID is the result of Digest.BuildWildcardID.
func (id ID) IsWildcardID() bool {
	return id.Expiry() == digestIDExpiry && id.Slot() == ^id.Digest().Slot()
}

// Digest returns the digest of the token's secret.
func (id ID) Digest() Digest { return Digest(id[digestOffset:]) }

// IsDigestID reports whether the ID is the result of Digest.ID.
func (id ID) IsDigestID() bool {
	return id.Expiry() == digestIDExpiry && id.Slot() == id.Digest().Slot()
}
