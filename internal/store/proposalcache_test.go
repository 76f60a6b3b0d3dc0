package store

import (
	"bytes"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/store/storepb"
)

func buildNextEntry(previous *logentry.Position, principal string) *logentry.Entry {
	return &logentry.Entry{Sequence: previous.GetSequence() + 1, CommitTime: previous.GetCommitTime() + 1, PreviousHash: previous.GetHash(), Principal: principal}
}

func encodeNextProposal(previous *logentry.Position, term uint64, principal string) []byte {
	entry := buildNextEntry(previous, principal)
	return encodeVersioned(nil, proposalFormatVersion, &storepb.Proposal{Term: term, FirstSequence: entry.GetSequence(), Entries: [][]byte{logentry.Encode(entry)}})
}

func TestAppendedEntriesGiveTheGeneratedEncoding(t *testing.T) {
	expected := &storepb.Proposal{Term: 3, FirstSequence: 7}
	data := encodeVersioned(nil, proposalFormatVersion, expected)
	for _, size := range []int{0, 100, 20_000} {
		entry := &logentry.Entry{Sequence: 7, Mutations: []*logentry.Mutation{{Key: []byte("key"), Value: make([]byte, size)}}}
		var encoded []byte
		data, encoded = appendProposalEntry(data, entry, logentry.ComputeEncodedSize(entry))
		require.Equal(t, logentry.Encode(entry), encoded)
		expected.Entries = append(expected.Entries, logentry.Encode(entry))
		require.Equal(t, encodeVersioned(nil, proposalFormatVersion, expected), data)
	}
}

func TestProposalCacheDecodesEqualInputOnce(t *testing.T) {
	var cache proposalCache
	genesis := logentry.GenesisPosition(testClusterID, 0)
	data := encodeNextProposal(genesis, 3, "a")
	first, _, err := cache.followProposal(genesis, 3, data)
	require.NoError(t, err)
	second, _, err := cache.followProposal(genesis, 3, bytes.Clone(data))
	require.NoError(t, err)
	require.Same(t, first[0], second[0])

	_, _, err = cache.followProposal(genesis, 4, data)
	require.ErrorIs(t, err, errTermMismatch)
	_, _, err = cache.followProposal(logentry.GenesisPosition(testClusterID, 1), 3, data)
	require.ErrorIs(t, err, logentry.ErrChainMismatch)
	other, _, err := cache.followProposal(genesis, 3, encodeNextProposal(genesis, 3, "b"))
	require.NoError(t, err)
	require.Equal(t, "b", other[0].GetPrincipal())
}

func TestOwnProposalIsNotTakenForAnother(t *testing.T) {
	genesis := logentry.GenesisPosition(testClusterID, 0)
	own := newOwnProposal(genesis, nil, 3, []*logentry.Entry{buildNextEntry(genesis, "a")}, encodeNextProposal(genesis, 3, "a"))
	var cache proposalCache
	followNext := func(term uint64, principal string) *logentry.Entry {
		entries, _, err := cache.followProposal(genesis, term, encodeNextProposal(genesis, term, principal))
		require.NoError(t, err)
		return entries[0]
	}
	cache.addProposal(own)
	require.Same(t, own.entries[0], followNext(3, "a"))
	require.Equal(t, "b", followNext(4, "b").GetPrincipal())

	cache.addProposal(own)
	require.Equal(t, "c", followNext(3, "c").GetPrincipal(), "a proposal of the same term and length")

	cache.addProposal(own)
	cache.removeProposal(genesis.GetSequence())
	require.NotSame(t, own.entries[0], followNext(3, "a"))
}

func BenchmarkOwnProposal(b *testing.B) {
	for _, size := range []int{1 << 10, 10 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			var cache proposalCache
			genesis, data := logentry.GenesisPosition(testClusterID, 0), make([]byte, size)
			for b.Loop() {
				cache.addProposal(newOwnProposal(genesis, nil, 3, nil, data))
				if _, _, err := cache.followProposal(genesis, 3, data); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestProposalCacheKeepsOnlyWhatCanFollowTheCommit(t *testing.T) {
	var cache proposalCache
	position := logentry.GenesisPosition(testClusterID, 0)
	for range 3 {
		var err error
		_, position, err = cache.followProposal(position, 3, encodeNextProposal(position, 3, "a"))
		require.NoError(t, err)
	}
	cache.removeCommitted(3, 1)
	require.Len(t, cache.proposals, 2)
	cache.removeCommitted(4, 1)
	require.Empty(t, cache.proposals)
}

func TestProbesAndCommitsShareTheProposalCache(t *testing.T) {
	var cache proposalCache
	var readers sync.WaitGroup
	for index := range 3 {
		readers.Go(func() {
			position := logentry.GenesisPosition(testClusterID, 0)
			for sequence := uint64(1); sequence <= 200; sequence++ {
				entries, next, err := cache.followProposal(position, 3, encodeNextProposal(position, 3, "a"))
				if !assert.NoError(t, err) || !assert.Equal(t, sequence, entries[0].GetSequence()) {
					return
				}
				if position = next; index == 0 {
					cache.removeCommitted(3, sequence)
				}
			}
		})
	}
	readers.Wait()
}
