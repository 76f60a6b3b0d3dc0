package cli

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/token"
)

const defaultHistoryLimit = 100

// keyHistoryOutput is the JSON result of the history command.
type keyHistoryOutput struct {
	Copy              string              `json:"copy"`
	Account           string              `json:"account"`
	Events            []keyEventOutput    `json:"events"`
	PrincipalAccounts accountsByPrincipal `json:"principal_accounts,omitempty"`
	Truncated         bool                `json:"truncated"`
	ArchivedThrough   timestamp           `json:"archived_through"`
	HasGap            bool                `json:"has_gap"`
}

type keyEventOutput struct {
	CommitTime      timestamp `json:"commit_time"`
	Sequence        uint64    `json:"sequence"`
	FromImage       bool      `json:"from_image"`
	Principal       string    `json:"principal"`
	Operation       string    `json:"operation"`
	Row             string    `json:"row"`
	Name            string    `json:"name,omitempty"`
	AncestorTokenID string    `json:"ancestor_token_id,omitempty"`
	Deleted         bool      `json:"deleted"`
	AccountUID      string    `json:"account_uid,omitempty"`
	Scopes          []string  `json:"scopes,omitempty"`
	Disabled        bool      `json:"disabled,omitempty"`
	DocumentDigest  string    `json:"document_digest,omitempty"`
}

func newVaultHistoryCommand(app *application) *cobra.Command {
	var copyName, end string
	request := new(vaultv1.GetKeyHistoryRequest)
	command := &cobra.Command{
		Use:   "history ACCOUNT|TOKEN_ID|-",
		Short: "List the archived writes to an account or a token",
		Long: `List who wrote an account or a token, and when, newest first. The list includes the revocations that name it or
one of its prefixes and, for a token, the writes to its account and to the credentials from which it descends. To
undo a write, restore to the commit time of the line below it. With -, the command reads a token or its ID from stdin,
and sends only the ID.`,
		Example: `  tessaly vault history payments/prod/ledger
  tessaly vault history payments/prod/ledger --to '2h ago' --limit 10
  tessaly vault history - < leaked.token`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			request.Key = args[0]
			if _, err := token.Parse(args[0]); err == nil || args[0] == "-" {
				if request.Key, err = app.resolveTokenID(command.Context(), args[0]); err != nil {
					return err
				}
			}
			if end != "" {
				endTime, err := parseTargetTime(end, time.Now())
				if err != nil {
					return err
				}
				request.EndTime = timestamppb.New(endTime)
			}
			return runKeyHistory(command.Context(), app, copyName, request)
		},
	}
	registerCopyFlag(command, &copyName)
	command.Flags().Uint32Var(&request.Limit, "limit", defaultHistoryLimit, "list at most this `number` of writes")
	command.Flags().StringVar(&end, "to", "", "leave out the writes after this `time`: RFC 3339 with an offset, or relative as in '10m ago'")
	return command
}

func runKeyHistory(ctx context.Context, app *application, copyName string, request *vaultv1.GetKeyHistoryRequest) error {
	answer, err := queryNewestCopy(ctx, app, copyName, func(ctx context.Context, audit vaultv1.AuditServiceClient) (*vaultv1.KeyHistory, error) {
		return audit.GetKeyHistory(ctx, request)
	})
	if err != nil {
		return err
	}
	result := keyHistoryOutput{
		Copy: answer.copyName, Account: answer.value.GetAccount(), Events: convertAll(answer.value.GetEvents(), convertKeyEvent),
		Truncated: answer.value.GetTruncated(), ArchivedThrough: convertTimestamp(answer.value.GetArchivedThrough()), HasGap: answer.value.GetHasGap(),
	}
	result.PrincipalAccounts = app.findPrincipalAccounts(ctx, answer.copyName, convertAll(answer.value.GetEvents(), (*vaultv1.KeyEvent).GetPrincipal))
	return app.printResult(result, func(output io.Writer) {
		printFields(output, field{"account", result.Account}, field{"archived through", result.ArchivedThrough.String()})
		fmt.Fprintln(output)
		printTable(output, []string{"COMMIT TIME", "OPERATION", "PRINCIPAL", "ROW", "VALUE"}, convertAll(result.Events, result.formatKeyEvent))
		if result.Truncated {
			fmt.Fprintln(output, "older writes exist; use --limit or --to")
		}
		if result.HasGap {
			fmt.Fprintln(output, "the history has a gap, so writes may be missing; see 'tessaly vault status'")
		}
	})
}

func convertKeyEvent(event *vaultv1.KeyEvent) keyEventOutput {
	converted := keyEventOutput{
		CommitTime: convertTimestamp(event.GetCommitTime()), Sequence: event.GetSequence(), FromImage: event.GetFromImage(),
		Principal: event.GetPrincipal(), Operation: event.GetOperation(), Row: formatEnum(event.GetRowType(), "ROW_TYPE_"), Name: event.GetName(),
		AncestorTokenID: event.GetAncestorTokenId(), Deleted: event.GetDeleted(), Scopes: event.GetScopes(), Disabled: event.GetDisabled(), DocumentDigest: hex.EncodeToString(event.GetDocumentDigest()),
	}
	if event.GetAccountUid() != 0 {
		converted.AccountUID = formatUID(event.GetAccountUid())
	}
	return converted
}

func (o keyHistoryOutput) formatKeyEvent(event keyEventOutput) []string {
	var value []string
	for _, part := range []struct {
		isPresent bool
		text      string
	}{
		{event.AncestorTokenID != "", "token_id=" + event.AncestorTokenID},
		{event.Deleted, "deleted"},
		{event.Row == "prefix_revocation", "prefix=" + event.Name},
		{event.AccountUID != "", "uid=" + event.AccountUID},
		{event.Disabled, "disabled"},
		{len(event.Scopes) > 0, "scopes=" + strings.Join(event.Scopes, ",")},
		{event.DocumentDigest != "", fmt.Sprintf("document=%.8s", event.DocumentDigest)},
	} {
		if part.isPresent {
			value = append(value, part.text)
		}
	}
	return []string{event.CommitTime.String(), cmp.Or(event.Operation, "(at or before)"), o.PrincipalAccounts.describe(event.Principal), event.Row, strings.Join(value, " ")}
}
