package logentry

import "crypto/sha256"

// Digest identifies a row's value: the first 16 bytes of its SHA-256.
type Digest [16]byte

// ComputeDigest returns the digest of a row's value as stored, so of a compressed document.
func ComputeDigest(value []byte) Digest {
	hash := sha256.Sum256(value)
	return Digest(hash[:])
}
