package registry_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
)

func TestTokensStayForTheRetentionAfterTheLastDeletionOfARestoredAccount(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	id := f.issue("a", longLifetime)
	target := maps.Clone(f.Rows)
	f.write(deleteAccount("a"))
	for index := range 2 {
		jobID := fmt.Sprint("job-", index)
		f.openJob(operator, jobID, nil)
		f.completeJob(jobID, target)
		f.advanceTime(10 * time.Hour)
		f.write(deleteAccount("a"))
	}
	f.advanceTime(23 * time.Hour)
	f.sweep()
	require.Equal(t, stateAccountDeleted, f.getToken(id).GetState())

	f.advanceTime(2 * time.Hour)
	f.sweep()
	require.Zero(t, f.Rows.Count(logentry.KindToken)+f.Rows.Count(logentry.KindDeletedAccount)+f.Rows.Count(logentry.KindRecreatedAccount))
}
