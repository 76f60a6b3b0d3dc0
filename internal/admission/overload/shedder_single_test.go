package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

// Each check is the only one of its connection. See journal/bug-reconnects-collapsed-an-overloaded-gateway.md.
func TestExcessOfSingleChecksIsRefusedBeforeItsTimeout(t *testing.T) {
	var shedder Shedder
	refusedCount := 0
	for age := time.Duration(0); age < freshness.QueryTimeout; age += time.Millisecond {
		if !shedder.Admit(time.Hour+2*age, Message{age, 1, 1}, func() string { return "" }) {
			refusedCount++
		}
	}
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Positive(t, refusedCount) })
}
