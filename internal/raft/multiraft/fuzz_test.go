package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessaly/registry/internal/nodepb"
)

func FuzzDecodeMessage(f *testing.F) {
	var builder batchBuilder
	builder.addMessage(1, &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: new(uint64(2))}, []*raftpb.Entry{{Data: []byte("a")}})
	seed, err := builder.batch.Messages[0].MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var encoded nodepb.RaftMessage
		if encoded.UnmarshalVT(data) != nil {
			return
		}
		message, err := decodeMessage(&nodepb.RaftHeader{FromStoreId: 1, ToStoreId: 2}, &encoded)
		if err != nil {
			return
		}
		require.False(t, raft.IsLocalMsg(message.GetType()))
		require.NotZero(t, message.GetTerm())
		for offset, entry := range message.GetEntries() {
			require.Equal(t, message.GetIndex()+1+uint64(offset), entry.GetIndex())
		}
	})
}

func FuzzUnmarshalAppliedState(f *testing.F) {
	seed, err := AppliedState{Index: 9, Term: 2, Configuration: Configuration{Voters: []uint64{1, 2, 3}, Learners: []uint64{4}}}.MarshalBinary()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var state, again AppliedState
		if state.UnmarshalBinary(data) != nil {
			return
		}
		encoded, err := state.MarshalBinary()
		require.NoError(t, err)
		require.NoError(t, again.UnmarshalBinary(encoded))
		require.Equal(t, []uint64{state.Index, state.Term}, []uint64{again.Index, again.Term})
		require.True(t, state.Configuration.equals(again.Configuration))
	})
}

// FuzzReadMark requires that only an intact mark of this boot vouches for a disk.
func FuzzReadMark(f *testing.F) {
	intact := (&highWaterMark{bootIDHash: 1}).encode(2, 3)
	f.Add(intact)
	f.Add(intact[:markSize-1])
	f.Add((&highWaterMark{bootIDHash: 4}).encode(2, 3))
	f.Fuzz(func(t *testing.T, content []byte) {
		mark := &highWaterMark{file: vfs.NewMemFile(content), bootIDHash: 1}
		_, _, isValid := mark.read()
		require.Equal(t, string(content[:min(len(content), markSize)]) == string(intact), isValid)
	})
}
