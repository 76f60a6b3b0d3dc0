package cli

import (
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/pki"
)

// mockRecoveryCopy answers each listing with the next of offers, and then repeats the last.
type mockRecoveryCopy struct {
	vaultv1.UnimplementedRecoveryServiceServer
	mutex         sync.Mutex
	offers        []*vaultv1.WaitingShard
	listed        *vaultv1.WaitingShard
	sentSequences []uint64
	// compared, if set, answers a listing with compared offers.
	compared *vaultv1.WaitingShard
	// Until seedTime, the shard's seed has not learned of the recovery.
	seedTime time.Time
}

func (c *mockRecoveryCopy) ListWaitingShards(_ context.Context, request *vaultv1.ListWaitingShardsRequest) (*vaultv1.ListWaitingShardsResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Now().Before(c.seedTime) {
		return &vaultv1.ListWaitingShardsResponse{UnreachableStores: map[uint32]string{0: "b1"}}, nil
	}
	if c.compared != nil && len(request.GetComparedOffers()) > 0 {
		c.listed = c.compared
	} else if len(c.offers) > 0 {
		c.listed, c.offers = c.offers[0], c.offers[1:]
	}
	return &vaultv1.ListWaitingShardsResponse{Shards: []*vaultv1.WaitingShard{c.listed}}, nil
}

func (c *mockRecoveryCopy) SendShard(context.Context, *vaultv1.SendShardRequest) (*vaultv1.SendShardResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sentSequences = append(c.sentSequences, c.listed.GetSequence())
	return new(vaultv1.SendShardResponse), nil
}

func connectRecoveryCopies(t *testing.T, copies ...*mockRecoveryCopy) *vaultClient {
	vault := &vaultClient{role: pki.RoleVaultOperator}
	for index, mock := range copies {
		listener, server := bufconn.Listen(1<<16), grpc.NewServer()
		vaultv1.RegisterRecoveryServiceServer(server, mock)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		connection, err := grpc.NewClient("passthrough:///copy", grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
		require.NoError(t, err)
		vault.copies = append(vault.copies, &vaultCopy{name: string(rune('a' + index)), connections: []*grpc.ClientConn{connection}})
	}
	t.Cleanup(func() { require.NoError(t, vault.Close()) })
	return vault
}

func TestApprovalSendsNoStateThatAnotherCopyCanContinue(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		sequences      []uint64
		expectedSent   []uint64
		expectedOutput string
	}{
		"the copies join":          {[]uint64{20, 22, 24, 26, 28, 30}, []uint64{30}, "waiting for the copies"},
		"the copies are separated": {[]uint64{20}, nil, "waiting for the copies"},
		"no copy has the gap":      {[]uint64{19}, []uint64{19}, "copy b also has entries"},
	} {
		synctest.Test(t, func(t *testing.T) {
			t.Log(name)
			based := &mockRecoveryCopy{offers: convertAll(test.sequences, func(sequence uint64) *vaultv1.WaitingShard { return &vaultv1.WaitingShard{Sequence: sequence} })}
			unbased := &mockRecoveryCopy{listed: &vaultv1.WaitingShard{Sequence: 10, UnbasedRuns: []*vaultv1.UnbasedRun{{AfterSequence: 20, LastSequence: 30}}}}
			var output strings.Builder
			app := &application{timeout: time.Second, stdout: io.Discard, stderr: &output, assumeYes: true}
			err := runRecoveryApprove(t.Context(), app, connectRecoveryCopies(t, based, unbased), false)
			if test.expectedSent != nil {
				require.NoError(t, err)
			} else {
				require.Equal(t, exitUnavailable, getExitCode(err), "error=%v", err)
			}
			require.Equal(t, test.expectedSent, based.sentSequences)
			require.Empty(t, unbased.sentSequences)
			require.Contains(t, output.String(), test.expectedOutput)
		})
	}
}

func TestApprovalWaitsBrieflyForASeedToLearnOfTheRecovery(t *testing.T) {
	t.Parallel()
	for delay, expectedSent := range map[time.Duration][]uint64{time.Second: {10}, time.Hour: nil} {
		synctest.Test(t, func(t *testing.T) {
			mock := &mockRecoveryCopy{listed: &vaultv1.WaitingShard{Sequence: 10}, seedTime: time.Now().Add(delay)}
			app := &application{timeout: time.Minute, stdout: io.Discard, stderr: io.Discard, assumeYes: true}
			if err := runRecoveryApprove(t.Context(), app, connectRecoveryCopies(t, mock), false); expectedSent != nil {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, `may still wait on store "b1"`)
			}
			require.Equal(t, expectedSent, mock.sentSequences)
		})
	}
}
