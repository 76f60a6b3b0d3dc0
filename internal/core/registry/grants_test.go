package registry_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

var (
	mapsWriter  = newClient("tessaly:write:maps/")
	mapsGrantor = newClient("tessaly:write:maps/", "tessaly:grant:maps:")
)

func TestPrefixedWriterAddsOnlyTheScopesOfItsGrants(t *testing.T) {
	for _, test := range []struct {
		principal *nodepb.Principal
		scopes    []string
		expected  tessalyv1.ErrorReason
	}{
		{mapsWriter, nil, committed},
		{mapsWriter, []string{"maps:read"}, permissionDenied},
		{mapsGrantor, []string{"maps:read", "maps:write"}, committed},
		{mapsGrantor, []string{"maps:read", "search:read"}, permissionDenied},
		{mapsGrantor, []string{"maps"}, permissionDenied},
		{newClient("tessaly:write:maps/", "tessaly:grant"), []string{"ledger:read"}, committed},
		{newClient("tessaly:write:maps/", "tessaly:grant"), []string{"ledger:read", "tessaly:check"}, permissionDenied},
		{newClient("tessaly:write:maps/", "tessaly:grant:tessaly"), []string{"tessaly:grant"}, permissionDenied},
		{newClient("tessaly:grant"), []string{"ledger:read"}, permissionDenied},
		{admin, []string{"ledger:read"}, committed},
		{operator, []string{"ledger:read", "tessaly:grant"}, committed},
	} {
		f := newFixture(t)
		f.write(createAccount("maps/old", "existing"))
		f.requireOutcome(test.expected, test.principal, createAccount("maps/new", test.scopes...))
		f.requireOutcome(test.expected, test.principal, setScopes("maps/old", append(test.scopes, "existing")...))
	}
}

func TestExistingScopeNeedsNoGrantUntilItIsRemoved(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("maps/a", "ledger:read"), createAccount("maps/b", "ledger:read"))
	f.requireOutcome(committed, mapsWriter, issueToken("maps/a", f.generateID("maps/a", time.Hour), "ledger:read"))
	for _, batch := range []operations{
		{setScopes("maps/a"), setScopes("maps/a", "ledger:read")}, {deleteAccount("maps/b"), createAccount("maps/b", "ledger:read")},
	} {
		results := f.submit(mapsWriter, "", batch...).Results
		require.Nil(t, results[0].GetError())
		require.Contains(t, results[1].GetError().GetMessage(), "tessaly:grant:ledger:read")
	}
}

func TestGrantScopeSyntax(t *testing.T) {
	for scope, expected := range map[string]bool{
		"tessaly:grant": true, "tessaly:grant:https://example.com/a?b#": true,
		"tessaly:grant:": false, "tessaly:grants": false, "tessaly:grant:tessaly:": false, "tessaly:grant:tessaly:write": false,
	} {
		require.Equal(t, expected, registry.ValidateScope(scope) == nil, "scope=%s", scope)
	}
	f, longest := newFixture(t), strings.Repeat("a", registry.MaxScopeLength)
	require.Contains(t, f.submit(mapsWriter, "", createAccount("maps/a", longest)).Results[0].GetError().GetMessage(),
		("tessaly:grant:" + longest)[:registry.MaxScopeLength]+",")
}

func TestRemovalOfAGrantRequestsAFence(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("admin", "tessaly:grant", "tessaly:write:maps/"))
	require.Equal(t, "admin", f.write(setScopes("admin", "tessaly:write:maps/")).GetWithdrawnAccount())
}

func TestKeptWriteCarriesOverNoScopeThatItsWritersCouldNotGrant(t *testing.T) {
	written, granted := []string{"ledger:read", "ledger:stolen", "maps:read"}, []string{"ledger:read", "maps:read"}
	for name, test := range map[string]struct {
		writers  []*nodepb.Principal
		expected []string
	}{
		"no grant":              {[]*nodepb.Principal{mapsWriter, mapsWriter}, written[:1]},
		"grant in first write":  {[]*nodepb.Principal{mapsGrantor, mapsWriter}, granted},
		"grant in second write": {[]*nodepb.Principal{mapsWriter, mapsGrantor}, granted},
		"unprefixed writer":     {[]*nodepb.Principal{admin, mapsWriter}, written},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.write(createAccount("maps/a", "ledger:read"))
			target := maps.Clone(f.Rows)
			f.write(setScopes("maps/a", written...))
			f.openJob(operator, "job", nil)
			for _, writer := range test.writers {
				f.requireOutcome(committed, writer, setScopes("maps/a", written...))
			}
			f.write(setAccountDocument("maps/a", "grants nothing"))
			report := f.completeJob("job", target)
			require.Equal(t, test.expected, f.getAccount("maps/a").GetScopes())
			require.Equal(t, len(test.expected) < len(written), report.GetOverriddenWriteCount() == 1)
		})
	}
}
