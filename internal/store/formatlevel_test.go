package store

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/nodepb"
)

// requestSnapshotAtLevel returns the status of request in a cluster whose members all have formatLevel.
func requestSnapshotAtLevel(t *testing.T, formatLevel uint32, request *nodepb.SnapshotRequest) error {
	leader := startCluster(t, func(options *Options) {
		upgraded := proto.CloneOf(options.Topology.Get())
		upgraded.Version++
		for _, node := range upgraded.GetNodes() {
			node.FormatLevel = formatLevel
		}
		require.NoError(t, options.Topology.Update(upgraded))
	}).waitForLeader(0)
	stream, err := leader.shards.ReadValiditySnapshot(newContext(t), request)
	require.NoError(t, err)
	_, err = stream.Recv()
	return err
}

func TestGatewayOfTheFirstReleaseGetsNoSnapshotOnceAllAreUpgraded(t *testing.T) {
	for acceptsPackedRows, expected := range map[bool]codes.Code{false: codes.FailedPrecondition, true: codes.OK} {
		requireCode(t, expected, requestSnapshotAtLevel(t, logentry.AliasFormatLevel, &nodepb.SnapshotRequest{AcceptsPackedRows: acceptsPackedRows}))
	}
}

// The request is that of release 3c33107. A fix needs a field that tells later gateways from it.
func TestGatewayOfAnyEarlierReleaseGetsNoSnapshotOnceAllAreUpgraded(t *testing.T) {
	err := requestSnapshotAtLevel(t, logentry.FormatLevel, &nodepb.SnapshotRequest{AcceptsPackedRows: true})
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, codes.FailedPrecondition, status.Code(err)) })
}
