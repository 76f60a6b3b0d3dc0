package grpcserver

import (
	"crypto/tls"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/pki/pkitest"
)

// After an upgrade of Go, a failure here means that listWorkingSet needs the new field names.
func TestWorkingSetFindsTheStateOfTLS(t *testing.T) {
	credentials := pkitest.NewCluster(t).IssueCredentials(t, pki.Identity{Role: pki.RoleNode, Name: "gateway"})
	serverSide, clientSide := net.Pipe()
	defer serverSide.Close()
	defer clientSide.Close()
	clientConfig := credentials.ClientConfig(pki.RoleNode, "")
	clientConfig.NextProtos = []string{http2.NextProtoTLS}
	go func() { _, _ = tls.Client(clientSide, clientConfig).Read(make([]byte, 1)) }()
	secure, _, err := credentials.TransportCredentials(credentials.PublicServerConfig()).ServerHandshake(serverSide)
	require.NoError(t, err)

	served := &connection{secure: secure}
	_, isComplete := served.listWorkingSet()
	require.True(t, isComplete)
}
