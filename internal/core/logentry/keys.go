package logentry

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/tessaly/registry/internal/core/token"
)

// Kind is the first byte of a row key. The values are part of the disk format.
type Kind byte

// In the key layouts, "owner" is the account name, a zero byte and the 8-byte UID. Names contain no
// zero byte, so the keys of each kind that starts with a name are in name order. Integers are big-endian.
const (
	// KindWatermark has no further key bytes and holds a WatermarkRow.
	KindWatermark Kind = 0x01
	// KindPrefixRevocation is keyed by prefix and holds a RevocationRow that covers tokens.
	KindPrefixRevocation Kind = 0x02
	// KindAccountRevocation is keyed by name and holds a RevocationRow that covers account UIDs.
	KindAccountRevocation Kind = 0x03
	// KindAccountTokensRevocation is keyed by name and holds a RevocationRow that covers tokens.
	KindAccountTokensRevocation Kind = 0x04
	// KindTokenRevocation is keyed by token ID and holds a RevocationRow.
	KindTokenRevocation Kind = 0x05
	// KindAccount is keyed by name and holds an AccountRow.
	KindAccount Kind = 0x06
	// KindToken is keyed by owner and token ID, and holds a TokenRow.
	KindToken Kind = 0x07
	// KindRecovery has no further key bytes and holds a RecoveryRow once the shard has been recovered.
	KindRecovery Kind = 0x08
	// KindAlias is keyed by the digest ID of an imported secret, and holds the expiry and slot of its token's ID. It is on
	// the shard of the digest, and is never changed or removed.
	KindAlias Kind = 0x09

	// KindAccountDocument is keyed by owner and holds a compressed document.
	KindAccountDocument Kind = 0x10
	// KindTokenDocument is keyed by owner and token ID, and holds a compressed document.
	KindTokenDocument Kind = 0x11

	// KindTokenMarker is keyed by token ID and holds a TokenMarkerRow. It locates the token's rows, and
	// stays until the watermark passes it, so that an ID is issued at most once. The marker of an ID
	// that was revoked before issuance names no account.
	KindTokenMarker Kind = 0x20
	// KindDeletedAccount is keyed by the 8-byte deletion time and owner, and is empty. It schedules the
	// sweep of the account's remaining rows.
	KindDeletedAccount Kind = 0x21
	// KindRequest is keyed by time bucket, the first bytes of the request ID and a digest of principal and
	// request ID, and holds a RequestRow.
	KindRequest Kind = 0x22
	// KindQuota is keyed by time bucket and a digest of the principal, and holds a QuotaRow.
	KindQuota Kind = 0x23
	// KindRoster has no further key bytes and holds a RosterRow.
	KindRoster Kind = 0x24
	// KindPrefixLengths has no further key bytes and holds a PrefixLengthsRow.
	KindPrefixLengths Kind = 0x25
	// KindSweepCursor has no further key bytes and holds a SweepCursorRow.
	KindSweepCursor Kind = 0x26
	// KindRestoreFences has no further key bytes and holds a RestoreFencesRow while a restore is open.
	KindRestoreFences Kind = 0x27
	// KindRestoreJob is keyed by job ID, as by a name, and holds a RestoreJobRow.
	KindRestoreJob Kind = 0x28
	// KindFencedWrite is keyed by a fence's 8-byte sequence and the key of an account or token that was
	// written after it. An account's holds a FencedWriteRow. A token's is empty and records its deletion, or that the job has
	// kept it. The common prefix of an account's token keys holds a FencedIssuanceRow, and the document key of UID zero an EarlyProgressRow.
	// A token's document key holds a FencedRotationRow.
	KindFencedWrite Kind = 0x29
	// KindRequestBuckets has no further key bytes and lists the time buckets that have KindRequest rows.
	KindRequestBuckets Kind = 0x2a
	// KindSecretID has the key and value of a KindAlias row, but is on the shard of the token ID, where it outlasts the
	// loss of the alias. It is written when the ID is imported, or revoked without an issuance, and is never removed.
	KindSecretID Kind = 0x2b
	// KindAliasEpochs has no further key bytes. For each shard number in turn, it holds the 8-byte epoch in which an
	// import last searched this shard for an alias of that one.
	KindAliasEpochs Kind = 0x2c
	// KindRecreatedAccount is keyed by owner, and holds the 8-byte commit time at which a restore last recreated the account.
	// The KindDeletedAccount rows from before that time are obsolete.
	KindRecreatedAccount Kind = 0x30
	// KindIssuancePauses is keyed by prefix and contains an IssuanceHoldsRow.
	KindIssuancePauses Kind = 0x34
	// KindPrefixAttempt is keyed by prefix and the 8-byte hash of an attempt to revoke it, and holds that attempt's
	// RevocationRow. It is never changed or removed.
	KindPrefixAttempt Kind = 0x35
	// KindUpgradeMarker has no further key bytes and holds the 8-byte commit time of the first sweep after every node had reached
	// format level 5. Every later revocation of a prefix, on any shard, has a commit time.
	KindUpgradeMarker Kind = 0x36
	// KindFormerAdmin is keyed by name, and holds the 8-byte commit time at which an account of that name last lost a scope to
	// write or revoke. It is never removed.
	KindFormerAdmin Kind = 0x38
	// KindRuleList is keyed by the name of a federation rule, and holds the ID and a SHA-256 of each rule with that name that a
	// restore may recreate. Another shard's claim of the name sets each SHA-256 to zero.
	KindRuleList Kind = 0x39
	// KindOrigin has no further key bytes and holds the 8-byte commit time of the shard's first entry, which writes
	// it. It tells apart the states of two clusters with the same ID. A history from before this kind has none.
	KindOrigin Kind = 0x40
	// KindDroppedDiscontinuity is keyed by an 8-byte sequence, and holds a DiscontinuitiesRow with the one element that the
	// KindDiscontinuities row has dropped for that entry. It is never changed or removed.
	KindDroppedDiscontinuity Kind = 0x46
	// KindDiscontinuities has no further key bytes and holds a DiscontinuitiesRow. It shows a rollback to whoever has
	// an earlier position, also after the log has been truncated.
	KindDiscontinuities Kind = 0x48
	// KindFormatLevel has no further key bytes and holds the highest format level whose rows the shard may have, as a varint.
	// A history below level 6 has none.
	KindFormatLevel Kind = 0x49
)

// FirstNonValidityKind bounds the kinds that a check reads: they are exactly those below it.
const FirstNonValidityKind Kind = 0x10

const uidSize = 8

// KindOf returns the kind of a non-empty key.
func KindOf(key []byte) Kind { return Kind(key[0]) }

// IsRestorable reports whether a restore may write rows of this kind.
func (k Kind) IsRestorable() bool {
	return k == KindAccount || k == KindToken || k == KindAccountDocument || k == KindTokenDocument
}

// Key is a decoded row key. Fields that its kind does not have are zero.
type Key struct {
	Kind Kind
	// Name is the account name or prefix. It aliases the parsed bytes.
	Name    []byte
	UID     uint64
	TokenID token.ID
	// DeleteTime is in Unix nanoseconds.
	DeleteTime int64
}

// SingletonKey returns the key of a kind that has one row per shard.
func SingletonKey(kind Kind) []byte { return []byte{byte(kind)} }

// NameKey returns the key of a kind that is keyed by name or prefix.
func NameKey(kind Kind, name string) []byte {
	return append(append(make([]byte, 0, 1+len(name)), byte(kind)), name...)
}

// IDKey returns the key of a kind that is keyed by token ID.
func IDKey(kind Kind, id token.ID) []byte {
	return append(append(make([]byte, 0, 1+token.IDSize), byte(kind)), id[:]...)
}

// OwnerKey returns the key of an account document, or the common prefix of an account's token keys.
func OwnerKey(kind Kind, name string, uid uint64) []byte {
	return appendOwner(append(make([]byte, 0, 2+len(name)+uidSize+token.IDSize), byte(kind)), name, uid)
}

// TokenKey returns the key of a token or a token document.
func TokenKey(kind Kind, name string, uid uint64, id token.ID) []byte {
	return append(OwnerKey(kind, name, uid), id[:]...)
}

// DeletedAccountKey returns the key of a KindDeletedAccount row.
func DeletedAccountKey(deleteTime int64, name string, uid uint64) []byte {
	return appendOwner(binary.BigEndian.AppendUint64(SingletonKey(KindDeletedAccount), uint64(deleteTime)), name, uid)
}

// BucketKey returns the key of a KindRequest or KindQuota row or, without a digest, the first key of
// its time bucket.
func BucketKey(kind Kind, bucket uint32, digest []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(make([]byte, 0, 5+len(digest)), byte(kind)), bucket), digest...)
}

// ParseRequestBucket returns the time bucket of a KindRequest key. isRequest is false for any other key.
func ParseRequestBucket(key []byte) (bucket uint32, isRequest bool) {
	if len(key) < 5 || KindOf(key) != KindRequest {
		return 0, false
	}
	return binary.BigEndian.Uint32(key[1:]), true
}

// FencedWriteKey returns the key of a KindFencedWrite row or, without a rowKey, the fence's first key.
func FencedWriteKey(fenceSequence uint64, rowKey []byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(make([]byte, 0, 9+len(rowKey)), byte(KindFencedWrite)), fenceSequence), rowKey...)
}

func appendOwner(key []byte, name string, uid uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(key, name...), 0), uid)
}

// PrefixEnd returns the smallest key above every key that starts with prefix, or nil if there is none.
func PrefixEnd(prefix []byte) []byte {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != 0xff {
			return append(bytes.Clone(prefix[:index]), prefix[index]+1)
		}
	}
	return nil
}

// ParseKey decodes a key. For kinds without a name or a token ID, it sets only Kind.
func ParseKey(encoded []byte) (Key, error) {
	if len(encoded) == 0 {
		return Key{}, fmt.Errorf("parse row key: length=0")
	}
	key, rest, ok := Key{Kind: KindOf(encoded)}, encoded[1:], true
	switch key.Kind {
	case KindPrefixRevocation, KindAccountRevocation, KindAccountTokensRevocation, KindAccount:
		key.Name = rest
	case KindTokenRevocation, KindTokenMarker, KindAlias, KindSecretID:
		ok = copy(key.TokenID[:], rest) == token.IDSize && len(rest) == token.IDSize
	case KindAccountDocument:
		ok = key.parseOwner(rest)
	case KindToken, KindTokenDocument:
		ownerSize := len(rest) - token.IDSize
		if ok = ownerSize > 0 && key.parseOwner(rest[:ownerSize]); ok {
			key.TokenID = token.ID(rest[ownerSize:])
		}
	case KindDeletedAccount:
		if ok = len(rest) > 8 && key.parseOwner(rest[8:]); ok {
			key.DeleteTime = int64(binary.BigEndian.Uint64(rest))
		}
	default:
	}
	if !ok {
		return Key{}, fmt.Errorf("parse row key: kind=%#x length=%d does not match the kind's layout", encoded[0], len(encoded))
	}
	return key, nil
}

func (k *Key) parseOwner(owner []byte) bool {
	nameSize := len(owner) - uidSize - 1
	if nameSize < 1 || owner[nameSize] != 0 {
		return false
	}
	k.Name, k.UID = owner[:nameSize], binary.BigEndian.Uint64(owner[nameSize+1:])
	return true
}

// IsDocument reports whether rows of a kind hold a stored document.
func IsDocument(kind Kind) bool { return kind == KindAccountDocument || kind == KindTokenDocument }
