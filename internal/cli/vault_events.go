package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/operator/eventfeed"
	"github.com/tessaly/registry/internal/vault/restore"
)

// eventLine is one line of the events command.
type eventLine struct {
	CommitTime       timestamp `json:"commit_time"`
	Principal        string    `json:"principal"`
	PrincipalAccount string    `json:"principal_account,omitempty"`
	Operation        string    `json:"operation"`
	Change           string    `json:"change,omitempty"`
	Account          string    `json:"account"`
	TokenID          string    `json:"token_id"`
	ReplacedTokenID  string    `json:"replaced_token_id,omitempty"`
	ParentTokenID    string    `json:"parent_token_id,omitempty"`
	Prefix           string    `json:"prefix,omitempty"`
	AccountUID       string    `json:"account_uid,omitempty"`
	ChangedFields    []string  `json:"changed_fields,omitempty"`
	Scopes           []string  `json:"scopes,omitempty"`
	AddedScopes      []string  `json:"added_scopes,omitempty"`
	RemovedScopes    []string  `json:"removed_scopes,omitempty"`
	Audiences        []string  `json:"audiences,omitempty"`
	Disabled         bool      `json:"disabled,omitempty"`
	ExpireTime       timestamp `json:"expire_time,omitzero"`
	PreviousUnknown  bool      `json:"previous_unknown,omitempty"`
	RequestID        string    `json:"request_id,omitempty"`
	Shard            uint32    `json:"shard"`
	Sequence         uint64    `json:"sequence,string,omitempty"`
	Gap              *eventGap `json:"gap,omitempty"`
	Cursor           string    `json:"cursor"`
}

// eventGap is an interval of one shard whose events are missing. It excludes Start, and has no End while the shard is behind.
type eventGap struct {
	Shard     uint32    `json:"shard"`
	Reason    string    `json:"reason"`
	Start     timestamp `json:"start"`
	End       timestamp `json:"end"`
	Permanent bool      `json:"permanent"`
	Error     string    `json:"error,omitempty"`
}

var errEventLimit = errors.New("the listing has reached --limit")

type eventFlags struct {
	copyName, start, end, cursor string
	follows                      bool
	limit                        uint
	filter                       vaultv1.EventFilter
}

func newVaultEventsCommand(app *application) *cobra.Command {
	var flags eventFlags
	command := &cobra.Command{
		Use:   "events",
		Short: "List every archived write as JSON Lines",
		Long: `Print one JSON line for each archived write, oldest first, with its principal and the fields that it changed. To resume,
pass the cursor of the last line that was processed. An auditor's certificate suffices.

A line with the operation "gap" names an interval whose events are missing. If the vault may still get them, --follow
waits there. Without --follow, the listing continues, its cursors stay before that gap, and the exit code is 3.`,
		Example: `  tessaly vault events --principal "token:$TOKEN_ID" --from '2h ago'
  tessaly vault events --prefix payments/ --operation update_account
  tessaly vault events --follow --cursor "$CURSOR"`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runEvents(command.Context(), app, &flags) },
	}
	registerCopyFlag(command, &flags.copyName)
	command.Flags().StringVar(&flags.filter.Principal, "principal", "", "only the writes of this `principal`")
	command.Flags().StringVar(&flags.filter.Prefix, "prefix", "", "only the writes to names with this prefix")
	command.Flags().StringArrayVar(&flags.filter.Operations, "operation", nil, "only this `operation`, as in issue_token (repeatable)")
	command.Flags().StringVar(&flags.start, "from", "", "the first `time`: RFC 3339 with an offset, or relative as in '10m ago' (default the oldest write)")
	command.Flags().StringVar(&flags.end, "to", "", "the last `time` (default now)")
	command.Flags().StringVar(&flags.cursor, "cursor", "", "continue after the line with this `cursor`, instead of at --from")
	command.Flags().BoolVar(&flags.follows, "follow", false, "keep printing new writes until interrupted")
	command.Flags().UintVar(&flags.limit, "limit", 0, "stop after this many lines (default all)")
	return command
}

// parseCommitTime returns the Unix nanoseconds of a time flag, limited to the positive ones that a commit can have.
func parseCommitTime(flagName, text string) (int64, error) {
	instant, err := parseTimeFlag(flagName, text, time.Now())
	return min(max(int64(instant.Sub(time.Unix(0, 0))), 1), eventfeed.NoEnd-1), err
}

func (f *eventFlags) buildQuery() (query eventfeed.Query, err error) {
	query = eventfeed.Query{Filter: &f.filter, EndTime: eventfeed.NoEnd}
	if f.start != "" {
		query.Start.CommitTime, err = parseCommitTime("from", f.start)
	}
	if err == nil && f.end != "" {
		query.EndTime, err = parseCommitTime("to", f.end)
	}
	if err != nil {
		return query, err
	} else if query.EndTime < query.Start.CommitTime {
		return query, newUsageError("--to=%q is before --from=%q", f.end, f.start)
	} else if f.follows && f.end != "" {
		return query, newUsageError("--follow has no end, so it excludes --to")
	} else if f.cursor != "" {
		if query.Start, err = eventfeed.ParseCursor(f.cursor); err != nil {
			return query, newUsageError("--cursor: %w", err)
		}
	}
	return query, nil
}

func runEvents(ctx context.Context, app *application, flags *eventFlags) error {
	query, err := flags.buildQuery()
	if err != nil {
		return err
	}
	vault, err := app.openVaultClient(flags.copyName)
	if err != nil {
		return err
	}
	defer vault.Close()
	horizon, err := vault.getEventHorizon(ctx, app.timeout, false)
	if err != nil {
		return err
	}
	if query.ShardCount, query.StallTimeout = horizon.GetShardCount(), app.timeout; !flags.follows {
		query.EndTime = min(query.EndTime, horizon.GetTime().AsTime().UnixNano())
	}
	output, accounts := bufio.NewWriter(app.stdout), newPrincipalAccounts(vault, app.timeout)
	encoder, lineCount, limitErr := json.NewEncoder(output), uint(0), errEventLimit
	encoder.SetEscapeHTML(false)
	err = eventfeed.Read(ctx, vault.listEventSources(app.timeout), query, func(items []eventfeed.Item) error {
		app.hasPrintedResult = true
		accounts.load(ctx, convertAll(items, func(item eventfeed.Item) string { return item.Event.GetPrincipal() }))
		for _, item := range items {
			if item.Gap != nil && !item.Gap.GetPermanent() && !flags.follows {
				limitErr = eventfeed.ErrIncomplete
			}
			if err := encoder.Encode(newEventLine(item, accounts)); err != nil {
				return err
			} else if lineCount++; lineCount == flags.limit {
				return cmp.Or(output.Flush(), limitErr)
			}
		}
		return output.Flush()
	})
	if errors.Is(err, errEventLimit) {
		return nil
	} else if errors.Is(err, eventfeed.ErrIncomplete) {
		return withExitCode(exitUnavailable, fmt.Errorf("%w; repeat the command later from the last cursor", err))
	} else if flags.follows && ctx.Err() != nil {
		return nil
	}
	return err
}

func newEventLine(item eventfeed.Item, accounts *principalAccounts) eventLine {
	event := item.Event
	if item.Gap != nil {
		gap := newEventGap(item)
		return eventLine{CommitTime: gap.Start, Operation: "gap", Shard: item.Shard, Gap: &gap, Cursor: item.Cursor.String()}
	}
	line := eventLine{
		CommitTime: timestamp(time.Unix(0, event.GetCommitTime())), Principal: event.GetPrincipal(), PrincipalAccount: accounts.get(event.GetPrincipal()),
		Operation: event.GetOperation(), Account: event.GetAccount(), TokenID: event.GetTokenId(), ReplacedTokenID: event.GetReplacedTokenId(),
		ParentTokenID: event.GetParentTokenId(), Prefix: event.GetPrefix(), AccountUID: formatUID(event.GetAccountUid()),
		ChangedFields: event.GetChangedFields(), Scopes: event.GetScopes(), AddedScopes: event.GetAddedScopes(), RemovedScopes: event.GetRemovedScopes(),
		Audiences: event.GetAudiences(), Disabled: event.GetDisabled(), PreviousUnknown: event.GetPreviousUnknown(), RequestID: event.GetRequestId(),
		Shard: item.Shard, Sequence: event.GetSequence(), Cursor: item.Cursor.String(),
	}
	if event.GetChange() != vaultv1.Change_CHANGE_UNSPECIFIED {
		line.Change = formatEnum(event.GetChange(), "CHANGE_")
	}
	if id, err := token.ParseID(event.GetTokenId()); event.GetChange() == vaultv1.Change_CHANGE_CREATED && err == nil && id.Expiry() != token.NoExpiry {
		line.ExpireTime = timestamp(id.Expiry().Time())
	}
	return line
}

func newEventGap(item eventfeed.Item) eventGap {
	return eventGap{
		Shard: item.Shard, Reason: formatEnum(item.Gap.GetReason(), "GAP_REASON_"), Start: convertTimestamp(item.Gap.GetStart()),
		End: convertTimestamp(item.Gap.GetEnd()), Permanent: item.Gap.GetPermanent(), Error: formatError(item.Cause),
	}
}

func (c *vaultClient) getEventHorizon(ctx context.Context, timeout time.Duration, asksLeaders bool) (*vaultv1.EventHorizon, error) {
	return callFirstCopy(ctx, c, timeout, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.EventHorizon, error) {
		return vaultv1.NewEventServiceClient(connection).GetEventHorizon(ctx, &vaultv1.GetEventHorizonRequest{AsksLeaders: asksLeaders})
	})
}

func (c *vaultClient) listEventSources(timeout time.Duration) (sources []eventfeed.Source) {
	for index := range c.copies {
		sources = append(sources, func(ctx context.Context, request *vaultv1.ListEventsRequest) (*vaultv1.EventPage, error) {
			return callFirstCopy(ctx, c.selectCopy(index), timeout, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.EventPage, error) {
				return vaultv1.NewEventServiceClient(connection).ListEvents(ctx, request, grpc.MaxCallRecvMsgSize(restore.MaxPlanSize))
			})
		})
	}
	return sources
}
