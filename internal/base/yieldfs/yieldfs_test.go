package yieldfs

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/base/nonblocking"
)

func TestOnlyTableAndBlobWritersYield(t *testing.T) {
	for name, expected := range map[string]bool{"000007.sst": true, "000008.blob": true, "MANIFEST-000001": false} {
		inner := vfs.NewMem()
		created, err := Wrap(inner).Create(name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = created.Write([]byte("block"))
		require.NoError(t, err)
		require.NoError(t, created.Close())

		wrapped, isWrapped := created.(*file)
		require.Equal(t, expected, isWrapped && wrapped.yielder != nonblocking.Yielder{}, name)
		opened, err := inner.Open(name)
		require.NoError(t, err)
		content, err := io.ReadAll(opened)
		require.NoError(t, err)
		require.Equal(t, "block", string(content))
	}
}
