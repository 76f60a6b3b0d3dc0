package loadgen

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tessaly/registry/internal/devtools/dataset"
)

// DatasetKind selects the names, scopes and documents of a dataset. The zero value is DatasetUniform.
type DatasetKind string

const (
	// DatasetUniform has names of one length, equally many tokens per account, and few distinct scope lists.
	DatasetUniform DatasetKind = "uniform"
	// DatasetVaried is the data of package dataset.
	DatasetVaried DatasetKind = "varied"
)

func (k DatasetKind) validate() error {
	if k != "" && k != DatasetUniform && k != DatasetVaried {
		return fmt.Errorf("dataset=%q, expected uniform or varied", k)
	}
	return nil
}

// The scopes of DatasetUniform.
const (
	readScope           = "data:read"
	writeScope          = "data:write"
	revisionScopePrefix = "revision:"
	teamScopePrefix     = "team:"
	teamCount           = 64
)

// recordSource computes the records of either DatasetKind. It is no interface, through which the buffers of its
// comparisons would move to the heap.
//
// An account's state is a function of its version, the number of validity changes since the preload. One change
// in three disables it, and the others set scopes that depend on the version, so that a valid answer shows which
// version it was computed from.
type recordSource struct {
	isVaried  bool
	generator dataset.Generator
}

func newRecordSource(kind DatasetKind, seed uint64, namePrefix string) recordSource {
	return recordSource{isVaried: kind == DatasetVaried, generator: dataset.Generator{Seed: seed, Prefix: namePrefix}}
}

func isDisabledVersion(account int, version uint64) bool {
	return version > 0 && (version+uint64(account))%3 == 0
}

func (s recordSource) getAccount(position, accountCount int) int {
	if s.isVaried {
		return s.generator.AccountOfToken(position, accountCount)
	}
	return position % accountCount
}

func (s recordSource) buildAccountName(account int) string {
	if s.isVaried {
		return s.generator.AccountName(account)
	}
	return fmt.Sprintf("%s%0*d", s.generator.Prefix, accountDigitCount, account)
}

// isAccountName reports whether name equals buildAccountName(account), without allocating.
func (s recordSource) isAccountName(name string, account int) bool {
	if s.isVaried {
		var buffer [dataset.MaxNameLength]byte
		return name == string(s.generator.AppendAccountName(buffer[:0], account))
	}
	digits, hasPrefix := strings.CutPrefix(name, s.generator.Prefix)
	parsed, err := strconv.Atoi(digits)
	return hasPrefix && len(digits) == accountDigitCount && err == nil && parsed == account
}

// buildAccountScopes returns the sorted scopes of an enabled version.
func (s recordSource) buildAccountScopes(account int, version uint64) []string {
	if s.isVaried {
		return s.generator.AccountScopes(account, version)
	}
	return []string{
		readScope,
		writeScope,
		revisionScopePrefix + strconv.FormatUint(version, 10),
		teamScopePrefix + strconv.Itoa(account%teamCount),
	}
}

// areAccountScopes reports whether scopes equal buildAccountScopes(account, version), without allocating.
func (s recordSource) areAccountScopes(scopes []string, account int, version uint64) bool {
	if s.isVaried {
		var buffer [dataset.MaxScopeCount]string
		return slices.Equal(scopes, s.generator.AppendAccountScopes(buffer[:0], account, version))
	}
	return len(scopes) == 4 && scopes[0] == readScope && scopes[1] == writeScope &&
		isNumberedScope(scopes[2], revisionScopePrefix, version) && isNumberedScope(scopes[3], teamScopePrefix, uint64(account%teamCount))
}

func isNumberedScope(scope, prefix string, expected uint64) bool {
	digits, hasPrefix := strings.CutPrefix(scope, prefix)
	number, err := strconv.ParseUint(digits, 10, 64)
	return hasPrefix && err == nil && number == expected
}

// appendTokenScopes appends nothing for a token that inherits its account's scopes.
func (s recordSource) appendTokenScopes(scopes []string, account int, key tokenKey) []string {
	switch {
	case s.isVaried:
		return s.generator.AppendTokenScopes(scopes, account, key.hash())
	case dataset.Hash(uint64(key.position), key.serial)%4 == 0:
		return append(scopes, readScope)
	default:
		return scopes
	}
}

func (s recordSource) appendAudiences(audiences []string, key tokenKey) []string {
	if s.isVaried {
		return s.generator.AppendTokenAudiences(audiences, key.hash())
	}
	return audiences
}

// getGrantedScope returns a scope that the token grants in every enabled version of its account.
func (s recordSource) getGrantedScope(account int, key tokenKey) string {
	if s.isVaried {
		return s.generator.GrantedScope(account, key.hash())
	}
	return readScope
}

// findUngrantedScope returns a scope of another account that no version of this one has. In varied data, the scope that
// depends on the version sorts after the first scope of every account.
func (s recordSource) findUngrantedScope(account int) string {
	if !s.isVaried {
		return teamScopePrefix + strconv.Itoa((account+1)%teamCount)
	}
	granted := s.buildAccountScopes(account, 0)
	for other := account + 1; ; other++ {
		if scope := s.buildAccountScopes(other, 0)[0]; !slices.Contains(granted, scope) {
			return scope
		}
	}
}
