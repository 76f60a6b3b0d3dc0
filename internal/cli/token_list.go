package cli

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessaly/registry/client"
)

// listedTokenOutput is a token in a listing.
type listedTokenOutput struct {
	tokenOutput
	// LastUse is "used", "unused" or "unknown".
	LastUse      string    `json:"last_use"`
	LastUsedTime timestamp `json:"last_used_time"`
}

func newListedTokenOutput(record client.Token) listedTokenOutput {
	output := listedTokenOutput{tokenOutput: newTokenOutput(record), LastUse: "unknown", LastUsedTime: timestamp(record.LastUsedTime)}
	if !record.LastUsedTime.IsZero() {
		output.LastUse = "used"
	} else if !record.UseTrackingStartTime.IsZero() && !record.UseTrackingStartTime.After(record.CreateTime) {
		output.LastUse = "unused"
	}
	return output
}

func (o listedTokenOutput) formatCells() []string {
	lastUse := o.LastUse
	if !time.Time(o.LastUsedTime).IsZero() {
		lastUse = formatSeconds(o.LastUsedTime)
	}
	return []string{o.TokenID, o.State, formatSeconds(o.CreateTime), formatSeconds(o.ExpireTime), formatList(o.Scopes), o.formatKind(), lastUse, o.Account}
}

func newTokenListCommand(app *application) *cobra.Command {
	var flags readFlags
	var filter client.TokenFilter
	var selectsAll bool
	command := &cobra.Command{
		Use:   "list (ACCOUNT | --prefix P | --all)",
		Short: "List or search tokens, with their last use",
		Long: `List the tokens of an account, a name prefix or all accounts, without documents. A token without scopes has those
of its account, and --scope takes that into account. The last use may be 3 minutes early. --unused-for leaves out the
tokens whose use is unknown, and says how many those are.`,
		Example: `  tessaly token list payments/prod/ledger
  tessaly token list --all --scope kms:decrypt --expires-within 7d
  tessaly token list --prefix payments/ --unused-for 90d`,
		Args: func(_ *cobra.Command, args []string) error {
			if hasFlag := selectsAll || filter.Range.Prefix != ""; hasFlag && len(args) == 0 || !hasFlag && len(args) == 1 {
				return nil
			}
			return errors.New("expected one of ACCOUNT, --prefix P and --all")
		},
		RunE: func(command *cobra.Command, args []string) error {
			if len(args) == 1 {
				filter.Account = args[0]
			}
			return app.runWithClient(func(registryClient *client.Client) error {
				unknownCount := 0
				filter.CountUnknown = func(count int) { unknownCount += count }
				records := registryClient.SearchTokens(command.Context(), filter, flags.buildOptions()...)
				if filter.Account != "" && len(filter.Scopes) == 0 && filter.ExpiresWithin == 0 && filter.UnusedFor == 0 {
					records = registryClient.ListTokens(command.Context(), filter.Account, flags.buildOptions()...)
				}
				header := []string{"TOKEN_ID", "STATE", "CREATED", "EXPIRES", "SCOPES", "KIND", "LAST USE", "ACCOUNT"}
				err := printListing(app, &flags, "tokens", header, records, newListedTokenOutput)
				if err == nil && unknownCount > 0 {
					app.printProgress("Left out %d tokens whose use in that time is unknown.", unknownCount)
				}
				return err
			})
		},
	}
	command.Flags().StringVar(&filter.Range.Prefix, "prefix", "", "the tokens of the accounts whose name has this prefix")
	command.Flags().BoolVar(&selectsAll, "all", false, "the tokens of every account")
	command.MarkFlagsMutuallyExclusive("prefix", "all")
	command.Flags().StringArrayVar(&filter.Scopes, "scope", nil, "only the tokens that grant this `scope`; repeat the flag to require more")
	command.Flags().DurationVar(&filter.ExpiresWithin, "expires-within", 0, "only the unexpired tokens that expire within this time, such as 7d")
	command.Flags().DurationVar(&filter.UnusedFor, "unused-for", 0, "only the tokens that have been unused for this time, such as 90d")
	flags.registerLimit(command)
	flags.registerAllowStale(command)
	return command
}
