package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/cli/importfile"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/operator/eventfeed"
)

// revokedLine is one line of a list of revocations: a token, or an account if TokenID is empty.
type revokedLine struct {
	RevokeTime           string   `json:"revoke_time"`
	Operation            string   `json:"operation"`
	Account              string   `json:"account,omitempty"`
	AccountUID           string   `json:"account_uid,omitempty"`
	TokenID              string   `json:"token_id,omitempty"`
	Revision             uint64   `json:"revision,omitempty,string"`
	ArchivedSequence     uint64   `json:"archived_sequence,omitempty,string"`
	SkipReason           string   `json:"skip_reason,omitempty"`
	Scopes               []string `json:"scopes,omitempty"`
	Audiences            []string `json:"audiences,omitempty"`
	Disabled             bool     `json:"disabled,omitempty"`
	RevocationsPerMinute uint32   `json:"revocations_per_minute,omitempty"`
	WriteBytesPerMinute  uint64   `json:"write_bytes_per_minute,omitempty"`
	ClientSecret         bool     `json:"client_secret,omitempty"`
	ParentTokenID        string   `json:"parent_token_id,omitempty"`
	importfile.DocumentFields
}

// revocationListOutput is the JSON result of the revocations command. The counts of accounts and tokens omit the skipped ones.
type revocationListOutput struct {
	Copy            string         `json:"copy"`
	AccountCount    int            `json:"account_count"`
	TokenCount      int            `json:"token_count"`
	SkippedCounts   map[string]int `json:"skipped_counts"`
	ArchivedThrough timestamp      `json:"archived_through"`
	HasGap          bool           `json:"has_gap"`
	// DescendantPrincipals are the admin tokens whose writes count as the principal's own.
	DescendantPrincipals []string `json:"descendant_principals,omitempty"`
}

func newVaultRevocationsCommand(app *application) *cobra.Command {
	var start, end, outputPath string
	request, result := new(vaultv1.ListRevocationsRequest), &revocationListOutput{SkippedCounts: map[string]int{}}
	command := &cobra.Command{
		Use:   "revocations --principal PRINCIPAL --from TIME --output FILE",
		Short: "List the accounts and tokens that a principal revoked",
		Long: `Write to FILE, as JSON Lines, every account and token that a principal's revocations covered in an interval. Each is
listed with its scopes and document, without the changes that the principal made in that interval. The admin tokens
that it issued in the interval count as the principal. FILE must be new, and only its owner can read it.
'tessaly token reissue' takes it, and passes over the lines with a skip_reason.`,
		Example: `  tessaly vault revocations --principal "token:$TOKEN_ID" --from '2h ago' --output revoked.jsonl`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			now := time.Now()
			startTime, err := parseTimeFlag("from", start, now)
			// Without --to, no difference between the clocks may hide the newest revocations.
			endTime := now.AddDate(1, 0, 0)
			if err == nil && end != "" {
				endTime, err = parseTargetTime(end, now)
			}
			if err != nil {
				return err
			} else if endTime.Before(startTime) {
				return newUsageError("--to=%s is before --from=%s", timestamp(endTime), timestamp(startTime))
			}
			request.StartTime, request.EndTime = timestamppb.New(startTime), timestamppb.New(endTime)
			if err := writeRevocationList(command.Context(), app, request, outputPath, result); err != nil {
				return err
			}
			return app.printResult(result, result.printText)
		},
	}
	registerCopyFlag(command, &result.Copy)
	command.Flags().StringVar(&request.Principal, "principal", "", "the `principal`, as 'tessaly vault timeline' names it")
	command.Flags().StringVar(&start, "from", "", "the first `time`: RFC 3339 with an offset, or relative as in '10m ago'")
	command.Flags().StringVar(&end, "to", "", "the last `time` (default no end)")
	command.Flags().StringVar(&outputPath, "output", "", "the `file` to create")
	for _, name := range []string{"principal", "from", "output"} {
		command.MarkFlagsOneRequired(name)
	}
	return command
}

// writeRevocationList leaves no file if it fails, so that a part is never taken for the list.
func writeRevocationList(ctx context.Context, app *application, request *vaultv1.ListRevocationsRequest, path string, result *revocationListOutput) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return newUsageError("--output: %w", err)
	}
	if err = errors.Join(result.copyPages(ctx, app, request, file), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// copyPages writes the shards in order, and reads several at once. Copy then names the copy of the last one.
func (r *revocationListOutput) copyPages(ctx context.Context, app *application, request *vaultv1.ListRevocationsRequest, output io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	progress, pager := newCountProgress(app, "listed", "records"), revocationPager{app: app, request: request, copyName: r.Copy}
	first := pager.selectCopy(ctx, 0)
	if first.err != nil {
		return first.err
	}
	if err := r.addDescendants(ctx, app, request, first.value); err != nil {
		return err
	}
	recordCount := 0
	var started []<-chan encodedRevocationPage
	for shard := range first.value.GetShardCount() {
		for next := uint32(len(started)); next < min(shard+maxParallelRevocationShards, first.value.GetShardCount()); next++ {
			started = append(started, pager.startShard(ctx, next))
		}
		for page := range started[shard] {
			if page.err == nil {
				_, page.err = output.Write(page.lines)
			}
			if page.err != nil {
				return page.err
			}
			r.countPage(page.copyName, page.value)
			recordCount += len(page.value.GetRecords())
			progress.reportCount(recordCount)
		}
	}
	return ctx.Err()
}

// addDescendants adds to request the admin tokens that descend from its principal, as far as the shard of page is archived.
func (r *revocationListOutput) addDescendants(ctx context.Context, app *application, request *vaultv1.ListRevocationsRequest, page *vaultv1.RevocationPage) error {
	if !registry.CanIssueAdminTokens(request.GetPrincipal()) {
		return nil
	}
	vault, err := app.openVaultClient(r.Copy)
	if err != nil {
		return err
	}
	defer vault.Close()
	// Sub saturates, whereas UnixNano overflows.
	convertTime := func(instant *timestamppb.Timestamp) int64 {
		return max(int64(instant.AsTime().Sub(time.Unix(0, 0))), 0)
	}
	found, err := vault.traceAdminTokens(ctx, app.timeout, eventfeed.Query{
		ShardCount: page.GetShardCount(), Start: eventfeed.Cursor{CommitTime: convertTime(request.GetStartTime())},
		EndTime: min(convertTime(request.GetEndTime()), convertTime(page.GetArchivedThrough())), StallTimeout: descendantStallTimeout,
	}, request.GetPrincipal())
	for _, event := range found.Issuances {
		request.DescendantPrincipals = append(request.DescendantPrincipals, registry.TokenPrincipalPrefix+event.GetTokenId())
	}
	// The pages report the other gaps.
	r.HasGap = slices.ContainsFunc(found.Gaps, func(item eventfeed.Item) bool { return item.Cause != nil })
	r.DescendantPrincipals, r.ArchivedThrough = request.GetDescendantPrincipals(), convertTimestamp(page.GetArchivedThrough())
	return err
}

func (r *revocationListOutput) countPage(copyName string, page *vaultv1.RevocationPage) {
	r.Copy, r.HasGap = copyName, r.HasGap || page.GetHasGap()
	if through := page.GetArchivedThrough().AsTime(); time.Time(r.ArchivedThrough).IsZero() || through.Before(time.Time(r.ArchivedThrough)) {
		r.ArchivedThrough = timestamp(through)
	}
	for _, record := range page.GetRecords() {
		switch {
		case record.GetSkipReason() != "":
			r.SkippedCounts[record.GetSkipReason()]++
		case record.GetTokenId() == "":
			r.AccountCount++
		default:
			r.TokenCount++
		}
	}
}

func convertRevokedRecord(record *vaultv1.RevokedRecord) revokedLine {
	return revokedLine{
		RevokeTime: convertTimestamp(record.GetRevokeTime()).String(), Operation: record.GetOperation(), Account: record.GetAccount(),
		AccountUID: formatUID(record.GetAccountUid()), TokenID: record.GetTokenId(), SkipReason: record.GetSkipReason(),
		Scopes: record.GetScopes(), Audiences: record.GetAudiences(), Disabled: record.GetDisabled(), DocumentFields: importfile.EncodeDocument(record.GetDocument()),
		RevocationsPerMinute: record.GetRevocationsPerMinute(), WriteBytesPerMinute: record.GetWriteBytesPerMinute(),
		Revision: record.GetRevision(), ArchivedSequence: record.GetArchivedSequence(),
		ClientSecret: record.GetClientSecret(), ParentTokenID: record.GetParentTokenId(),
	}
}

func (r *revocationListOutput) printText(text io.Writer) {
	_, _ = fmt.Fprintf(text, "Listed %d accounts and %d tokens to reissue\n", r.AccountCount, r.TokenCount)
	var fields []field
	for _, reason := range slices.Sorted(maps.Keys(r.SkippedCounts)) {
		fields = append(fields, field{"skipped: " + reason, formatNonzero(uint64(r.SkippedCounts[reason]))})
	}
	printFields(text, append(fields, field{"admin tokens that count as the principal", formatNonzero(uint64(len(r.DescendantPrincipals)))}, field{"archived through", r.ArchivedThrough.String()})...)
	if r.HasGap {
		_, _ = fmt.Fprintln(text, "the history does not cover the whole interval, so records may be missing; see 'tessaly vault status'")
	}
}
