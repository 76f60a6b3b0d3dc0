package gateway

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/dataset"
	"github.com/tessaly/registry/internal/transport/codec"
	"github.com/tessaly/registry/internal/transport/grpcserver"
)

// encodingStream keeps the last message that was sent.
type encodingStream struct {
	grpc.ServerStream
	encoded []byte
}

func (s *encodingStream) SendMsg(message any) (err error) {
	s.encoded, err = codec.AppendMessage(s.encoded[:0], message)
	return err
}

// openStream returns a function that serves a batch after its round, and returns the encoded results that needed no further wait.
func (f *checkFixture) openStream(arrival freshness.Instant) (serveBatch func(tokens []string) []byte) {
	output := new(encodingStream)
	stream := &checkStream{gateway: f.Gateway, stream: output, caller: f.admin}
	return func(tokens []string) []byte {
		batch := stream.acquireBatch()
		batch.arrival, batch.slotCount = arrival, int64(len(tokens))
		batch.request = tessalyv1.CheckStreamRequest{Tokens: append(batch.request.GetTokens()[:0], tokens...)}
		if err := stream.authorizeBatch(batch); err != nil {
			f.t.Error(err)
		}
		return output.encoded
	}
}

func TestLargeBatchGivesEachTokenItsOwnResultAndOmitsThoseThatMustWait(t *testing.T) {
	f := newCheckFixture(t, 3)
	var tokens, accounts []string
	for number := range 200 {
		accounts = append(accounts, fmt.Sprint("payments/", number))
		tokens = append(tokens, f.issueToken(accounts[number], fmt.Sprint("scope", number)))
	}
	expected := map[uint64]string{}
	for position, account := range accounts {
		switch position % 5 {
		case 0:
			id, err := token.Parse(tokens[position])
			require.NoError(t, err)
			f.receiveRow(account, logentry.IDKey(logentry.KindTokenRevocation, id), &logentry.RevocationRow{Sequence: 1000}, false)
		case 1:
			tokens[position], expected[uint64(position)] = tokens[position][:10], "CHECK_RESULT_INVALID  []"
		default:
			expected[uint64(position)] = fmt.Sprintf("CHECK_RESULT_VALID %s [scope%d]", account, position)
		}
	}
	arrival := f.readClocks()
	f.completeRound(arrival.Monotonic + 1)
	var message tessalyv1.CheckStreamResponse
	require.NoError(t, message.UnmarshalVT(f.openStream(arrival)(tokens)))
	actual := map[uint64]string{}
	for position, result := range message.GetResults() {
		actual[message.GetCheckIds()[position]] = fmt.Sprintf("%s %s %s", result.GetResult(), result.GetAccount(), result.GetScopes())
	}
	require.Equal(t, expected, actual)
}

func TestCheckStreamEndsWithItsRequestOrItsGateway(t *testing.T) {
	g, server := buildGateway(), grpcserver.New(grpcserver.Options{
		Credentials: insecure.NewCredentials(), MaxStreams: 8, MaxHeaderBytes: 1 << 10, MaxRequestBytes: 1 << 10,
		StreamWindow: 1 << 20, ConnectionWindow: 1 << 20, HandshakeTimeout: time.Minute, KeepaliveTimeout: time.Minute,
	})
	checkService{gateway: g}.register(server)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	connection, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	openStream := func() tessalyv1.CheckService_CheckStreamClient {
		stream, err := tessalyv1.NewCheckServiceClient(connection).CheckStream(t.Context())
		require.NoError(t, err)
		return stream
	}

	earlier, closed := openStream(), openStream()
	require.NoError(t, closed.CloseSend())
	_, err = closed.Recv()
	require.ErrorIs(t, err, io.EOF)

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, g.Run(ctx))
	for _, stream := range []tessalyv1.CheckService_CheckStreamClient{earlier, openStream()} {
		_, err = stream.Recv()
		require.Equal(t, status.Convert(errStopping).Message(), status.Convert(err).Message())
	}
}

func readCPUTime(b *testing.B) (nanoseconds int64) {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// BenchmarkCheckBatch measures a gateway's work from a decoded batch to its encoded results, on varied data.
func BenchmarkCheckBatch(b *testing.B) {
	const accountCount, tokenCount = 60_000, 1_000_000
	f, data := newCheckFixture(b, 12), dataset.Generator{}
	for account := range accountCount {
		f.putAccount(data.AccountName(account), data.AccountScopes(account, 0)...)
	}
	tokens := make([]string, tokenCount)
	for number := range tokens {
		account := data.AccountOfToken(number, accountCount)
		tokens[number] = f.putToken(data.AccountName(account), data.TokenScopes(account, uint64(number))...)
	}
	rand.Shuffle(len(tokens), func(first, second int) { tokens[first], tokens[second] = tokens[second], tokens[first] })
	// A decoded batch has adjacent strings.
	for number := range tokens {
		tokens[number] = string([]byte(tokens[number]))
	}
	hot := make([]string, tokenCount)
	for number := range hot {
		hot[number] = tokens[0]
	}
	arrival := f.readClocks()
	f.completeRound(arrival.Monotonic + 1)
	for name, checked := range map[string][]string{"uniform": tokens, "one_token": hot} {
		for _, batchSize := range []int{1, 16, 256} {
			b.Run(fmt.Sprintf("%s/batch=%d", name, batchSize), func(b *testing.B) {
				f.uses = f.newUseTracker()
				startTime := readCPUTime(b)
				b.RunParallel(func(iterations *testing.PB) {
					serveBatch := f.openStream(arrival)
					for start := rand.IntN(tokenCount); iterations.Next(); start += batchSize {
						start %= tokenCount - batchSize
						serveBatch(checked[start : start+batchSize])
					}
				})
				b.ReportMetric(float64(readCPUTime(b)-startTime)/float64(b.N*batchSize), "cpu-ns/check")
			})
		}
	}
}

func TestResultNamesTheQuarantineOfItsTokenOrItsCaller(t *testing.T) {
	for name, test := range map[string]struct {
		callerSequence uint64
		expected       []bool
	}{"older caller": {2, []bool{true, true, true}}, "newer caller": {10, []bool{true, false, true}}} {
		f := newCheckFixture(t, 1)
		issueAt := func(account string, sequence uint64, scope string) string {
			secret, id := token.Generate(token.SlotOf(account), token.ExpiryAt(time.Now().Add(time.Hour)))
			f.commitRow(account, logentry.NameKey(logentry.KindAccount, account), &logentry.AccountRow{Uid: 1, Scopes: []string{scope}, CreatedSequence: sequence})
			f.commitRow(account, logentry.TokenKey(logentry.KindToken, account, 1, id), &logentry.TokenRow{Scopes: []string{scope}, CreatedSequence: sequence + 1})
			return secret
		}
		f.admin.adminToken = issueAt("admins/other", test.callerSequence, "tessaly:check")
		f.admin.parseAdminToken()
		tokens := []string{issueAt("older", 2, "read"), issueAt("newer", 10, "read"), "secret-of-another-system-0123456789"}
		f.commitRow("", logentry.SingletonKey(logentry.KindRecovery), &logentry.RecoveryRow{StartSequence: 5})
		arrival := f.readClocks()
		f.completeRound(arrival.Monotonic + 1)
		var message tessalyv1.CheckStreamResponse
		require.NoError(t, message.UnmarshalVT(f.openStream(arrival)(tokens)))
		var actual []bool
		for _, result := range message.GetResults() {
			require.Equal(t, result.GetQuarantined(), result.GetResult() == tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE, name)
			actual = append(actual, result.GetQuarantined())
		}
		require.Equal(t, test.expected, actual, name)
	}
}
