package checker

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/verify/history"
)

// FuzzCheckDecodedHistory requires that a file which Decode accepts can be encoded again, merged and checked.
func FuzzCheckDecodedHistory(f *testing.F) {
	var s script
	s.add(1, 2, history.CreateAccount, history.Request{})
	s.add(3, 4, history.IssueToken, tokenRequest)
	s.addUnknown(5, 6, history.RevokeToken, tokenRequest)
	s.addCheck(7, 8, history.StateActive)
	s.addRestore(10, 30, 4)
	s.addStatus(40, history.VaultShard{}, history.VaultGap{})
	s.add(50, 60, history.InjectFault, history.Request{}).Fault = &history.Fault{Minority: []string{"a1"}}
	var seed bytes.Buffer
	header := history.Header{Version: history.FormatVersion, Duration: 1, Gateways: []string{"a1"}, VaultCopies: []string{"a1"}}
	require.NoError(f, (&history.History{Header: header, Events: s.events}).Encode(&seed))
	f.Add(seed.Bytes())
	f.Add([]byte(`{"version":1} null`))
	f.Fuzz(func(t *testing.T, content []byte) {
		decoded, err := history.Decode(bytes.NewReader(content))
		if err != nil {
			return
		}
		var encoded bytes.Buffer
		require.NoError(t, decoded.Encode(&encoded))
		repeated, err := history.Decode(&encoded)
		require.NoError(t, err)
		require.Len(t, repeated.Events, len(decoded.Events))
		if merged, err := history.Merge([]*history.History{decoded}, 0); err == nil {
			require.NotEmpty(t, CheckHistory(merged))
		}
	})
}
