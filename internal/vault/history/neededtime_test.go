package history_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTargetTimeOfAnApprovedRestoreDoesNotExpire(t *testing.T) {
	f := newFixture(t, 1)
	f.runDays(2)
	f.write(3)
	target, sequence := f.clock.Now(), f.log.GetHead().GetSequence()
	f.archive.KeepHistoryFrom(func() time.Time { return target })
	f.runDays(16)
	f.requireState(sequence)
	require.False(t, f.shard.IsRestorable(1))

	target = time.Time{}
	f.runDays(1)
	require.False(t, f.shard.IsRestorable(sequence))
}
