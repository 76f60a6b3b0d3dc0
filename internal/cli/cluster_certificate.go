package cli

import (
	"cmp"
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/validity"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/provision"
)

// certificateOutput is the JSON result of issue-certificate.
type certificateOutput struct {
	Role            string    `json:"role"`
	Name            string    `json:"name"`
	CertificateFile string    `json:"certificate_file"`
	KeyFile         string    `json:"key_file"`
	ExpireTime      timestamp `json:"expire_time"`
	DenyListEntry   string    `json:"deny_list_entry"`
}

func newIssueCertificateCommand(app *application) *cobra.Command {
	var request pki.Request
	var directory, outputPrefix string
	command := &cobra.Command{
		Use:   "issue-certificate node|gateway|operator|client NAME --dir DIR",
		Short: "Issue a certificate with the cluster's CA",
		Long: `Issue a certificate with the CA in DIR, and write PREFIX.crt and PREFIX.key. A client certificate needs at
least one reserved scope: tessaly:check, tessaly:read, tessaly:write or tessaly:revoke, optionally followed by
:NAME_PREFIX. A prefixed writer adds scopes to accounts only with tessaly:grant or tessaly:grant:SCOPE_PREFIX.
A node or gateway certificate needs the hosts that callers connect to. A gateway with a gateway certificate joins
and leaves the cluster by itself, and cannot administer it. The command uses no network.`,
		Example: `  tessaly cluster issue-certificate client edge-proxy --dir prod --scope tessaly:check
  tessaly cluster issue-certificate operator on-call --dir prod --lifetime 24h
  tessaly cluster issue-certificate node a1 --dir prod --host 10.0.1.1 --output prod/nodes/a1/node --yes`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			request.Identity.Role, request.Identity.Name = pki.Role(args[0]), args[1]
			if err := validateCertificateRequest(request); err != nil {
				return err
			}
			return runIssueCertificate(command, app, provision.Directory(directory), request, cmp.Or(outputPrefix, args[1]))
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "dir", "", "`directory` that 'tessaly cluster init' wrote")
	flags.StringVar(&outputPrefix, "output", "", "path `prefix` of the two files (default NAME)")
	flags.DurationVar(&request.Lifetime, "lifetime", pki.DefaultLifetime, "validity period")
	flags.StringArrayVar(&request.Hosts, "host", nil, "DNS `name` or IP address of a node (repeatable)")
	flags.StringArrayVar(&request.Identity.Scopes, "scope", nil, "reserved `scope` of a client (repeatable)")
	flags.Uint32Var(&request.Identity.RevocationsPerMinute, "revocations-per-minute", 0, "a client's revocation rate limit (default as for an admin token)")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	return command
}

func validateCertificateRequest(request pki.Request) error {
	switch role := request.Identity.Role; {
	case role.Domain() != pki.DomainLive:
		return newUsageError("role=%q, expected %s, %s, %s or %s", role, pki.RoleNode, pki.RoleGateway, pki.RoleOperator, pki.RoleClient)
	case role == pki.RoleClient && len(request.Identity.Scopes) == 0:
		return newUsageError("a client certificate requires at least one --scope, such as tessaly:check")
	case role.IsMember() && len(request.Hosts) == 0:
		return newUsageError("a %s certificate requires at least one --host", role)
	case request.Lifetime <= 0:
		return newUsageError("--lifetime=%s, expected a positive duration", request.Lifetime)
	}
	for _, scope := range request.Identity.Scopes {
		if err := registry.ValidateScope(scope); err != nil {
			return withExitCode(exitUsage, err)
		}
		if !validity.IsReservedScope(scope) {
			return newUsageError("--scope=%q, expected a reserved scope such as tessaly:check", scope)
		}
	}
	return nil
}

func runIssueCertificate(command *cobra.Command, app *application, directory provision.Directory, request pki.Request, outputPrefix string) error {
	authority, err := directory.LoadAuthority()
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	if request.Identity.Role.IsMember() {
		request.Hosts = provision.AddLoopbackHosts(request.Hosts)
		for _, host := range pki.ReadHosts(outputPrefix+".crt", request.Identity) {
			if !slices.Contains(request.Hosts, host) {
				request.Hosts = append(request.Hosts, host)
				app.printProgress("Keeping host=%s of %s.crt. To drop it, delete that file first.", host, outputPrefix)
			}
		}
	}
	pair, err := authority.Issue(request)
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	result := certificateOutput{
		Role: string(request.Identity.Role), Name: request.Identity.Name, CertificateFile: outputPrefix + ".crt", KeyFile: outputPrefix + ".key",
		ExpireTime: timestamp(pair.Certificate.NotAfter), DenyListEntry: pki.FormatSerial(pair.Certificate),
	}
	if err := app.writeKeyPair(command.Context(), pair, result.CertificateFile, result.KeyFile, directory); err != nil {
		return err
	}
	return app.printResult(result, func(output io.Writer) {
		printFields(output, field{"certificate", result.CertificateFile}, field{"key", result.KeyFile},
			field{"expires", result.ExpireTime.String()}, field{"deny list entry", result.DenyListEntry})
	})
}

// authorityDirectory is the directory of the live CA or of the vault CA.
type authorityDirectory interface {
	CAFile() string
	CAKeyFile() string
}

// writeKeyPair replaces an existing file only after a confirmation, and never the files of a CA.
func (app *application) writeKeyPair(ctx context.Context, pair *pki.KeyPair, certificateFile, keyFile string, issuer authorityDirectory) error {
	if filepath.Clean(certificateFile) == filepath.Clean(keyFile) {
		return newUsageError("the certificate and the key both have path=%s, expected two files", keyFile)
	}
	if _, err := pki.LoadAuthority(certificateFile, keyFile); err == nil {
		return newUsageError("%s is the key of a CA; choose another output path", keyFile)
	}
	var existingPaths []string
	for _, path := range []string{certificateFile, keyFile} {
		if isSameFile(path, issuer.CAFile()) || isSameFile(path, issuer.CAKeyFile()) {
			return newUsageError("%s is a file of the CA; choose another output path", path)
		}
		if _, err := os.Lstat(path); err == nil {
			existingPaths = append(existingPaths, path)
		}
	}
	if len(existingPaths) > 0 {
		if err := app.confirm(ctx, "Replace %s?", strings.Join(existingPaths, " and ")); err != nil {
			return err
		}
	}
	return pair.WriteFiles(certificateFile, keyFile)
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}
