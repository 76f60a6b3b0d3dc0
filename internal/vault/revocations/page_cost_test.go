package revocations

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

// expectRescanOfRevocations archives revocations by principal, which a listing's last page does not need, and reads that page.
func expectRescanOfRevocations(t *testing.T, principal string, buildKey func(index int) []byte) {
	const revocationCount = 5000
	f := newListFixture(t, false)
	entry := &logentry.Entry{Principal: principal}
	for index := range revocationCount {
		entry.Mutations = append(entry.Mutations, f.buildMutation(buildKey(index), &logentry.RevocationRow{Sequence: f.getNextSequence()}))
	}
	sequence := f.addEntry(entry)
	request := &vaultv1.ListRevocationsRequest{
		Principal: suspectPrincipal, PageToken: []byte{phaseWildcards},
		StartTime: timestamppb.New(time.Unix(0, f.startTime)), EndTime: timestamppb.New(time.Unix(0, computeCommitTime(sequence+1))),
	}
	// A scan allocates for each row that it reads.
	allocationCount := int(testing.AllocsPerRun(1, func() {
		page, err := ListPage(t.Context(), f.shard, request)
		require.NoError(t, err)
		require.Empty(t, page.GetRecords())
	}))
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Less(t, allocationCount, revocationCount/2, "allocations of one page") })
}

func TestLastPageDoesNotScanTheRevocationsOfOtherPrincipals(t *testing.T) {
	expectRescanOfRevocations(t, ownerPrincipal, func(int) []byte {
		_, id := token.Generate(0, 0x7f000000)
		return logentry.IDKey(logentry.KindTokenRevocation, id)
	})
}

func TestPageDoesNotReloadTheRevokedAccountsOfEarlierPages(t *testing.T) {
	expectRescanOfRevocations(t, suspectPrincipal, func(index int) []byte {
		return logentry.NameKey(logentry.KindAccountRevocation, fmt.Sprint("service-", index))
	})
}
