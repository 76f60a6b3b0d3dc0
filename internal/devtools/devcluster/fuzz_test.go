package devcluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/config"
)

// FuzzApplyOverrides requires that `dev --set` reports every bad key or value as an invalid argument.
func FuzzApplyOverrides(f *testing.F) {
	f.Add("lease.duration", "750ms", int64(0))
	f.Add("lease..duration.", "\x00", int64(-1))
	f.Add("roles", "store", int64(1))
	f.Fuzz(func(t *testing.T, key, text string, number int64) {
		for _, value := range []any{text, number, []any{text, number}, map[string]any{text: number}} {
			if err := applyOverrides(new(config.Node), map[string]any{key: value}); err != nil {
				require.ErrorIs(t, err, ErrInvalidArgument)
			}
		}
	})
}
