package yieldfs

import (
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOnlyTableAndBlobWritersYield(t *testing.T) {
	for name, expected := range map[string]bool{"000007.sst": true, "000008.blob": true, "MANIFEST-000001": false} {
		inner := vfs.NewMem()
		created, err := Wrap(inner).Create(name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		createTime := time.Now()
		time.Sleep(yieldInterval)
		_, err = created.Write([]byte("block"))
		require.NoError(t, err)
		require.NoError(t, created.Close())

		wrapped, isWrapped := created.(*file)
		require.Equal(t, expected, isWrapped && wrapped.lastYieldTime.After(createTime), name)
		opened, err := inner.Open(name)
		require.NoError(t, err)
		content, err := io.ReadAll(opened)
		require.NoError(t, err)
		require.Equal(t, "block", string(content))
	}
}
