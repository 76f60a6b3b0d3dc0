package cli

import (
	"context"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/pki"
)

// laggingCopy has archived the revocation of only one of two shards.
type laggingCopy struct {
	vaultv1.UnimplementedAuditServiceServer
	currentShard uint32
}

func (c laggingCopy) ListRevocations(_ context.Context, request *vaultv1.ListRevocationsRequest) (*vaultv1.RevocationPage, error) {
	page := &vaultv1.RevocationPage{ShardCount: 2, ArchivedThrough: &timestamppb.Timestamp{Seconds: 1}}
	if request.GetShard() == c.currentShard {
		page.ArchivedThrough.Seconds, page.Records = 2, []*vaultv1.RevokedRecord{{Account: "account"}}
	}
	return page, nil
}

// startAuditCopies makes the two services the copies a and b of the fixture's profile.
func startAuditCopies(t *testing.T, f *vaultFixture, services ...vaultv1.AuditServiceServer) {
	profile, err := config.LoadProfile(f.directory.ProfileFile())
	require.NoError(t, err)
	profile.Endpoints = nil
	for index, zone := range []string{"a", "b"} {
		credentials := f.certificates.IssueCredentials(t, pki.Identity{Role: pki.RoleVaultNode, Name: zone, Copy: zone})
		server := grpc.NewServer(grpc.Creds(credentials.TransportCredentials(credentials.VaultServerConfig())))
		vaultv1.RegisterAuditServiceServer(server, services[index])
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		profile.Endpoints = append(profile.Endpoints, config.Endpoint{Address: listener.Addr().String(), Zone: zone})
	}
	require.NoError(t, config.Write(f.directory.ProfileFile(), profile))
}

func TestRevocationsComeFromEachShardsNewestCopy(t *testing.T) {
	f := newVaultFixture(t)
	startAuditCopies(t, f, laggingCopy{currentShard: 0}, laggingCopy{currentShard: 1})
	result := f.run(exitSuccess, "revocations --principal client:suspect --from 2020-01-01T00:00:00Z --output %s", filepath.Join(t.TempDir(), "list"))
	require.EqualValues(t, 2, result["account_count"])
}

// upgradedCopy applies descendant_principals, unlike laggingCopy.
type upgradedCopy struct {
	vaultv1.UnimplementedAuditServiceServer
}

func (upgradedCopy) ListRevocations(context.Context, *vaultv1.ListRevocationsRequest) (*vaultv1.RevocationPage, error) {
	return &vaultv1.RevocationPage{ShardCount: 2, ArchivedThrough: &timestamppb.Timestamp{Seconds: 1}, AppliesDescendantPrincipals: true}, nil
}

func TestRevocationsOfDescendantsNeedACopyThatAppliesThem(t *testing.T) {
	f := newVaultFixture(t)
	startAuditCopies(t, f, laggingCopy{}, upgradedCopy{})
	pager := revocationPager{
		app:     &application{timeout: time.Minute, vaultConfigPath: f.directory.ProfileFile()},
		request: &vaultv1.ListRevocationsRequest{Principal: "operator:thief", DescendantPrincipals: []string{"token:admin"}},
	}
	result := pager.readFirstPage(t.Context(), pager.request)
	require.NoError(t, result.err)
	require.Equal(t, "b", result.copyName)
	pager.copyName = "a"
	require.ErrorContains(t, pager.readFirstPage(t.Context(), pager.request).err, "earlier release")
}
