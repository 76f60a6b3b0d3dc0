package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/vault/anomaly"
)

const (
	maxChartColumns = 60
	maxChartRows    = 15
	// maxChartAnomalies bounds the anomalies of the text output.
	maxChartAnomalies = 5
)

var chartLevels = []rune("·▁▂▃▄▅▆▇█")

type timelineFlags struct{ copyName, last, end, prefix, principal, operation string }

// timelineOutput is the JSON result of the timeline command. Start and End cover the archived part of the window.
type timelineOutput struct {
	Copy            string    `json:"copy"`
	Start           timestamp `json:"start"`
	End             timestamp `json:"end"`
	BucketSeconds   int64     `json:"bucket_seconds"`
	ArchivedThrough timestamp `json:"archived_through"`
	HasGap          bool      `json:"has_gap"`
	// Series is ordered by the rank of its anomaly, then by count.
	Series    []seriesOutput  `json:"series"`
	Anomalies []anomalyOutput `json:"anomalies"`
	// PrincipalAccounts has the accounts of the principals that are tokens.
	PrincipalAccounts accountsByPrincipal `json:"principal_accounts,omitempty"`
	SuspectPrincipal  string              `json:"suspect_principal,omitempty"`
	SuggestedTime     timestamp           `json:"suggested_time"`
	// BurstTargetTime is the instant before the first anomalous write. SuggestedTime is earlier if a restore to it would bring back undone writes.
	BurstTargetTime timestamp `json:"burst_target_time"`
	// SuggestionError is set if the vault could not search for those.
	SuggestionError string `json:"suggestion_error,omitempty"`
	// EarlierWrites is what SuspectPrincipal wrote at or before SuggestedTime, also before the window.
	EarlierWrites *earlierWritesOutput `json:"earlier_writes,omitempty"`
}

type seriesOutput struct {
	Principal     string         `json:"principal"`
	Operation     string         `json:"operation"`
	Count         uint64         `json:"count"`
	PeakPerSecond float64        `json:"peak_per_second"`
	Buckets       []bucketOutput `json:"buckets"`
}

type bucketOutput struct {
	Start           timestamp `json:"start"`
	Count           uint64    `json:"count"`
	FirstCommitTime timestamp `json:"first_commit_time"`
}

type anomalyOutput struct {
	Principal   string    `json:"principal"`
	Operation   string    `json:"operation"`
	Start       timestamp `json:"start"`
	ExcessCount uint64    `json:"excess_count"`
}

func newVaultTimelineCommand(app *application) *cobra.Command {
	var flags timelineFlags
	command := &cobra.Command{
		Use:   "timeline",
		Short: "Chart writes per second, and suggest the time to restore to",
		Long: `Chart the archived writes per second by operation and principal, list the bursts, and print the instant
before the first anomalous write of the most suspect principal. It also lists that principal's earlier
writes, and the time that undoes them too. Both times are suggestions: check them with 'tessaly restore plan'.
The window must begin before the burst.`,
		Example: `  tessaly vault timeline
  tessaly vault timeline --last 6h --prefix payments/
  tessaly vault timeline --to 2027-01-07T14:40:00Z --last 20m --principal client:cleanup`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runTimeline(command.Context(), app, &flags) },
	}
	registerCopyFlag(command, &flags.copyName)
	command.Flags().StringVar(&flags.last, "last", "15m", "`length` of the window, with the units d, h, m or s")
	command.Flags().StringVar(&flags.end, "to", "0s ago", "end `time` of the window: RFC 3339 with an offset, or relative as in '10m ago'")
	command.Flags().StringVar(&flags.prefix, "prefix", "", "count only the names with this `prefix` of one or two components, as in payments/prod/")
	command.Flags().StringVar(&flags.principal, "principal", "", "show only this `principal`")
	command.Flags().StringVar(&flags.operation, "operation", "", "show only this `operation`, as in delete_account")
	return command
}

func (f *timelineFlags) buildRequest() (*vaultv1.GetTimelineRequest, error) {
	end, err := parseTargetTime(f.end, time.Now())
	if err != nil {
		return nil, err
	}
	length, isValid := parseAge(f.last)
	if !isValid || length < time.Second {
		return nil, newUsageError("--last=%q, expected at least 1s, with the units d, h, m or s", f.last)
	}
	return &vaultv1.GetTimelineRequest{
		StartSecond: max(end.Add(-length).Unix()+1, 0), EndSecond: end.Unix(), Prefix: f.prefix, Principal: f.principal, Operation: f.operation,
	}, nil
}

func runTimeline(ctx context.Context, app *application, flags *timelineFlags) error {
	request, err := flags.buildRequest()
	if err != nil {
		return err
	}
	answer, err := queryNewestCopy(ctx, app, flags.copyName, func(ctx context.Context, audit vaultv1.AuditServiceClient) (*vaultv1.Timeline, error) {
		return audit.GetTimeline(ctx, request)
	})
	if err != nil {
		return err
	}
	result := buildTimelineOutput(request, answer.value)
	result.Copy = answer.copyName
	result.PrincipalAccounts = app.findPrincipalAccounts(ctx, answer.copyName, convertAll(result.Series, func(series seriesOutput) string { return series.Principal }))
	if result.SuspectPrincipal != "" {
		vault, err := app.openVaultClient(answer.copyName)
		if err != nil {
			return err
		}
		defer vault.Close()
		suggestion := client.Restore{Range: client.KeyRange{Prefix: flags.prefix}, TargetTime: time.Time(result.SuggestedTime), ChangedBy: result.SuspectPrincipal}
		if suggestion.TargetTime, err = app.findTargetBeforeUndoneWrites(ctx, vault, suggestion); err != nil {
			result.SuggestionError = err.Error()
		}
		result.SuggestedTime = timestamp(suggestion.TargetTime)
		ctx, cancel := context.WithTimeout(ctx, app.timeout)
		defer cancel()
		result.EarlierWrites = findEarlierWrites(ctx, vault, vault, suggestion.BuildSpecification())
	}
	return app.printResult(result, func(output io.Writer) { printTimeline(output, result, flags.prefix) })
}

// maxCompleteCopyLag is how far a copy may be behind one that is being refilled, and still be preferred.
const maxCompleteCopyLag = 10 * time.Second

// queryNewestCopy asks every copy, and returns the answer of the one that has archived the most. It prefers a copy
// whose gaps are all permanent, because one that is being refilled has the newest writes before it has the earlier ones.
func queryNewestCopy[Answer interface{ GetArchivedThrough() *timestamppb.Timestamp }](ctx context.Context, app *application, copyName string,
	query func(context.Context, vaultv1.AuditServiceClient) (Answer, error),
) (newest copyResult[Answer], err error) {
	vault, err := app.openVaultClient(copyName)
	if err != nil {
		return newest, err
	}
	defer vault.Close()
	ctx, cancel := context.WithTimeout(ctx, app.timeout)
	defer cancel()
	type rankedAnswer struct {
		answer     Answer
		isComplete bool
	}
	isNewestComplete := false
	for index, result := range callVaultCopies(ctx, vault, func(ctx context.Context, connection grpc.ClientConnInterface) (rankedAnswer, error) {
		status, statusErr := vaultv1.NewVaultServiceClient(connection).GetStatus(ctx, new(vaultv1.GetStatusRequest))
		answer, err := query(ctx, vaultv1.NewAuditServiceClient(connection))
		// A gap without an end is lag, which the answer reports.
		return rankedAnswer{answer, statusErr == nil && !slices.ContainsFunc(status.GetGaps(), func(gap *vaultv1.Gap) bool { return !gap.GetPermanent() && gap.GetEnd() != nil })}, err
	}) {
		isBetter := result.value.isComplete
		lead := result.value.answer.GetArchivedThrough().AsTime().Sub(newest.value.GetArchivedThrough().AsTime())
		if result.value.isComplete == isNewestComplete || lead.Abs() > maxCompleteCopyLag {
			isBetter = lead > 0
		}
		if index == 0 || result.err == nil && (newest.err != nil || isBetter) {
			newest, isNewestComplete = copyResult[Answer]{result.copyName, result.value.answer, result.err}, result.value.isComplete
		} else if newest.err != nil {
			newest.err = selectError(newest.err, result.err)
		}
	}
	return newest, newest.err
}

func buildTimelineOutput(request *vaultv1.GetTimelineRequest, timeline *vaultv1.Timeline) *timelineOutput {
	width := timeline.GetBucketSeconds()
	findIndex := func(instant *timestamppb.Timestamp) uint32 {
		return uint32((min(max(instant.GetSeconds(), request.GetStartSecond()), request.GetEndSecond()) - request.GetStartSecond()) / width)
	}
	getBucketStart := func(index uint32) timestamp {
		return timestamp(time.Unix(request.GetStartSecond()+int64(index)*width, 0))
	}
	first, last := findIndex(timeline.GetHistoryStart()), findIndex(timeline.GetArchivedThrough())
	result := &timelineOutput{BucketSeconds: width, ArchivedThrough: convertTimestamp(timeline.GetArchivedThrough()), HasGap: timeline.GetHasGap()}
	result.Series = convertAll(timeline.GetSeries(), func(series *vaultv1.TimelineSeries) seriesOutput {
		converted := seriesOutput{Principal: series.GetPrincipal(), Operation: series.GetOperation()}
		for _, bucket := range series.GetBuckets() {
			first, last = min(first, bucket.GetIndex()), max(last, bucket.GetIndex())
			converted.Count += bucket.GetOperationCount()
			converted.PeakPerSecond = max(converted.PeakPerSecond, float64(bucket.GetOperationCount())/float64(width))
			converted.Buckets = append(converted.Buckets,
				bucketOutput{getBucketStart(bucket.GetIndex()), bucket.GetOperationCount(), timestamp(time.Unix(0, bucket.GetFirstCommitTime()))})
		}
		return converted
	})
	last = max(first, last)
	result.Start, result.End = getBucketStart(first), getBucketStart(last+1)

	anomalies := anomaly.Find(timeline.GetSeries(), first, last)
	result.Anomalies = convertAll(anomalies, func(found anomaly.Anomaly) anomalyOutput {
		return anomalyOutput{found.Principal, found.Operation, timestamp(found.Start), found.ExcessCount}
	})
	if len(anomalies) > 0 {
		result.SuspectPrincipal, result.SuggestedTime = anomalies[0].Principal, timestamp(anomaly.SuggestTarget(anomalies))
		result.BurstTargetTime = result.SuggestedTime
	}
	ranks := map[[2]string]int{}
	for index, found := range anomalies {
		ranks[[2]string{found.Principal, found.Operation}] = len(anomalies) - index
	}
	slices.SortStableFunc(result.Series, func(left, right seriesOutput) int {
		return cmp.Or(ranks[[2]string{right.Principal, right.Operation}]-ranks[[2]string{left.Principal, left.Operation}], cmp.Compare(right.Count, left.Count))
	})
	return result
}

func printTimeline(output io.Writer, result *timelineOutput, prefix string) {
	if len(result.Series) == 0 {
		fmt.Fprintln(output, "no archived write matches")
	} else {
		printChart(output, result)
	}
	fmt.Fprintf(output, "\ncopy %s has archived through %s\n", escapeControls(result.Copy), cmp.Or(result.ArchivedThrough.String(), "no write"))
	if result.HasGap {
		fmt.Fprintln(output, "the window overlaps a gap, so counts may be too low; see 'tessaly vault status'")
	}
	if len(result.Anomalies) == 0 {
		fmt.Fprintln(output, "no burst stands out; if the incident began before the window, widen it with --last")
		return
	}
	fmt.Fprintln(output)
	printTable(output, []string{"BURST FROM", "EXCESS", "OPERATION", "PRINCIPAL"},
		convertAll(result.Anomalies[:min(len(result.Anomalies), maxChartAnomalies)], func(found anomalyOutput) []string {
			return []string{found.Start.String(), fmt.Sprint(found.ExcessCount), found.Operation, result.PrincipalAccounts.describe(found.Principal)}
		}))
	fmt.Fprintln(output)
	formatPlanCommand := func(target timestamp) string {
		selection := "--all"
		if prefix != "" {
			selection = "--prefix " + quoteForShell(prefix)
		}
		return fmt.Sprintf("tessaly restore plan %s --changed-by %[2]s --block %[2]s --to %s", selection, quoteForShell(result.SuspectPrincipal), target)
	}
	printFields(output, field{"suspect", result.PrincipalAccounts.describe(result.SuspectPrincipal)},
		field{"restore to", result.SuggestedTime.String()}, field{"next", formatPlanCommand(result.SuggestedTime)})
	if time.Time(result.SuggestedTime).Before(time.Time(result.BurstTargetTime)) {
		fmt.Fprintln(output, "\nThis time precedes the burst, because writes that an earlier restore has undone come back with a later one.")
	}
	if result.SuggestionError != "" {
		fmt.Fprintf(output, "\nWarning: undone writes may come back with this time; the search for them failed: %s\n", escapeControls(result.SuggestionError))
	}
	result.EarlierWrites.printText(output, nil, formatPlanCommand)
}

// printChart prints one row for each series. Each row has its own scale, so that a burst shows beside busier series.
func printChart(output io.Writer, result *timelineOutput) {
	start, bucketWidth := time.Time(result.Start), time.Duration(result.BucketSeconds)*time.Second
	bucketCount := int(time.Time(result.End).Sub(start) / bucketWidth)
	columnWidth := time.Duration((bucketCount-1)/maxChartColumns+1) * bucketWidth
	findColumn := func(instant time.Time) int { return int(instant.Sub(start) / columnWidth) }
	columnCount := findColumn(time.Time(result.End).Add(-time.Nanosecond)) + 1

	fmt.Fprintf(output, "%s to %s, %s per column\n\n", start.UTC().Format(time.RFC3339), time.Time(result.End).UTC().Format(time.RFC3339), columnWidth)
	rows := convertAll(result.Series[:min(len(result.Series), maxChartRows)], func(series seriesOutput) []string {
		peaks := make([]uint64, columnCount)
		for _, bucket := range series.Buckets {
			column := findColumn(time.Time(bucket.Start))
			peaks[column] = max(peaks[column], bucket.Count)
		}
		return []string{
			drawBars(peaks), fmt.Sprintf("%.0f", math.Ceil(series.PeakPerSecond)), fmt.Sprint(series.Count), series.Operation, result.PrincipalAccounts.describe(series.Principal),
		}
	})
	printTable(output, []string{"WRITES", "PEAK/S", "TOTAL", "OPERATION", "PRINCIPAL"}, rows)
	if len(result.Anomalies) > 0 {
		fmt.Fprintf(output, "%s^ first anomalous write\n", strings.Repeat(" ", findColumn(time.Time(result.BurstTargetTime).Add(time.Nanosecond))))
	}
	if omittedCount := len(result.Series) - len(rows); omittedCount > 0 {
		fmt.Fprintf(output, "%d more series are in --json\n", omittedCount)
	}
}

// drawBars scales counts, of which at least one is positive, to the largest. Only zero gets the lowest level.
func drawBars(counts []uint64) string {
	peak, topLevel := slices.Max(counts), uint64(len(chartLevels)-1)
	return string(convertAll(counts, func(count uint64) rune { return chartLevels[(count*topLevel+peak-1)/peak] }))
}

// quoteForShell makes text one literal word of a POSIX shell.
func quoteForShell(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }
