package multiraft

import (
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

func TestServiceRefusesInvalidBatches(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	c.waitForConvergence(testGroup, 1, 2, 3)
	client, err := c.stores[1].host.dialPeer(2, transport.LaneControl)
	require.NoError(t, err)
	sendMessage := func(message *nodepb.RaftMessage) func(*nodepb.RaftBatch) {
		message.Group = testGroup
		return func(b *nodepb.RaftBatch) { b.Messages = []*nodepb.RaftMessage{message} }
	}
	for name, test := range map[string]struct {
		edit     func(*nodepb.RaftBatch)
		expected codes.Code
	}{
		"valid":            {func(*nodepb.RaftBatch) {}, codes.OK},
		"no header":        {func(b *nodepb.RaftBatch) { b.Header = nil }, codes.FailedPrecondition},
		"other version":    {func(b *nodepb.RaftBatch) { b.Header.ProtocolVersion++ }, codes.FailedPrecondition},
		"other receiver":   {func(b *nodepb.RaftBatch) { b.Header.ToStoreId = 3 }, codes.FailedPrecondition},
		"other sender":     {func(b *nodepb.RaftBatch) { b.Header.FromStoreId = 3 }, codes.PermissionDenied},
		"no term":          {sendMessage(&nodepb.RaftMessage{Type: int32(raftpb.MsgHeartbeat)}), codes.InvalidArgument},
		"proposal":         {sendMessage(&nodepb.RaftMessage{Type: int32(raftpb.MsgProp), Term: 9}), codes.InvalidArgument},
		"other entry type": {sendMessage(&nodepb.RaftMessage{Type: int32(raftpb.MsgApp), Term: 9, Entries: []*nodepb.RaftEntry{{Type: 7}}}), codes.InvalidArgument},
		"claim without a term": {func(b *nodepb.RaftBatch) {
			b.ConfirmationRequests = []*nodepb.ConfirmationRequest{{Groups: []uint32{testGroup}}}
		}, codes.InvalidArgument},
	} {
		batch := &nodepb.RaftBatch{Header: c.stores[1].host.newHeader(2)}
		test.edit(batch)
		stream, err := client.SendMessages(t.Context())
		require.NoError(t, err)
		require.NoError(t, stream.Send(batch))
		require.NoError(t, stream.CloseSend())
		if _, err = stream.Recv(); errors.Is(err, io.EOF) {
			err = nil
		}
		require.Equal(t, test.expected, status.Code(err), "%s: %v", name, err)
	}
	c.waitForConvergence(testGroup, 1, 2, 3)
}

func TestAppliedStateRoundTripsAndChecksItsVersion(t *testing.T) {
	expected := AppliedState{Index: 9, Term: 3, Configuration: Configuration{
		Voters: []uint64{1, 2}, Learners: []uint64{4}, OutgoingVoters: []uint64{1, 3}, NextLearners: []uint64{3},
	}}
	encoded, err := expected.MarshalBinary()
	require.NoError(t, err)
	var decoded AppliedState
	require.NoError(t, decoded.UnmarshalBinary(encoded))
	require.Equal(t, expected, decoded)
	require.ErrorContains(t, decoded.UnmarshalBinary(nil), "format_version=0, expected 1")
}
