package recovery

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/pki/pkitest"
	"github.com/tessaly/registry/internal/topology"
)

// offerStream has one offer.
type offerStream struct {
	nodepb.RecoveryImportService_ImportShardServer
	ctx   context.Context
	offer *nodepb.ImportOffer
}

func (s offerStream) Context() context.Context { return s.ctx }

func (s offerStream) Recv() (*nodepb.ImportShardRequest, error) {
	return &nodepb.ImportShardRequest{Offer: s.offer}, nil
}

func TestRebuildNeedsMembersWithTheHistorysFormatLevel(t *testing.T) {
	const previous, current = logentry.MinPeerFormatLevel, logentry.FormatLevel
	// The offer has another epoch, which is tested next.
	const accepted, refused = "does not wait for shard=0", `node="a1" has format_level=5, expected at least 6`
	own := pkitest.NewCluster(t).IssueCredentials(t, pki.Identity{Role: pki.RoleNode, Name: "a1"})
	certificate, err := own.NodeServerConfig().GetCertificate(new(tls.ClientHelloInfo))
	require.NoError(t, err)
	state := tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate.Leaf}}
	ctx := peer.NewContext(t.Context(), &peer.Peer{AuthInfo: credentials.TLSInfo{State: state}})
	for _, test := range []struct {
		memberLevel, offeredLevel uint32
		expectedError             string
	}{{previous, previous, accepted}, {previous, current, refused}, {previous, 0, refused}, {current, current, accepted}, {current, 0, accepted}} {
		m, members := NewManager(Options{Self: &nodepb.Node{Name: "a1"}, Topology: topology.NewCache(), Credentials: own}), buildTopology(testEpoch)
		members.Nodes[0].FormatLevel = test.memberLevel
		require.NoError(t, m.options.Topology.Update(members))
		offer := &nodepb.ImportOffer{ShardCount: 1, FormatLevel: test.offeredLevel}
		require.ErrorContains(t, (&importService{manager: m}).ImportShard(offerStream{ctx: ctx, offer: offer}), test.expectedError, "%+v", test)
	}
}
