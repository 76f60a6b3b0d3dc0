package index

import (
	"hash/maphash"
	"slices"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/core/validity"
)

// ruleOverheadBytes is the approximate size of a rule's entries in the maps.
const ruleOverheadBytes = 128

var identitySeed = maphash.MakeSeed()

// Identity is a hash of a JWT's issuer and subject.
type Identity uint64

// ComputeIdentity returns a value that is the same for all indexes of the process.
func ComputeIdentity(issuer, subject string) Identity {
	return Identity(maphash.Comparable(identitySeed, [2]string{issuer, subject}))
}

// ruleTable holds the definitions of the federation rules. Their validity is in the token table.
type ruleTable struct {
	byID       map[token.ID]ruleEntry
	byIdentity map[Identity][]token.ID
	byteCount  int
}

type ruleEntry struct {
	identity Identity
	row      []byte
}

func (t *ruleTable) add(id token.ID, row []byte, rule *tessalyv1.FederationRule) {
	if t.remove(id); t.byID == nil {
		t.byID, t.byIdentity = make(map[token.ID]ruleEntry), make(map[Identity][]token.ID)
	}
	identity := ComputeIdentity(rule.GetIssuer(), rule.GetSubject())
	t.byID[id], t.byIdentity[identity] = ruleEntry{identity, slices.Clone(row)}, append(t.byIdentity[identity], id)
	t.byteCount += ruleOverheadBytes + len(row)
}

func (t *ruleTable) remove(id token.ID) {
	entry, found := t.byID[id]
	if !found {
		return
	}
	delete(t.byID, id)
	if ids := slices.DeleteFunc(t.byIdentity[entry.identity], func(other token.ID) bool { return other == id }); len(ids) > 0 {
		t.byIdentity[entry.identity] = ids
	} else {
		delete(t.byIdentity, entry.identity)
	}
	t.byteCount -= ruleOverheadBytes + len(entry.row)
}

func (t *ruleTable) computeFootprint() footprint { return footprint{t.byteCount, 2 * t.byteCount} }

// Rule is a federation rule. It stays valid after the index has changed.
type Rule struct {
	ID         token.ID
	Facts      validity.TokenFacts
	Account    string
	AccountUID uint64
	// Row is an encoded logentry.TokenRow, which must not be modified.
	Row []byte
}

// AppendRules adds the rules of one identity, revoked ones included. It may run concurrently with Lookup.
func (x *Index) AppendRules(rules []Rule, identity Identity) []Rule {
	for _, id := range x.rules.byIdentity[identity] {
		// The definition of an evicted rule stays until the sweep.
		if rule := x.getRule(id); rule.Facts.Exists {
			rules = append(rules, rule)
		}
	}
	return rules
}

// AppendAllRules is AppendRules for every identity.
func (x *Index) AppendAllRules(rules []Rule) []Rule {
	for identity := range x.rules.byIdentity {
		rules = x.AppendRules(rules, identity)
	}
	return rules
}

func (x *Index) getRule(id token.ID) Rule {
	var record Record
	x.Lookup(&id, &record, new(Storage))
	return Rule{ID: id, Facts: record.Facts, Account: string(record.AccountName), AccountUID: record.AccountUID, Row: x.rules.byID[id].row}
}
