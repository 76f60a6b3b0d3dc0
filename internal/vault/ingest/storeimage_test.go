package ingest

import (
	"crypto/sha256"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/pki/pkitest"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

// parseAccountRows returns a batch for each NAME=VALUE in text.
func parseAccountRows(text string) history.RowBatches {
	return func(yield func([]*logentry.Row, error) bool) {
		for field := range strings.FieldsSeq(text) {
			name, value, _ := strings.Cut(field, "=")
			if !yield([]*logentry.Row{{Key: logentry.NameKey(logentry.KindAccount, name), Value: []byte(value)}}, nil) {
				return
			}
		}
	}
}

func TestImageMustEqualTheReferenceAfterItsWrites(t *testing.T) {
	compareImage := func(text string) (err error) {
		writes := rowWrites{}
		for name, hash := range map[string]*[sha256.Size]byte{"b": new(sha256.Sum256([]byte("2"))), "c": nil, "d": new(sha256.Sum256([]byte("2")))} {
			writes[string(logentry.NameKey(logentry.KindAccount, name))] = hash
		}
		for _, batchErr := range confirmRows(parseAccountRows(text), parseAccountRows("a=1 b=1 c=1 e=1"), writes) {
			err = batchErr
		}
		return err
	}
	require.NoError(t, compareImage("a=1 b=2 d=2 e=1"))
	for _, text := range []string{
		"", "b=2 d=2 e=1", "a=1 d=2 e=1", "a=1 b=2 d=2", "a=2 b=2 d=2 e=1", "a=1 b=1 d=2 e=1", "a=1 b=2 c=1 d=2 e=1", "a=1 b=2 b=2 e=1", "a=1 b=2 d=2 e=1 f=1",
	} {
		require.ErrorIs(t, compareImage(text), errImagesDiffer, "rows=%q", text)
	}
}

func TestStoresOfOneZoneDoNotConfirmAnImage(t *testing.T) {
	description := &nodepb.DescribeFeedResponse{Replicas: []*nodepb.FeedReplica{{}}}
	credentials := pkitest.NewCluster(t).IssueCredentials(t, pki.Identity{Role: pki.RoleOperator, Name: "test"})
	stores := &Stores{credentials: credentials, stores: map[string]*Store{
		"a1": {Name: "a1", zone: "a", description: description}, "a2": {Name: "a2", zone: "a", description: description},
	}}
	f := &follower{options: &Options{Stores: stores}, shard: historytest.OpenArchive(t, historytest.NewOptions(t), 1).ListShards()[0]}
	_, err := f.pullStoreImage(t.Context(), nil)
	require.ErrorIs(t, err, errNoSecondStore)
}
