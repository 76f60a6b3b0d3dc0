package vault_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/pki/pkitest"
)

// listMethods returns every method of a protobuf package, so that a new one is tested without a change here.
func listMethods(packageName protoreflect.FullName) (methods []string) {
	protoregistry.GlobalFiles.RangeFilesByPackage(packageName, func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			for index := range service.Methods().Len() {
				methods = append(methods, fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(index).Name()))
			}
		}
		return true
	})
	return methods
}

func (h *harness) callMethod(connection *grpc.ClientConn, method string) codes.Code {
	ctx := metadata.AppendToOutgoingContext(h.Context(), "authorization", "Bearer tsr_admin")
	return status.Code(connection.Invoke(ctx, method, &emptypb.Empty{}, &emptypb.Empty{}))
}

func (h *harness) fetchPage(config *tls.Config, name, path string) (statusCode int, body string, err error) {
	transport := &http.Transport{TLSClientConfig: config}
	defer transport.CloseIdleConnections()
	request, err := http.NewRequestWithContext(h.Context(), http.MethodGet, "https://"+h.configs[name].Listen.HTTPAddress+path, nil)
	require.NoError(h, err)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return response.StatusCode, string(content), err
}

func TestEveryLiveCredentialIsRefused(t *testing.T) {
	h := newHarness(t, "a1")
	h.write(1)
	h.waitUntilArchived("a1")
	methods := append(listMethods("tessaly.vault.v1"), listMethods("tessaly.vault.internal.v1")...)
	require.GreaterOrEqual(t, len(methods), 10)

	// The holder of the live CA's key can also sign a certificate that claims a vault role.
	forger := *h.certificates.Live
	forger.Domain = pki.DomainVault
	forgedFiles := (&pkitest.Cluster{ID: h.certificates.ID, Live: h.certificates.Live, Vault: &forger}).IssueFiles(t, pki.Identity{Role: pki.RoleVaultOperator, Name: "forged"})
	forgedFiles.LiveCAFile, forgedFiles.VaultCAFile = "", h.configs["a1"].TLS.VaultCAFile
	for name, files := range map[string]pki.Files{
		"node":        h.certificates.IssueFiles(t, pki.Identity{Role: pki.RoleNode, Name: "a"}),
		"operator":    h.certificates.IssueFiles(t, pki.Identity{Role: pki.RoleOperator, Name: "operator"}),
		"client":      h.certificates.IssueFiles(t, pki.Identity{Role: pki.RoleClient, Name: "client", Scopes: []string{"tessaly:write"}}),
		"forged role": forgedFiles,
		"admin token": {VaultCAFile: forgedFiles.VaultCAFile},
	} {
		credentials, err := pki.Load(files)
		require.NoError(t, err)
		connection := h.dial(credentials, "a1")
		for _, method := range methods {
			require.Equal(t, codes.Unavailable, h.callMethod(connection, method), "credential=%s method=%s", name, method)
		}
		for _, path := range []string{"/livez", "/readyz", "/metrics"} {
			_, _, err := h.fetchPage(credentials.ClientConfig(pki.RoleVaultNode, "a1"), "a1", path)
			require.Equal(t, files.CertificateFile != "", err != nil, "credential=%s path=%s error=%v", name, path, err)
		}
	}
	require.Equal(t, codes.OK, h.callMethod(h.connections["a1"], vaultv1.VaultService_GetStatus_FullMethodName))
}

func TestVaultRolesAreSeparate(t *testing.T) {
	h := newHarness(t, "a1")
	h.write(1)
	h.waitUntilArchived("a1")
	otherCopy := h.dial(h.certificates.IssueCredentials(t, pki.Identity{Role: pki.RoleVaultNode, Name: "b1", Copy: "b"}), "a1")
	for _, method := range listMethods("tessaly.vault.v1") {
		require.Equal(t, codes.PermissionDenied, h.callMethod(otherCopy, method), method)
	}
	for _, method := range listMethods("tessaly.vault.internal.v1") {
		require.Equal(t, codes.PermissionDenied, h.callMethod(h.connections["a1"], method), method)
	}
}

func TestPolicyChangesReachTheWholeCopyAndSurviveARestart(t *testing.T) {
	const day = 24 * time.Hour
	h := newHarness(t, "a1", "a2")
	h.write(1)
	h.waitUntilArchived("a1")
	client := h.getClient("a1")
	response, err := client.ExtendRetention(t.Context(), &vaultv1.ExtendRetentionRequest{Retention: durationpb.New(30 * day)})
	require.NoError(t, err)
	require.EqualValues(t, testShardCount, response.GetShardCount())
	_, err = client.ExtendRetention(t.Context(), &vaultv1.ExtendRetentionRequest{Retention: durationpb.New(20 * day)})
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
	_, err = client.AddLegalHold(t.Context(), &vaultv1.LegalHoldRequest{Name: "case"})
	require.NoError(t, err)
	_, err = client.OpenEpoch(t.Context(), &vaultv1.OpenEpochRequest{Shards: []uint32{testShardCount}})
	require.Equal(t, codes.InvalidArgument, status.Code(err))

	h.stops["a2"]()
	h.start("a2")
	for _, shard := range h.waitUntilArchived("a1").GetShards() {
		require.Equal(t, 30*day, shard.GetRetention().AsDuration())
		require.Equal(t, []string{"case"}, shard.GetLegalHolds())
	}

	h.clock.Jump(15 * day)
	h.waitUntilAlarm("a1", vaultv1.AlarmType_ALARM_TYPE_CLOCK_UNCONFIRMED)
	confirmation := &vaultv1.ConfirmClockRequest{Time: timestamppb.New(h.clock.Now().Add(-15 * day))}
	_, err = client.ConfirmClock(t.Context(), confirmation)
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
	h.clock.Jump(-15 * day)
	_, err = client.ConfirmClock(t.Context(), confirmation)
	require.NoError(t, err)
	h.waitUntil("a1", func(t assert.TestingT, status *vaultv1.GetStatusResponse) { assert.Empty(t, status.GetAlarms()) })
}

func TestProbesAndMetrics(t *testing.T) {
	h := prepareHarness(t, testShardCount, "a1")
	h.cluster.SetCut(cutEverything)
	h.start("a1")
	config := h.operator.ClientConfig(pki.RoleVaultNode, "a1")
	requirePage := func(path string, expectedCode int, expectedText string) {
		statusCode, body, err := h.fetchPage(config, "a1", path)
		require.NoError(t, err)
		require.Equal(t, expectedCode, statusCode)
		require.Contains(t, body, expectedText)
	}
	requirePage("/livez", http.StatusOK, "ok")
	require.Equal(t, []gap{{0, feedBehind, 1, 0, false}}, listGaps(h.waitUntilAlarm("a1", vaultv1.AlarmType_ALARM_TYPE_INGEST_FAILING)))
	// Until the node serves its status, /readyz names a step of the start instead.
	requirePage("/readyz", http.StatusServiceUnavailable, "waiting")

	h.cluster.SetCut(nil)
	h.write(7)
	h.waitUntilArchived("a1")
	requirePage("/readyz", http.StatusOK, "ok")
	requirePage("/metrics", http.StatusOK, `tessaly_vault_archived_sequence{shard="1"} 7`)
}
