package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestCopyIsSilentForTheShardsOfItsStoppedNode(t *testing.T) {
	var reports copyReports
	buildRequest := func(shard uint32) *nodepb.AcknowledgeArchiveRequest {
		return &nodepb.AcknowledgeArchiveRequest{Heads: map[uint32]*logentry.Position{shard: {}}}
	}
	reports.recordContact("starting", copyContactTimeout, nil)
	reports.recordContact("divided", 0, buildRequest(1))
	reports.recordContact("divided", copyContactTimeout-1, buildRequest(0))
	require.Empty(t, reports.listSilentCopies(1, copyContactTimeout-1))
	require.Empty(t, reports.listSilentCopies(0, copyContactTimeout))
	require.Equal(t, []string{"divided"}, reports.listSilentCopies(1, copyContactTimeout))
	require.Equal(t, []string{"divided"}, reports.listSilentCopies(2, copyContactTimeout))
}
