package write

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/gateway/routing"
)

func TestRuleRevocationIsRefusedOnlyIfAnUnavailableShardMayHaveItsFirstAttempt(t *testing.T) {
	now, call := time.Now(), &writeCall{writeSender: writeSender{Request: Request{writer: buildRefusingWriter(nil).Writer}}}
	ruleID := buildTokenID("rule", availableShard, availableShard)
	nearID, hiddenID := buildTokenID("earlier", availableShard, availableShard), buildTokenID("earlier", availableShard, silentShard)
	for name, test := range map[string]struct {
		change    func(*NamedRules)
		lookupErr error
		isRefused bool
	}{
		"no predecessor":                    {change: func(*NamedRules) {}},
		"no predecessor, look-up fails":     {change: func(*NamedRules) {}, lookupErr: routing.ErrNotFresh},
		"available predecessor":             {change: func(r *NamedRules) { r.RevokedIDs = []token.ID{nearID} }},
		"available predecessor, no look-up": {change: func(r *NamedRules) { r.RevokedIDs = []token.ID{nearID} }, lookupErr: routing.ErrNotFresh, isRefused: true},
		"hidden predecessor":                {change: func(r *NamedRules) { r.RevokedIDs = []token.ID{hiddenID} }, isRefused: true},
		"index lacks the revocation": {change: func(r *NamedRules) {
			r.UnrevokedIDs, r.CreateTimes = []token.ID{hiddenID, ruleID}, []time.Time{now.Add(-time.Hour), now}
		}, isRefused: true},
		"index is old":        {change: func(r *NamedRules) { r.IndexTimes[silentShard] = now.Add(-time.Minute) }, isRefused: true},
		"index is not loaded": {change: func(r *NamedRules) { r.IndexTimes[silentShard] = time.Time{} }, isRefused: true},
		"rule is old": {change: func(r *NamedRules) {
			r.RevokedIDs, r.CreateTimes[0], r.IndexTimes[silentShard] = []token.ID{hiddenID}, now.Add(-time.Hour), time.Time{}
		}},
	} {
		rules := NamedRules{
			UnrevokedIDs: []token.ID{ruleID}, CreateTimes: []time.Time{now},
			ShardErrors: []error{availableShard: nil, silentShard: routing.ErrNotFresh}, IndexTimes: []time.Time{now, now.Add(-time.Second)},
		}
		test.change(&rules)
		if err := call.checkNoHiddenAttempt(rules, test.lookupErr); test.isRefused {
			require.ErrorContains(t, err, ruleID.String(), name)
		} else {
			require.NoError(t, err, name)
		}
	}
}

const availableShard, silentShard = 0, 1

// findSecret returns a secret that starts with prefix, and whose digest selects shard.
func findSecret(prefix string, shard uint32) (secret string, digest token.Digest) {
	for secret = prefix; ; secret += "+" {
		if digest, _ = token.ComputeImportedDigest(secret); digest.Slot().Shard(2) == shard {
			return secret, digest
		}
	}
}

func buildTokenID(name string, digestShard uint32, slot token.Slot) token.ID {
	_, digest := findSecret(name, digestShard)
	return digest.BuildID(slot, token.ExpiryAt(time.Now().Add(time.Hour)))
}
