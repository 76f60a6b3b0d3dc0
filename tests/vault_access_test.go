package tests

import (
	"crypto/tls"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/provision"
	"github.com/tessaly/registry/internal/vault"
)

// listVaultMethods returns every method in the vault's protobuf packages, so that a new one is tested too.
func listVaultMethods() (methods []string) {
	protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			for index := range service.Methods().Len() {
				if strings.HasPrefix(string(service.FullName()), "tessaly.vault.") {
					methods = append(methods, fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(index).Name()))
				}
			}
		}
		return true
	})
	return methods
}

// requireRefusedHandshake requires an alert from the named vault node, which a listener that is down cannot send. In
// TLS 1.3 the client completes its handshake before the server has verified it, so the alert ends the first read.
func requireRefusedHandshake(c *restoreCluster, credentials *pki.Credentials, name, address string) {
	dialer := tls.Dialer{Config: credentials.ClientConfig(pki.RoleVaultNode, name)}
	dialer.Config.NextProtos = []string{"h2"}
	connection, err := dialer.DialContext(c.ctx, "tcp", address)
	require.NoError(c.t, err)
	defer connection.Close()
	deadline, _ := c.ctx.Deadline()
	require.NoError(c.t, connection.SetReadDeadline(deadline))
	_, err = connection.Read(make([]byte, 1))
	require.Regexp(c.t, "^remote error: tls: (bad certificate|certificate required)$", fmt.Sprint(err), "node=%s address=%s", name, address)
}

// The credentials are those that the running cluster uses and accepts. Each caller trusts the vault's CA, so that
// the refusal is the vault's.
func TestVaultRefusesTheCredentialsOfItsCluster(t *testing.T) {
	c := startRestoreCluster(t, devcluster.Options{})
	allScopes := []string{"tessaly:check", "tessaly:read", "tessaly:revoke", "tessaly:write"}
	adminToken, clientPrefix := c.createAccountWithToken("admin", allScopes...), filepath.Join(t.TempDir(), "client")
	c.newRunner().runText(exitSuccess, strings.Fields(
		"cluster issue-certificate client service --dir "+c.Directory()+" --output "+clientPrefix+" --scope "+strings.Join(allScopes, " --scope "))...)
	store, err := config.LoadNode(provision.Directory(c.Directory()).NodeConfigFile("a1"))
	require.NoError(t, err)
	methods := listVaultMethods()
	require.Greater(t, len(methods), 10)

	ctx := metadata.AppendToOutgoingContext(c.ctx, "authorization", "Bearer "+adminToken.Token)
	for credentialName, files := range map[string]pki.Files{
		"node":        {CertificateFile: store.TLS.CertificateFile, KeyFile: store.TLS.KeyFile},
		"operator":    {CertificateFile: c.Manifest().OperatorCertificateFile, KeyFile: c.Manifest().OperatorKeyFile},
		"client":      {CertificateFile: clientPrefix + ".crt", KeyFile: clientPrefix + ".key"},
		"admin token": {},
	} {
		files.VaultCAFile = c.Manifest().VaultCAFile
		credentials, err := pki.Load(files)
		require.NoError(t, err)
		for _, node := range c.ListNodes(devcluster.RoleVault) {
			requireRefusedHandshake(c, credentials, node.Name, node.GRPCAddress)
			// Probes and metrics are served without a certificate, but not with one of the live CA.
			if files.CertificateFile != "" {
				requireRefusedHandshake(c, credentials, node.Name, node.HTTPAddress)
			}
			connection, err := vault.Dial(credentials, node.Name, node.GRPCAddress)
			require.NoError(t, err)
			for _, method := range methods {
				// gRPC reports a refused handshake as UNAVAILABLE. Any reply of the server has metadata.
				var header, trailer metadata.MD
				err := connection.Invoke(ctx, method, &emptypb.Empty{}, &emptypb.Empty{}, grpc.Header(&header), grpc.Trailer(&trailer))
				require.Equal(t, codes.Unavailable, status.Code(err), "credential=%s node=%s method=%s", credentialName, node.Name, method)
				require.Empty(t, metadata.Join(header, trailer), "credential=%s node=%s method=%s", credentialName, node.Name, method)
			}
			require.NoError(t, connection.Close())
		}
	}
	// The same listeners answer the vault's operator, and no call has opened an epoch.
	for _, report := range c.runVaultCommand(exitSuccess, "status") {
		require.Empty(t, report.Error)
	}
	c.waitForCompleteHistory(adminToken.CommitTime)
}
