// Package loadgen generates an open-loop, skewed load of checks and writes, and verifies every answer
// against a model of the writes that it sent.
//
// Preload writes a Dataset and returns its Model. Start runs a Workload on that model in the
// background, and Load.Stop returns the measurements.
package loadgen

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tessaly/registry/internal/token"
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

	readScope           = "data:read"
	writeScope          = "data:write"
	revisionScopePrefix = "revision:"
	teamScopePrefix     = "team:"
	teamCount           = 64
)

// Dataset defines accounts and tokens. Every name, secret and scope is a function of these fields, so
// none is stored.
type Dataset struct {
	// Prefix starts every account name. Datasets whose prefixes differ are disjoint.
	Prefix       string `json:"prefix"`
	Seed         uint64 `json:"seed"`
	AccountCount int    `json:"account_count"`
	// TokenCount is the number of token positions. Position p belongs to account p mod AccountCount
	// and holds one valid token at a time.
	TokenCount int `json:"token_count"`
	// Expiry is that of every token outside the expired pool.
	Expiry token.Expiry `json:"expiry"`
	// SecretSalt keeps the tokens from following from the other fields, which account names and reports reveal.
	// Only the state file stores it.
	SecretSalt uint64 `json:"-"`
}

// Validate reports the first field that is out of range.
func (d Dataset) Validate() error {
	if d.AccountCount < 1 || d.AccountCount > MaxAccountCount {
		return fmt.Errorf("accounts=%d, expected 1 to %d", d.AccountCount, MaxAccountCount)
	}
	if d.TokenCount < d.AccountCount || d.TokenCount > MaxTokenCount {
		return fmt.Errorf("tokens=%d, expected accounts=%d to %d", d.TokenCount, d.AccountCount, MaxTokenCount)
	}
	return nil
}

// AccountName returns the name of an account. Names sort in index order.
func (d Dataset) AccountName(account int) string {
	return fmt.Sprintf("%s%s%0*d", d.Prefix, accountInfix, accountDigitCount, account)
}

// isAccountName reports whether name equals AccountName(account), without allocating.
func (d Dataset) isAccountName(name string, account int) bool {
	suffix, hasPrefix := strings.CutPrefix(name, d.Prefix)
	digits, hasInfix := strings.CutPrefix(suffix, accountInfix)
	parsed, err := strconv.Atoi(digits)
	return hasPrefix && hasInfix && len(digits) == accountDigitCount && err == nil && parsed == account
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

// isNarrow reports whether the token names only readScope, instead of inheriting its account's scopes.
func (k tokenKey) isNarrow() bool { return hashPair(uint64(k.position), k.serial)%4 == 0 }

func (k tokenKey) scopes() []string {
	if k.isNarrow() {
		return []string{readScope}
	}
	return nil
}

// deriveSecret is injective in the key for one salt. It is no cryptographic function: one token
// reveals the salt, and so all others.
func deriveSecret(salt uint64, key tokenKey) (secret [token.SecretSize]byte) {
	binary.LittleEndian.PutUint64(secret[0:], hashPair(salt, uint64(key.class)))
	binary.LittleEndian.PutUint64(secret[8:], hashPair(salt, uint64(key.position)))
	binary.LittleEndian.PutUint64(secret[16:], hashPair(salt, key.serial))
	return secret
}

func (d Dataset) computeSalt() uint64 {
	return hashPair(d.Seed, xxhash.Sum64String(d.Prefix)) ^ d.SecretSalt
}

// hashPair is the SplitMix64 output function. It is a bijection in either argument.
func hashPair(first, second uint64) uint64 {
	value := first*0xd1342543de82ef95 + (second+1)*0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// An account's state is a function of its version, the number of validity changes since the preload.
// One change in three disables it, and the others set scopes that name the version, so that a valid
// answer shows which version it was computed from.

func isDisabledVersion(account int, version uint64) bool {
	return version > 0 && (version+uint64(account))%3 == 0
}

// buildAccountScopes returns the sorted scopes of an enabled version.
func buildAccountScopes(account int, version uint64) []string {
	return []string{
		readScope,
		writeScope,
		revisionScopePrefix + strconv.FormatUint(version, 10),
		teamScopePrefix + strconv.Itoa(account%teamCount),
	}
}

// parseAccountScopes is the inverse of buildAccountScopes.
func parseAccountScopes(account int, scopes []string) (version uint64, ok bool) {
	if len(scopes) != 4 || scopes[0] != readScope || scopes[1] != writeScope {
		return 0, false
	}
	version, hasVersion := parseNumberedScope(scopes[2], revisionScopePrefix)
	team, hasTeam := parseNumberedScope(scopes[3], teamScopePrefix)
	return version, hasVersion && hasTeam && team == uint64(account%teamCount)
}

func parseNumberedScope(scope, prefix string) (uint64, bool) {
	digits, hasPrefix := strings.CutPrefix(scope, prefix)
	number, err := strconv.ParseUint(digits, 10, 64)
	return number, hasPrefix && err == nil
}
