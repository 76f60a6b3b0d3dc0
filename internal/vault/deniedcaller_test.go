package vault_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/vault"
)

func TestRejectedCertificateIsAlwaysReportedByItsAlert(t *testing.T) {
	h := newHarness(t, "a1")
	h.write(1)
	h.waitUntilArchived("a1")
	rejected := h.certificates.IssueCredentials(t, pki.Identity{Role: pki.RoleNode, Name: "a"})
	for range 300 {
		connection, err := vault.Dial(rejected, "a1", h.configs["a1"].Listen.GRPCAddress)
		require.NoError(t, err)
		_, err = vaultv1.NewVaultServiceClient(connection).GetStatus(t.Context(), new(vaultv1.GetStatusRequest))
		// An open connection would keep repeating its handshake.
		require.NoError(t, connection.Close())
		require.Error(t, err)
		require.NotRegexp(t, "broken pipe|connection reset|closed network", err.Error())
	}
}

func TestRevocationListRefusesANameThatNoPrincipalCanHave(t *testing.T) {
	h := newHarness(t, "a1")
	h.write(1)
	h.waitUntilArchived("a1")
	for principal, expected := range map[string]codes.Code{
		"client:automation": codes.OK, "automation": codes.InvalidArgument, "token:": codes.InvalidArgument, "client:automation\r": codes.InvalidArgument,
	} {
		_, err := vaultv1.NewAuditServiceClient(h.connections["a1"]).ListRevocations(t.Context(), &vaultv1.ListRevocationsRequest{
			Principal: principal, StartTime: timestamppb.Now(), EndTime: timestamppb.Now(),
		})
		require.Equal(t, expected, status.Code(err), "principal=%q", principal)
	}
}
