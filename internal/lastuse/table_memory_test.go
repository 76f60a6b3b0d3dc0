package lastuse

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/admission/budget"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

// No quota bounds the number of long-lived tokens that are used once and then deleted. The fixture has no token records, so all
// of its IDs are those of absent tokens.
func TestUsesOfDeletedTokensFitTheMemoryLimit(t *testing.T) {
	const availableBytes = 4 << 20
	budget.SetAvailableBytes(availableBytes)
	defer budget.SetAvailableBytes(math.MaxInt64)
	f := newFixture(t)
	var encoded []byte
	for key := range uint64(2 * availableBytes / recordSize) {
		encoded = record{key, use{token.ExpiryAt(f.now.Add(90 * 24 * time.Hour)), uint32(f.now.Unix())}}.appendTo(encoded)
	}
	uses := f.services[1].getTable(0)
	uses.mutex.Lock()
	uses.addRecordsLocked(encoded)
	uses.mutex.Unlock()
	f.now = f.now.Add(24 * time.Hour)
	require.NoError(t, f.services[1].maintainTable(0, true))
	knownbug.ExpectFailure(t, func(t assert.TestingT) {
		assert.Less(t, len(uses.uses)*recordSize, availableBytes, "bytes of records in memory")
	})
}
