package loadgen

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

const (
	// minGRPCWorkerCount is the number of concurrent calls when there are fewer connections than that.
	minGRPCWorkerCount = 1024
	// grpcBufferBytes replaces gRPC's default of 32 KiB per direction, which is too much for 10,000 connections.
	grpcBufferBytes = 4096
	// grpcWindowBytes is static, which turns off the pings that estimate the bandwidth-delay product.
	grpcWindowBytes = 1 << 20
)

// OpenGRPCChecker returns a checker that makes one CheckService.Check call per check.
func OpenGRPCChecker(ctx context.Context, options UnaryOptions) (*UnaryChecker, error) {
	workerCount := max(options.ConnectionCount, minGRPCWorkerCount)
	return openUnaryChecker(ctx, options.ConnectionCount, workerCount, func(ctx context.Context) (unaryConnection, error) {
		return dialGRPC(ctx, options)
	})
}

type grpcConnection struct {
	*grpc.ClientConn
	service      tessalyv1.CheckServiceClient
	callContext  context.Context
	omitSendTime bool
}

func dialGRPC(ctx context.Context, options UnaryOptions) (unaryConnection, error) {
	clientConnection, err := grpc.NewClient("passthrough:///"+options.Address,
		grpc.WithTransportCredentials(credentials.NewTLS(options.TLS)),
		grpc.WithNoProxy(),
		grpc.WithReadBufferSize(grpcBufferBytes),
		grpc.WithWriteBufferSize(grpcBufferBytes),
		grpc.WithStaticStreamWindowSize(grpcWindowBytes),
		grpc.WithStaticConnWindowSize(grpcWindowBytes),
	)
	if err != nil {
		return nil, fmt.Errorf("address=%s: %w", options.Address, err)
	}
	var header metadata.MD
	if options.AdminToken != "" {
		header = metadata.Pairs("authorization", "Bearer "+options.AdminToken)
	}
	connection := &grpcConnection{
		ClientConn:   clientConnection,
		service:      tessalyv1.NewCheckServiceClient(clientConnection),
		callContext:  metadata.NewOutgoingContext(context.Background(), header),
		omitSendTime: options.OmitSendTime,
	}
	// The check of an empty token completes the handshake and tests the caller's credentials.
	if _, err := connection.service.Check(metadata.NewOutgoingContext(ctx, header), &tessalyv1.CheckRequest{}); err != nil {
		return nil, errors.Join(fmt.Errorf("address=%s: %w", options.Address, err), connection.Close())
	}
	return connection, nil
}

func (c *grpcConnection) check(token string, deadline time.Time) Answer {
	ctx, cancel := context.WithDeadline(c.callContext, deadline)
	defer cancel()
	request := &tessalyv1.CheckRequest{Token: token}
	if !c.omitSendTime {
		request.SendTimeUnixNanos = time.Now().UnixNano()
	}
	response, err := c.service.Check(ctx, request)
	if err != nil {
		return Answer{Err: err}
	}
	return Answer{Result: response.Result, Reason: response.InvalidReason, Account: response.Account, Scopes: response.Scopes}
}
