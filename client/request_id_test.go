package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/pki"
)

// writeWithoutAnswer returns the request ID of a write whose first call to a gateway ends it with an unknown outcome.
func (c *mockCluster) writeWithoutAnswer(t *testing.T, writer *client.Client, operation client.Operation, options ...client.WriteOption) string {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c.setHandler(func(context.Context, int, proto.Message) (proto.Message, error) {
		cancel()
		return nil, errUnavailable
	})
	_, err := writer.Write(ctx, operation, options...)
	require.Equal(t, client.OutcomeUnknown, client.OutcomeOf(err))
	failure, _ := errors.AsType[*client.Error](err)
	return failure.RequestID
}

func generateSecret() string {
	secret, _ := client.GenerateToken("admin", time.Now().Add(time.Hour))
	return secret
}

func TestRotationWhoseReadFailsHasARequestID(t *testing.T) {
	cluster := startMockCluster(t, "a")
	_, tokenID := client.GenerateToken("a", time.Now().Add(time.Hour))
	writer, rotation := cluster.openClient(t), client.RotateToken{TokenID: tokenID}
	require.NotEmpty(t, cluster.writeWithoutAnswer(t, writer, rotation))
	require.Equal(t, "chosen", cluster.writeWithoutAnswer(t, writer, rotation, client.WithRequestID("chosen")))
}

func TestRefusedRepeatLeavesTheOutcomeUnknown(t *testing.T) {
	cluster, deletion := startMockCluster(t, "a"), client.DeleteAccount{Name: "a"}
	writer, otherProcess := cluster.openClient(t), cluster.openClient(t)
	generatedID := cluster.writeWithoutAnswer(t, writer, deletion)
	cluster.writeWithoutAnswer(t, writer, deletion, client.WithRequestID("chosen"))
	cluster.setReplies(errDenied)
	repeat := func(sender *client.Client, requestID string) client.Outcome {
		_, err := sender.Write(t.Context(), deletion, client.WithRequestID(requestID))
		return client.OutcomeOf(err)
	}
	require.Equal(t, client.OutcomeUnknown, repeat(otherProcess, generatedID))
	require.Equal(t, client.OutcomeUnknown, repeat(writer, "chosen"))
	require.Equal(t, client.OutcomeRejected, repeat(writer, "new"))
	_, err := otherProcess.Write(t.Context(), deletion, client.WithRequestID("chosen"))
	require.ErrorContains(t, err, `any earlier one with request_id="chosen" may have committed`)
}

func (c *mockCluster) openClientWithTokenFile(t *testing.T, adminToken string) (writer *client.Client, path string) {
	path = filepath.Join(t.TempDir(), "admin.token")
	require.NoError(t, os.WriteFile(path, []byte(adminToken), 0o600))
	profile := fmt.Sprintf("ca_file = %q\ntoken_file = %q\n[[endpoints]]\naddress = %q\n",
		c.certificates.IssueFiles(t, pki.Identity{Role: pki.RoleOperator, Name: "unused"}).LiveCAFile, path, c.gateways[0].endpoint.Address)
	require.NoError(t, os.WriteFile(path+".toml", []byte(profile), 0o600))
	loaded, err := client.LoadProfile(path + ".toml")
	require.NoError(t, err)
	return c.openClient(t, func(options *client.Options) { *options = loaded }), path
}

func TestRepeatIsNeverSentWithAnotherAdminToken(t *testing.T) {
	cluster, deletion := startMockCluster(t, "a"), client.DeleteAccount{Name: "a"}
	first, renewed := generateSecret(), generateSecret()
	writer, path := cluster.openClientWithTokenFile(t, first)
	generatedID := cluster.writeWithoutAnswer(t, writer, deletion)
	_, tokenID := client.GenerateToken("a", time.Now().Add(time.Hour))
	revocation := client.RevokeToken{TokenID: tokenID}
	revocationID := cluster.writeWithoutAnswer(t, writer, revocation)
	unsent := client.RotateToken{TokenID: tokenID}
	unsentID := cluster.writeWithoutAnswer(t, writer, unsent)

	var lastAuthorization atomic.Value
	cluster.setHandler(func(ctx context.Context, _ int, request proto.Message) (proto.Message, error) {
		lastAuthorization.Store(metadata.ValueFromIncomingContext(ctx, "authorization")[0])
		if _, isRead := request.(*tessalyv1.GetAccountRequest); isRead {
			return nil, errNotFound
		}
		return committed, nil
	})
	_, err := writer.Write(t.Context(), deletion, client.WithRequestID("committed"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(renewed), 0o600))
	for ; lastAuthorization.Load() != "Bearer "+renewed; time.Sleep(pollInterval) {
		_, err := writer.GetAccount(t.Context(), "a")
		require.Equal(t, client.ReasonNotFound, client.ReasonOf(err))
	}
	for _, requestID := range []string{generatedID, "committed"} {
		_, err = writer.Write(t.Context(), deletion, client.WithRequestID(requestID))
		require.NoError(t, err)
		require.Equal(t, "Bearer "+first, lastAuthorization.Load())
	}

	otherProcess := cluster.openClient(t, func(options *client.Options) { options.AdminToken = renewed })
	_, err = otherProcess.Write(t.Context(), deletion, client.WithRequestID(generatedID))
	require.Equal(t, client.OutcomeUnknown, client.OutcomeOf(err))
	require.Equal(t, "Bearer "+first, lastAuthorization.Load())

	// Neither of these can take effect twice.
	unsent.TTL = time.Hour
	for requestID, operation := range map[string]client.Operation{revocationID: revocation, unsentID: unsent} {
		_, err = writer.Write(t.Context(), operation, client.WithRequestID(requestID))
		require.NoError(t, err)
		require.Equal(t, "Bearer "+renewed, lastAuthorization.Load())
	}
}

func TestRepeatAfterARejectionKeepsItsAdminTokenOnlyIfAShardRecordedIt(t *testing.T) {
	cluster, deletion := startMockCluster(t, "a"), client.DeleteAccount{Name: "a"}
	first, renewed := generateSecret(), generateSecret()
	writer, path := cluster.openClientWithTokenFile(t, first)
	var lastAuthorization atomic.Value
	setRejection := func(rejection error) {
		cluster.setHandler(func(ctx context.Context, _ int, _ proto.Message) (proto.Message, error) {
			lastAuthorization.Store(metadata.ValueFromIncomingContext(ctx, "authorization")[0])
			return nil, rejection
		})
	}
	setRejection(errDenied)
	_, err := writer.Write(t.Context(), deletion, client.WithRequestID("denied"))
	require.Equal(t, client.ReasonPermissionDenied, client.ReasonOf(err))
	_, err = writer.WriteBatch(t.Context(), []client.Operation{deletion}, client.WithRequestID("denied-batch"))
	require.Equal(t, client.ReasonPermissionDenied, client.ReasonOf(err))
	_, tokenID := client.GenerateToken("a", time.Now().Add(time.Hour))
	_, err = writer.Write(t.Context(), client.RotateToken{TokenID: tokenID}, client.WithRequestID("denied-read"))
	require.Equal(t, client.ReasonPermissionDenied, client.ReasonOf(err))
	setRejection(errNotFound)
	_, err = writer.Write(t.Context(), deletion, client.WithRequestID("recorded"))
	require.Equal(t, client.ReasonNotFound, client.ReasonOf(err))

	require.NoError(t, os.WriteFile(path, []byte(renewed), 0o600))
	for ; lastAuthorization.Load() != "Bearer "+renewed; time.Sleep(pollInterval) {
		_, err := writer.GetAccount(t.Context(), "a")
		require.Equal(t, client.ReasonNotFound, client.ReasonOf(err))
	}
	for requestID, expectedToken := range map[string]string{"recorded": first, "denied": renewed, "denied-batch": renewed, "denied-read": renewed} {
		_, err = writer.Write(t.Context(), deletion, client.WithRequestID(requestID))
		require.Equal(t, client.ReasonNotFound, client.ReasonOf(err))
		require.Equal(t, "Bearer "+expectedToken, lastAuthorization.Load(), "request_id=%s", requestID)
	}
}
