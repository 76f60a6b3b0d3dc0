package revocations

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

func (f *listFixture) listAllPages(shard *history.Shard) (records []*vaultv1.RevokedRecord, pageCount int) {
	request := &vaultv1.ListRevocationsRequest{
		Principal: suspectPrincipal, StartTime: timestamppb.New(time.Unix(0, f.startTime)), EndTime: timestamppb.New(time.Unix(1<<36, 0)),
	}
	for ; pageCount == 0 || len(request.GetPageToken()) > 0; pageCount++ {
		page, err := ListPage(f.t.Context(), shard, request)
		require.NoError(f.t, err)
		records, request.PageToken = append(records, page.GetRecords()...), page.GetNextPageToken()
	}
	return records, pageCount
}

func (f *listFixture) issueToken(principal, name string, id token.ID, document []byte) {
	row := &logentry.TokenRow{CreatedSequence: f.getNextSequence(), Revision: f.getNextSequence()}
	f.putRow(principal, logentry.TokenKey(logentry.KindToken, name, 1, id), row,
		f.buildMutation(logentry.IDKey(logentry.KindTokenMarker, id), &logentry.TokenMarkerRow{Account: name, AccountUid: 1}),
		&logentry.Mutation{Key: logentry.TokenKey(logentry.KindTokenDocument, name, 1, id), Value: registry.CompressDocument(document)})
}

func (f *listFixture) revokeKey(principal string, key []byte) {
	f.putRow(principal, key, &logentry.RevocationRow{Sequence: f.getNextSequence()})
}

func TestPagesListEachTokenOnceInOrder(t *testing.T) {
	f := newListFixture(t, false)
	var expected []string
	for index := range byte(200) {
		id, name := token.ID{0x7f, 1, index}, "by-name"
		if index >= 100 {
			name = "by-id"
		}
		f.issueToken(ownerPrincipal, name, id, make([]byte, 50<<10))
		if expected = append(expected, id.String()); index%2 == 0 || index >= 100 {
			f.revokeKey(suspectPrincipal, logentry.IDKey(logentry.KindTokenRevocation, id))
		}
	}
	f.revokeKey(suspectPrincipal, logentry.NameKey(logentry.KindPrefixRevocation, "by-n"))
	records, pageCount := f.listAllPages(f.shard)
	var ids []string
	for _, record := range records {
		ids = append(ids, record.GetTokenId())
	}
	require.Equal(t, expected, ids)
	require.Greater(t, pageCount, 4)
}

// writeRandomly makes one write of an account, a token or a revocation. It adds an issued token to tokens.
func (f *listFixture) writeRandomly(random *rand.Rand, tokens map[string][]token.ID) {
	principal, name := []string{ownerPrincipal, suspectPrincipal}[random.IntN(2)], fmt.Sprint("team/", random.IntN(6))
	document, accountKey := fmt.Append(nil, random.Uint32()), logentry.NameKey(logentry.KindAccount, name)
	deletion := logentry.MutationType_MUTATION_TYPE_DELETE
	switch step, ids := random.IntN(40), tokens[name]; {
	case step < 12:
		row := &logentry.AccountRow{Uid: 1, CreatedSequence: 1, Revision: f.getNextSequence(), Scopes: []string{fmt.Sprint(random.IntN(3))}}
		f.putRow(principal, accountKey, row, &logentry.Mutation{Key: logentry.OwnerKey(logentry.KindAccountDocument, name, 1), Value: registry.CompressDocument(document)})
	case step < 27 || len(ids) == 0:
		id := token.ID{0x7f, 1, byte(f.getNextSequence())}
		tokens[name] = append(ids, id)
		f.issueToken(principal, name, id, document)
	case step < 34:
		f.revokeKey(principal, logentry.IDKey(logentry.KindTokenRevocation, ids[random.IntN(len(ids))]))
	case step < 36:
		f.addEntry(&logentry.Entry{Principal: principal, Mutations: []*logentry.Mutation{
			{Key: logentry.TokenKey(logentry.KindToken, name, 1, ids[random.IntN(len(ids))]), Type: deletion},
		}})
	default:
		kinds := []logentry.Kind{logentry.KindAccountRevocation, logentry.KindAccountTokensRevocation, logentry.KindPrefixRevocation}
		f.revokeKey(principal, logentry.NameKey(kinds[random.IntN(len(kinds))], name))
	}
}

// TestImageBeforeTheIntervalChangesNoRecordToReissue compares the list that starts at an image with that of the whole history.
func TestImageBeforeTheIntervalChangesNoRecordToReissue(t *testing.T) {
	reissuableCount := 0
	for seed := range uint64(30) {
		f, random, tokens := newListFixture(t, false), rand.New(rand.NewPCG(seed, 0)), map[string][]token.ID{}
		for step := range 120 {
			if f.writeRandomly(random, tokens); step == 60 {
				require.NoError(t, f.shard.Finalize(t.Context()))
				require.NoError(t, f.shard.BuildImage(t.Context()))
				f.startTime = computeCommitTime(f.getNextSequence() + random.Uint64N(10))
			}
		}
		require.NotSame(t, f.shard.Reader, f.shard.SelectHistorySince(f.startTime))
		whole := historytest.OpenArchive(t, historytest.NewOptions(t), 1).ListShards()[0]
		require.NoError(t, whole.Append(t.Context(), f.log.Entries))
		expected, _ := f.listAllPages(whole)
		records, _ := f.listAllPages(f.shard)
		isSkipped := func(record *vaultv1.RevokedRecord) bool { return record.GetSkipReason() != "" }
		expected = slices.DeleteFunc(expected, isSkipped)
		require.EqualExportedValues(t, expected, slices.DeleteFunc(records, isSkipped), "seed=%d", seed)
		reissuableCount += len(expected)
	}
	require.Greater(t, reissuableCount, 30)
}
