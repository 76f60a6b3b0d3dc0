package cli

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/cli/importfile"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/core/token"
)

func newTokenCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "token",
		Short: "Issue, check, rotate and revoke tokens",
		Long: `Issue, check, rotate and revoke tokens. A token (tsr_..., or an imported one) is a secret, and is read only from stdin.
Its ID (tid1_...) is public. Wherever a TOKEN_ID is expected, - reads a token or an ID from stdin.`,
		Example: `  tessaly token issue payments/prod/ledger --ttl 15m > ledger.token
  tessaly token check < ledger.token
  tessaly token revoke - < ledger.token`,
	}
	command.AddCommand(
		newTokenIssueCommand(app), newTokenCheckCommand(app), newTokenRevokeCommand(app), newTokenRotateCommand(app),
		newTokenGetCommand(app), newTokenListCommand(app), newTokenUpdateCommand(app), newTokenDeleteCommand(app),
		newTokenImportCommand(app), newTokenReissueCommand(app),
	)
	return command
}

func registerTTL(command *cobra.Command, ttl *time.Duration, defaultTTL time.Duration, usage string) {
	command.Flags().DurationVar(ttl, "ttl", defaultTTL, usage)
	command.PreRunE = func(*cobra.Command, []string) error {
		if *ttl != 0 && *ttl < time.Second {
			return fmt.Errorf("--ttl=%s, expected at least 1s", *ttl)
		}
		return nil
	}
}

// getExpireTime returns the expiry that a token ID carries, or zero if the ID is malformed.
func getExpireTime(tokenID string) timestamp {
	id, err := token.ParseID(tokenID)
	if err != nil {
		return timestamp{}
	}
	return timestamp(id.Expiry().Time())
}

func newTokenIssueCommand(app *application) *cobra.Command {
	var flags writeFlags
	var operation client.IssueToken
	var writeBytesPerMinute config.ByteSize
	command := &cobra.Command{
		Use:   "issue ACCOUNT",
		Short: "Issue a token",
		Long: `Issue a token and print it on stdout, with its ID and commit time on stderr. The secret is generated
here and only its digest is sent, so it cannot be shown again.`,
		Example: `  TOKEN=$(tessaly token issue payments/prod/ledger)
  tessaly token issue payments/prod/ledger --ttl 15m --scope ledger:read --json
  tessaly token issue payments/prod/ledger --client-secret > ledger.secret`,
		Args: requireArgument("ACCOUNT"),
		RunE: func(command *cobra.Command, args []string) (err error) {
			operation.Account, operation.WriteBytesPerMinute = args[0], uint64(writeBytesPerMinute)
			if operation.Document, err = flags.readDocument(app); err != nil {
				return err
			}
			return app.runWrite(command, &flags, writePlan{operation: operation, summary: "Issued a token for " + args[0]})
		},
	}
	registerTTL(command, &operation.TTL, 0, "lifetime of the token, such as 15m (default 1h, or 90d for a client secret)")
	command.Flags().BoolVar(&operation.ClientSecret, "client-secret", false, "issue a secret for POST /oauth2/token, which no check accepts")
	command.Flags().StringArrayVar(&operation.Scopes, "scope", nil, "limit the token to this `scope`; repeat the flag for more")
	command.Flags().StringArrayVar(&operation.Audiences, "audience", nil, "an `audience` of the token; repeat the flag for more")
	command.Flags().Uint32Var(&operation.RevocationsPerMinute, "revocations-per-minute", 0, "revocation rate limit of an admin token")
	command.Flags().TextVar(&writeBytesPerMinute, "write-bytes-per-minute", config.ByteSize(0), "limit on the `size` that an admin token's writes store")
	command.Flags().Lookup("write-bytes-per-minute").DefValue = "4GiB" // The server applies it in place of zero.
	flags.registerDocumentFile(command)
	flags.registerRequestID(command)
	return command
}

// addTokenWrite makes command run the write that buildPlan returns for its one TOKEN_ID argument.
func addTokenWrite(
	app *application, command *cobra.Command, flags *writeFlags, buildPlan func(tokenID string) (writePlan, error),
) *cobra.Command {
	command.Args = requireArgument("TOKEN_ID")
	command.RunE = func(command *cobra.Command, args []string) error {
		if args[0] == "-" && flags.documentFile == "-" {
			return newUsageError("TOKEN_ID and --document-file cannot both be read from stdin")
		}
		tokenID, err := app.resolveTokenID(command.Context(), args[0])
		if err != nil {
			return convertLookupError(flags.requestID, err)
		}
		plan, err := buildPlan(tokenID)
		if err != nil {
			return err
		}
		plan.output.TokenID = tokenID
		return app.runWrite(command, flags, plan)
	}
	flags.registerRequestID(command)
	return command
}

func newTokenRotateCommand(app *application) *cobra.Command {
	var ttl time.Duration
	command := &cobra.Command{
		Use:   "rotate TOKEN_ID",
		Short: "Revoke a token and issue its replacement atomically",
		Long:  "Revoke a token and issue one with the same account, scopes, audiences, document and lifetime, in one write.",
		Example: `  tessaly token rotate "$TOKEN_ID" --ttl 24h --json
  tessaly token rotate - < old.token > new.token`,
	}
	registerTTL(command, &ttl, 0, "lifetime of the new token (default that of the old one)")
	return addTokenWrite(app, command, &writeFlags{}, func(tokenID string) (writePlan, error) {
		return writePlan{operation: client.RotateToken{TokenID: tokenID, TTL: ttl}, summary: "Replaced token " + tokenID}, nil
	})
}

func newTokenUpdateCommand(app *application) *cobra.Command {
	var flags writeFlags
	command := &cobra.Command{
		Use:     "update TOKEN_ID --document-file FILE",
		Short:   "Replace a token's document",
		Example: `  tessaly token update "$TOKEN_ID" --document-file metadata.json`,
	}
	flags.registerDocumentFile(command)
	flags.registerExpectedRevision(command)
	command.MarkFlagsOneRequired("document-file")
	return addTokenWrite(app, command, &flags, func(tokenID string) (writePlan, error) {
		document, err := flags.readDocument(app)
		return writePlan{
			operation: client.UpdateToken{TokenID: tokenID, Document: document, IfRevision: flags.getIfRevision()},
			summary:   "Updated token " + tokenID,
		}, err
	})
}

func newTokenDeleteCommand(app *application) *cobra.Command {
	var flags writeFlags
	command := &cobra.Command{
		Use:     "delete TOKEN_ID",
		Short:   "Delete a token; a restore can undo it",
		Long:    "Delete a token. A restore makes it valid again, so use 'tessaly token revoke' for one that has leaked.",
		Example: `  tessaly token delete "$TOKEN_ID" --yes`,
	}
	flags.registerExpectedRevision(command)
	return addTokenWrite(app, command, &flags, func(tokenID string) (writePlan, error) {
		return writePlan{
			operation: client.DeleteToken{TokenID: tokenID, IfRevision: flags.getIfRevision()},
			question:  fmt.Sprintf("Delete token %s?", tokenID),
			summary:   "Deleted token " + tokenID,
		}, nil
	})
}

func newTokenRevokeCommand(app *application) *cobra.Command {
	var flags writeFlags
	var account, prefix string
	var issuer issuerFlags
	command := &cobra.Command{
		Use:   "revoke (TOKEN_ID | --account NAME | --prefix PREFIX | --issued-by PRINCIPAL --since TIME)",
		Short: "Revoke one token, or all tokens of an account, prefix or issuer, permanently",
		Long: `Permanently revoke one token, or all tokens issued so far under an account name or a name prefix.
No restore undoes it. Tokens issued later are valid. --prefix requires an operator certificate.

--issued-by revokes the tokens that a principal issued, deleted ones included, those that replaced them in anyone's
rotation, and those that were issued with any of these. It needs an operator certificate and a vault profile, and
refuses while the principal can still write. The exit code is 3 if the vault lacks part of the interval.`,
		Example: `  tessaly token revoke "$TOKEN_ID"
  tessaly token revoke - < leaked.token
  tessaly token revoke --account payments/prod/ledger
  tessaly token revoke --prefix payments/ --yes
  tessaly token revoke --issued-by "token:$TOKEN_ID" --since '2h ago' --dry-run`,
		Args: func(command *cobra.Command, args []string) error {
			if issuer.principal == "" && (issuer.isDryRun || issuer.isCertificateDenied) {
				return errors.New("--dry-run and --certificate-denied require --issued-by")
			}
			hasFlag := slices.ContainsFunc([]string{"account", "prefix", "issued-by"}, command.Flags().Changed)
			if (hasFlag && len(args) == 0 && account+prefix+issuer.principal != "") || (!hasFlag && len(args) == 1) {
				return nil
			}
			return errors.New("expected one of TOKEN_ID, --account NAME, --prefix PREFIX and --issued-by PRINCIPAL, with a value that is not empty")
		},
		RunE: func(command *cobra.Command, args []string) error {
			if issuer.principal != "" {
				return runIssuerRevocation(command.Context(), app, &issuer)
			} else if len(args) == 0 {
				return app.runWrite(command, &flags, planBulkRevocation(account, prefix))
			}
			tokenID, digests, err := app.readTokenArgument(command.Context(), args[0])
			if err != nil {
				return err
			}
			if len(digests) > 0 {
				return app.runWrite(command, &flags, writePlan{revokedDigests: digests, summary: "Revoked the imported token"})
			}
			return app.runWrite(command, &flags, writePlan{
				operation: client.RevokeToken{TokenID: tokenID}, summary: "Revoked token " + tokenID, output: writeOutput{TokenID: tokenID},
				mismatch: "no token has the ID " + tokenID,
			})
		},
	}
	command.Flags().StringVar(&account, "account", "", "revoke all tokens of the account with this `name`")
	command.Flags().StringVar(&prefix, "prefix", "", "revoke all tokens of accounts whose name has this prefix")
	command.Flags().StringVar(&issuer.principal, "issued-by", "", "revoke all tokens that descend from this `principal`")
	command.Flags().StringVar(&issuer.since, "since", "", "with --issued-by, the first `time`: RFC 3339 with an offset, or relative as in '2h ago'")
	command.Flags().BoolVar(&issuer.isDryRun, "dry-run", false, "with --issued-by, only list the tokens")
	command.Flags().BoolVar(&issuer.isCertificateDenied, "certificate-denied", false, "with --issued-by, confirm that the principal's certificates are on every deny list")
	flags.registerRequestID(command)
	command.MarkFlagsMutuallyExclusive("account", "prefix", "issued-by")
	command.MarkFlagsMutuallyExclusive("request-id", "issued-by")
	command.MarkFlagsRequiredTogether("issued-by", "since")
	return command
}

func planBulkRevocation(account, prefix string) writePlan {
	plan := writePlan{operation: client.RevokeAccountTokens{Account: account}, output: writeOutput{Name: account, Prefix: prefix}}
	target := "all tokens of account " + account
	plan.mismatch = "no account has the name " + account
	if prefix != "" {
		plan.mismatch = fmt.Sprintf("no account has the prefix %q", prefix)
		plan.operation, target = client.RevokePrefix{Prefix: prefix}, fmt.Sprintf("all tokens under prefix %q", prefix)
	}
	plan.question, plan.summary = fmt.Sprintf("Permanently revoke %s? No restore can undo this.", target), "Revoked "+target
	return plan
}

// tokenOutput is the JSON form of a token's record.
type tokenOutput struct {
	TokenID              string    `json:"token_id"`
	Account              string    `json:"account"`
	AccountUID           string    `json:"account_uid"`
	State                string    `json:"state,omitempty"`
	Scopes               []string  `json:"scopes"`
	Audiences            []string  `json:"audiences"`
	RevocationsPerMinute uint32    `json:"revocations_per_minute,omitempty"`
	WriteBytesPerMinute  uint64    `json:"write_bytes_per_minute,omitempty"`
	Imported             bool      `json:"imported,omitempty"`
	ClientSecret         bool      `json:"client_secret,omitempty"`
	FederationRule       string    `json:"federation_rule,omitempty"`
	ParentTokenID        string    `json:"parent_token_id,omitempty"`
	Revision             uint64    `json:"revision"`
	CreateTime           timestamp `json:"create_time"`
	ExpireTime           timestamp `json:"expire_time"`
	importfile.DocumentFields
}

func newTokenOutput(record client.Token) tokenOutput {
	return tokenOutput{
		TokenID: record.ID, Account: record.Account, AccountUID: formatUID(record.AccountUID), State: formatState(record.State),
		Scopes: replaceNil(record.Scopes), Audiences: replaceNil(record.Audiences), RevocationsPerMinute: record.RevocationsPerMinute,
		WriteBytesPerMinute: record.WriteBytesPerMinute, Imported: record.Imported,
		ClientSecret: record.ClientSecret, FederationRule: record.FederationRuleName, ParentTokenID: record.ParentID,
		Revision: record.Revision, CreateTime: timestamp(record.CreateTime), ExpireTime: timestamp(record.ExpireTime),
		DocumentFields: importfile.EncodeDocument(record.Document),
	}
}

// formatKind returns "" for an ordinary token.
func (o tokenOutput) formatKind() string {
	switch {
	case o.ClientSecret:
		return "client_secret"
	case o.FederationRule != "":
		return "federation_rule"
	default:
		return ""
	}
}

func newTokenGetCommand(app *application) *cobra.Command {
	var flags readFlags
	command := &cobra.Command{
		Use:   "get TOKEN_ID",
		Short: "Show a token's record",
		Example: `  tessaly token get "$TOKEN_ID"
  tessaly token get - --json < ledger.token`,
		Args: requireArgument("TOKEN_ID"),
		RunE: func(command *cobra.Command, args []string) error {
			tokenID, err := app.resolveTokenID(command.Context(), args[0])
			if err != nil {
				return err
			}
			return app.runWithClient(func(registryClient *client.Client) error {
				record, err := registryClient.GetToken(command.Context(), tokenID, flags.buildOptions()...)
				if err != nil {
					return err
				}
				output := newTokenOutput(record)
				return app.printRecord(&flags, output, record.Document,
					field{"token_id", output.TokenID}, field{"account", output.Account}, field{"account_uid", output.AccountUID},
					field{"state", output.State}, field{"scopes", formatList(output.Scopes)}, field{"audiences", formatList(output.Audiences)},
					field{"kind", output.formatKind()}, field{"parent_token_id", output.ParentTokenID},
					field{"revocations_per_minute", formatNonzero(uint64(output.RevocationsPerMinute))},
					field{"write_bytes_per_minute", formatNonzero(output.WriteBytesPerMinute)},
					field{"revision", formatNonzero(output.Revision)},
					field{"create_time", output.CreateTime.String()}, field{"expire_time", output.ExpireTime.String()})
			})
		},
	}
	flags.registerAllowStale(command)
	flags.registerDocumentOnly(command)
	return command
}
