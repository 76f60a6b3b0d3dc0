package registry_test

import (
	"bytes"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/registry"
)

func TestRestoreReturnsDocumentsOfEveryStoredFormat(t *testing.T) {
	for _, size := range []int{0, 1, 63, 64, 1000, 32<<10 - 1, 32 << 10, registry.MaxDocumentSize} {
		for _, document := range [][]byte{generateRandomDocument(size), generatePolicyDocument(size), make([]byte, size)} {
			f := newFixture(t)
			f.write(createAccount("a"))
			id := f.issue("a", time.Hour)
			f.write(setAccountDocument("a", string(document)), setTokenDocument(id, string(document)))
			target := maps.Clone(f.Rows)
			f.write(setAccountDocument("a", "replaced"), deleteToken(id))
			f.openJob(operator, "job", nil)
			f.completeJob("job", target)
			for _, stored := range [][]byte{f.getAccount("a").GetDocument(), f.getToken(id).GetDocument()} {
				require.True(t, bytes.Equal(document, stored), "size=%d", size)
			}
		}
	}
}
