package gateway

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/gateway/barrier"
	"github.com/tessaly/registry/internal/gateway/index"
	"github.com/tessaly/registry/internal/nodepb"
)

// checkFixture is a gateway whose shards have one voter, which the test plays.
type checkFixture struct {
	*Gateway
	t     testing.TB
	link  *freshness.Link
	admin caller
}

const fixtureAdminAccount = "admins/checker"

func newCheckFixture(t testing.TB, shardCount uint32) *checkFixture {
	g := buildGateway()
	g.metrics.denials.logger = slog.New(slog.DiscardHandler)
	f := &checkFixture{Gateway: g, t: t, link: g.prober.links.Open(1)}
	current, shards := &nodepb.Topology{Version: 1, ShardCount: shardCount}, []*shard(nil)
	for number := range shardCount {
		created := newShard(number, &g.prober)
		require.NoError(t, created.install(index.New(shardCount), 1, freshness.Position{}, 0))
		t.Cleanup(created.unloadLocked)
		require.True(t, created.holder.Subscribe(1))
		current.Shards, shards = append(current.Shards, new(nodepb.GroupPlacement)), append(shards, created)
	}
	require.NoError(t, g.options.Topology.Update(current))
	g.shards.Store(&shards)
	f.admin = caller{gateway: g, adminToken: f.issueToken(fixtureAdminAccount, "tessaly:check")}
	f.admin.parseAdminToken()
	return f
}

type encodableRow interface{ MarshalVT() ([]byte, error) }

// receiveRow delivers a row to the account's shard.
func (f *checkFixture) receiveRow(account string, key []byte, row encodableRow, isReleased bool) {
	value, err := row.MarshalVT()
	require.NoError(f.t, err)
	change := new(index.Change)
	require.NoError(f.t, change.DecodeMutation(&logentry.Mutation{Key: key, Value: value}))
	target, err := f.findShard(token.SlotOf(account))
	require.NoError(f.t, err)
	sequence := target.holder.Received() + 1
	update := freshness.Update[*index.Change]{
		After: sequence - 1, Through: sequence, Changes: []freshness.SequencedChange[*index.Change]{{Sequence: sequence, Change: change}},
	}
	if isReleased {
		update.Released.Sequence = sequence
	}
	require.True(f.t, target.holder.Receive(update))
}

func (f *checkFixture) commitRow(account string, key []byte, row encodableRow) {
	f.receiveRow(account, key, row, true)
}

func (f *checkFixture) putAccount(account string, scopes ...string) {
	f.commitRow(account, logentry.NameKey(logentry.KindAccount, account), &logentry.AccountRow{Uid: 1, Scopes: scopes, CreatedSequence: 1})
}

func (f *checkFixture) putToken(account string, scopes ...string) (secret string) {
	secret, id := token.Generate(token.SlotOf(account), token.ExpiryAt(time.Now().Add(24*time.Hour)))
	f.commitRow(account, logentry.TokenKey(logentry.KindToken, account, 1, id), &logentry.TokenRow{Scopes: scopes, CreatedSequence: 2})
	return secret
}

// issueToken puts an account and a token with the same scopes.
func (f *checkFixture) issueToken(account string, scopes ...string) (secret string) {
	f.putAccount(account, scopes...)
	return f.putToken(account, scopes...)
}

// completeRound answers a round that was sent at sendTime.
func (f *checkFixture) completeRound(sendTime time.Duration) {
	require.True(f.t, f.link.StartRound(sendTime))
	require.True(f.t, f.link.ReceiveResponse(nil, func() bool {
		for _, target := range f.getShards() {
			probe, sequence := target.holder.CreateProbe(), target.holder.Received()
			target.holder.ReceiveProbeReply(f.link, freshness.ProbeReply[*index.Change]{
				Holder: probe.Holder, Number: probe.Number, Voters: []uint64{1}, LastTerm: 1, LastSequence: sequence, After: sequence,
			})
		}
		return true
	}))
	f.prober.barrier.ObserveProgress(barrier.Progress{AllShardsTime: sendTime, AnyShardTime: sendTime})
}
