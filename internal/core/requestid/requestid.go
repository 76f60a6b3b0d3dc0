// Package requestid generates request IDs.
package requestid

import (
	"cmp"
	"crypto/rand"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// OrderedPrefixLength is the number of leading characters by which a store orders the rows of request IDs.
const OrderedPrefixLength = 10

// TagLength is the length of a tag that is not empty.
const TagLength = 8

const (
	randomOffset = 6
	hashOffset   = 16
	idSize       = 20
	tagSeparator = "."
)

// AddTag appends one of these markers. Each has six characters of encoding, which decode to no byte, so earlier releases still
// read the time and the hash of such an ID.
const (
	untaggedMarker = "TSRGEN"
	taggedMarker   = "TSRTAG"
)

// encoding preserves the order of bytes.
var encoding = base32.HexEncoding.WithPadding(base32.NoPadding)

// Generate returns an ID for the operations: the time in milliseconds, 80 random bits, and a hash of the records that
// they name. The rows of consecutive IDs are neighbors in a store, which makes them cheaper to look up, insert and
// compact. See also GetTime.
func Generate(operations ...*tessalyv1.Operation) string {
	var id [idSize]byte
	binary.BigEndian.PutUint64(id[:], uint64(time.Now().UnixMilli())<<16)
	_, _ = rand.Read(id[randomOffset:hashOffset]) // It never returns an error.
	binary.BigEndian.PutUint32(id[hashOffset:], hashTargets(operations))
	return encoding.EncodeToString(id[:])
}

// GetTime returns when Generate returned requestID, in Unix nanoseconds, or zero. No token ID of the request is older.
func GetTime(requestID string) int64 {
	if id := decodeID(requestID); id != nil {
		return int64(binary.BigEndian.Uint64(id)>>16) * int64(time.Millisecond)
	}
	return 0
}

// GetPrefixTime is GetTime for an ID that starts with a result of Generate, as that of a batch's later part does.
func GetPrefixTime(requestID string) int64 {
	return GetTime(requestID[:min(len(requestID), encoding.EncodedLen(idSize))])
}

// RemoveTime returns a result of Generate for which GetTime is zero.
func RemoveTime(requestID string) string {
	id := decodeID(requestID)
	clear(id[:randomOffset])
	return encoding.EncodeToString(id)
}

// IsGeneratedFor reports whether Generate returned requestID for operations on the same records. Those went to the same
// shards, so no other shard has the ID.
func IsGeneratedFor(requestID string, operations ...*tessalyv1.Operation) bool {
	id := decodeID(requestID)
	return id != nil && binary.BigEndian.Uint32(id[hashOffset:]) == hashTargets(operations)
}

// IsGenerated reports whether requestID has the form of a result of Generate.
func IsGenerated(requestID string) bool { return decodeID(requestID) != nil }

func decodeID(requestID string) []byte {
	requestID, _, _ = strings.Cut(requestID, tagSeparator)
	if length := encoding.EncodedLen(idSize); len(requestID) > length && (requestID[length:] == untaggedMarker || requestID[length:] == taggedMarker) {
		requestID = requestID[:length]
	}
	if id, err := encoding.DecodeString(requestID); err == nil && len(id) == idSize {
		return id
	}
	return nil
}

// IsGeneratedForOthers reports whether requestID is a result of AddTag for other records than those of operations. Without a
// marker, it could be a caller's ID, or one of the second release's client, which has random bits in place of the hash.
func IsGeneratedForOthers(requestID string, operations ...*tessalyv1.Operation) bool {
	id, tag, _ := strings.Cut(requestID, tagSeparator)
	hasTag := len(tag) == TagLength && hasMarker(id, taggedMarker)
	return (hasTag || hasMarker(requestID, untaggedMarker)) && !IsGeneratedFor(id, operations...)
}

func hasMarker(requestID, marker string) bool {
	id, found := strings.CutSuffix(requestID, marker)
	return found && IsGenerated(id)
}

// CheckTag fails for a result of AddTag that has lost its tag, or a part of it. No shard would recognize the repeat.
func CheckTag(requestID string, operations ...*tessalyv1.Operation) error {
	if id, tag, _ := strings.Cut(requestID, tagSeparator); len(tag) < TagLength && hasMarker(id, taggedMarker) && NeedsDeduplication(operations...) {
		return fmt.Errorf("request_id=%q is truncated, expected %q and %d characters after %s; the write with the complete ID may have committed",
			requestID, tagSeparator, TagLength, taggedMarker)
	}
	return nil
}

// CheckCredential fails if credentialID does not end with the tag of a result of AddTag. No shard would recognize the repeat.
func CheckCredential(requestID, credentialID string, operations ...*tessalyv1.Operation) error {
	if tag := GetTag(requestID); !strings.HasSuffix(credentialID, tag) && NeedsDeduplication(operations...) {
		return fmt.Errorf("the write began with another admin token, whose ID ends with %s; repeat it with that token, or read the record", tag)
	}
	return nil
}

// NeedsDeduplication is false if each operation revokes one token, which is idempotent.
func NeedsDeduplication(operations ...*tessalyv1.Operation) bool {
	return slices.ContainsFunc(operations, func(operation *tessalyv1.Operation) bool { return operation.GetRevokeToken() == nil })
}

// AddTag appends a marker and a tag, which is empty or has TagLength characters, to a result of Generate.
func AddTag(requestID, tag string) string {
	if tag == "" {
		return requestID + untaggedMarker
	}
	return requestID + taggedMarker + tagSeparator + tag
}

// GetTag returns the tag of a result of AddTag.
func GetTag(requestID string) string {
	_, tag, _ := strings.Cut(requestID, tagSeparator)
	return tag
}

// GetTarget returns the account name or the ID of the existing token that an operation names, if any.
func GetTarget(operation *tessalyv1.Operation) (name, tokenID string) {
	name = cmp.Or(
		operation.GetIssueToken().GetAccount(), operation.GetRevokeAccountTokens().GetAccount(),
		operation.GetCreateAccount().GetName(), operation.GetUpdateAccount().GetName(),
		operation.GetDeleteAccount().GetName(), operation.GetRevokeAccount().GetName())
	return name, cmp.Or(
		operation.GetRevokeToken().GetTokenId(), operation.GetRotateToken().GetTokenId(),
		operation.GetUpdateToken().GetTokenId(), operation.GetDeleteToken().GetTokenId())
}

func hashTargets(operations []*tessalyv1.Operation) uint32 {
	digest := xxhash.New()
	for _, operation := range operations {
		name, tokenID := GetTarget(operation)
		for _, field := range [...]string{name, tokenID, operation.GetRevokeToken().GetImportedSha256(), operation.GetRevokePrefix().GetPrefix()} {
			_, _ = digest.WriteString(field) // A hash never returns an error.
			_, _ = digest.WriteString(" ")
		}
	}
	return uint32(digest.Sum64())
}
