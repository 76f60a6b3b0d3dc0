package cli

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/pki"
)

// vaultStatusOutput repeats the most complete copy at the top level.
type vaultStatusOutput struct {
	vaultCopyOutput
	Copies []vaultCopyOutput `json:"copies"`
}

type vaultCopyOutput struct {
	Copy                string                `json:"copy"`
	Error               string                `json:"error,omitempty"`
	ClusterID           string                `json:"cluster_id"`
	ShardCount          uint32                `json:"shard_count"`
	ArchivedThrough     timestamp             `json:"archived_through"`
	LagSeconds          *float64              `json:"lag_seconds"`
	Gaps                []vaultGapOutput      `json:"gaps"`
	RestorableIntervals []vaultIntervalOutput `json:"restorable_intervals"`
	UnverifiedIntervals []vaultIntervalOutput `json:"unverified_intervals"`
	Alarms              []vaultAlarmOutput    `json:"alarms"`
	Shards              []vaultShardOutput    `json:"shards"`
}

type vaultGapOutput struct {
	Shard         uint32    `json:"shard"`
	Reason        string    `json:"reason"`
	FirstSequence uint64    `json:"first_sequence"`
	LastSequence  *uint64   `json:"last_sequence"`
	Start         timestamp `json:"start"`
	End           timestamp `json:"end"`
	Permanent     bool      `json:"permanent"`
}

type vaultIntervalOutput struct {
	Start timestamp `json:"start"`
	End   timestamp `json:"end"`
}

type vaultAlarmOutput struct {
	Type    string  `json:"type"`
	Node    string  `json:"node"`
	Shard   *uint32 `json:"shard"`
	Message string  `json:"message"`
}

type vaultShardOutput struct {
	Shard              uint32            `json:"shard"`
	Node               string            `json:"node"`
	Source             string            `json:"source"`
	ArchivedSequence   uint64            `json:"archived_sequence"`
	ArchivedThrough    timestamp         `json:"archived_through"`
	Hash               string            `json:"hash"`
	Epoch              uint32            `json:"epoch"`
	RetentionDays      float64           `json:"retention_days"`
	LegalHolds         []string          `json:"legal_holds"`
	FutureEntryCount   uint64            `json:"future_entry_count"`
	LateEntryCount     uint64            `json:"late_entry_count"`
	RemainingManifests map[string]uint64 `json:"remaining_manifests,omitempty"`
	// RestorableIntervals can start earlier than the copy's, which are those that all shards share.
	RestorableIntervals []vaultIntervalOutput `json:"restorable_intervals"`
	UnverifiedIntervals []vaultIntervalOutput `json:"unverified_intervals"`
}

func newVaultStatusCommand(app *application) *cobra.Command {
	var copyName string
	command := &cobra.Command{
		Use:   "status",
		Short: "Show what the vault has archived, and what it lacks",
		Long: `Show the archived position, lag, restorable intervals and gaps of the most complete copy, then a line for
each copy and every alarm. A gap without an end means that the feed is silent or behind. A permanent gap is one
that no store and no other copy could fill. The command succeeds if any copy answers. A copy whose
certificate has expired is shown with that error, and does not count.`,
		Example: `  tessaly vault status
  tessaly vault status --copy a --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			client, err := app.openVaultClient(copyName)
			if err != nil {
				return err
			}
			defer client.Close()
			ctx, cancel := context.WithTimeout(command.Context(), app.timeout)
			defer cancel()
			results := callVaultCopies(ctx, client, getVaultStatus)
			app.completeFailedStatuses(ctx, results)
			best := slices.MinFunc(results, compareVaultCopies)
			if best.value.GetClusterId() == "" {
				return best.err
			}
			output := vaultStatusOutput{vaultCopyOutput: newVaultCopyOutput(best), Copies: convertAll(results, newVaultCopyOutput)}
			return cmp.Or(app.printResult(output, output.print), best.err)
		},
	}
	registerCopyFlag(command, &copyName)
	return command
}

func getVaultStatus(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.GetStatusResponse, error) {
	return vaultv1.NewVaultServiceClient(connection).GetStatus(ctx, &vaultv1.GetStatusRequest{})
}

// completeFailedStatuses gives each failed copy its gaps, and leaves its error. A node with an expired certificate
// archives nothing, and still knows since when. Of any other, nothing is known.
func (app *application) completeFailedStatuses(ctx context.Context, results []copyResult[*vaultv1.GetStatusResponse]) {
	shardCount := uint32(1)
	for index, result := range results {
		if strings.Contains(formatError(result.err), "certificate has expired") {
			if client, err := app.openVaultClientWithTLS(result.copyName, (*pki.Credentials).DiagnosticClientConfig); err == nil {
				results[index].value = callVaultCopies(ctx, client, getVaultStatus)[0].value
				_ = client.Close()
			}
		}
		shardCount = max(shardCount, results[index].value.GetShardCount())
	}
	unknown := new(vaultv1.GetStatusResponse)
	for shard := range shardCount {
		unknown.Gaps = append(unknown.Gaps, &vaultv1.Gap{Shard: shard, Reason: vaultv1.GapReason_GAP_REASON_NODE_UNREACHABLE, FirstSequence: 1})
	}
	for index := range results {
		results[index].value = cmp.Or(results[index].value, unknown)
	}
}

// compareVaultCopies orders copies that answered first, then by fewer gaps, then by the newer position.
func compareVaultCopies(left, right copyResult[*vaultv1.GetStatusResponse]) int {
	countGaps := func(result copyResult[*vaultv1.GetStatusResponse]) int {
		if result.err != nil {
			return math.MaxInt
		} else if result.value.GetArchivedThrough() == nil {
			return math.MaxInt - 1
		}
		return len(result.value.GetGaps())
	}
	return cmp.Or(cmp.Compare(countGaps(left), countGaps(right)), right.value.GetArchivedThrough().AsTime().Compare(left.value.GetArchivedThrough().AsTime()))
}

func newVaultCopyOutput(result copyResult[*vaultv1.GetStatusResponse]) vaultCopyOutput {
	status := result.value
	output := vaultCopyOutput{
		Copy: cmp.Or(status.GetCopy(), result.copyName), Error: formatError(result.err), ClusterID: status.GetClusterId(), ShardCount: status.GetShardCount(),
		ArchivedThrough: convertTimestamp(status.GetArchivedThrough()), Gaps: convertAll(status.GetGaps(), newVaultGapOutput),
		RestorableIntervals: convertAll(status.GetRestorableIntervals(), newVaultIntervalOutput),
		UnverifiedIntervals: convertAll(status.GetUnverifiedIntervals(), newVaultIntervalOutput),
		Alarms: convertAll(status.GetAlarms(), func(alarm *vaultv1.Alarm) vaultAlarmOutput {
			return vaultAlarmOutput{Type: formatEnum(alarm.GetType(), "ALARM_TYPE_"), Node: alarm.GetNode(), Shard: alarm.Shard, Message: alarm.GetMessage()}
		}),
		Shards: convertAll(status.GetShards(), func(shard *vaultv1.ShardStatus) vaultShardOutput {
			return vaultShardOutput{
				Shard: shard.GetShard(), Node: shard.GetNode(), Source: shard.GetSource(), ArchivedSequence: shard.GetArchivedSequence(),
				ArchivedThrough: convertTimestamp(shard.GetArchivedThrough()), Hash: hex.EncodeToString(shard.GetHash()), Epoch: shard.GetEpoch(),
				RetentionDays: shard.GetRetention().AsDuration().Hours() / hoursPerDay, LegalHolds: append([]string{}, shard.GetLegalHolds()...),
				FutureEntryCount: shard.GetFutureEntryCount(), LateEntryCount: shard.GetLateEntryCount(), RemainingManifests: shard.GetRemainingManifests(),
				RestorableIntervals: convertAll(shard.GetRestorableIntervals(), newVaultIntervalOutput),
				UnverifiedIntervals: convertAll(shard.GetUnverifiedIntervals(), newVaultIntervalOutput),
			}
		}),
	}
	if status.GetLag() != nil {
		output.LagSeconds = new(status.GetLag().AsDuration().Seconds())
	}
	return output
}

func newVaultIntervalOutput(interval *vaultv1.Interval) vaultIntervalOutput {
	return vaultIntervalOutput{Start: convertTimestamp(interval.GetStart()), End: convertTimestamp(interval.GetEnd())}
}

func newVaultGapOutput(gap *vaultv1.Gap) vaultGapOutput {
	output := vaultGapOutput{
		Shard: gap.GetShard(), Reason: formatEnum(gap.GetReason(), "GAP_REASON_"), FirstSequence: gap.GetFirstSequence(),
		Start: convertTimestamp(gap.GetStart()), End: convertTimestamp(gap.GetEnd()), Permanent: gap.GetPermanent(),
	}
	if gap.GetLastSequence() != 0 {
		output.LastSequence = new(gap.GetLastSequence())
	}
	return output
}

func (o vaultStatusOutput) print(output io.Writer) {
	fields := []field{
		{"cluster", o.ClusterID}, {"shards", fmt.Sprint(o.ShardCount)}, {"copy", o.Copy},
		{"archived through", cmp.Or(o.ArchivedThrough.String(), "nothing yet")}, {"lag", o.formatLag()},
	}
	for _, interval := range o.RestorableIntervals {
		fields = append(fields, field{"restorable", fmt.Sprintf("%s to %s", interval.Start, interval.End)})
	}
	for _, interval := range o.UnverifiedIntervals {
		fields = append(fields, field{"unverified", fmt.Sprintf("%s to %s", interval.Start, interval.End)})
	}
	printFields(output, append(fields, field{"gaps", strconv.Itoa(len(o.Gaps))})...)
	printVaultGaps(output, o.Gaps)
	var copies, alarms, jobs [][]string
	for _, each := range o.Copies {
		var retention, holds string
		if len(each.Shards) > 0 {
			retention, holds = fmt.Sprintf("%gd", each.Shards[0].RetentionDays), formatList(each.Shards[0].LegalHolds)
		}
		copies = append(copies, []string{each.Copy, each.ArchivedThrough.String(), each.formatLag(), strconv.Itoa(len(each.Gaps)), retention, holds, each.Error})
		alarms, jobs = append(alarms, formatAlarmRows(each.Alarms)...), append(jobs, each.formatJobRows()...)
	}
	fmt.Fprintln(output)
	printTable(output, []string{"COPY", "ARCHIVED THROUGH", "LAG", "GAPS", "RETENTION", "HOLDS", "ERROR"}, copies)
	if len(alarms) > 0 {
		fmt.Fprintln(output)
		printTable(output, []string{"ALARM", "NODE", "SHARDS", "MESSAGE"}, alarms)
	}
	if len(jobs) > 0 {
		fmt.Fprintln(output)
		printTable(output, []string{"JOB", "COPY", "REMAINING MANIFESTS"}, jobs)
	}
}

// formatJobRows omits the verification, which never ends.
func (o vaultCopyOutput) formatJobRows() (rows [][]string) {
	for _, job := range []string{"index_files", "locks", "legal_holds"} {
		var count uint64
		for _, shard := range o.Shards {
			count += shard.RemainingManifests[job]
		}
		if count > 0 {
			rows = append(rows, []string{job, o.Copy, fmt.Sprint(count)})
		}
	}
	return rows
}

// formatAlarmRows merges consecutive alarms that differ only in their shard.
func formatAlarmRows(alarms []vaultAlarmOutput) (rows [][]string) {
	const shardColumn = 2
	var previous vaultAlarmOutput
	for _, alarm := range alarms {
		if alarm.Shard != nil && previous.Shard != nil && alarm.Type == previous.Type && alarm.Node == previous.Node && alarm.Message == previous.Message {
			rows[len(rows)-1][shardColumn] += "," + formatOptional(alarm.Shard)
		} else {
			rows = append(rows, []string{alarm.Type, alarm.Node, formatOptional(alarm.Shard), alarm.Message})
		}
		previous = alarm
	}
	return rows
}

func (o vaultCopyOutput) formatLag() string {
	if o.LagSeconds == nil {
		return ""
	}
	return fmt.Sprintf("%.1fs", *o.LagSeconds)
}

func printVaultGaps(output io.Writer, gaps []vaultGapOutput) {
	if len(gaps) == 0 {
		return
	}
	fmt.Fprintln(output)
	printTable(output, []string{"SHARD", "FIRST", "LAST", "START", "END", "PERMANENT", "REASON"}, convertAll(gaps, func(gap vaultGapOutput) []string {
		return []string{
			fmt.Sprint(gap.Shard), fmt.Sprint(gap.FirstSequence), formatOptional(gap.LastSequence),
			gap.Start.String(), gap.End.String(), strconv.FormatBool(gap.Permanent), gap.Reason,
		}
	}))
}

func formatOptional[T any](value *T) string {
	if value == nil {
		return ""
	}
	return fmt.Sprint(*value)
}

func convertTimestamp(instant *timestamppb.Timestamp) timestamp {
	if instant == nil {
		return timestamp{}
	}
	return timestamp(instant.AsTime())
}

// convertAll never returns nil, so that an empty list is [] in JSON.
func convertAll[From, To any](values []From, convert func(From) To) []To {
	converted := make([]To, len(values))
	for index, value := range values {
		converted[index] = convert(value)
	}
	return converted
}
