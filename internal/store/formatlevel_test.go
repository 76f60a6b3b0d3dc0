package store

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestGatewayOfTheFirstReleaseGetsNoSnapshotOnceAllAreUpgraded(t *testing.T) {
	leader := startCluster(t, func(options *Options) {
		upgraded := proto.CloneOf(options.Topology.Get())
		upgraded.Version++
		for _, node := range upgraded.GetNodes() {
			node.FormatLevel = logentry.AliasFormatLevel
		}
		require.NoError(t, options.Topology.Update(upgraded))
	}).waitForLeader(0)
	for acceptsPackedRows, expected := range map[bool]codes.Code{false: codes.FailedPrecondition, true: codes.OK} {
		stream, err := leader.shards.ReadValiditySnapshot(newContext(t), &nodepb.SnapshotRequest{AcceptsPackedRows: acceptsPackedRows})
		require.NoError(t, err)
		_, err = stream.Recv()
		requireCode(t, expected, err)
	}
}
