package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/core/registry"
)

func FuzzParseTargetTime(f *testing.F) {
	for _, seed := range []string{"2027-01-07T14:30:00Z", "2027-01-07 14:30:00.5 +02:00", "2027-01-07", "2d12h ago", "-5m ago"} {
		f.Add(seed)
	}
	now := time.Date(2027, time.January, 7, 0, 0, 0, 0, time.UTC)
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := parseTargetTime(text, now); err != nil {
			require.ErrorContains(t, err, "--to=")
		}
		if target, err := parseTargetTime(text+" ago", now); err == nil {
			require.False(t, target.After(now))
		}
	})
}

func FuzzParseAccountLine(f *testing.F) {
	f.Add([]byte(`{"name":"payments/ledger","scopes":["read"],"document":"{}"}`))
	f.Add([]byte(`{"name":"a","disabled":true,"document_base64":"AAE="}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		if account, err := parseAccountLine(line); err == nil {
			require.NotEmpty(t, account.Name)
			require.LessOrEqual(t, len(account.Document), min(len(line), registry.MaxDocumentSize))
		}
	})
}

func FuzzParseNodeDescription(f *testing.F) {
	f.Add("name=a1,zone=a,host=127.0.0.1")
	f.Add("name=a1,zone=a,host=localhost,roles=gateway+store,port=65533")
	f.Add("name=a1,zone=a,host=::1,port=9223372036854775807")
	f.Fuzz(func(t *testing.T, description string) {
		if node, err := new(nodeFlags).parseNode(description); err == nil {
			require.NoError(t, config.ValidateListenAddress("node_address", node.AdvertisedAddresses().NodeAddress))
		}
		if nodes, err := parseVaultNodes([]string{description}, nil, nil); err == nil {
			require.Len(t, nodes, 1)
		}
	})
}

func FuzzParseConfigSettings(f *testing.F) {
	f.Add("lease.duration=0s")
	f.Add("store.cache_size=[1, {a = 2}]\nother = 3")
	f.Add("=")
	f.Fuzz(func(t *testing.T, setting string) {
		overrides, err := parseConfigSettings([]string{setting})
		key, _, hasValue := strings.Cut(setting, "=")
		require.Equal(t, hasValue, err == nil)
		if hasValue {
			require.NotNil(t, overrides[key])
		}
	})
}
