package tests

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/verify"
	"github.com/tessaly/registry/internal/devtools/verify/workload"
)

// The metadata that a faultyProxy forwards.
const (
	authorizationKey = "authorization"
	attemptTimeKey   = "tessaly-attempt-time-unix-nanos"
)

// proxiedCall is a unary call that passes through a faultyProxy. A bug may change request before it forwards it.
type proxiedCall struct {
	ctx      context.Context
	upstream *grpc.ClientConn
	method   string
	request  proto.Message
	// response is empty until the call is forwarded.
	response proto.Message
}

func (c *proxiedCall) forward() error {
	return c.upstream.Invoke(c.ctx, c.method, c.request, c.response)
}

// faultyProxy plants a bug in front of every gateway and vault copy of a correct cluster.
type faultyProxy struct {
	// handleCall, unless nil, serves each unary call.
	handleCall func(*proxiedCall) error
	// rewriteTokenStream, unless nil, edits each response on a stream whose caller has an admin token.
	rewriteTokenStream func(any)
	// skipsVaultAuthentication lets any caller act as the vault operator.
	skipsVaultAuthentication bool
	// droppedMetadataKey is not forwarded. Without authorizationKey, a call has the proxy's operator certificate.
	droppedMetadataKey string
	// rewriteHTTPRequest, unless nil, edits each HTTP request to a gateway.
	rewriteHTTPRequest func(*http.Request)
}

// start returns the target whose endpoints are the proxy's.
func (p faultyProxy) start(t *testing.T, cluster *devcluster.Cluster) workload.Target {
	target, err := verify.BuildLocalTarget(cluster)
	require.NoError(t, err)
	for _, node := range cluster.Manifest().Nodes {
		directory := filepath.Dir(node.LogFile)
		certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, "node.crt"), filepath.Join(directory, "node.key"))
		require.NoError(t, err)
		serverTLS, clientTLS, endpoints := &tls.Config{Certificates: []tls.Certificate{certificate}}, target.TLS, target.Gateways
		if node.HasRole(devcluster.RoleVault) {
			if clientTLS, endpoints = target.VaultTLS, target.VaultCopies; !p.skipsVaultAuthentication {
				serverTLS.ClientAuth, serverTLS.ClientCAs = tls.RequireAndVerifyClientCert, clientTLS.RootCAs
			}
		}
		index := slices.IndexFunc(endpoints, func(endpoint workload.Endpoint) bool { return endpoint.Address == node.GRPCAddress })
		endpoints[index].Address = p.serve(t, serverTLS, clientTLS, node.GRPCAddress)
		if p.rewriteHTTPRequest != nil && node.HasRole(devcluster.RoleGateway) {
			endpoints[index].HTTPAddress = p.serveHTTP(t, serverTLS, clientTLS, node.HTTPAddress)
		}
	}
	return target
}

func (p faultyProxy) serveHTTP(t *testing.T, serverTLS, clientTLS *tls.Config, upstreamAddress string) (address string) {
	transport := &http.Transport{TLSClientConfig: clientTLS.Clone()}
	server := httptest.NewUnstartedServer(&httputil.ReverseProxy{Transport: transport, Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(&url.URL{Scheme: "https", Host: upstreamAddress})
		p.rewriteHTTPRequest(request.Out)
	}})
	server.TLS = serverTLS
	server.StartTLS()
	t.Cleanup(func() {
		server.Close()
		transport.CloseIdleConnections()
	})
	return server.Listener.Addr().String()
}

func (p faultyProxy) serve(t *testing.T, serverTLS, clientTLS *tls.Config, upstreamAddress string) (address string) {
	upstream, err := grpc.NewClient(upstreamAddress, grpc.WithTransportCredentials(credentials.NewTLS(clientTLS)))
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(serverTLS)),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error { return p.handleStream(upstream, stream) }))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		server.Stop()
		require.NoError(t, upstream.Close())
	})
	return listener.Addr().String()
}

func (p faultyProxy) handleStream(upstream *grpc.ClientConn, stream grpc.ServerStream) error {
	method, _ := grpc.MethodFromServerStream(stream)
	found, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.ReplaceAll(method[1:], "/", ".")))
	if err != nil {
		return err
	}
	descriptor := found.(protoreflect.MethodDescriptor)
	ctx := stream.Context()
	for _, key := range []string{authorizationKey, attemptTimeKey} {
		if values := metadata.ValueFromIncomingContext(ctx, key); len(values) > 0 && key != p.droppedMetadataKey {
			ctx = metadata.AppendToOutgoingContext(ctx, key, values[0])
		}
	}
	if descriptor.IsStreamingClient() {
		forwarded, err := upstream.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
		if err != nil {
			return err
		}
		go func() { _ = copyMessages(forwarded.SendMsg, stream.RecvMsg, descriptor.Input()) }()
		return copyMessages(func(response any) error {
			if p.rewriteTokenStream != nil && len(metadata.ValueFromIncomingContext(ctx, authorizationKey)) > 0 {
				p.rewriteTokenStream(response)
			}
			return stream.SendMsg(response)
		}, forwarded.RecvMsg, descriptor.Output())
	}
	call := &proxiedCall{ctx, upstream, method, newMessage(descriptor.Input()), newMessage(descriptor.Output())}
	if err := stream.RecvMsg(call.request); err != nil {
		return err
	}
	if p.handleCall == nil {
		p.handleCall = (*proxiedCall).forward
	}
	if err := p.handleCall(call); err != nil {
		return err
	}
	return stream.SendMsg(call.response)
}

func copyMessages(send, receive func(any) error, descriptor protoreflect.MessageDescriptor) (err error) {
	for err == nil {
		message := newMessage(descriptor)
		if err = receive(message); err == nil {
			err = send(message)
		}
	}
	return err
}

func newMessage(descriptor protoreflect.MessageDescriptor) proto.Message {
	messageType, err := protoregistry.GlobalTypes.FindMessageByName(descriptor.FullName())
	if err != nil {
		panic(err)
	}
	return messageType.New().Interface()
}
