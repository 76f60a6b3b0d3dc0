// Package dataset generates varied accounts, tokens and documents for tests, benchmarks and the demo.
//
// Every value is a pure function of a seed and an index, so a dataset of any size takes no memory, and a
// checker can compute the expected value again instead of storing it. The package imports nothing of the
// project, so any test can use it.
package dataset

import (
	"math/bits"
	"strconv"
)

// The bounds of the generated values.
const (
	MinNameLength = 40
	MaxNameLength = 150
	// MaxPrefixLength is the longest Generator.Prefix with which every name can be as short as MinNameLength.
	// A longer one lengthens the shortest names.
	MaxPrefixLength = 12
	// MaxScopeCount and MaxAudienceCount equal the registry's limits.
	MaxScopeCount    = 64
	MaxAudienceCount = 16

	// One token in ownScopesPeriod has its own scopes, and one in audiencesPeriod has audiences.
	ownScopesPeriod = 10
	audiencesPeriod = 20
)

// Each attribute has its own sequence of hashes, so that the attributes of one index are independent.
const (
	attributeTenant = iota
	attributeName
	attributeOwner
	attributeAccountScopes
	attributeTokenScopes
	attributeAudiences
	attributeDocumentShape
	attributeDocumentBytes
)

// Generator is one dataset. It is safe for concurrent use, and the zero value is valid.
type Generator struct {
	Seed uint64
	// Prefix starts every account name.
	Prefix string
}

// Hash is the SplitMix64 output function. It is a bijection in either argument, and no cryptographic function.
// It combines several numbers, such as an account and a revision, into the index of a token or document.
func Hash(first, second uint64) uint64 {
	value := first*0xd1342543de82ef95 + (second+1)*0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

func (g Generator) hashAttribute(attribute, index uint64) uint64 {
	return Hash(Hash(g.Seed, attribute), index)
}

// drawUniform maps a hash to [0, count).
func drawUniform(hash uint64, count int) int {
	high, _ := bits.Mul64(hash, uint64(count))
	return int(high)
}

// drawSkewed maps a hash to [0, count) so that the share of results below x is (x/count)^(1/exponent).
func drawSkewed(hash uint64, count, exponent int) int {
	power := hash
	for range exponent - 1 {
		power, _ = bits.Mul64(power, hash)
	}
	return drawUniform(power, count)
}

// band is one range of a piecewise uniform distribution.
type band struct{ permille, minimum, maximum int }

// drawFromBands requires bands whose shares add up to 1000.
func drawFromBands(hash uint64, bands []band) int {
	draw := drawUniform(hash, 1000)
	for draw >= bands[0].permille {
		draw -= bands[0].permille
		bands = bands[1:]
	}
	return bands[0].minimum + drawUniform(Hash(hash, 0), bands[0].maximum-bands[0].minimum+1)
}

// Tenant returns the first segment of an account's name after the prefix. The largest of 4,096 tenants has an
// eighth of the accounts, and the median tenant about a ten-thousandth.
func (g Generator) Tenant(account int) string {
	return getVocabulary().tenants[drawSkewed(g.hashAttribute(attributeTenant, uint64(account)), tenantCount, 4)]
}

// AccountName returns a name of MinNameLength to MaxNameLength bytes that no other index has. Names do not sort
// in index order.
func (g Generator) AccountName(account int) string {
	var buffer [MaxNameLength]byte
	return string(g.AppendAccountName(buffer[:0], account))
}

// AppendAccountName appends AccountName(account) to buffer.
func (g Generator) AppendAccountName(buffer []byte, account int) []byte {
	var digits [20]byte
	suffix := strconv.AppendInt(digits[:0], int64(account), 10)
	tenant, hash, vocabulary := g.Tenant(account), g.hashAttribute(attributeName, uint64(account)), getVocabulary()
	length := MinNameLength + drawSkewed(hash, MaxNameLength-MinNameLength+1, 2)
	pathLength := max(length-len(g.Prefix)-len(tenant)-len(suffix)-len("/-"), 1)
	path := vocabulary.paths[drawUniform(Hash(hash, 0), len(vocabulary.paths))]
	buffer = append(append(append(buffer, g.Prefix...), tenant...), '/')
	return append(append(append(buffer, path[:pathLength]...), '-'), suffix...)
}

// AccountOfToken returns the account, in [0, accountCount), that owns a token. The first accountCount tokens go
// to one account each. Of 30 million tokens on 2 million accounts, the median account has 8 and the largest 220,000.
func (g Generator) AccountOfToken(token, accountCount int) int {
	if token < accountCount {
		return token
	}
	return drawSkewed(g.hashAttribute(attributeOwner, uint64(token)), accountCount, 3)
}

var (
	scopeCountBands    = []band{{100, 3, 3}, {200, 4, 4}, {300, 5, 5}, {280, 6, 8}, {100, 9, 16}, {19, 17, MaxScopeCount}, {1, MaxScopeCount, MaxScopeCount}}
	audienceCountBands = []band{{800, 1, 1}, {190, 2, 4}, {9, 5, MaxAudienceCount}, {1, MaxAudienceCount, MaxAudienceCount}}
)

// sortedSample is count distinct names of a sorted vocabulary. Element i comes from the i-th of count equal parts
// of the vocabulary, so the elements are sorted and each can be computed alone.
type sortedSample struct {
	names []string
	hash  uint64
	count int
}

// getElement returns consecutive names of the element's part for consecutive values of shift.
func (s sortedSample) getElement(index int, shift uint64) string {
	partSize := len(s.names) / s.count
	offset := uint64(drawUniform(Hash(s.hash, uint64(1+index)), partSize))
	if shift != 0 {
		offset = (offset + shift) % uint64(partSize)
	}
	return s.names[index*partSize+int(offset)]
}

func (g Generator) sampleAccountScopes(account int) sortedSample {
	hash := g.hashAttribute(attributeAccountScopes, uint64(account))
	return sortedSample{names: getVocabulary().scopes, hash: hash, count: drawFromBands(hash, scopeCountBands)}
}

// AccountScopes returns 3 to MaxScopeCount sorted scopes, 5 in the median, out of 4,096 names of 30 to 50 bytes.
// Revisions of one account differ in the last scope only, which repeats after 64 revisions at the earliest.
func (g Generator) AccountScopes(account int, revision uint64) []string {
	return g.AppendAccountScopes(nil, account, revision)
}

// AppendAccountScopes appends AccountScopes(account, revision) to scopes.
func (g Generator) AppendAccountScopes(scopes []string, account int, revision uint64) []string {
	sample := g.sampleAccountScopes(account)
	for index := range sample.count - 1 {
		scopes = append(scopes, sample.getElement(index, 0))
	}
	return append(scopes, sample.getElement(sample.count-1, revision))
}

// TokenScopes returns the sorted scopes that a token of account names. They are nil for nine tokens in ten, which
// inherit the account's. Otherwise every revision of the account has all of them.
func (g Generator) TokenScopes(account int, token uint64) []string {
	return g.AppendTokenScopes(nil, account, token)
}

// AppendTokenScopes appends TokenScopes(account, token) to scopes.
func (g Generator) AppendTokenScopes(scopes []string, account int, token uint64) []string {
	hash := g.hashAttribute(attributeTokenScopes, token)
	if drawUniform(hash, ownScopesPeriod) != 0 {
		return scopes
	}
	sample := g.sampleAccountScopes(account)
	// The token has its GrantedScope, and each other scope with a probability of 3/4.
	mask := Hash(hash, 1) | Hash(hash, 2) | 1<<chooseGrantedScope(hash, sample)
	for index := range sample.count - 1 {
		if mask>>index&1 != 0 {
			scopes = append(scopes, sample.getElement(index, 0))
		}
	}
	return scopes
}

func chooseGrantedScope(tokenHash uint64, sample sortedSample) int {
	return drawUniform(Hash(tokenHash, 0), sample.count-1)
}

// GrantedScope returns one scope that a token of account grants in every revision of the account.
func (g Generator) GrantedScope(account int, token uint64) string {
	sample := g.sampleAccountScopes(account)
	return sample.getElement(chooseGrantedScope(g.hashAttribute(attributeTokenScopes, token), sample), 0)
}

// TokenAudiences returns the sorted audiences of a token: up to MaxAudienceCount for one token in twenty, else nil.
func (g Generator) TokenAudiences(token uint64) []string { return g.AppendTokenAudiences(nil, token) }

// AppendTokenAudiences appends TokenAudiences(token) to audiences.
func (g Generator) AppendTokenAudiences(audiences []string, token uint64) []string {
	hash := g.hashAttribute(attributeAudiences, token)
	if drawUniform(hash, audiencesPeriod) != 0 {
		return audiences
	}
	hash = Hash(hash, 0)
	sample := sortedSample{names: getVocabulary().audiences, hash: hash, count: drawFromBands(hash, audienceCountBands)}
	for index := range sample.count {
		audiences = append(audiences, sample.getElement(index, 0))
	}
	return audiences
}
