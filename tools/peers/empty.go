package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/nonblocking"
	"github.com/tessaly/registry/internal/devtools/loadgen"
	"github.com/tessaly/registry/internal/transport/codec"
	"github.com/tessaly/registry/internal/transport/grpcserver"
)

// The servers in this file do no work, and so show what a transport costs by itself.
const (
	// echoBytes is about the size of a gRPC check's frames in each direction.
	echoBytes = 128
	// The settings of both gRPC servers.
	windowBytes       = 1 << 20
	bufferBytes       = 16 << 10
	streamWorkerCount = 256
)

type emptyService struct {
	tessalyv1.UnimplementedCheckServiceServer
}

func (emptyService) Check(context.Context, *tessalyv1.CheckRequest) (*tessalyv1.CheckResponse, error) {
	return &tessalyv1.CheckResponse{Result: tessalyv1.CheckResult_CHECK_RESULT_INVALID}, nil
}

func serveEmpty(o *options) error {
	certificate, err := tls.LoadX509KeyPair(o.certificateFile, o.keyFile)
	if err != nil {
		return err
	}
	config := &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS13}
	opened, err := net.Listen("tcp", o.addresses)
	if err != nil {
		return err
	}
	switch listener := (nonblocking.Listener{Listener: opened}); o.system {
	case "tls":
		return serveEcho(tls.NewListener(listener, config))
	case "grpc-go":
		server := grpc.NewServer(grpc.Creds(credentials.NewTLS(config)), grpc.ForceServerCodecV2(codec.Codec{}),
			grpc.StaticStreamWindowSize(windowBytes), grpc.StaticConnWindowSize(windowBytes),
			grpc.ReadBufferSize(bufferBytes), grpc.WriteBufferSize(bufferBytes), grpc.NumStreamWorkers(streamWorkerCount))
		tessalyv1.RegisterCheckServiceServer(server, emptyService{})
		return server.Serve(listener)
	case "grpcserver":
		server := grpcserver.New(grpcserver.Options{
			Credentials: credentials.NewTLS(config), InlineMethods: []string{tessalyv1.CheckService_Check_FullMethodName},
			MaxStreams: 4096, MaxHeaderBytes: bufferBytes, MaxRequestBytes: bufferBytes, StreamWindow: windowBytes, ConnectionWindow: windowBytes,
			HandshakeTimeout: time.Minute, KeepaliveTimeout: time.Minute,
		})
		tessalyv1.RegisterCheckServiceServer(server, emptyService{})
		return server.Serve(opened)
	default:
		return fmt.Errorf("system=%q, expected tls, grpc-go or grpcserver", o.system)
	}
}

// serveEcho is the limit for a goroutine per connection: one read, one write and TLS.
func serveEcho(listener net.Listener) error {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		go func() {
			defer connection.Close()
			_, _ = io.CopyBuffer(connection, connection, make([]byte, echoBytes)) // It ends when the client leaves.
		}()
	}
}

type echoSession struct {
	socket      net.Conn
	answerCount uint64
	answer      [echoBytes]byte
}

func dialEcho(ctx context.Context, options loadgen.UnaryOptions) (net.Conn, loadgen.Session, error) {
	socket, err := options.DialTLS(ctx, "echo")
	return socket, &echoSession{socket: socket}, err
}

func (s *echoSession) AppendRequests(buffer []byte, checks []*loadgen.Check) ([]byte, error) {
	return append(buffer, make([]byte, echoBytes*len(checks))...), nil
}

func (s *echoSession) ReadAnswer() (requestIndex uint64, answer loadgen.Answer, err error) {
	_, err = io.ReadFull(s.socket, s.answer[:])
	s.answerCount++
	return s.answerCount - 1, parseRow(nil), err
}
