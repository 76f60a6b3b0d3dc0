package multiraft

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

// An unverified disk may be a backup of one that has a seal, which an unreachable witness could confirm after a recovery. Neither
// the backup nor the voter that had failed knows of that seal, so a recovery needs evidence that there is none.
//
// A store that stops, or loses a peer voter, therefore sends a witness limit to the others: it seals only with a listed store
// until the receiver has durably stored another limit. The sender logs a narrower limit before it sends it, and a wider one
// after the reply. It sends no active limit while a replica is unverified, because that disk may itself be the backup.

// sealExpiryWait is how long after a replica's start every earlier seal has expired, even if the witness's clocks run slow.
const sealExpiryWait = maxSealAge + time.Minute

func allowsWitness(limit *nodepb.WitnessLimit, storeID uint64) bool {
	return !limit.GetActive() || slices.Contains(limit.StoreIds, storeID)
}

func allowSameWitnesses(first, second *nodepb.WitnessLimit) bool {
	return first.GetActive() == second.GetActive() && slices.Equal(first.GetStoreIds(), second.GetStoreIds())
}

func intersectLimits(first, second *nodepb.WitnessLimit) *nodepb.WitnessLimit {
	storeIDs := slices.DeleteFunc(sortUnique(slices.Concat(first.GetStoreIds(), second.GetStoreIds())), func(storeID uint64) bool {
		return !allowsWitness(first, storeID) || !allowsWitness(second, storeID)
	})
	return &nodepb.WitnessLimit{Active: first.GetActive() || second.GetActive(), StoreIds: storeIDs}
}

// ExcludesWitness reports whether the holder's store rules out a seal that storeID has deposited with witnessID.
func ExcludesWitness(holder *nodepb.InspectedReplica, storeID, witnessID uint64) bool {
	limit := holder.GetWitnessLimits()[storeID]
	return !holder.GetOlderCopy() && limit.GetRequiresVerification() && !allowsWitness(limit, witnessID)
}

// computeRemainingSealLifetime is InspectedReplica.RemainingSealLifetime. It requires the replica's mutex.
func (v *diskVerifier) computeRemainingSealLifetime() time.Duration {
	if v.startTime.IsZero() {
		return 0
	}
	return max(sealExpiryWait-time.Since(v.startTime), 0)
}

// hasVerifiedAllReplicas reports whether this process has verified each replica, even one that has stopped since. No other copy of
// the disk then has a seal that a witness would confirm.
func (h *Host) hasVerifiedAllReplicas() bool {
	for _, r := range h.getReplicaMap() {
		if r.IsVerified() {
			continue
		}
		r.mutex.Lock()
		wasVerified := r.verifier.startTime.IsZero()
		r.mutex.Unlock()
		if !wasVerified {
			return false
		}
	}
	return true
}

// listSealWitnesses returns the witnesses of the logged seals, which no limit may exclude.
func (h *Host) listSealWitnesses() (storeIDs []uint64) {
	for _, r := range h.getReplicaMap() {
		r.mutex.Lock()
		if seal := r.record.Seal; seal != nil {
			storeIDs = append(storeIDs, seal.WitnessStoreId)
		}
		r.mutex.Unlock()
	}
	return sortUnique(storeIDs)
}

// recordContact notes that the peer runs. If it counted as lost, the limits are withdrawn at once: a holder that fails
// before that prevents seals for its whole outage.
func (h *Host) recordContact(p *peer, now *time.Time) {
	if previous := p.contactTime.Swap(now); previous == nil || now.Sub(*previous) > h.options.PeerTimeout {
		wakeup.Signal(h.verifierSignal)
	}
}

// updateWitnessLimits starts to send the current limit to each running peer voter that lacks it.
func (h *Host) updateWitnessLimits() {
	var runningIDs []uint64
	hasLostVoter, hasUnseenVoter := false, false
	for _, storeID := range h.listPeerVoters() {
		p := h.getPeer(storeID)
		switch contactTime := p.contactTime.Load(); {
		case contactTime != nil && time.Since(*contactTime) <= h.options.PeerTimeout:
			runningIDs = append(runningIDs, storeID)
		case contactTime == nil && time.Since(p.creationTime) <= h.options.PeerTimeout:
			hasUnseenVoter = true
		default:
			hasLostVoter = true
		}
	}
	for _, storeID := range runningIDs {
		p, sent, incarnation := h.getPeer(storeID), h.incarnations.getSentLimit(storeID), h.incarnations.getHighest(storeID)
		limit := &nodepb.WitnessLimit{Active: hasLostVoter || hasUnseenVoter && sent.GetActive()}
		if limit.Active {
			if !h.hasVerifiedAllReplicas() {
				continue
			}
			limit.StoreIds = runningIDs
		}
		// A receiver with a new incarnation may be on an older disk, with an outdated limit.
		if allowSameWitnesses(sent, limit) && p.limitIncarnation.Load() == incarnation || !p.isSendingLimit.CompareAndSwap(false, true) {
			continue
		}
		p.limitIncarnation.Store(0)
		h.startTask(func() {
			ctx, cancel := context.WithTimeout(h.ctx, h.options.PeerTimeout)
			defer cancel()
			if err := h.sendWitnessLimit(ctx, storeID, limit); err != nil {
				p.isSendingLimit.Store(false)
				h.logger.Debug("sending the witness limit failed", "peer", formatStoreID(storeID), "error", err)
				return
			}
			p.limitIncarnation.Store(incarnation)
			p.isSendingLimit.Store(false)
			if limit.Active {
				wakeup.Signal(h.verifierSignal) // The lost voter may have returned during the call.
			}
		})
	}
}

// sendFinalWitnessLimit tells the receivers that this stopped host has only the seals that it has logged.
func (h *Host) sendFinalWitnessLimit(receiverIDs []uint64) {
	if !h.hasVerifiedAllReplicas() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), h.options.PeerTimeout/3) // A receiver's disk may have stalled.
	defer cancel()
	limit := &nodepb.WitnessLimit{Active: true, StoreIds: h.listSealWitnesses()}
	var calls sync.WaitGroup
	for _, storeID := range receiverIDs {
		calls.Go(func() { _ = h.sendWitnessLimit(ctx, storeID, limit) }) // Without the limit, a recovery assumes a seal.
	}
	calls.Wait()
}

func (h *Host) sendWitnessLimit(ctx context.Context, storeID uint64, limit *nodepb.WitnessLimit) error {
	client, err := h.dialPeer(storeID, transport.LaneControl)
	if err != nil {
		return err
	}
	// A limit that is logged for a failed receiver would prevent seals for its whole outage, so a call without one comes first.
	startTime := time.Now()
	response, err := client.LimitWitnesses(ctx, &nodepb.LimitWitnessesRequest{Header: h.newHeader(storeID)}, grpc.WaitForReady(!limit.Active))
	if err != nil {
		return err
	}
	if limit.Active && response.DiskStalled {
		return status.Errorf(codes.Unavailable, "store_id=%016x has a stalled disk", storeID)
	}
	if roundTrip := time.Since(startTime); limit.Active && roundTrip > h.getSlowCallDuration() {
		return status.Errorf(codes.Unavailable, "store_id=%016x has round_trip=%s, expected at most %s", storeID, roundTrip, h.getSlowCallDuration())
	}
	// After a cut, the receiver's own stream can take a whole connection timeout longer to reopen.
	h.recordContact(h.getPeer(storeID), new(time.Now()))
	request := &nodepb.LimitWitnessesRequest{Header: h.newHeader(storeID), Limit: &nodepb.WitnessLimit{
		Active: limit.Active, StoreIds: limit.StoreIds, RequiresVerification: true,
	}}
	request.Limit.Incarnation, request.Limit.Sequence = request.Header.Incarnation, h.incarnations.narrowSentLimit(storeID, limit)
	if err := h.log.WaitDurable(); err != nil {
		return err
	}
	// sealReplicas may have read the sent limits once the host's context has ended.
	if err := ctx.Err(); err != nil {
		return err
	}
	if _, err := client.LimitWitnesses(ctx, request); err != nil {
		return err
	}
	h.incarnations.confirmSentLimit(storeID, request.Limit)
	return nil
}

func (s *service) LimitWitnesses(ctx context.Context, request *nodepb.LimitWitnessesRequest) (*nodepb.LimitWitnessesResponse, error) {
	if err := s.host.checkHeader(ctx, request.GetHeader()); err != nil {
		return nil, err
	}
	if limit := request.Limit; limit != nil {
		if !s.host.incarnations.storeReceivedLimit(request.Header.FromStoreId, limit) {
			return nil, status.Errorf(codes.Aborted, "the witness limit of incarnation=%016x sequence=%d is outdated", limit.Incarnation, limit.Sequence)
		}
		if err := s.host.log.WaitDurable(); err != nil {
			return nil, status.Errorf(codes.Unavailable, "store witness limit: %v", err)
		}
	}
	return &nodepb.LimitWitnessesResponse{DiskStalled: s.host.isStalled(s.host.health.Load())}, nil
}

// The limits are part of the incarnations' record. A stored one is immutable.

func (i *incarnations) getSentLimit(receiverID uint64) *nodepb.WitnessLimit {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.stored.SentWitnessLimits[receiverID]
}

// narrowSentLimit records that the receiver may hold limit instead of an earlier one, and returns a new sequence.
func (i *incarnations) narrowSentLimit(receiverID uint64, limit *nodepb.WitnessLimit) uint64 {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	sent := i.stored.SentWitnessLimits[receiverID]
	narrowed := intersectLimits(sent, limit)
	narrowed.Sequence = sent.GetSequence() + 1
	i.stored.SentWitnessLimits[receiverID] = narrowed
	i.storeLocked()
	return narrowed.Sequence
}

// recoverSentLimit records the limit that the receiver reports, which an older copy of the disk lacks.
func (i *incarnations) recoverSentLimit(receiverID uint64, held *nodepb.WitnessLimit) {
	if sent := i.getSentLimit(receiverID); !allowSameWitnesses(sent, intersectLimits(sent, held)) {
		i.narrowSentLimit(receiverID, held)
	}
}

// confirmSentLimit records that the receiver holds limit, unless a later one may have been sent.
func (i *incarnations) confirmSentLimit(receiverID uint64, limit *nodepb.WitnessLimit) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if sent := i.stored.SentWitnessLimits[receiverID]; sent.Sequence == limit.Sequence && !allowSameWitnesses(sent, limit) {
		i.stored.SentWitnessLimits[receiverID] = limit
		i.storeLocked()
	}
}

// storeReceivedLimit reports whether limit is the sender's latest.
func (i *incarnations) storeReceivedLimit(senderID uint64, limit *nodepb.WitnessLimit) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	held := i.stored.ReceivedWitnessLimits[senderID]
	if limit.Incarnation < i.stored.Incarnations[senderID] || limit.Incarnation == held.GetIncarnation() && limit.Sequence < held.GetSequence() {
		return false
	}
	i.stored.ReceivedWitnessLimits[senderID] = limit
	i.storeLocked()
	return true
}

// getActiveLimits returns the active limits by receiver and by sender.
func (i *incarnations) getActiveLimits() (sent, received map[uint64]*nodepb.WitnessLimit) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	sent, received = maps.Clone(i.stored.SentWitnessLimits), maps.Clone(i.stored.ReceivedWitnessLimits)
	isInactive := func(_ uint64, limit *nodepb.WitnessLimit) bool { return !limit.Active }
	maps.DeleteFunc(sent, isInactive)
	maps.DeleteFunc(received, isInactive)
	return sent, received
}
