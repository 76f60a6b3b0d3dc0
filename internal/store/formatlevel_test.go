package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestFirstEntryAfterAnUpgradeRecordsTheFormatLevel(t *testing.T) {
	leader := startCluster(t, nil).waitForLeader(0)
	members := leader.store.options.Topology
	for index, step := range []struct{ memberLevel, expectedLevel uint32 }{
		{logentry.MinPeerFormatLevel, logentry.MinPeerFormatLevel},
		{logentry.FormatLevel, logentry.FormatLevel},
		{logentry.MinPeerFormatLevel, logentry.FormatLevel}, // As after a return to an older disk.
	} {
		require.NoError(t, members.Update(&nodepb.Topology{
			ClusterId: "test-cluster", ShardCount: 1, Shards: members.Get().GetShards(), Version: members.Get().GetVersion() + 1,
			Nodes: []*nodepb.Node{{Name: "gateway", FormatLevel: step.memberLevel}},
		}))
		rows := leader.readRowsAt(leader.createAccounts(string(rune('a'+index)), 1))
		require.Equal(t, step.expectedLevel, logentry.DecodeFormatLevel(rows[string(logentry.SingletonKey(logentry.KindFormatLevel))]), "index=%d", index)
	}
}
