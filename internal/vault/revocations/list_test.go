package revocations

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

// heapSamplingContext calls countLiveSamples at the first checks for cancellation, and then at every 1,000th.
type heapSamplingContext struct {
	context.Context
	callCount, peakSampleCount int64
}

func (c *heapSamplingContext) Err() error {
	if c.callCount++; c.callCount < 10 || c.callCount%1000 == 0 {
		c.peakSampleCount = max(c.peakSampleCount, countLiveSamples())
	}
	return c.Context.Err()
}

// countLiveSamples counts the live objects of a revocationLister in the heap profile, which has about one for each
// runtime.MemProfileRate bytes. It leaves out Pebble's cache.
func countLiveSamples() (count int64) {
	runtime.GC()
	recordCount, _ := runtime.MemProfile(nil, false)
	records := make([]runtime.MemProfileRecord, 2*recordCount)
	runtime.MemProfile(records, false)
	for _, record := range records {
		hasFunction := func(name string) bool {
			return slices.ContainsFunc(record.Stack(), func(address uintptr) bool { return strings.Contains(runtime.FuncForPC(address).Name(), name) })
		}
		if hasFunction("revocationLister") && !hasFunction("pebble") {
			count += record.InUseObjects()
		}
	}
	return count
}

func TestRevocationListDoesNotHoldEveryVersionOfARow(t *testing.T) {
	const versionCount, scopeBytes = 3000, 8 << 10
	log := historytest.NewLog(0)
	putRow := func(principal string, key []byte, row proto.Message) {
		value, err := proto.Marshal(row)
		require.NoError(t, err)
		log.Add(&logentry.Entry{Principal: principal, Mutations: []*logentry.Mutation{
			{Key: key, Value: value}, {Key: logentry.OwnerKey(logentry.KindAccountDocument, "busy", 1), Type: logentry.MutationType_MUTATION_TYPE_DELETE},
		}})
	}
	var expectedScopes []string
	for index := range versionCount {
		expectedScopes = []string{fmt.Sprint(index, strings.Repeat("s", scopeBytes))}
		putRow("client:owner", logentry.NameKey(logentry.KindAccount, "busy"), &logentry.AccountRow{Uid: 1, CreatedSequence: 1, Scopes: expectedScopes})
	}
	putRow("client:suspect", logentry.NameKey(logentry.KindAccountRevocation, "busy"), &logentry.RevocationRow{Sequence: versionCount + 1})

	options := historytest.NewOptions(t)
	shard := historytest.OpenArchive(t, options, 1).ListShards()[0]
	require.NoError(t, shard.Append(t.Context(), log.Entries))

	request := &vaultv1.ListRevocationsRequest{Principal: "client:suspect", StartTime: timestamppb.New(time.Unix(0, 0)), EndTime: timestamppb.New(options.Clock.Now())}
	ctx := &heapSamplingContext{Context: t.Context()}
	page, err := ListPage(ctx, shard, request)
	require.NoError(t, err)
	require.Len(t, page.GetRecords(), 1)
	require.Equal(t, expectedScopes, page.GetRecords()[0].GetScopes())
	require.Less(t, ctx.peakSampleCount*int64(runtime.MemProfileRate), int64(versionCount*scopeBytes/2))
}
