package main

import (
	"context"
	_ "embed"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/devtools/loadgen"
	"github.com/tessaly/registry/internal/devtools/loadgen/benchmark"
)

// checksPerWrite is the ratio of the standard load.
const checksPerWrite = 30

//go:embed stock_relay.py
var pythonRelay string

// measureStockClients runs the fleet load with another gRPC implementation in place of the generator's own.
func measureStockClients(ctx context.Context, o *options) error {
	if o.system != "grpc-go" && o.system != "python" {
		return fmt.Errorf("system=%q, expected grpc-go or python", o.system)
	}
	run := benchmark.StandardOptions()
	run.Cluster.Binary, run.Duration, run.WarmUp = o.serverBinary, o.duration, warmUp
	run.Dataset.Kind, run.Dataset.TokenCount, run.Dataset.AccountCount = loadgen.DatasetVaried, o.tokenCount, o.buildDataset().AccountCount
	run.Workload.CheckRate, run.Workload.WriteRate, run.Workload.RequireScopes = o.rate, o.rate/checksPerWrite, true
	run.Callers.Protocol, run.Callers.ConnectionCount = benchmark.ProtocolFleet, o.connectionCount
	run.Callers.OpenChecker = func(ctx context.Context, target loadgen.UnaryOptions, caFile string) (loadgen.Pool, error) {
		if o.system == "python" {
			return openPythonChecker(ctx, o.python, caFile, target)
		}
		return openGRPCGoChecker(ctx, target)
	}
	report, err := benchmark.Run(ctx, run)
	if report == nil {
		return err
	}
	if report.WrongCount > 0 {
		err = errors.Join(err, fmt.Errorf("wrong_count=%d, expected 0: %s", report.WrongCount, report.WrongExamples[0]))
	}
	report.TimeSeries, report.Samples = nil, nil
	return errors.Join(err, printJSON(report))
}

func buildRequest(check *loadgen.Check) *tessalyv1.CheckRequest {
	return &tessalyv1.CheckRequest{Token: check.Token, Scope: check.Scope, SendTimeUnixNanos: time.Now().UnixNano()}
}

// grpcGoChecker makes each call on the connection that has been idle longest, with grpc-go's defaults.
type grpcGoChecker struct {
	idle chan *grpc.ClientConn
	// ctx carries the metadata.
	ctx context.Context
}

func openGRPCGoChecker(ctx context.Context, target loadgen.UnaryOptions) (loadgen.Pool, error) {
	c := &grpcGoChecker{
		idle: make(chan *grpc.ClientConn, target.ConnectionCount),
		ctx:  metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+target.AdminToken, tessalyv1.BootIDMetadataKey, clock.GetBootID()),
	}
	for range target.ConnectionCount {
		connection, err := grpc.NewClient(target.Address, grpc.WithTransportCredentials(credentials.NewTLS(target.TLS)))
		if err == nil {
			c.idle <- connection
			_, err = tessalyv1.NewCheckServiceClient(connection).Check(c.ctx, buildRequest(&loadgen.Check{}))
		}
		if err != nil {
			return nil, errors.Join(err, c.Close())
		}
	}
	return c, nil
}

func (c *grpcGoChecker) StartCheck(check *loadgen.Check) {
	go func() {
		ctx, cancel := context.WithDeadline(c.ctx, check.Deadline())
		defer cancel()
		connection := <-c.idle
		check.RecordSend()
		response, err := tessalyv1.NewCheckServiceClient(connection).Check(ctx, buildRequest(check))
		c.idle <- connection
		answer := loadgen.ConvertResponse(response)
		answer.Err = err
		check.Complete(answer)
	}()
}

func (c *grpcGoChecker) Close() (err error) {
	close(c.idle)
	for connection := range c.idle {
		err = errors.Join(err, connection.Close())
	}
	return err
}

// openPythonChecker runs one process per connection. Latencies include the socket to it, and the generator's CPU
// time excludes it.
func openPythonChecker(ctx context.Context, python, caFile string, target loadgen.UnaryOptions) (loadgen.Pool, error) {
	root, err := os.ReadFile(caFile)
	if err != nil {
		return nil, err
	}
	var settings []byte
	for _, setting := range [][]byte{[]byte(target.Address), root, []byte(target.AdminToken), []byte(clock.GetBootID())} {
		settings = appendRelayMessage(settings, setting)
	}
	return loadgen.OpenPool(ctx, loadgen.PoolOptions{
		ConnectionCount: target.ConnectionCount, Concurrency: target.ConnectionCount, BatchSize: 1,
		Dial: func(context.Context, int) (net.Conn, loadgen.Session, error) { return startRelay(python, settings) },
	})
}

// startRelay returns after a first check. The process ends when the socket is closed.
func startRelay(python string, settings []byte) (net.Conn, loadgen.Session, error) {
	syscall.ForkLock.RLock() // Another relay must not inherit the sockets.
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(descriptors[0])
		syscall.CloseOnExec(descriptors[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, nil, err
	}
	local, remote := os.NewFile(uintptr(descriptors[0]), "local"), os.NewFile(uintptr(descriptors[1]), "remote")
	defer local.Close()
	command := exec.Command(python, "-c", pythonRelay)
	command.Stdin, command.Stdout, command.Stderr = remote, remote, os.Stderr
	if err := errors.Join(command.Start(), remote.Close()); err != nil {
		return nil, nil, err
	}
	go func() { _ = command.Wait() }()
	socket, err := net.FileConn(local)
	if err != nil {
		return nil, nil, err
	}
	session := &relaySession{socket: socket}
	request, err := session.AppendRequests(settings[:len(settings):len(settings)], []*loadgen.Check{{}})
	if err == nil {
		_, err = socket.Write(request)
	}
	if err == nil {
		_, answer, readErr := session.ReadAnswer()
		err, session.answerCount = errors.Join(readErr, answer.Err), 0
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("first check through python=%s: %w", python, err), socket.Close())
	}
	return socket, session, nil
}

type relaySession struct {
	socket      net.Conn
	answerCount uint64
}

func appendRelayMessage(buffer, message []byte) []byte {
	return append(binary.BigEndian.AppendUint32(buffer, uint32(len(message))), message...)
}

func (s *relaySession) AppendRequests(buffer []byte, checks []*loadgen.Check) ([]byte, error) {
	message, err := buildRequest(checks[0]).MarshalVT()
	return appendRelayMessage(buffer, message), err
}

func (s *relaySession) ReadAnswer() (requestIndex uint64, answer loadgen.Answer, err error) {
	var size uint32
	if err := binary.Read(s.socket, binary.BigEndian, &size); err != nil {
		return 0, answer, err
	}
	message, response := make([]byte, size), &tessalyv1.CheckResponse{}
	if _, err = io.ReadFull(s.socket, message); err == nil {
		err = response.UnmarshalVT(message)
	}
	if answer = loadgen.ConvertResponse(response); size == 0 {
		answer.Err = errors.New("the call failed in grpcio")
	}
	s.answerCount++
	return s.answerCount - 1, answer, err
}

func printJSON(value any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
