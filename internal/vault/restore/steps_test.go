package restore

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/registry/registrytest"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

// mockLeader serves fixed live rows and records the steps that it accepts.
type mockLeader struct {
	nodepb.RestoreApplyServiceClient
	rows  registrytest.Rows
	steps []*nodepb.RestoreStep
	// pushbackCount is the number of calls that are refused first.
	pushbackCount int
	// cursor, unless empty, is reported as the job's.
	cursor string
	// streamErr ends each stream of rows.
	streamErr error
}

type mockRowStream struct {
	grpc.ClientStream
	rows []*logentry.Row
	err  error
}

func (s *mockRowStream) Recv() (*nodepb.SnapshotChunk, error) {
	if len(s.rows) == 0 {
		return nil, s.err
	}
	count := min(len(s.rows), 3)
	chunk := &nodepb.SnapshotChunk{Rows: s.rows[:count]}
	s.rows = s.rows[count:]
	return chunk, nil
}

func (l *mockLeader) ReadLiveRows(_ context.Context, request *nodepb.ReadLiveRowsRequest, _ ...grpc.CallOption) (nodepb.RestoreApplyService_ReadLiveRowsClient, error) {
	kind, stream := logentry.Kind(request.GetKind()), &mockRowStream{err: l.streamErr}
	start, end := registry.NameRange{Start: string(request.GetStart()), End: string(request.GetEnd())}.KeyBounds(kind)
	return stream, l.rows.Scan(start, end, func(key, value []byte) bool {
		if digest := logentry.ComputeDigest(value); logentry.IsDocument(kind) {
			value = digest[:]
		}
		stream.rows = append(stream.rows, &logentry.Row{Key: key, Value: value})
		return true
	})
}

func (l *mockLeader) ApplyRestoreSteps(_ context.Context, request *nodepb.ApplyRestoreStepsRequest, _ ...grpc.CallOption) (*nodepb.RestoreJobsResponse, error) {
	if l.pushbackCount--; l.pushbackCount >= 0 {
		return nil, status.Error(codes.ResourceExhausted, "overloaded")
	}
	l.steps = append(l.steps, request.GetSteps()...)
	return &nodepb.RestoreJobsResponse{Jobs: []*logentry.RestoreJobRow{{CursorAccount: l.cursor}}}, registry.ValidateRestoreSteps(request, 1)
}

func (l *mockLeader) findLeader(uint32) (Leader, bool) { return Leader{Client: l}, true }

var testTokenIDs = generateTokenIDs()

// generateTokenIDs returns the possible tokens of names of which some are prefixes of others.
func generateTokenIDs() map[string][]token.ID {
	ids := map[string][]token.ID{}
	for _, name := range []string{"a", "a-b", "a/b", "ab", "b", "c"} {
		for range 6 {
			_, id := token.Generate(token.SlotOf(name), token.ExpiryAt(time.Now().Add(time.Hour)))
			ids[name] = append(ids[name], id)
		}
	}
	return ids
}

// generateRows returns a state in which each name has no account or one of two UIDs, and tokens of both. As on a
// shard, a row's revision changes with its document.
func generateRows(t *testing.T, random *rand.Rand) registrytest.Rows {
	rows := registrytest.Rows{}
	put := func(key []byte, row interface{ MarshalVT() ([]byte, error) }) {
		value, err := row.MarshalVT()
		require.NoError(t, err)
		rows[string(key)] = value
	}
	putDocument := func(key []byte) (revision uint64) {
		if revision = 1 + random.Uint64N(3); revision > 1 {
			rows[string(key)] = []byte{0, byte(revision)}
		}
		return revision
	}
	for _, name := range slices.Sorted(maps.Keys(testTokenIDs)) {
		uids := []uint64{token.BuildUID(token.SlotOf(name), 1<<20), token.BuildUID(token.SlotOf(name), 2<<20)}
		if choice := random.IntN(5); choice > 0 {
			uid := uids[choice/4]
			put(logentry.NameKey(logentry.KindAccount, name), &logentry.AccountRow{
				Uid: uid, Disabled: random.IntN(4) == 0, Revision: putDocument(logentry.OwnerKey(logentry.KindAccountDocument, name, uid)),
			})
		}
		for index, id := range testTokenIDs[name] {
			if uid := uids[index/4]; random.IntN(3) > 0 {
				put(logentry.TokenKey(logentry.KindToken, name, uid, id), &logentry.TokenRow{Revision: putDocument(logentry.TokenKey(logentry.KindTokenDocument, name, uid, id))})
			}
		}
	}
	return rows
}

// archiveStates returns a shard with one entry for each state, and the commit time of the first.
func archiveStates(t *testing.T, states ...registrytest.Rows) (*history.Shard, time.Time) {
	options, log, previous := historytest.NewOptions(t), historytest.NewLog(0), registrytest.Rows{}
	for _, state := range states {
		entry := &logentry.Entry{CommitTime: options.Clock.Now().UnixNano()}
		for key := range previous {
			if state[key] == nil {
				entry.Mutations = append(entry.Mutations, &logentry.Mutation{Type: logentry.MutationType_MUTATION_TYPE_DELETE, Key: []byte(key)})
			}
		}
		for key, value := range state {
			if !slices.Equal(previous[key], value) {
				entry.Mutations = append(entry.Mutations, &logentry.Mutation{Key: []byte(key), Value: value})
			}
		}
		log.Add(entry)
		previous = state
	}
	shard := historytest.OpenArchive(t, options, 1).ListShards()[0]
	require.NoError(t, shard.Append(t.Context(), log.Entries))
	return shard, options.Clock.Now()
}

// newTestTransfer returns a transfer from the state at sequence 3, which leader has too, to that at sequence 1.
func newTestTransfer(t *testing.T, shard *history.Shard, target time.Time, leader *mockLeader, usesLiveRows bool) *transfer {
	c, err := newComparison(t.Context(), shard, &tessalyv1.RestoreSpecification{Range: &tessalyv1.KeyRange{End: "c"}, TargetTime: timestamppb.New(target)}, false)
	require.NoError(t, err)
	require.NoError(t, c.selectState(t.Context(), leader.findLeader, shard.GetHead()))
	if usesLiveRows {
		c.scan = (&liveComparer{shard: shard, find: leader.findLeader, targetSequence: c.targetSequence}).scanChanges
	}
	return &transfer{comparison: c, find: leader.findLeader, jobID: "job"}
}

func encodeSteps(t *testing.T, steps []*nodepb.RestoreStep) (encoded []string) {
	for _, step := range steps {
		value, err := step.MarshalVT()
		require.NoError(t, err)
		encoded = append(encoded, fmt.Sprintf("%s %x", step.GetAccount(), value))
	}
	return encoded
}

// The steps must equal those of a naive comparison of two maps, whatever their source, the buffer size and the
// account at which the transfer starts.
func TestStepsEqualNaiveComparison(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		target, current := generateRows(t, random), generateRows(t, random)
		shard, targetTime := archiveStates(t, target, generateRows(t, random), current)
		for _, start := range []string{"", "a/b"} {
			expected := encodeSteps(t, registrytest.ComputeRestoreSteps(t, target, current, registry.NameRange{Start: start, End: "c"}))
			for _, usesLiveRows := range []bool{false, true} {
				for _, rowLimit := range []int{0, 4, maxBufferedRows} {
					leader := &mockLeader{rows: current, streamErr: io.EOF}
					sender := newTestTransfer(t, shard, targetTime, leader, usesLiveRows)
					sender.maxBufferedRows = rowLimit
					require.NoError(t, sender.run(t.Context(), start))
					require.Equal(t, expected, encodeSteps(t, leader.steps), "seed=%d start=%q uses_live_rows=%t row_limit=%d", seed, start, usesLiveRows, rowLimit)
				}
			}
		}
	}
}

func TestWaitForHeadRequestsAnAppend(t *testing.T) {
	shard, _ := archiveStates(t, registrytest.Rows{})
	waitForHead(t.Context(), shard, func(*logentry.Position) bool { return true })
	require.Empty(t, shard.GetAppendRequests())
	waitForHead(t.Context(), shard, func(*logentry.Position) bool { return len(shard.GetAppendRequests()) > 0 })
	require.Len(t, shard.GetAppendRequests(), 1)
}

func TestTransferReactsToTheLeader(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	target, current := generateRows(t, random), generateRows(t, random)
	shard, targetTime := archiveStates(t, target, target, current)

	leader := &mockLeader{pushbackCount: 3}
	require.NoError(t, newTestTransfer(t, shard, targetTime, leader, false).run(t.Context(), ""))
	require.Len(t, leader.steps, len(registrytest.ComputeRestoreSteps(t, target, current, registry.NameRange{End: "c"})), "a refused batch is repeated")

	require.ErrorIs(t, newTestTransfer(t, shard, targetTime, &mockLeader{cursor: "z"}, false).run(t.Context(), ""), errOvertaken)

	leader = &mockLeader{rows: current, streamErr: io.ErrUnexpectedEOF}
	require.ErrorIs(t, newTestTransfer(t, shard, targetTime, leader, true).run(t.Context(), ""), io.ErrUnexpectedEOF, "a broken stream is not the end of the live rows")
}

func TestPacerDelaysOnlyWhileIngestIsCatchingUp(t *testing.T) {
	var p pacer
	now := time.Now()
	computeDelay := func(sequence uint64, lag time.Duration) time.Duration {
		return p.computeDelay(now, &logentry.Position{Sequence: sequence}, &logentry.Position{CommitTime: int64(lag)})
	}
	require.Zero(t, computeDelay(1, toleratedLag))
	require.Equal(t, 100*time.Millisecond, computeDelay(2, toleratedLag+2*time.Second))
	require.Equal(t, maxBatchDelay, computeDelay(2, time.Hour))
	now = now.Add(ingestStallTimeout + 1)
	require.Zero(t, computeDelay(2, time.Hour))
	require.Equal(t, maxBatchDelay, computeDelay(3, time.Hour))
}

func TestRemovalNamesOnlyAnOriginalOfTheTargetTime(t *testing.T) {
	uid, ids := token.BuildUID(token.SlotOf("a"), 1<<20), testTokenIDs["a"]
	encodeRow := func(row interface{ MarshalVT() ([]byte, error) }) []byte {
		value, err := row.MarshalVT()
		require.NoError(t, err)
		return value
	}
	buildTokenKey := func(index int) string { return string(logentry.TokenKey(logentry.KindToken, "a", uid, ids[index])) }
	accountKey := string(logentry.NameKey(logentry.KindAccount, "a"))
	target := registrytest.Rows{
		accountKey:       encodeRow(&logentry.AccountRow{Uid: uid, Scopes: []string{"transfer"}}),
		buildTokenKey(0): encodeRow(&logentry.TokenRow{Revision: 1}),
	}
	current := registrytest.Rows{
		accountKey:       encodeRow(&logentry.AccountRow{Uid: uid}),
		buildTokenKey(2): encodeRow(&logentry.TokenRow{FencedOriginalId: ids[0][:]}),
		buildTokenKey(3): encodeRow(&logentry.TokenRow{FencedOriginalId: ids[1][:]}),
	}
	shard, targetTime := archiveStates(t, target, current)
	leader := &mockLeader{rows: current, streamErr: io.EOF}
	require.NoError(t, newTestTransfer(t, shard, targetTime, leader, true).run(t.Context(), ""))
	originals := map[token.ID][]byte{}
	for _, step := range leader.steps {
		if removal := step.GetRemoveToken(); removal != nil {
			originals[token.ID(removal.GetTokenId())] = removal.GetTargetOriginalId()
		}
	}
	require.Equal(t, map[token.ID][]byte{ids[2]: ids[0][:], ids[3]: nil}, originals)
}
