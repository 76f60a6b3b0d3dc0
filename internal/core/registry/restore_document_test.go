package registry_test

import (
	"bytes"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/dataset"
)

func TestRestoreReturnsDocumentsOfEveryStoredFormat(t *testing.T) {
	for index, shape := range dataset.BoundaryShapes() {
		f, document := newFixture(t), dataset.Generator{Seed: 1}.BuildDocument(uint64(index), shape)
		f.write(createAccount("a"))
		id := f.issue("a", time.Hour)
		f.write(setAccountDocument("a", string(document)), setTokenDocument(id, string(document)))
		target := maps.Clone(f.Rows)
		f.write(setAccountDocument("a", "replaced"), deleteToken(id))
		f.openJob(operator, "job", nil)
		f.completeJob("job", target)
		for _, actual := range [][]byte{f.getAccount("a").GetDocument(), f.getToken(id).GetDocument()} {
			require.True(t, bytes.Equal(document, actual), "shape=%s", shape)
		}
	}
}
