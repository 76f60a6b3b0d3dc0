package store

import (
	"context"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

// GatewayStore is the store in the process of a task's gateway. See nodepb.WriteCall.witness_id.
type GatewayStore struct {
	StoreID uint64
	// SendOffer takes results that may be revealed once the offer is accepted. It must not block.
	SendOffer func([]*tessalyv1.WriteResult, *nodepb.CommitOffer)
}

// buildGatewayStore returns nil unless a call of the stream of ctx names one. An offer is only sent on a shared link.
func buildGatewayStore(ctx context.Context, call *nodepb.WriteCall) *GatewayStore {
	if call.GetWitnessId() == 0 {
		return nil
	}
	callID := call.GetCallId()
	return &GatewayStore{StoreID: call.GetWitnessId(), SendOffer: func(results []*tessalyv1.WriteResult, offer *nodepb.CommitOffer) {
		transport.TrySend(ctx, &nodepb.WriteReplies{Replies: []*nodepb.WriteReply{{CallId: callID, Results: results, Offer: offer}}}, 0)
	}}
}

// offerCommits follows the proposal of jobs, which has index in the Raft log and ends at sequence.
func (l *leader) offerCommits(jobs []*job, index, sequence uint64) {
	for _, proposed := range jobs {
		gatewayStore := proposed.GatewayStore
		if gatewayStore == nil {
			continue
		}
		l.replica.raft.OfferCommit(l.term, index, gatewayStore.StoreID, func(offer *nodepb.CommitOffer) {
			l.options.Raft.Multiplexer.Post(func() {
				if !proposed.submission.isFinished.Load() && l.publisher.Promise(sequence) {
					gatewayStore.SendOffer(proposed.outcome.Results, offer)
				}
			})
		})
	}
}

// AcceptCommitOffer is the method of multiraft.Host. onCommit must neither block nor call the store.
func (s *Store) AcceptCommitOffer(offer *nodepb.CommitOffer, onCommit func()) {
	s.host.AcceptCommitOffer(offer, onCommit)
}
