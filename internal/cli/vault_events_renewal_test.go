package cli

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/vault/setup"
)

// certificateRecorder is an event service without events, which records the certificate of its last caller.
type certificateRecorder struct {
	vaultv1.UnimplementedEventServiceServer
	lastCertificate atomic.Pointer[[]byte]
}

func (*certificateRecorder) GetEventHorizon(context.Context, *vaultv1.GetEventHorizonRequest) (*vaultv1.EventHorizon, error) {
	return &vaultv1.EventHorizon{ShardCount: 1, Time: timestamppb.Now()}, nil
}

func (r *certificateRecorder) ListEvents(ctx context.Context, _ *vaultv1.ListEventsRequest) (*vaultv1.EventPage, error) {
	caller, _ := peer.FromContext(ctx)
	r.lastCertificate.Store(&caller.AuthInfo.(credentials.TLSInfo).State.PeerCertificates[0].Raw)
	time.Sleep(20 * time.Millisecond)
	return &vaultv1.EventPage{ThroughTime: time.Now().UnixNano()}, nil
}

// startEventService replaces the profile's endpoint. Its server makes callers reconnect every second.
func (f *vaultFixture) startEventService(service vaultv1.EventServiceServer) {
	node, err := setup.LoadConfig(f.directory.NodeConfigFile("vault-a"))
	require.NoError(f, err)
	certificate, err := tls.LoadX509KeyPair(node.TLS.CertificateFile, node.TLS.KeyFile)
	require.NoError(f, err)
	server := grpc.NewServer(
		grpc.Creds(credentials.NewTLS(&tls.Config{Certificates: []tls.Certificate{certificate}, ClientAuth: tls.RequireAnyClientCert})),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionAge: time.Second}))
	vaultv1.RegisterEventServiceServer(server, service)
	listener, err := new(net.ListenConfig).Listen(f.Context(), "tcp", "127.0.0.1:0")
	require.NoError(f, err)
	go func() { _ = server.Serve(listener) }()
	f.Cleanup(server.Stop)
	profile, err := config.LoadProfile(f.directory.ProfileFile())
	require.NoError(f, err)
	profile.Endpoints[0].Address = listener.Addr().String()
	require.NoError(f, config.Write(f.directory.ProfileFile(), profile))
}

func TestEventFollowerPresentsARenewedCertificate(t *testing.T) {
	t.Parallel()
	f := newVaultFixture(t)
	recorder := new(certificateRecorder)
	f.startEventService(recorder)
	ctx, cancel := context.WithCancel(t.Context())
	var follower sync.WaitGroup
	defer follower.Wait()
	defer cancel()
	follower.Go(func() { f.execute(ctx, "events --follow --timeout 1m") })
	require.Eventually(t, func() bool { return recorder.lastCertificate.Load() != nil }, 2*time.Minute, 20*time.Millisecond)

	profile, err := config.LoadProfile(f.directory.ProfileFile())
	require.NoError(t, err)
	previous, err := tls.LoadX509KeyPair(profile.CertificateFile, profile.KeyFile)
	require.NoError(t, err)
	f.run(exitSuccess, "certificate issue %s --yes --dir %s --certificate-file %s --key-file %s",
		previous.Leaf.Subject.CommonName, f.directory, profile.CertificateFile, profile.KeyFile)
	require.Eventually(t, func() bool { return !bytes.Equal(*recorder.lastCertificate.Load(), previous.Leaf.Raw) },
		2*time.Minute, 20*time.Millisecond, "the follower still presents its previous certificate")
}
