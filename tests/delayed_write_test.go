package tests

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// requestExpiryStep exceeds the longest time for which a shard remembers a request ID.
const requestExpiryStep = 40 * time.Minute

// holdingProxy is a TCP proxy that can hold what its clients send.
type holdingProxy struct {
	address string
	// gate is locked while input is held.
	gate          sync.RWMutex
	receivedBytes atomic.Int64
}

func startHoldingProxy(t *testing.T, destination string) *holdingProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	proxy := &holdingProxy{address: listener.Addr().String()}
	go func() {
		for source, err := listener.Accept(); err == nil; source, err = listener.Accept() {
			go proxy.serveConnection(source, destination)
		}
	}()
	return proxy
}

func (p *holdingProxy) serveConnection(source net.Conn, destinationAddress string) {
	defer source.Close()
	destination, err := net.Dial("tcp", destinationAddress)
	if err != nil {
		return
	}
	defer destination.Close()
	go func() {
		defer source.Close()
		_, _ = destination.(*net.TCPConn).WriteTo(source)
	}()
	chunks := make(chan []byte, 1024)
	go p.readChunks(source, chunks)
	for chunk := range chunks {
		p.gate.RLock()
		_, _ = destination.Write(chunk) // The source notices a failure.
		p.gate.RUnlock()
	}
}

func (p *holdingProxy) readChunks(source net.Conn, chunks chan<- []byte) {
	defer close(chunks)
	buffer := make([]byte, 64<<10)
	for size, err := source.Read(buffer); err == nil; size, err = source.Read(buffer) {
		p.receivedBytes.Add(int64(size))
		chunks <- bytes.Clone(buffer[:size])
	}
}

// stepClocks returns once every gateway commits writes at the new time.
func (c *testCluster) stepClocks(offset time.Duration) {
	for _, name := range c.listGateways() {
		require.NoError(c.t, c.SetClockOffset(c.ctx, name, offset))
	}
	for _, name := range c.listGateways() {
		gateway := c.openGatewayClient(name)
		c.waitUntil(func() error {
			result, err := gateway.Write(c.ctx, client.UpdateAccount{Name: ledgerAccount, Document: new([]byte(name))})
			if err == nil && time.Until(result.CommitTime) < offset/2 {
				return fmt.Errorf("commit_time=%s, expected offset=%s", result.CommitTime, offset)
			}
			return err
		})
	}
}

func (c *testCluster) requireLedgerDisabled() {
	c.t.Helper()
	account, err := c.operator.GetAccount(c.ctx, ledgerAccount)
	require.NoError(c.t, err)
	require.Equal(c.t, tessalyv1.RecordState_RECORD_STATE_DISABLED, account.State, "the delayed attempt has enabled the account again")
}

// A proxy holds the first attempt of a write that enables an account. Another attempt commits, the account is
// disabled, and the request ID expires. Then the first attempt arrives.
func TestAttemptThatOutlastsItsRequestIDHasNoEffect(t *testing.T) {
	t.Parallel()
	const documentBytes = 8 << 10
	enable := client.UpdateAccount{Name: ledgerAccount, Disabled: new(false), Document: new(generateDocument(documentBytes))}
	for name, send := range map[string]func(context.Context, *client.Client, string) error{
		"stream": func(ctx context.Context, sender *client.Client, requestID string) error {
			_, err := sender.Write(ctx, enable, client.WithRequestID(requestID))
			return err
		},
		"unary": func(ctx context.Context, sender *client.Client, requestID string) error {
			_, err := sender.WriteBatch(ctx, []client.Operation{enable}, client.WithRequestID(requestID))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, devcluster.Options{})
			c.commitWrite(client.CreateAccount{Name: ledgerAccount})
			proxy := startHoldingProxy(t, c.getNode("a1").GRPCAddress)
			// The caller of a delayed attempt has left. This one leaves when it learns of the refusal, before its next attempt.
			ctx, cancel := context.WithCancel(c.ctx)
			defer cancel()
			delayed := c.openClient(func(options *client.Options) {
				options.Endpoints = []client.Endpoint{{Address: proxy.address}}
				options.Logger = slog.New(slog.NewTextHandler(cancelingWriter(cancel), nil))
			})
			require.NoError(t, send(ctx, delayed, "connect"))

			proxy.gate.Lock()
			result, expectedBytes := make(chan error, 1), proxy.receivedBytes.Load()+documentBytes
			go func() { result <- send(ctx, delayed, "enable") }()
			c.waitUntil(func() error {
				return checkCount("received_bytes", int(min(proxy.receivedBytes.Load(), expectedBytes)), int(expectedBytes))
			})
			require.NoError(t, send(c.ctx, c.operator, "enable"))
			c.commitWrite(client.UpdateAccount{Name: ledgerAccount, Disabled: new(true)})
			c.stepClocks(requestExpiryStep)
			proxy.gate.Unlock()

			err := <-result
			c.requireLedgerDisabled()
			require.Error(t, err)
			require.NoError(t, c.ctx.Err())
		})
	}
}

// cancelingWriter calls itself for each write.
type cancelingWriter context.CancelFunc

func (w cancelingWriter) Write(data []byte) (int, error) {
	w()
	return len(data), nil
}

func TestCallersWithWrongClocksCanRevoke(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	tokens := make([]client.WriteResult, 3)
	for index := range tokens {
		tokens[index] = c.commitWrite(client.IssueToken{Account: ledgerAccount, TTL: day})
	}
	revoke := func(gateway string, issued client.WriteResult) {
		_, err := c.openGatewayClient(gateway).Write(c.ctx, client.RevokeToken{TokenID: issued.TokenID})
		require.NoError(t, err)
		c.requireInvalid(issued.Token, reasonRevoked)
	}
	c.stepClocks(requestExpiryStep)
	revoke("a1", tokens[0])

	caller := c.openProtocolCaller("a1", c.getOperatorFiles())
	create := func(attemptTime string) httpResult {
		return caller.sendUntilAnswered(http.MethodPost, "/v1/accounts", `{"name": "other", "request_id": "create"}`, tessalyv1.AttemptTimeMetadataKey, attemptTime)
	}
	require.Contains(t, create(strconv.FormatInt(time.Now().UnixNano(), 10)).body, "ATTEMPT_EXPIRED")
	require.Contains(t, create("yesterday").body, "INVALID_ARGUMENT")
	require.Equal(t, http.StatusOK, create(strconv.FormatInt(time.Now().Add(day).UnixNano(), 10)).statusCode)

	// Commit times now stay ahead of every clock, which a gateway that has just started must learn.
	c.stepClocks(0)
	revoke("a1", tokens[1])
	require.NoError(t, c.KillNodes("b1"))
	c.startNodes("b1")
	revoke("b1", tokens[2])
}

// The same attempt has no attempt time, and waits in the socket of a frozen gateway.
func TestAttemptInTheSocketOfAFrozenGatewayHasNoEffect(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	const documentBytes = 8 << 10
	enable := &tessalyv1.UpdateAccountRequest{Name: ledgerAccount, Disabled: new(false), Document: generateDocument(documentBytes)}
	proxy := startHoldingProxy(t, c.getNode("a1").GRPCAddress)
	profile, err := client.LoadProfile(c.ClientConfigFile())
	require.NoError(t, err)
	connection, err := grpc.NewClient(proxy.address, grpc.WithTransportCredentials(credentials.NewTLS(profile.TLS)))
	require.NoError(t, err)
	defer connection.Close()
	delayed := tessalyv1.NewRegistryServiceClient(connection)
	update := func(service tessalyv1.RegistryServiceClient) error {
		_, err := service.UpdateAccount(c.ctx, enable)
		return err
	}
	c.waitUntil(func() error { return update(delayed) })

	// The proxy stands for the socket, since the gateway has to run in order to have its clock stepped.
	enable.RequestId = "enable"
	proxy.gate.Lock()
	result, expectedBytes := make(chan error, 1), proxy.receivedBytes.Load()+documentBytes
	go func() { result <- update(delayed) }()
	c.waitUntil(func() error {
		return checkCount("received_bytes", int(min(proxy.receivedBytes.Load(), expectedBytes)), int(expectedBytes))
	})
	other := tessalyv1.NewRegistryServiceClient(c.dialGateway("b1"))
	c.waitUntil(func() error { return update(other) })
	c.commitWrite(client.UpdateAccount{Name: ledgerAccount, Disabled: new(true)})
	c.stepClocks(requestExpiryStep)
	proxy.gate.Unlock()

	err = <-result
	c.requireLedgerDisabled()
	require.Equal(t, client.ReasonUnavailable, client.ReasonOf(err), "error=%v", err)
	// The caller's next connection accepts writes.
	enable.RequestId = "later"
	c.waitUntil(func() error { return update(delayed) })
}

// enableAndDisableLedger returns a function that repeats the enable, which must then return its first result.
func (c *testCluster) enableAndDisableLedger() (disableTime time.Time, repeatEnable func()) {
	enable := client.UpdateAccount{Name: ledgerAccount, Disabled: new(false)}
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	first, err := c.operator.Write(c.ctx, enable, client.WithRequestID("enable"))
	require.NoError(c.t, err)
	return c.commitWrite(client.UpdateAccount{Name: ledgerAccount, Disabled: new(true)}).CommitTime, func() {
		repeated, err := c.operator.Write(c.ctx, enable, client.WithRequestID("enable"))
		require.NoError(c.t, err)
		require.Equal(c.t, first, repeated)
		c.requireLedgerDisabled()
	}
}

func TestRequestIDOutlastsAForwardClockStep(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	_, repeatEnable := c.enableAndDisableLedger()
	c.stepClocks(requestExpiryStep)
	repeatEnable()
}

func TestRequestIDOutlastsARebuild(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	disableTime, repeatEnable := c.enableAndDisableLedger()
	c.waitForArchive(disableTime)
	c.replaceDisks(c.listGateways()...)
	c.waitUntilListening(c.listGateways()...)
	c.liveRunner.runRecoveryCommand(exitSuccess, "rebuild", "--shards", "1")
	c.vaultRunner.runRecoveryCommand(exitSuccess, "approve")
	c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait")
	require.NoError(t, c.WaitUntilReady(c.ctx))
	repeatEnable()
}
