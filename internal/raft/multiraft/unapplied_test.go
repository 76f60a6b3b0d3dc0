package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The change may be committed, and the next configuration may have committed entries without this one's majority.
func TestUnappliedLogIsRefusedWithAChangeOfTheConfiguration(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	leader, term := c.pinLeader()
	for _, s := range c.stores {
		if s != leader {
			s.stop()
		}
	}
	replica := leader.getReplica()
	index, err := replica.Propose(term, []byte("uncommitted"))
	require.NoError(t, err)
	log, isReadable := replica.ReadUnappliedLog()
	require.True(t, isReadable)
	require.Contains(t, log.Entries, Entry{Index: index, Term: term, Data: []byte("uncommitted")})

	require.NoError(t, replica.proposeUncheckedChange(Configuration{Voters: []uint64{1, 2, 3}, Learners: []uint64{9}}))
	_, isReadable = replica.ReadUnappliedLog()
	require.False(t, isReadable)
}
