package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/store/storepb"
)

func FuzzFollowProposal(f *testing.F) {
	genesis := logentry.GenesisPosition("cluster", 0)
	entry := logentry.Encode(&logentry.Entry{Sequence: genesis.GetSequence() + 1, CommitTime: 1, PreviousHash: genesis.GetHash()})
	f.Add(encodeVersioned(nil, proposalFormatVersion, &storepb.Proposal{Term: 1, FirstSequence: 1, Entries: [][]byte{entry}}))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		if entries, position, err := followProposal(genesis, 1, data); err == nil {
			require.Equal(t, genesis.GetSequence()+uint64(len(entries)), position.GetSequence())
		}
	})
}

func FuzzLoadStoreID(f *testing.F) {
	f.Add(fmt.Appendf(nil, storeIDFormat, 42))
	f.Add([]byte("v2 1\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		fileSystem := vfs.NewMem()
		require.NoError(t, writeFileDurably(fileSystem, "/"+storeIDFileName, append([]byte(nil), content...)))
		if id, _, err := loadStoreID(fileSystem, "/"); err == nil {
			require.Equal(t, fmt.Sprintf(storeIDFormat, id), string(content))
		} else {
			require.True(t, IsCorrupt(err))
		}
	})
}
