package vault_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

// commitOperation adds an entry with one operation to the shard of name, and returns its commit time.
func (h *harness) commitOperation(principal string, operation logentry.OperationType, name string, mutations ...*logentry.Mutation) time.Time {
	h.clock.Advance(time.Millisecond)
	h.cluster.UseLog(token.SlotOf(name).Shard(testShardCount), func(log *historytest.Log) {
		log.Add(&logentry.Entry{
			CommitTime: h.clock.Now().UnixNano(), Principal: principal, Mutations: mutations,
			Operations: []*logentry.OperationRecord{{Type: operation, Name: name, MutationCount: uint32(len(mutations))}},
		})
	})
	return h.clock.Now()
}

func (h *harness) buildPut(key []byte, row interface{ MarshalVT() ([]byte, error) }) *logentry.Mutation {
	value, err := row.MarshalVT()
	require.NoError(h, err)
	return &logentry.Mutation{Key: key, Value: value}
}

func TestTimelineSumsTheNodesOfACopy(t *testing.T) {
	h := newHarness(t, "a1", "a2")
	start := h.clock.Now().Unix()
	var firstDeletion time.Time
	for index := range 20 {
		h.commitOperation("client:api", logentry.OperationType_OPERATION_TYPE_CREATE_ACCOUNT, fmt.Sprintf("search/%d", index))
	}
	h.clock.Advance(5 * time.Second)
	for index := range 30 {
		if commitTime := h.commitOperation("client:job", logentry.OperationType_OPERATION_TYPE_DELETE_ACCOUNT, fmt.Sprintf("payments/prod/%d", index)); index == 0 {
			firstDeletion = commitTime
		}
	}
	h.waitUntilArchived("a1")

	audit := vaultv1.NewAuditServiceClient(h.connections["a1"])
	timeline, err := audit.GetTimeline(t.Context(), &vaultv1.GetTimelineRequest{StartSecond: start, EndSecond: start + 10})
	require.NoError(t, err)
	require.Len(t, timeline.GetSeries(), 2)
	timeline, err = audit.GetTimeline(t.Context(), &vaultv1.GetTimelineRequest{StartSecond: start, EndSecond: start + 7199, Prefix: "payments/"})
	require.NoError(t, err)
	require.Len(t, timeline.GetSeries(), 1)
	series := timeline.GetSeries()[0]
	require.Len(t, series.GetBuckets(), 1)
	bucket := series.GetBuckets()[0]
	require.Equal(t, []any{int64(2), "client:job", "delete_account", uint32(2), uint64(30), firstDeletion.UnixNano()},
		[]any{timeline.GetBucketSeconds(), series.GetPrincipal(), series.GetOperation(), bucket.GetIndex(), bucket.GetOperationCount(), bucket.GetFirstCommitTime()})

	for _, request := range []*vaultv1.GetTimelineRequest{{StartSecond: 2, EndSecond: 1}, {StartSecond: -1}, {EndSecond: 1 << 62}, {Prefix: "pay"}, {Prefix: "a/b/c/"}} {
		_, err = audit.GetTimeline(t.Context(), request)
		require.Equal(t, codes.InvalidArgument, status.Code(err), "request=%v", request)
	}
}

func TestKeyHistoryMergesEveryRowThatDecidesValidity(t *testing.T) {
	const name, uid = "payments/ledger", 7
	h := newHarness(t, "a1", "a2")
	slot := token.SlotOf(name)
	id, accountKey := token.ID{4: byte(slot >> 8), 5: byte(slot)}, logentry.NameKey(logentry.KindAccount, name)
	h.commitOperation("alice", logentry.OperationType_OPERATION_TYPE_CREATE_ACCOUNT, name, h.buildPut(accountKey, &logentry.AccountRow{Uid: uid}))
	issueTime := h.commitOperation("bob", logentry.OperationType_OPERATION_TYPE_ISSUE_TOKEN, name,
		h.buildPut(logentry.TokenKey(logentry.KindToken, name, uid, id), &logentry.TokenRow{Scopes: []string{"read"}}),
		h.buildPut(logentry.IDKey(logentry.KindTokenMarker, id), &logentry.TokenMarkerRow{Account: name, AccountUid: uid}),
		&logentry.Mutation{Key: logentry.TokenKey(logentry.KindTokenDocument, name, uid, id), Value: []byte("document")})
	h.commitOperation("carol", logentry.OperationType_OPERATION_TYPE_REVOKE_PREFIX, name,
		h.buildPut(logentry.NameKey(logentry.KindPrefixRevocation, "pay"), &logentry.RevocationRow{Sequence: 3}))
	h.commitOperation("job", logentry.OperationType_OPERATION_TYPE_DELETE_ACCOUNT, name, &logentry.Mutation{Type: logentry.MutationType_MUTATION_TYPE_DELETE, Key: accountKey})
	h.write(1)
	h.waitUntilArchived("a1")

	for _, node := range []string{"a1", "a2"} {
		audit := vaultv1.NewAuditServiceClient(h.connections[node])
		listEvents := func(request *vaultv1.GetKeyHistoryRequest) (events []string) {
			response, err := audit.GetKeyHistory(t.Context(), request)
			require.NoError(t, err)
			for _, event := range response.GetEvents() {
				events = append(events, fmt.Sprint(event.GetPrincipal(), " ", event.GetOperation(), " ", len(event.GetDocumentDigest()) > 0))
			}
			return append(events, fmt.Sprint(response.GetAccount(), " truncated=", response.GetTruncated()))
		}
		require.Equal(t, []string{"job delete_account false", "carol revoke_prefix false", name + " truncated=true"},
			listEvents(&vaultv1.GetKeyHistoryRequest{Key: name, Limit: 2}))
		require.Equal(t, []string{"bob issue_token true", "alice create_account false", name + " truncated=false"},
			listEvents(&vaultv1.GetKeyHistoryRequest{Key: id.String(), Limit: 2, EndTime: timestamppb.New(issueTime)}))
		for _, request := range []*vaultv1.GetKeyHistoryRequest{{Limit: 1}, {Key: name}, {Key: token.IDPrefix + "x", Limit: 1}} {
			_, err := audit.GetKeyHistory(t.Context(), request)
			require.Equal(t, codes.InvalidArgument, status.Code(err), "request=%v", request)
		}
	}
}
