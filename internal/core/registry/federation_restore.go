package registry

import (
	"bytes"
	"crypto/sha256"
	"slices"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
)

// The vault supplies the row of a rule that a restore recreates, and no shard knows the names on the others. So a shard lists the
// rules of each name with a digest, and recreates only a rule that matches it. Another shard's claim of the name clears the digests.
// The IDs stay, for revokeRuleName. See journal/restored-federation-rules.md.

const (
	// ruleListFormatLevel is the level from which every creation claims its name.
	ruleListFormatLevel = 6
	listedRuleSize      = token.IDSize + sha256.Size
)

// describeRule returns a rule's name, and its element of a logentry.KindRuleList row. The name is empty if the row is malformed.
func describeRule(id token.ID, row *logentry.TokenRow) (name string, element []byte) {
	var rule tessalyv1.FederationRule
	definition, err := (&logentry.TokenRow{FederationRule: row.GetFederationRule(), Scopes: row.GetScopes(), Audiences: row.GetAudiences()}).MarshalVT()
	if err != nil || rule.UnmarshalVT(row.GetFederationRule()) != nil {
		return "", nil
	}
	digest := sha256.Sum256(definition)
	return rule.GetName(), slices.Concat(id[:], digest[:])
}

// clearRuleDigest returns an element with the same ID that matches no rule.
func clearRuleDigest(element []byte) []byte {
	return slices.Concat(element[:token.IDSize], make([]byte, sha256.Size))
}

// getRuleList returns the elements of a name's logentry.KindRuleList row.
func (t *transaction) getRuleList(name string) [][]byte {
	value, _ := t.getValue(logentry.NameKey(logentry.KindRuleList, name))
	return slices.DeleteFunc(slices.Collect(slices.Chunk(value, listedRuleSize)), func(element []byte) bool { return len(element) != listedRuleSize })
}

// getListedRules returns the elements of a name's unrevoked rules.
func (t *transaction) getListedRules(name string) [][]byte {
	return slices.DeleteFunc(t.getRuleList(name), func(element []byte) bool { return t.isIDRevoked(token.ID(element)) })
}

func containsRule(elements [][]byte, element []byte) bool {
	return slices.ContainsFunc(elements, func(other []byte) bool { return bytes.Equal(other, element) })
}

// putListedRule adds an element to the list of a name, or replaces the one with its ID.
func (t *transaction) putListedRule(name string, element []byte) {
	level, _ := t.getValue(logentry.SingletonKey(logentry.KindFormatLevel))
	elements := t.getListedRules(name)
	if name == "" || logentry.DecodeFormatLevel(level) < ruleListFormatLevel || t.isIDRevoked(token.ID(element)) || containsRule(elements, element) {
		return
	}
	elements = slices.DeleteFunc(elements, func(other []byte) bool { return token.ID(other) == token.ID(element) })
	t.putValue(logentry.NameKey(logentry.KindRuleList, name), slices.Concat(append(elements, element)...))
}

// clearRuleDigests keeps a restore from recreating the listed rules of a name.
func (t *transaction) clearRuleDigests(name string) {
	var value []byte
	for _, element := range t.getListedRules(name) {
		value = append(value, clearRuleDigest(element)...)
	}
	if len(value) > 0 {
		t.putValue(logentry.NameKey(logentry.KindRuleList, name), value)
	}
}

// listRule adds an existing rule to the list of its name.
func (t *transaction) listRule(id token.ID, row *logentry.TokenRow) {
	t.putListedRule(describeRule(id, row))
}

// listRemovedRule lists a rule that an earlier release has created, or whose digest a failed creation has cleared. It adds no digest
// while the name has a claim, whose creation may find the name free after this removal.
func (t *transaction) listRemovedRule(commitTime int64, id token.ID, row *logentry.TokenRow) {
	if !row.IsFederationRule() {
		return
	}
	name, element := describeRule(id, row)
	if name == "" || containsRule(t.getListedRules(name), element) {
		return
	}
	if _, claim := t.findNameClaim(commitTime, name); claim != nil {
		element = clearRuleDigest(element)
	}
	t.putListedRule(name, element)
}

// reserveRuleName reports whether a restore may recreate a rule. A revoked one grants nothing and needs no name.
func (t *transaction) reserveRuleName(commitTime int64, id token.ID, row *logentry.TokenRow) bool {
	name, element := describeRule(id, row)
	if name == "" || t.isIDRevoked(id) {
		return name != ""
	}
	elements := t.getListedRules(name)
	if !containsRule(elements, element) || slices.ContainsFunc(elements, func(other []byte) bool { return t.getTokenRecord(token.ID(other)) != nil }) {
		return false
	}
	// A creation on this shard may have found the name free. Without its claim, it looks again.
	if key, claim := t.findNameClaim(commitTime, name); claim != nil {
		t.deleteRow(key)
	}
	return true
}
