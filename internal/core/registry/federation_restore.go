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
// rules of each name with a digest, until another shard's creation claims that name, and recreates only a listed rule. See
// journal/restored-federation-rules.md.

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

// getListedRules returns the elements of a name's unrevoked rules.
func (t *transaction) getListedRules(name string) [][]byte {
	value, _ := t.getValue(logentry.NameKey(logentry.KindRuleList, name))
	return slices.DeleteFunc(slices.Collect(slices.Chunk(value, listedRuleSize)), func(element []byte) bool {
		return len(element) != listedRuleSize || t.isIDRevoked(token.ID(element))
	})
}

func containsRule(elements [][]byte, element []byte) bool {
	return slices.ContainsFunc(elements, func(other []byte) bool { return bytes.Equal(other, element) })
}

// listRule adds an existing rule to the list of its name.
func (t *transaction) listRule(id token.ID, row *logentry.TokenRow) {
	level, _ := t.getValue(logentry.SingletonKey(logentry.KindFormatLevel))
	name, element := describeRule(id, row)
	if elements := t.getListedRules(name); logentry.DecodeFormatLevel(level) >= ruleListFormatLevel && !t.isIDRevoked(id) && !containsRule(elements, element) {
		t.putValue(logentry.NameKey(logentry.KindRuleList, name), slices.Concat(append(elements, element)...))
	}
}

// listRemovedRule lists a rule that an earlier release has created, or that a failed creation has taken off the list. It lists none
// while the name has a claim, whose creation may find the name free after this removal.
func (t *transaction) listRemovedRule(commitTime int64, id token.ID, row *logentry.TokenRow) {
	if !row.IsFederationRule() {
		return
	}
	name, _ := describeRule(id, row)
	if _, claim := t.findNameClaim(commitTime, name); claim == nil {
		t.listRule(id, row)
	}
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
