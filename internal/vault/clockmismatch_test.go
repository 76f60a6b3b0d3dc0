package vault_test

import (
	"testing"
	"time"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

func TestCopyThatArchivesLaterLearnsAClockMismatchFromAnother(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1", "b1")
	h.start("a1")
	h.write(10)
	h.cluster.UseLog(0, func(log *historytest.Log) {
		log.Add(&logentry.Entry{CommitTime: h.clock.Now().Add(time.Hour).UnixNano()})
	})
	mismatch := gap{0, vaultv1.GapReason_GAP_REASON_CLOCK_MISMATCH, 11, 12, true}
	h.waitUntilArchived("a1", gap{0, mismatch.reason, 11, 11, true})
	h.clock.Advance(2 * time.Hour)
	h.write(5)
	h.waitUntilArchived("a1", mismatch)

	h.start("b1")
	h.waitUntilArchived("b1", mismatch)
}
