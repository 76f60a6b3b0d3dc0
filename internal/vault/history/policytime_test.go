package history_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Another copy takes only a policy whose change time follows that of its own backup.
func TestPolicyOfAnEarlierReleaseIsDatedByItsLastManifest(t *testing.T) {
	for name, changePolicy := range map[string]func(*fixture) error{
		"hold":      func(f *fixture) error { return f.shard.AddLegalHold(t.Context(), "case") },
		"extension": func(f *fixture) error { return f.shard.ExtendRetention(t.Context(), 30*day) },
	} {
		f := newFixture(t, 1)
		require.NoError(t, changePolicy(f))
		changeTime := f.archive.GetPolicy().GetPolicyChangeTime()
		require.NoError(t, f.shard.DropPolicyChangeTime(t.Context()))
		f.reopen()
		f.write(1)
		require.GreaterOrEqual(t, f.archive.GetPolicy().GetPolicyChangeTime(), changeTime, name)
	}
}
