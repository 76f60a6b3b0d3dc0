package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/nodepb"
)

// openRecordedCall returns a stream with one probe, and the requests that it sends.
func openRecordedCall() (*probeStream, *probeCall, *[]*nodepb.LogProbeRequest) {
	stream, requests := newSession(buildGateway(), 1, "a").probes, new([]*nodepb.LogProbeRequest)
	call := &probeCall{
		isWritable: func() bool { return true },
		send:       func(request *nodepb.LogProbeRequest) { *requests = append(*requests, proto.CloneOf(request)) },
	}
	stream.openCall(call)
	stream.replaceProbe(&nodepb.LogProbe{HolderId: 1})
	return stream, call, requests
}

func TestStoreThatReturnsRoundsGetsEachProbeOnce(t *testing.T) {
	stream, call, requests := openRecordedCall()
	for round := range uint64(3) {
		require.True(t, stream.sendRound(time.Duration(round+1)))
		require.NoError(t, stream.handleResponse(call, &nodepb.LogProbeResponse{Round: round + 1}))
		require.EqualValues(t, round+1, stream.GetAnsweredTime())
		require.Equal(t, round == 0, len((*requests)[round].GetProbes()) == 1, "round=%d", round)
	}
	require.ErrorContains(t, stream.handleResponse(call, &nodepb.LogProbeResponse{Round: 4}), "more responses")
}

// Such a store omits the last replies of a large response, so a missing reply does not mean that it is unchanged.
func TestStoreWithoutRoundsGetsEveryProbeAndMustAnswerAll(t *testing.T) {
	stream, call, requests := openRecordedCall()
	complete := &nodepb.LogProbeResponse{Replies: []*nodepb.ProbeReply{{HolderId: 1}}}
	for index, step := range []struct {
		response             *nodepb.LogProbeResponse
		expectedAnsweredTime time.Duration
	}{{complete, 1}, {new(nodepb.LogProbeResponse), 1}, {complete, 3}} {
		require.True(t, stream.sendRound(time.Duration(index+1)))
		require.Len(t, (*requests)[index].GetProbes(), 1)
		require.NoError(t, stream.handleResponse(call, step.response))
		require.Equal(t, step.expectedAnsweredTime, stream.GetAnsweredTime(), "index=%d", index)
	}
}
