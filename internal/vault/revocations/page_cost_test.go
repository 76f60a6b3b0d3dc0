package revocations

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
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
	require.Less(t, allocationCount, revocationCount/2, "allocations of one page")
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

// Every account is revoked by one to four overlapping revocations, and has enough bytes for a page to end within it.
func TestPagesListTheTokensOfOverlappingRevocationsOnce(t *testing.T) {
	f := newListFixture(t, false)
	var expected []string
	for nameIndex, name := range []string{"a", "a/b", "a/bc", "b/long", "c", "d/x", "d/y", "untouched"} {
		for index := range byte(30) {
			id := token.ID{0x7f, 1, byte(nameIndex), index}
			if f.issueToken(ownerPrincipal, name, id, make([]byte, 50<<10)); name != "untouched" {
				expected = append(expected, id.String())
			}
		}
	}
	for kind, names := range map[logentry.Kind][]string{
		logentry.KindPrefixRevocation: {"a/b", "a/", "d/x"}, logentry.KindAccountRevocation: {"a/bc", "b/long", "c"},
		logentry.KindAccountTokensRevocation: {"a", "a/bc", "c", "d/y"},
	} {
		for _, name := range names {
			f.revokeKey(suspectPrincipal, logentry.NameKey(kind, name))
		}
	}
	f.revokeKey(ownerPrincipal, logentry.NameKey(logentry.KindPrefixRevocation, "d"))
	records, pageCount := f.listAllPages(f.shard)
	var actual []string
	for _, record := range records {
		actual = append(actual, record.GetTokenId())
	}
	require.ElementsMatch(t, expected, actual)
	require.Greater(t, pageCount, 4)
}

func TestPageReadsOnlyTheRevocationsThatItReaches(t *testing.T) {
	const revocationCount = 20_000
	for _, kind := range nameKinds {
		f := newListFixture(t, false)
		entry := &logentry.Entry{Principal: suspectPrincipal}
		var lastKey []byte
		for index := range revocationCount {
			lastKey = logentry.NameKey(kind, fmt.Sprintf("pay/%05d", index))
			entry.Mutations = append(entry.Mutations, f.buildMutation(lastKey, &logentry.RevocationRow{Sequence: f.getNextSequence() + 1}))
		}
		f.issueToken(ownerPrincipal, string(lastKey[1:]), token.ID{0x7f, 1}, nil)
		sequence := f.addEntry(entry)
		request := &vaultv1.ListRevocationsRequest{
			Principal: suspectPrincipal, StartTime: timestamppb.New(time.Unix(0, f.startTime)), EndTime: timestamppb.New(time.Unix(0, computeCommitTime(sequence))),
			PageToken: pagePosition{phase: phaseNames, revocationKey: entry.GetMutations()[revocationCount-2].GetKey()}.encodePageToken(),
		}
		allocationCount := int(testing.AllocsPerRun(1, func() {
			page, err := ListPage(t.Context(), f.shard, request)
			require.NoError(t, err)
			require.Len(t, page.GetRecords(), 1)
		}))
		require.Less(t, allocationCount, revocationCount/2, "kind=%v", kind)
	}
}

func TestMalformedPageTokensAreRefused(t *testing.T) {
	f := newListFixture(t, false)
	for _, pageToken := range [][]byte{{1, 0}, {phaseNames}, {phaseNames, 0, 0, 0}, {phaseNames, 0, 9, 1}, {phaseNames, 0, 1, byte(logentry.KindToken)}} {
		_, err := ListPage(t.Context(), f.shard, &vaultv1.ListRevocationsRequest{Principal: suspectPrincipal, PageToken: pageToken})
		require.ErrorIs(t, err, ErrInvalidPageToken, "page_token=%x", pageToken)
	}
}
