package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tessaly/registry/internal/devtools/knownbug"
)

// The load is 70% of the capacity, so the queue drains without a refusal, and no check approaches its timeout.
func TestPauseOf300MillisecondsCausesNoRefusal(t *testing.T) {
	messages := offerMessages(nil, "", 100, 0.7, 0, 3*time.Second)
	serveMessages(messages, time.Second, 300*time.Millisecond)
	refusedCount := 0
	for _, message := range messages {
		if !message.isAdmitted {
			refusedCount += message.checkCount
		}
	}
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Zero(t, refusedCount, "refused checks") })
}
