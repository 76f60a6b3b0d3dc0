package multiraft

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/raftlog"
	"github.com/tessaly/registry/internal/transport"
)

// A seal lets a replica resume after an orderly reboot although another voter is down. The stopped store deposits a nonce with
// the remaining voter, the witness, and then logs it. No copy of the disk can start that replica without asking the witness: an
// earlier one is below the high-water mark and asks every voter, and a later one has the seal. So the first incarnation that
// asks has lost nothing if it has the nonce. There can be only one witness, since each of two would not know of a start with the other.
//
// The witness keeps the nonce in memory, so its own disk is no part of the evidence. It forms a quorum with the sealed replica, and
// therefore logs any configuration change, after which a verification might not ask it. A new epoch does not ask it either, so
// an operator who starts one without the witness must end that process; see disk_witnesslimit.go.

const (
	// clusterStopDuration is how long after a peer's orderly stop this store's own counts as part of a stop of the whole cluster.
	// That leaves no seal, so any two voters can resume within their boots.
	clusterStopDuration = 5 * time.Minute
	// maxSealAge exceeds a reboot. It limits the time in which a witness that has missed a recovery can confirm a seal.
	maxSealAge = 20 * time.Minute
	// announcementTimeout bounds how long a voter that is cut off delays AnnounceStop.
	announcementTimeout = time.Second
)

// heldSeal is the witness's side of a seal.
type heldSeal struct {
	nonce              uint64
	configurationIndex uint64
	depositTime        time.Time
	// claimant is the incarnation that has first asked for a report, if isClaimed is set.
	claimant  uint64
	isClaimed bool
}

// isExpired uses both clocks, because a paused machine's monotonic one can stop.
func (s *heldSeal) isExpired() bool {
	return max(time.Since(s.depositTime), time.Since(s.depositTime.Round(0))) > maxSealAge
}

// canShareSeal reports whether no configuration change is in progress, and none can commit without this store
// or peerID. It requires the replica's mutex.
func (r *Replica) canShareSeal(peerID uint64) bool {
	voters := r.configuration.Voters
	return !r.configuration.IsJoint() && slices.Contains(voters, peerID) && slices.ContainsFunc(voters, r.isSelf) &&
		hasMajority(voters, func(storeID uint64) bool { return storeID == peerID || r.isSelf(storeID) }) &&
		len(r.log.FindConfigurationIndexes(r.applied.Index)) == 0
}

// getConfigurationIndex grows with each configuration change and snapshot. It requires the replica's mutex.
func (r *Replica) getConfigurationIndex() uint64 {
	return max(r.record.AppliedVoters.GetIndex(), r.snapshotReceiver.restoredIndex)
}

// AnnounceStop tells the other voters that an orderly stop has begun. The node's server must run until it returns, so that of two
// stores that stop together, each has either heard or reached the other.
func (h *Host) AnnounceStop() {
	groupsByPeer := map[uint64][]uint32{}
	for _, storeID := range h.listPeerVoters() {
		groupsByPeer[storeID] = nil
	}
	h.depositSeals(groupsByPeer, 0, announcementTimeout)
}

// sealReplicas seals each stopped replica of which a voter has failed. The others get no seal, so that they can resume within
// this boot with any one voter.
func (h *Host) sealReplicas(replicas []*Replica) error {
	if err := h.log.WaitDurable(); err != nil {
		return err
	}
	incarnation, nonce := h.incarnations.getOwn(), 1+rand.Uint64N(math.MaxUint64)
	groupsByPeer, peersByGroup := map[uint64][]uint32{}, map[uint32][]uint64{}
	for _, r := range replicas {
		r.mutex.Lock()
		for _, storeID := range slices.DeleteFunc(r.configuration.listVoters(), r.isSelf) {
			// A call without groups still announces the stop.
			groups := groupsByPeer[storeID]
			if r.isIntactIn(incarnation) && r.canShareSeal(storeID) {
				groups, peersByGroup[r.group] = append(groups, r.group), append(peersByGroup[r.group], storeID)
			}
			groupsByPeer[storeID] = groups
		}
		r.mutex.Unlock()
	}
	responses, slowIDs := h.depositSeals(groupsByPeer, nonce, h.options.PeerTimeout)
	hasFailed := func(storeID uint64) bool {
		stopTime := h.getPeer(storeID).stopTime.Load()
		// A store with a stalled disk or slow links takes a seal, but would delay the report that a reboot needs.
		isImpaired := responses[storeID] == nil || responses[storeID].DiskStalled || slices.Contains(slowIDs, storeID)
		return isImpaired && (stopTime == nil || time.Since(*stopTime) > clusterStopDuration)
	}
	witnessIDs := map[*Replica]uint64{}
	for _, r := range replicas {
		for _, storeID := range peersByGroup[r.group] {
			excludesWitness := func(holderID uint64) bool {
				return holderID != storeID && !allowsWitness(h.incarnations.getSentLimit(holderID), storeID)
			}
			hasOtherFailed := slices.ContainsFunc(peersByGroup[r.group], func(otherID uint64) bool { return otherID != storeID && hasFailed(otherID) })
			switch {
			case !slices.Contains(responses[storeID].GetAcceptedGroups(), r.group) || !hasOtherFailed:
			case slices.ContainsFunc(peersByGroup[r.group], excludesWitness):
				r.logger.Warn("leaving no seal, because a failed voter may hold a witness limit", "witness", formatStoreID(storeID))
			default:
				witnessIDs[r] = storeID
			}
		}
	}
	// A crash can fall between a frame and its mark. The nonce follows in a later frame, so that a copy of the disk from before
	// the seal cannot resume on that mark.
	for _, loggedNonce := range []uint64{0, nonce} {
		for r, witnessID := range witnessIDs {
			if err := r.storeSeal(&nodepb.Seal{WitnessStoreId: witnessID, Incarnation: incarnation, Term: r.log.HardState().Term, Nonce: loggedNonce}); err != nil {
				return err
			}
		}
		if err := h.log.WaitDurable(); err != nil {
			return err
		}
	}
	h.sendFinalWitnessLimit(slices.DeleteFunc(slices.Sorted(maps.Keys(responses)), func(storeID uint64) bool { return responses[storeID] == nil }))
	return nil
}

func (r *Replica) storeSeal(seal *nodepb.Seal) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.VerifiedEpoch, r.record.Seal = 0, seal
	metadata, err := r.record.MarshalVT()
	if err != nil {
		return err
	}
	return r.log.Stage(raftlog.Write{Metadata: metadata}, func(error) {}) // The caller's WaitDurable reports a failure.
}

// getSlowCallDuration returns the round trip from which a peer counts as failed for a seal. The handshakes of a new connection to
// it take three round trips, and soon exceed their timeout.
func (h *Host) getSlowCallDuration() time.Duration { return h.options.PeerTimeout / 6 }

// depositSeals returns a response for each peer that runs, and the peers that have answered getSlowCallDuration after the first.
func (h *Host) depositSeals(
	groupsByPeer map[uint64][]uint32, nonce uint64, timeout time.Duration,
) (responses map[uint64]*nodepb.DepositSealResponse, slowIDs []uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	responses = map[uint64]*nodepb.DepositSealResponse{}
	var firstResponseTime time.Time
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for storeID, groups := range groupsByPeer {
		calls.Go(func() {
			client, err := h.dialPeer(storeID, transport.LaneControl)
			if err != nil {
				return
			}
			// A peer that has just rebooted can be connected before this store has reconnected to it.
			p := h.getPeer(storeID)
			readiness := grpc.WaitForReady(p.wasConnected.Load() && p.stopTime.Load() == nil)
			response, _ := client.DepositSeal(ctx, &nodepb.DepositSealRequest{Header: h.newHeader(storeID), Groups: groups, Nonce: nonce}, readiness)
			mutex.Lock()
			defer mutex.Unlock()
			switch responses[storeID] = response; {
			case response == nil:
			case firstResponseTime.IsZero():
				firstResponseTime = time.Now()
			case time.Since(firstResponseTime) > h.getSlowCallDuration():
				slowIDs = append(slowIDs, storeID)
			}
		})
	}
	calls.Wait()
	return responses, slowIDs
}

func (s *service) DepositSeal(ctx context.Context, request *nodepb.DepositSealRequest) (*nodepb.DepositSealResponse, error) {
	h := s.host
	if err := h.checkHeader(ctx, request.GetHeader()); err != nil {
		return nil, err
	}
	h.getPeer(request.Header.FromStoreId).recordStop(request.Header.ProcessId)
	response := &nodepb.DepositSealResponse{DiskStalled: h.isStalled(h.health.Load())}
	for _, group := range request.Groups {
		if r := h.Replica(group); r != nil && !h.options.IsStopping() && r.holdSeal(request.Header, request.Nonce) {
			response.AcceptedGroups = append(response.AcceptedGroups, group)
		}
	}
	return response, nil
}

// holdSeal reports whether the replica can be the witness. A verification records its incarnation before it calls claimSeal, so
// either it is seen here, or it claims the seal.
func (r *Replica) holdSeal(header *nodepb.RaftHeader, nonce uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.node == nil || !r.canShareSeal(header.FromStoreId) || r.host.checkIncarnation(header) != nil {
		return false
	}
	r.heldSeals[header.FromStoreId] = &heldSeal{nonce: nonce, configurationIndex: r.getConfigurationIndex(), depositTime: time.Now()}
	return true
}

// claimSeal returns ReplicaReport.SealNonce. The caller's incarnation must be durable, so that whoever hears of a later
// configuration change knows it.
func (r *Replica) claimSeal(header *nodepb.RaftHeader) uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	held := r.heldSeals[header.FromStoreId]
	if held == nil {
		return 0
	}
	if r.node == nil || held.isExpired() || held.isClaimed && held.claimant != header.Incarnation ||
		!r.canShareSeal(header.FromStoreId) || held.configurationIndex != r.getConfigurationIndex() {
		delete(r.heldSeals, header.FromStoreId)
		return 0
	}
	held.claimant, held.isClaimed = header.Incarnation, true
	return held.nonce
}
