// Package loadgen generates an open-loop, skewed load of checks and writes, and verifies every answer
// against a model of the writes that it sent.
//
// Preload writes a Dataset and returns its Model. Start runs a Workload on that model in the
// background, and Load.Stop returns the measurements.
package loadgen

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/dataset"
)

const (
	// MaxAccountCount is the number of names that accountDigitCount digits can express.
	MaxAccountCount = 100_000_000
	// MaxTokenCount bounds the model, which takes 8 bytes per token.
	MaxTokenCount = 2_000_000_000

	accountDigitCount = 8
	accountInfix      = "account/"
	temporaryInfix    = "temporary/"
	// maxInvalidPoolSize bounds the preloaded revoked tokens, and separately the expired ones.
	maxInvalidPoolSize = 5_000
)

// SecretKey is the key from which the tokens of a dataset are derived.
type SecretKey [sha256.Size]byte

// GenerateSecretKey returns a random key.
func GenerateSecretKey() (key SecretKey) {
	_, _ = rand.Read(key[:]) // It always fills the slice.
	return key
}

// Dataset defines accounts and tokens. Every name, secret and scope is a function of these fields, so
// none is stored.
type Dataset struct {
	Kind DatasetKind `json:"kind"`
	// Prefix starts every account name. Datasets whose prefixes differ are disjoint.
	Prefix       string `json:"prefix"`
	Seed         uint64 `json:"seed"`
	AccountCount int    `json:"account_count"`
	// TokenCount is the number of token positions. Each belongs to one account, and holds one valid token at a time.
	TokenCount int `json:"token_count"`
	// IsImported gives the tokens of all positions another format, so that each is imported instead of issued.
	IsImported bool `json:"is_imported,omitempty"`
	// Expiry is that of every token outside the expired pool.
	Expiry token.Expiry `json:"expiry"`
	// SecretKey keeps the tokens from following from the other fields, which account names and reports reveal.
	// Only the state file stores it.
	SecretKey SecretKey `json:"-"`
}

// Validate reports the first field that is out of range.
func (d Dataset) Validate() error {
	if d.AccountCount < 1 || d.AccountCount > MaxAccountCount {
		return fmt.Errorf("accounts=%d, expected 1 to %d", d.AccountCount, MaxAccountCount)
	}
	if d.TokenCount < d.AccountCount || d.TokenCount > MaxTokenCount {
		return fmt.Errorf("tokens=%d, expected accounts=%d to %d", d.TokenCount, d.AccountCount, MaxTokenCount)
	}
	return d.Kind.validate()
}

// AccountName returns the name of an account.
func (d Dataset) AccountName(account int) string { return d.getRecords().buildAccountName(account) }

func (d Dataset) getRecords() recordSource {
	return newRecordSource(d.Kind, d.Seed, d.Prefix+accountInfix)
}

func (d Dataset) invalidPoolSize() int { return min(d.TokenCount/100+1, maxInvalidPoolSize) }

// tokenClass says what the model knows about a token.
type tokenClass uint8

const (
	// classPositioned tokens are the successive holders of a position. Their serial is the generation.
	classPositioned tokenClass = iota
	// classAdditional tokens are never revoked, and are checked only after their issue is acknowledged.
	classAdditional
	// classRevoked tokens were issued and revoked by the preload.
	classRevoked
	// classExpired tokens were issued by the preload with a lifetime of seconds.
	classExpired
	// classUnknown tokens are never issued.
	classUnknown
)

func (c tokenClass) String() string {
	return [...]string{"positioned", "additional", "revoked", "expired", "unknown"}[c]
}

// tokenKey identifies a token of a dataset. In every class, position selects the account.
type tokenKey struct {
	class    tokenClass
	position int
	serial   uint64
}

// hash identifies the token among those of its dataset, for package dataset.
func (k tokenKey) hash() uint64 {
	return dataset.Hash(dataset.Hash(uint64(k.position), k.serial), uint64(k.class))
}

// deriveSecret is a pseudorandom function of the key, so a token reveals neither secretKey nor another token.
// The input has a fixed length, which rules out length extension.
func deriveSecret(secretKey *SecretKey, key tokenKey) [token.SecretSize]byte {
	var buffer [len(secretKey) + 1 + 8 + 8]byte
	input := append(append(buffer[:0], secretKey[:]...), byte(key.class))
	digest := sha256.Sum256(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(input, uint64(key.position)), key.serial))
	return [token.SecretSize]byte(digest[:])
}

// deriveKey gives datasets that share a SecretKey different tokens.
func (d Dataset) deriveKey() SecretKey {
	return sha256.Sum256(append(binary.LittleEndian.AppendUint64(d.SecretKey[:], d.Seed), d.Prefix...))
}
