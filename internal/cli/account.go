package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/cli/importfile"
)

func newAccountCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "account",
		Short: "Create, read, change and revoke accounts",
		Example: `  tessaly account create payments/prod/ledger --scope ledger:read
  tessaly account list --prefix payments/`,
	}
	command.AddCommand(
		newAccountCreateCommand(app), newAccountGetCommand(app), newAccountListCommand(app), newAccountUpdateCommand(app),
		newAccountDisableCommand(app), newAccountEnableCommand(app), newAccountDeleteCommand(app), newAccountRevokeCommand(app),
		newAccountImportCommand(app), newAccountExportCommand(app),
	)
	return command
}

// requireArgument accepts exactly one argument, which the error calls name.
func requireArgument(name string) cobra.PositionalArgs {
	return func(_ *cobra.Command, args []string) error {
		if len(args) != 1 {
			return fmt.Errorf("got %d arguments, expected one %s", len(args), name)
		}
		return nil
	}
}

func newAccountCreateCommand(app *application) *cobra.Command {
	var flags writeFlags
	var operation client.CreateAccount
	command := &cobra.Command{
		Use:   "create NAME",
		Short: "Create an account",
		Example: `  tessaly account create payments/prod/ledger --scope ledger:read --scope ledger:write
  tessaly account create payments/prod/audit --document-file policy.json`,
		Args: requireArgument("NAME"),
		RunE: func(command *cobra.Command, args []string) (err error) {
			operation.Name = args[0]
			if operation.Document, err = flags.readDocument(app); err != nil {
				return err
			}
			return app.runWrite(command, &flags, writePlan{
				operation: operation, summary: "Created account " + args[0], output: writeOutput{Name: args[0]},
			})
		},
	}
	command.Flags().StringArrayVar(&operation.Scopes, "scope", nil, "a `scope` of the account; repeat the flag for more")
	command.Flags().BoolVar(&operation.Disabled, "disabled", false, "create the account disabled")
	flags.registerDocumentFile(command)
	flags.registerRequestID(command)
	return command
}

func newAccountUpdateCommand(app *application) *cobra.Command {
	var flags writeFlags
	var scopes []string
	var clearScopes bool
	command := &cobra.Command{
		Use:   "update NAME",
		Short: "Replace an account's scopes or document",
		Long:  "Replace an account's scopes, its document, or both. What no flag names stays unchanged.",
		Example: `  tessaly account update payments/prod/ledger --scope ledger:read
  tessaly account update payments/prod/ledger --document-file policy.json --expected-revision 7`,
		Args: requireArgument("NAME"),
		RunE: func(command *cobra.Command, args []string) error {
			operation := client.UpdateAccount{Name: args[0], IfRevision: flags.getIfRevision()}
			if clearScopes || len(scopes) > 0 {
				operation.Scopes = &scopes
			}
			document, err := flags.readDocument(app)
			if err != nil {
				return err
			}
			if document != nil {
				operation.Document = &document
			}
			return app.runWrite(command, &flags, writePlan{
				operation: operation, summary: "Updated account " + args[0], output: writeOutput{Name: args[0]},
			})
		},
	}
	command.Flags().StringArrayVar(&scopes, "scope", nil, "a `scope` of the new set; repeat the flag for more")
	command.Flags().BoolVar(&clearScopes, "clear-scopes", false, "remove all scopes")
	flags.registerDocumentFile(command)
	flags.registerExpectedRevision(command)
	flags.registerRequestID(command)
	command.MarkFlagsMutuallyExclusive("scope", "clear-scopes")
	command.MarkFlagsOneRequired("scope", "clear-scopes", "document-file")
	return command
}

// addAccountWrite makes command run the write that plan returns for its one NAME argument.
func addAccountWrite(app *application, command *cobra.Command, flags *writeFlags, buildPlan func(name string) writePlan) *cobra.Command {
	command.Args = requireArgument("NAME")
	command.RunE = func(command *cobra.Command, args []string) error {
		plan := buildPlan(args[0])
		plan.output.Name = args[0]
		return app.runWrite(command, flags, plan)
	}
	flags.registerRequestID(command)
	return command
}

func newAccountDisableCommand(app *application) *cobra.Command {
	var flags writeFlags
	command := &cobra.Command{
		Use:     "disable NAME",
		Short:   "Invalidate an account's tokens until it is enabled",
		Example: "  tessaly account disable payments/prod/ledger",
	}
	flags.registerExpectedRevision(command)
	return addAccountWrite(app, command, &flags, func(name string) writePlan {
		return writePlan{
			operation: client.UpdateAccount{Name: name, Disabled: new(true), IfRevision: flags.getIfRevision()},
			summary:   "Disabled account " + name,
		}
	})
}

func newAccountEnableCommand(app *application) *cobra.Command {
	var flags writeFlags
	command := &cobra.Command{
		Use:     "enable NAME",
		Short:   "Enable a disabled account",
		Example: "  tessaly account enable payments/prod/ledger",
	}
	flags.registerExpectedRevision(command)
	return addAccountWrite(app, command, &flags, func(name string) writePlan {
		return writePlan{
			operation: client.UpdateAccount{Name: name, Disabled: new(false), IfRevision: flags.getIfRevision()},
			summary:   "Enabled account " + name,
		}
	})
}

func newAccountDeleteCommand(app *application) *cobra.Command {
	var flags writeFlags
	command := &cobra.Command{
		Use:     "delete NAME",
		Short:   "Delete an account; a restore can undo it",
		Example: "  tessaly account delete payments/prod/ledger --yes",
	}
	flags.registerExpectedRevision(command)
	return addAccountWrite(app, command, &flags, func(name string) writePlan {
		return writePlan{
			operation: client.DeleteAccount{Name: name, IfRevision: flags.getIfRevision()},
			question:  fmt.Sprintf("Delete account %s and invalidate its tokens?", name),
			summary:   "Deleted account " + name,
		}
	})
}

func newAccountRevokeCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Revoke an account permanently",
		Long: `Permanently revoke every account that has had this name so far, deleted ones included. No restore
undoes it. To revoke only the tokens and keep the account, use 'tessaly token revoke --account NAME'.`,
		Example: "  tessaly account revoke payments/prod/ledger --yes",
	}
	return addAccountWrite(app, command, &writeFlags{}, func(name string) writePlan {
		return writePlan{
			operation: client.RevokeAccount{Name: name},
			question:  fmt.Sprintf("Permanently revoke account %s and its tokens? No restore can undo this.", name),
			summary:   "Revoked account " + name,
			mismatch:  "no account has the name " + name,
		}
	})
}

// accountOutput is the JSON form of an account.
type accountOutput struct {
	Name       string    `json:"name"`
	UID        string    `json:"uid"`
	State      string    `json:"state,omitempty"`
	Scopes     []string  `json:"scopes"`
	Revision   uint64    `json:"revision"`
	CreateTime timestamp `json:"create_time"`
	UpdateTime timestamp `json:"update_time"`
	importfile.DocumentFields
}

func newAccountOutput(account client.Account) accountOutput {
	return accountOutput{
		Name: account.Name, UID: formatUID(account.UID), State: formatState(account.State), Scopes: replaceNil(account.Scopes),
		Revision: account.Revision, CreateTime: timestamp(account.CreateTime), UpdateTime: timestamp(account.UpdateTime),
		DocumentFields: importfile.EncodeDocument(account.Document),
	}
}

func (o accountOutput) formatCells() []string {
	return []string{o.Name, o.State, formatNonzero(o.Revision), formatSeconds(o.UpdateTime), formatList(o.Scopes)}
}

func newAccountGetCommand(app *application) *cobra.Command {
	var flags readFlags
	command := &cobra.Command{
		Use:   "get NAME",
		Short: "Show an account",
		Example: `  tessaly account get payments/prod/ledger
  tessaly account get payments/prod/ledger --document > policy.json`,
		Args: requireArgument("NAME"),
		RunE: func(command *cobra.Command, args []string) error {
			return app.runWithClient(func(registryClient *client.Client) error {
				account, err := registryClient.GetAccount(command.Context(), args[0], flags.buildOptions()...)
				if err != nil {
					return err
				}
				output := newAccountOutput(account)
				return app.printRecord(&flags, output, account.Document,
					field{"name", output.Name}, field{"uid", output.UID}, field{"state", output.State},
					field{"scopes", formatList(output.Scopes)}, field{"revision", formatNonzero(output.Revision)},
					field{"create_time", output.CreateTime.String()}, field{"update_time", output.UpdateTime.String()})
			})
		},
	}
	flags.registerAllowStale(command)
	flags.registerDocumentOnly(command)
	return command
}

func newAccountListCommand(app *application) *cobra.Command {
	var flags readFlags
	command := &cobra.Command{
		Use:   "list",
		Short: "List accounts in name order, without documents",
		Example: `  tessaly account list --prefix payments/
  tessaly account list --start a --end m --limit 20 --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return app.runWithClient(func(registryClient *client.Client) error {
				accounts := registryClient.ListAccounts(command.Context(), flags.keyRange, flags.buildOptions()...)
				return printListing(app, &flags, "accounts", []string{"NAME", "STATE", "REVISION", "UPDATED", "SCOPES"}, accounts, newAccountOutput)
			})
		},
	}
	flags.registerKeyRange(command)
	flags.registerLimit(command)
	flags.registerAllowStale(command)
	return command
}
