package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/cli/importfile"
	"github.com/tessaly/registry/internal/core/registry"
)

func newFederationCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "federation",
		Short: "Let workloads exchange a Kubernetes or CI identity for tokens",
		Long: `Manage the rules by which POST /oauth2/token accepts a JWT, and issues a token of one account for it.
These commands require an operator certificate.`,
		Example: "  tessaly federation list",
	}
	command.AddCommand(newFederationCreateCommand(app), newFederationListCommand(app), newFederationRevokeCommand(app))
	return command
}

// ruleFlags holds the flags of 'federation create'.
type ruleFlags struct {
	rule             client.FederationRule
	claims           []string
	caFile, jwksFile string
	write            writeFlags
}

func newFederationCreateCommand(app *application) *cobra.Command {
	var flags ruleFlags
	command := &cobra.Command{
		Use:   "create NAME --issuer URL --audience A --subject S --account ACCOUNT",
		Short: "Map the JWTs of one issuer and subject to an account",
		Long: `Create a rule, which cannot be changed afterwards. The gateways fetch the issuer's keys over HTTPS and follow their rotation,
unless --jwks-file supplies them. Repeating the command with the same arguments changes nothing.`,
		Example: `  tessaly federation create ledger --issuer https://kubernetes.example.com --audience tessaly \
    --subject system:serviceaccount:payments:ledger --account payments/prod/ledger --max-ttl 15m`,
		Args: requireArgument("NAME"),
		RunE: func(command *cobra.Command, args []string) error {
			rule, err := flags.buildRule(app, args[0])
			if err != nil {
				return err
			}
			return app.runRuleWrite("Created", args[0], func(registryClient *client.Client) (client.WriteResult, error) {
				return registryClient.CreateFederationRule(command.Context(), rule, client.WithRequestID(flags.write.requestID))
			})
		},
	}
	flags.register(command)
	flags.write.registerRequestID(command)
	return command
}

func (f *ruleFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.rule.Issuer, "issuer", "", "the JWT's iss, an https `URL`")
	flags.StringVar(&f.rule.Audience, "audience", "", "a `value` that the JWT's aud must contain")
	flags.StringVar(&f.rule.Subject, "subject", "", "the exact `value` of the JWT's sub")
	flags.StringVar(&f.rule.Account, "account", "", "the `name` of the account whose tokens the workload gets")
	flags.StringArrayVar(&f.claims, "claim", nil, "require the claim `NAME=VALUE`, where NAME may be a JSON Pointer; repeat the flag for more")
	flags.DurationVar(&f.rule.MaxTTL, "max-ttl", client.DefaultTTL, "lifetime of the tokens, unless a request asks for less")
	flags.StringArrayVar(&f.rule.Scopes, "scope", nil, "limit the tokens to this `scope`; repeat the flag for more")
	flags.StringArrayVar(&f.rule.TokenAudiences, "token-audience", nil, "limit the tokens to this `audience`; repeat the flag for more")
	flags.StringVar(&f.caFile, "ca-file", "", "PEM `file` that verifies the issuer's server (default the gateways' system certificates)")
	flags.StringVar(&f.jwksFile, "jwks-file", "", "`file` with the issuer's public keys, as a JSON Web Key Set")
	command.MarkFlagsMutuallyExclusive("ca-file", "jwks-file")
	for _, name := range []string{"issuer", "audience", "subject", "account"} {
		command.MarkFlagsOneRequired(name)
	}
}

func (f *ruleFlags) buildRule(app *application, name string) (client.FederationRule, error) {
	rule := f.rule
	if rule.Name, rule.Claims = name, make(map[string]string); rule.MaxTTL <= 0 {
		return rule, newUsageError("--max-ttl=%s, expected a positive duration", rule.MaxTTL)
	}
	for _, claim := range f.claims {
		claimName, value, _ := strings.Cut(claim, "=")
		if value == "" || rule.Claims[claimName] != "" {
			return rule, newUsageError("--claim=%q, expected NAME=VALUE, and each NAME once", claim)
		}
		rule.Claims[claimName] = value
	}
	var caErr, jwksErr error
	rule.CACertificates, caErr = app.readPublicKeyFile("--ca-file", f.caFile)
	rule.JWKS, jwksErr = app.readPublicKeyFile("--jwks-file", f.jwksFile)
	return rule, cmp.Or(caErr, jwksErr)
}

// readPublicKeyFile refuses an empty file, which would select the default source of keys.
func (app *application) readPublicKeyFile(flag, path string) (string, error) {
	if path == "" {
		return "", nil
	}
	input, err := app.openInput(path)
	if err != nil {
		return "", fmt.Errorf("%s: %w", flag, err)
	}
	defer func() { _ = input.Close() }()
	content, err := io.ReadAll(io.LimitReader(importfile.NewTextReader(input), registry.MaxRuleKeyBytes+1))
	if err != nil {
		return "", newUsageError("%s: %w", flag, err)
	}
	// A repeated creation compares the text, so line endings and surrounding blank lines are normalized.
	text := strings.TrimSpace(strings.ReplaceAll(string(content), "\r\n", "\n"))
	if text == "" || len(content) > registry.MaxRuleKeyBytes {
		return "", newUsageError("%s=%s: expected 1 to %d bytes", flag, path, registry.MaxRuleKeyBytes)
	}
	return text, nil
}

func newFederationRevokeCommand(app *application) *cobra.Command {
	var flags writeFlags
	command := &cobra.Command{
		Use:     "revoke NAME",
		Short:   "Revoke a rule and every token obtained with it, permanently",
		Example: "  tessaly federation revoke ledger",
		Args:    requireArgument("NAME"),
		RunE: func(command *cobra.Command, args []string) error {
			return app.runRuleWrite("Revoked", args[0], func(registryClient *client.Client) (client.WriteResult, error) {
				return registryClient.RevokeFederationRule(command.Context(), args[0], client.WithRequestID(flags.requestID))
			})
		},
	}
	flags.registerRequestID(command)
	return command
}

func (app *application) runRuleWrite(verb, name string, write func(*client.Client) (client.WriteResult, error)) error {
	return app.runWithClient(func(registryClient *client.Client) error {
		result, err := write(registryClient)
		if err != nil {
			return err
		}
		output := struct {
			Name       string    `json:"name"`
			RuleID     string    `json:"rule_id,omitempty"`
			CommitTime timestamp `json:"commit_time"`
		}{name, result.TokenID, timestamp(result.CommitTime)}
		return describeLostResult(result, app.printResult(output, func(text io.Writer) {
			_, _ = fmt.Fprintln(text, verb, "federation rule", name)
			printFields(text, field{"rule_id", output.RuleID}, field{"commit_time", output.CommitTime.String()})
		}))
	})
}

// ruleOutput is the JSON form of a federation rule.
type ruleOutput struct {
	Name           string            `json:"name"`
	RuleID         string            `json:"rule_id"`
	State          string            `json:"state"`
	Account        string            `json:"account"`
	Issuer         string            `json:"issuer"`
	Audience       string            `json:"audience"`
	Subject        string            `json:"subject"`
	Claims         map[string]string `json:"claims"`
	MaxTTLSeconds  float64           `json:"max_ttl_seconds"`
	Scopes         []string          `json:"scopes"`
	TokenAudiences []string          `json:"token_audiences"`
	CACertificates string            `json:"ca_certificates,omitempty"`
	JWKS           string            `json:"jwks,omitempty"`
	CreateTime     timestamp         `json:"create_time"`
}

func newRuleOutput(rule client.FederationRule) ruleOutput {
	return ruleOutput{
		Name: rule.Name, RuleID: rule.ID, State: formatState(rule.State), Account: rule.Account,
		Issuer: rule.Issuer, Audience: rule.Audience, Subject: rule.Subject, Claims: rule.Claims, MaxTTLSeconds: rule.MaxTTL.Seconds(),
		Scopes: replaceNil(rule.Scopes), TokenAudiences: replaceNil(rule.TokenAudiences),
		CACertificates: rule.CACertificates, JWKS: rule.JWKS, CreateTime: timestamp(rule.CreateTime),
	}
}

func (o ruleOutput) formatCells() []string {
	return []string{o.Name, o.State, o.Account, o.Issuer, o.Audience, o.Subject}
}

func newFederationListCommand(app *application) *cobra.Command {
	var flags readFlags
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the rules that have not been revoked",
		Example: "  tessaly federation list --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return app.runWithClient(func(registryClient *client.Client) error {
				header := []string{"NAME", "STATE", "ACCOUNT", "ISSUER", "AUDIENCE", "SUBJECT"}
				return printListing(app, &flags, "rules", header, registryClient.ListFederationRules(command.Context()), newRuleOutput)
			})
		},
	}
	flags.registerLimit(command)
	return command
}
