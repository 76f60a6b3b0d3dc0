package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestMajorityOfDividedCopiesIsCountedForEachShard(t *testing.T) {
	var reports copyReports
	buildRequest := func(shard uint32) *nodepb.AcknowledgeArchiveRequest {
		return &nodepb.AcknowledgeArchiveRequest{CopyCount: 3, Heads: map[uint32]*logentry.Position{shard: {}}}
	}
	for _, name := range []string{"a", "b", "c"} {
		reports.recordContact(name, 0, buildRequest(1))
		reports.recordContact(name, copyContactTimeout, buildRequest(0))
	}
	reports.recordContact("a", copyContactTimeout, buildRequest(1))
	require.True(t, reports.hasRecentMajority(0, copyContactTimeout))
	require.False(t, reports.hasRecentMajority(1, copyContactTimeout))
}
