package tests

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

const (
	// gatewayMemoryCap ends a process that maps more. The race detector alone would exceed it.
	gatewayMemoryCap = 2 << 30
	// maxLiveHeapBytes is the largest budget that one load can fill, with a margin for the rest of the process.
	maxLiveHeapBytes = 640 << 20
)

func listLongestLabels(count int) (labels []string) {
	for index := range count {
		labels = append(labels, fmt.Sprintf("%0255d", index))
	}
	return labels
}

// memoryLoad is one caller that tries to make the gateway a1 hold gigabytes, until its test ends.
type memoryLoad struct {
	*testCluster
	tlsConfig *tls.Config
	// refusal is the message of a refused call.
	refusal atomic.Pointer[string]
}

// dialWithoutReading returns a connection that accepts only 64 KiB of each response that is not received.
func (l *memoryLoad) dialWithoutReading() *grpc.ClientConn {
	connection, err := grpc.NewClient(l.getNode("a1").GRPCAddress, grpc.WithTransportCredentials(credentials.NewTLS(l.tlsConfig)), grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(l.t, err)
	l.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// runCalls returns once every call has returned.
func (l *memoryLoad) runCalls(count int, call func() (refusal string)) {
	var calls sync.WaitGroup
	for range count {
		calls.Go(func() {
			if refusal := call(); strings.Contains(refusal, "limit=") {
				l.refusal.Store(&refusal)
			}
		})
	}
	calls.Wait()
}

// leaveResponsesUnread returns once each call has a header or has failed.
func (l *memoryLoad) leaveResponsesUnread(count int, method string, request proto.Message) {
	connection := l.dialWithoutReading()
	l.runCalls(count, func() string {
		stream, err := connection.NewStream(l.t.Context(), &grpc.StreamDesc{}, method)
		if err == nil {
			_ = stream.SendMsg(request) // RecvMsg reports a failure.
			if header, _ := stream.Header(); header == nil {
				err = stream.RecvMsg(new(tessalyv1.Account))
			}
		}
		return fmt.Sprint(err)
	})
}

// sendHTTP2 makes count requests, and reads only the bodies of failures.
func (l *memoryLoad) sendHTTP2(count int, path string) {
	transport := &http.Transport{TLSClientConfig: l.tlsConfig.Clone(), ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}}
	l.t.Cleanup(transport.CloseIdleConnections)
	url := "https://" + l.getNode("a1").HTTPAddress + path
	l.runCalls(count, func() string {
		request, _ := http.NewRequestWithContext(l.t.Context(), http.MethodGet, url, nil)
		response, err := transport.RoundTrip(request) //nolint:bodyclose // The end of the test closes it.
		if err != nil || response.StatusCode == http.StatusOK {
			return ""
		}
		body, _ := io.ReadAll(response.Body)
		return string(body)
	})
}

// stalledReader counts its first read in stalledCount, and blocks until ctx ends.
type stalledReader struct {
	ctx          context.Context
	stalledCount *atomic.Int32
}

func (r stalledReader) Read([]byte) (int, error) {
	r.stalledCount.Add(1)
	<-r.ctx.Done()
	return 0, r.ctx.Err()
}

// leaveRequestsIncomplete sends all but the end of count batches of 8 MiB.
func (l *memoryLoad) leaveRequestsIncomplete(count int) {
	message := append(binary.BigEndian.AppendUint32([]byte{0}, 8<<20), make([]byte, 8<<20-100)...)
	transport := &http.Transport{TLSClientConfig: l.tlsConfig.Clone(), ForceAttemptHTTP2: true, MaxConnsPerHost: 1}
	l.t.Cleanup(transport.CloseIdleConnections)
	url := "https://" + l.getNode("a1").GRPCAddress + tessalyv1.RegistryService_BatchWrite_FullMethodName
	var settledCount atomic.Int32
	go l.runCalls(count, func() string {
		defer settledCount.Add(1)
		request, _ := http.NewRequestWithContext(l.t.Context(), http.MethodPost, url, io.MultiReader(bytes.NewReader(message), stalledReader{l.t.Context(), &settledCount}))
		request.Header.Set("Content-Type", "application/grpc")
		response, err := transport.RoundTrip(request) //nolint:bodyclose // The end of the test closes it.
		if err != nil {
			return ""
		}
		return response.Header.Get("Grpc-Message")
	})
	l.waitUntil(func() error {
		if actual := int(settledCount.Load()); actual < count {
			return fmt.Errorf("settled_count=%d, expected %d", actual, count)
		}
		return nil
	})
}

// readLiveHeapBytes collects the node's garbage first: twice, because a sync.Pool keeps its contents for one collection.
func (c *testCluster) readLiveHeapBytes(name string) int {
	c.getHTTP(name, "/debug/pprof/heap?gc=1")
	_, profile := c.getHTTP(name, "/debug/pprof/heap?gc=1&debug=1")
	match := regexp.MustCompile(`# HeapAlloc = (\d+)`).FindStringSubmatch(profile)
	require.NotNil(c.t, match, "%.200s", profile)
	byteCount, err := strconv.Atoi(match[1])
	require.NoError(c.t, err)
	return byteCount
}

func TestOneCallerCannotExhaustTheMemoryOfCalls(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	c.extendTimeout(longTestTimeout)
	processID := c.getNode("a1").PID
	if !hasRaceDetector() {
		require.NoError(t, unix.Prlimit(processID, unix.RLIMIT_DATA, &unix.Rlimit{Cur: gatewayMemoryCap, Max: gatewayMemoryCap}, nil))
		// A budget that shrinks after the load has filled it would have no room for another caller.
		c.waitUntil(func() error {
			limitBytes := c.readMetric("a1", "go_gc_gomemlimit_bytes")
			return expectTrue(limitBytes > 0 && limitBytes <= gatewayMemoryCap, "limit_bytes=%.0f, expected the node to know its cap", limitBytes)
		})
	}
	random := make([]byte, 1<<20)
	_, _ = rand.Read(random)
	c.commitWrite(client.CreateAccount{Name: "random", Document: random})
	c.commitWrite(client.CreateAccount{Name: "compressible", Document: make([]byte, 1<<20), Scopes: listLongestLabels(64)})
	_, err := c.operator.WriteBatch(c.ctx, slices.Repeat([]client.Operation{client.IssueToken{Account: "compressible", Scopes: listLongestLabels(64), Audiences: listLongestLabels(16)}}, 300))
	require.NoError(t, err)
	bystander := c.openGatewayClient("a1")
	tlsConfig := c.loadTLSConfig(c.issueClientCertificate("greedy", "tessaly:read", "tessaly:write"))

	for name, run := range map[string]func(*memoryLoad){
		"unread random documents": func(l *memoryLoad) {
			l.leaveResponsesUnread(2000, tessalyv1.RegistryService_GetAccount_FullMethodName, &tessalyv1.GetAccountRequest{Name: "random"})
		},
		"unread compressible documents": func(l *memoryLoad) {
			l.leaveResponsesUnread(2000, tessalyv1.RegistryService_GetAccount_FullMethodName, &tessalyv1.GetAccountRequest{Name: "compressible"})
		},
		"unread listings": func(l *memoryLoad) {
			l.leaveResponsesUnread(300, tessalyv1.RegistryService_ListTokens_FullMethodName, &tessalyv1.ListTokensRequest{Account: "compressible", PageSize: 1000})
		},
		"unread HTTP responses": func(l *memoryLoad) { l.sendHTTP2(600, "/v1/accounts/compressible") },
		"incomplete requests":   func(l *memoryLoad) { l.leaveRequestsIncomplete(100) },
	} {
		t.Run(name, func(t *testing.T) {
			load := &memoryLoad{testCluster: c.withTest(t), tlsConfig: tlsConfig}
			// On a slow machine calls time out before they fill a budget. Each repetition adds to what the earlier ones hold.
			load.waitUntil(func() error {
				run(load)
				liveBytes := load.readLiveHeapBytes("a1")
				status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
				require.NoError(t, err)
				t.Logf("live_heap=%d MiB, %s", liveBytes>>20, regexp.MustCompile(`Vm(HWM|Data):.*`).FindAll(status, -1))
				require.Less(t, liveBytes, maxLiveHeapBytes)
				if load.refusal.Load() == nil {
					return errors.New("no refusal names its limit")
				}
				return nil
			})

			// Plain calls, which no client repeats.
			account, err := callUntilAnswered(load.testCluster, func() (*tessalyv1.Account, error) {
				return tessalyv1.NewRegistryServiceClient(load.dialGateway("a1")).GetAccount(c.ctx, &tessalyv1.GetAccountRequest{Name: "random"})
			})
			require.NoError(t, err)
			require.Len(t, account.GetDocument(), len(random))
			issued, err := bystander.Write(c.ctx, client.IssueToken{Account: "random", Document: random, TTL: time.Hour})
			require.NoError(t, err)
			require.True(t, load.checkUntilAnswered(bystander, issued.Token).Valid)
			_, err = bystander.Write(c.ctx, client.RevokeToken{TokenID: issued.TokenID})
			require.NoError(t, err)
		})
		c.waitUntil(func() error {
			if actual := c.readMetric("a1", "tessaly_gateway_reserved_bytes") + c.readMetric("a1", "tessaly_public_call_bytes"); actual > 0 {
				return fmt.Errorf("reserved_bytes=%.0f after the load has ended, expected 0", actual)
			}
			return nil
		})
	}
}

// Each listing exceeds the 4 MiB that a gRPC client accepts by default.
func TestPagesHaveALimitOnBytes(t *testing.T) {
	const recordCount = 300
	c := startCluster(t, devcluster.Options{})
	var operations []client.Operation
	for index := range recordCount {
		operations = append(operations, client.CreateAccount{Name: fmt.Sprintf("large/%03d", index), Scopes: listLongestLabels(64)})
	}
	for _, batch := range [][]client.Operation{operations, slices.Repeat([]client.Operation{client.IssueToken{Account: "large/000", Scopes: listLongestLabels(64)}}, recordCount)} {
		_, err := c.operator.WriteBatch(c.ctx, batch)
		require.NoError(t, err)
	}
	service := tessalyv1.NewRegistryServiceClient(c.dialGateway("a1"))
	for _, readPage := range []func(pageToken string) ([]string, string, error){
		func(pageToken string) (keys []string, _ string, _ error) {
			page, err := service.ListAccounts(c.ctx, &tessalyv1.ListAccountsRequest{PageSize: 1000, PageToken: pageToken})
			for _, account := range page.GetAccounts() {
				keys = append(keys, account.GetName())
			}
			return keys, page.GetNextPageToken(), err
		},
		func(pageToken string) (keys []string, _ string, _ error) {
			page, err := service.ListTokens(c.ctx, &tessalyv1.ListTokensRequest{Account: "large/000", PageSize: 1000, PageToken: pageToken})
			for _, record := range page.GetTokens() {
				keys = append(keys, record.GetTokenId())
			}
			return keys, page.GetNextPageToken(), err
		},
	} {
		var listed []string
		for pageToken, hasMore := "", true; hasMore; hasMore = pageToken != "" {
			var nextPageToken string
			keys, err := callUntilAnswered(c, func() (keys []string, err error) {
				keys, nextPageToken, err = readPage(pageToken)
				return keys, err
			})
			require.NoError(t, err)
			listed, pageToken = append(listed, keys...), nextPageToken
		}
		require.Len(t, listed, recordCount)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(listed))), recordCount)
	}
}
