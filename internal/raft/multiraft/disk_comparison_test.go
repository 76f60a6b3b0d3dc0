package multiraft

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessaly/registry/internal/raft/raftlog"
)

// editLog changes the log of a stopped store.
func (s *testStore) editLog(edit func(*raftlog.Group)) {
	options := s.buildOptions()
	log, err := raftlog.Open(raftlog.Options{FS: options.FS, Directory: options.Directory, SegmentSize: options.SegmentSize})
	require.NoError(s.cluster.t, err)
	edit(log.Group(testGroup))
	require.NoError(s.cluster.t, log.Close())
}

// Store 3 has ten committed entries from another leader of the current term.
func TestDivergenceWithinOneTermStopsTheReplica(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		entryCount int
		leaderID   uint64
	}{"shorter log": {3, 1}, "longer log": {30, 1}, "longer log and a later term": {30, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startGroup(t, 3, nil)
			c.keepLeader()
			c.waitForConvergence(testGroup, 1, 2, 3)
			diverged := c.stores[3]
			diverged.stop()
			diverged.editLog(func(log *raftlog.Group) {
				last, state := log.LastPosition(), log.HardState()
				write := raftlog.Write{HardState: &state}
				for offset := range uint64(10) {
					state.Commit = last.Index + 1 + offset
					write.Entries = append(write.Entries, &raftpb.Entry{Index: new(state.Commit), Term: &last.Term, Data: fmt.Append(nil, "other-", offset)})
				}
				require.NoError(t, log.Commit(write))
			})
			values := c.commitMany(testGroup, "v", test.entryCount)
			c.moveLeader(testGroup, test.leaderID)
			diverged.start()
			waitUntil(t, "the replica stops or counts toward commits", func() bool {
				leader := c.stores[test.leaderID].getReplica().Status()
				return diverged.getReplica().Status().Diverged || findFollower(leader.Followers, diverged.id).MatchIndex >= leader.LastIndex
			})
			require.True(t, diverged.getReplica().Status().Diverged)
			require.False(t, diverged.getMachine(testGroup).hasValue(values[len(values)-1]))
		})
	}
}
