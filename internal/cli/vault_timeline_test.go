package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
)

func TestTimelineChartMarksTheIncidentAndEscapesThePrincipal(t *testing.T) {
	start := time.Date(2027, 1, 7, 14, 30, 0, 0, time.UTC)
	steady := &vaultv1.TimelineSeries{Principal: "client:api", Operation: "issue_token"}
	for index := range uint32(10) {
		steady.Buckets = append(steady.Buckets, &vaultv1.TimelineBucket{Index: 2 + index, OperationCount: 900})
	}
	burst := &vaultv1.TimelineSeries{Principal: "client:it's\x1b[2J\n", Operation: "delete_account", Buckets: []*vaultv1.TimelineBucket{
		{Index: 8, OperationCount: 100, FirstCommitTime: start.Add(8500 * time.Millisecond).UnixNano()}, {Index: 9, OperationCount: 400},
	}}
	result := buildTimelineOutput(&vaultv1.GetTimelineRequest{StartSecond: start.Unix(), EndSecond: start.Unix() + 20}, &vaultv1.Timeline{
		BucketSeconds: 1, Series: []*vaultv1.TimelineSeries{steady, burst},
		HistoryStart: timestamppb.New(start.Add(2 * time.Second)), ArchivedThrough: timestamppb.New(start.Add(11 * time.Second)),
	})
	result.Copy = "a"
	var output strings.Builder
	printTimeline(&output, result, "payments/")
	require.Equal(t, `2027-01-07T14:30:02Z to 2027-01-07T14:30:12Z, 1s per column

WRITES      PEAK/S  TOTAL  OPERATION       PRINCIPAL
······▂█··  400     500    delete_account  client:it's\x1b[2J\n
██████████  900     9000   issue_token     client:api
      ^ first anomalous write

copy a has archived through 2027-01-07T14:30:11.000000000Z

BURST FROM                      EXCESS  OPERATION       PRINCIPAL
2027-01-07T14:30:08.500000000Z  500     delete_account  client:it's\x1b[2J\n

suspect:     client:it's\x1b[2J\n
restore to:  2027-01-07T14:30:08.499999999Z
next:        tessaly restore plan --prefix 'payments/' --changed-by 'client:it'\''s\x1b[2J\n' --block 'client:it'\''s\x1b[2J\n' --to 2027-01-07T14:30:08.499999999Z
`, output.String())
}

func TestAuditCommandsOnAnIdleVault(t *testing.T) {
	f := newVaultFixture(t)
	f.serve()
	timeline := f.run(exitSuccess, "timeline --last 14d")
	require.Equal(t, []any{[]any{}, []any{}, nil}, []any{timeline["series"], timeline["anomalies"], timeline["suggested_time"]})
	require.Equal(t, []any{}, f.run(exitSuccess, "history payments/ledger")["events"])
	f.run(exitUsage, "timeline --prefix pay")
	f.run(exitUsage, "timeline --last 0s")
	f.run(exitUsage, "history payments/ledger --to yesterday")
	f.run(exitUsage, "history payments/ledger --limit 0")
}
