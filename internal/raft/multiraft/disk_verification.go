package multiraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/raftlog"
	"github.com/tessaly/registry/internal/transport"
)

const (
	// inspectionTimeout bounds one InspectReplicas call, which waits for the peer's queued writes.
	inspectionTimeout = 10 * time.Second
	// waitLogInterval separates the log messages that say what unverified replicas wait for.
	waitLogInterval = 5 * time.Second
)

// IsVerified reports whether the replica has established that its disk is not an older copy, or has
// learned what it may have lost. Until then it takes no part in the group, and must not serve.
func (r *Replica) IsVerified() bool { return r.view.Load() != nil }

// AddVerificationContacts makes an unverified replica also ask storeIDs, which may know a newer configuration than its log.
func (r *Replica) AddVerificationContacts(storeIDs []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if q := r.verifier.verification; q != nil {
		for _, storeID := range storeIDs {
			q.addContact(storeID)
		}
	}
}

// diskVerifier keeps a replica out of its group until the other voters have ruled out that it has forgotten a promise.
type diskVerifier struct {
	replica *Replica
	// verification is set while the replica collects reports about its disk.
	verification *verification
	// startTime is when the verification began. It is zero once that has succeeded.
	startTime time.Time
	// hasStartedEmpty is set by startVerifiedReplica.
	hasStartedEmpty bool
	// unprovenTime is when the current round first lacked only protectsLostWrites, or zero. unprovenRound is that round.
	unprovenTime  time.Time
	unprovenRound int
}

// startVerification requires the replica's mutex.
func (v *diskVerifier) startVerification(own *nodepb.ReplicaReport) {
	r := v.replica
	v.verification, v.startTime = newVerification(r.host.options.StoreID, own, r.host.options.ShareZone), time.Now()
	incarnation := r.host.incarnations.getOwn()
	v.verification.incarnation, v.verification.seal = incarnation, r.record.Seal
	v.verification.isResuming = r.isIntactIn(incarnation) || r.record.Seal.GetIncarnation() == incarnation
	v.verification.hasColdStarts, v.unprovenTime = r.host.options.HasColdStarts(r.group), time.Time{}
}

// isIntactIn reports whether the replica has no seal, and has lost nothing unless the store has had a later incarnation. It
// requires the replica's mutex.
func (r *Replica) isIntactIn(incarnation uint64) bool {
	return r.record.Seal == nil && (r.record.VerifiedEpoch == incarnation || len(r.record.BootstrapVoters) > 0 && r.host.incarnations.first == incarnation)
}

// getRequiredPosition requires the replica's mutex.
func (r *Replica) getRequiredPosition() raftlog.Position {
	return raftlog.Position{Index: r.record.FloorIndex, Term: r.record.FloorTerm}
}

// storeVerification starts Raft once the result of the verification is durable. It requires the replica's mutex.
func (v *diskVerifier) storeVerification() {
	r := v.replica
	hardState, required := r.log.HardState(), r.getRequiredPosition()
	if !v.verification.canResume() {
		hardState, required = v.verification.computeStartState(hardState, r.log.LastPosition())
		r.record.Compared = false
	}
	r.record.VerifiedEpoch, r.record.FloorIndex, r.record.FloorTerm = v.verification.incarnation, required.Index, required.Term
	v.verification, v.startTime, r.record.Seal = nil, time.Time{}, nil
	metadata, err := r.record.MarshalVT()
	if err == nil {
		// A failure of the log stops the host.
		err = r.log.Enqueue(raftlog.Write{HardState: &hardState, Metadata: metadata}, func(err error) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if err == nil && r.ctx.Err() == nil {
				v.startVerifiedReplica()
			}
		})
	}
	if err != nil {
		r.host.fail(err)
	}
}

// recordVoters stores the configuration that was applied at index. A restart can take the state machine back
// to an earlier one, and a verification would then wait forever for a voter that has been replaced. It requires the replica's mutex.
func (r *Replica) recordVoters(index uint64) {
	if index <= r.record.AppliedVoters.GetIndex() {
		return
	}
	r.record.AppliedVoters = r.configuration.toVoterSet(index)
	metadata, err := r.record.MarshalVT()
	if err == nil {
		r.unsyncedVoterRecordCount++
		err = r.log.Enqueue(raftlog.Write{Metadata: metadata}, func(err error) {
			if err != nil {
				r.host.fail(err)
				return
			}
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.unsyncedVoterRecordCount--
		})
	}
	if err != nil {
		r.host.fail(err)
	}
}

// reportRequest asks a peer about one replica in one round of its verification.
type reportRequest struct {
	replica      *Replica
	verification *verification
	round        int
	// isUnproven lists the group in InspectReplicasRequest.UnprovenGroups.
	isUnproven bool
}

func (h *Host) runVerifier() {
	nextLogTime := time.Now().Add(waitLogInterval)
	h.repeatTask(heartbeatTicks*h.tickInterval, h.verifierSignal, func() {
		requests, isWaiting := map[uint64][]reportRequest{}, false
		replicas := h.getReplicaMap()
		areAllVerified := len(replicas) > 0
		for _, r := range replicas {
			if !r.IsVerified() {
				isWaiting, areAllVerified = r.verifier.addRequests(requests) || isWaiting, false
			}
		}
		if areAllVerified {
			h.incarnations.recordOlderCopy(false)
		}
		h.updateWitnessLimits()
		for storeID, peerRequests := range requests {
			if p := h.getPeer(storeID); p.isInspecting.CompareAndSwap(false, true) {
				h.startTask(func() { h.askPeer(p, storeID, peerRequests) })
			}
		}
		if now := time.Now(); !isWaiting {
			nextLogTime = now.Add(waitLogInterval)
		} else if now.After(nextLogTime) {
			nextLogTime = now.Add(waitLogInterval)
			h.logAwaitedStores()
		}
	})
}

func (h *Host) logAwaitedStores() {
	var groups []uint32
	var storeIDs []uint64
	for _, r := range h.Replicas() {
		if status := r.Status(); !status.Verified {
			groups, storeIDs = append(groups, r.group), append(storeIDs, status.AwaitedStores...)
		}
	}
	h.logger.Warn("replicas cannot rule out an older disk, and wait for the other voters",
		"groups", groups, "awaited_stores", fmt.Sprintf("%016x", sortUnique(storeIDs)))
}

// addRequests concludes a complete verification, and otherwise lists what to ask each peer. It reports whether
// the verification continues.
func (v *diskVerifier) addRequests(requests map[uint64][]reportRequest) bool {
	r := v.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	q := v.verification
	switch {
	case q == nil:
	case q.incarnation != r.host.incarnations.getOwn(), q.shouldRestartWithoutSources(), q.round > 0 && v.staysUnproven():
		v.startVerification(q.reports[q.storeID])
		wakeup.Signal(r.host.verifierSignal)
	case !q.canResume() && !q.isComplete():
		v.trackUnprovenRound()
		for _, storeID := range q.listRecipients() {
			requests[storeID] = append(requests[storeID], reportRequest{replica: r, verification: q, round: q.round, isUnproven: v.staysUnproven()})
		}
	case !q.canResume() && v.continueTailCopy(q):
	case !r.host.incarnations.use(q.incarnation):
	case q.canResume() && q.seal == nil && r.record.VerifiedEpoch == q.incarnation:
		v.verification, v.startTime = nil, time.Time{}
		v.startVerifiedReplica()
	default:
		v.storeVerification()
	}
	return v.verification != nil
}

// askPeer makes one attempt; runVerifier repeats it.
func (h *Host) askPeer(p *peer, storeID uint64, requests []reportRequest) {
	reports, err := h.requestReports(storeID, requests)
	p.isInspecting.Store(false)
	if status.Code(err) == codes.AlreadyExists {
		h.fail(fmt.Errorf("store_id=%016x refuses this process: %w", storeID, err))
	}
	if err != nil {
		h.logger.Debug("replica inspection failed", "peer", formatStoreID(storeID), "error", err)
		return
	}
	hasAdvanced := false
	for i, q := range requests {
		r := q.replica
		r.mutex.Lock()
		if r.verifier.verification == q.verification {
			r.verifier.verification.addReport(storeID, q.round, reports[i])
			hasAdvanced = hasAdvanced || r.verifier.verification.round > q.round || r.verifier.verification.canResume()
		}
		r.mutex.Unlock()
	}
	if hasAdvanced {
		wakeup.Signal(h.verifierSignal)
	}
}

func (h *Host) requestReports(storeID uint64, requests []reportRequest) ([]*nodepb.ReplicaReport, error) {
	ctx, cancel := context.WithTimeout(h.ctx, inspectionTimeout)
	defer cancel()
	request := &nodepb.InspectReplicasRequest{Header: h.newHeader(storeID)}
	for _, q := range requests {
		request.Groups = append(request.Groups, q.replica.group)
		if q.isUnproven {
			request.UnprovenGroups = append(request.UnprovenGroups, q.replica.group)
		}
	}
	client, err := h.dialPeer(storeID, transport.LaneControl)
	if err != nil {
		return nil, err
	}
	response, err := client.InspectReplicas(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(h.observeIncarnations(storeID, response.KnownIncarnations), h.observeOwnIncarnation(storeID, response.NewestIncarnation)); err != nil {
		return nil, err
	}
	if incarnation := response.KnownIncarnations[storeID]; h.incarnations.isSuperseded(storeID, incarnation) {
		return nil, fmt.Errorf("the peer has incarnation=%016x, expected at least %016x", incarnation, h.incarnations.getHighest(storeID))
	}
	if newest := response.NewestIncarnation; newest > request.Header.Incarnation {
		return nil, fmt.Errorf("newest_incarnation=%016x, expected %016x", newest, request.Header.Incarnation)
	}
	if len(response.Reports) != len(requests) {
		return nil, fmt.Errorf("report_count=%d, expected %d", len(response.Reports), len(requests))
	}
	h.incarnations.recoverSentLimit(storeID, response.WitnessLimit)
	h.recordContact(h.getPeer(storeID), new(time.Now()))
	return response.Reports, nil
}

// inspectReplicas reports durable state that covers every message sent before the call. Reporting an
// entry that a crash could still erase would leave the asker with a required position that no log meets.
func (h *Host) inspectReplicas(groups []uint32) ([]*nodepb.ReplicaReport, error) {
	for _, group := range groups {
		if r := h.Replica(group); r != nil {
			r.flushLocking() // A flush in progress may have sent messages and not yet queued its write.
		}
	}
	if err := h.log.WaitDurable(); err != nil {
		return nil, err
	}
	reports := make([]*nodepb.ReplicaReport, len(groups))
	for i, group := range groups {
		var err error
		if reports[i], err = h.inspectReplica(group); err != nil {
			return nil, fmt.Errorf("group=%d: %w", group, err)
		}
	}
	return reports, nil
}

func (h *Host) inspectReplica(group uint32) (*nodepb.ReplicaReport, error) {
	log, r := h.log.FindGroup(group), h.Replica(group)
	if log == nil {
		return &nodepb.ReplicaReport{Uncompared: true}, nil
	}
	var applied AppliedState
	isVerified := r != nil && r.IsVerified() // It is read first, so that the report has the result of the verification.
	if r != nil {
		applied = r.getApplied()
	}
	report, err := buildReport(log, applied)
	if err != nil {
		return nil, err
	}
	report.Verified, report.Leading = isVerified, r != nil && r.isLeading(report.Term)
	return report, nil
}

var errLogChanged = errors.New("the log changed during the inspection")

// buildReport reads the record last, because a concurrent removal moves everything into it.
func buildReport(log *raftlog.Group, applied AppliedState) (*nodepb.ReplicaReport, error) {
	last := log.LastPosition()
	pending, err := listPendingVoters(log, applied.Index, applied.Configuration.Voters)
	if err != nil {
		return nil, err
	}
	record, err := readRecord(log)
	if err != nil {
		return nil, err
	}
	if required := (raftlog.Position{Index: record.FloorIndex, Term: record.FloorTerm}); last.IsOlderThan(required) {
		last = required
	}
	report := &nodepb.ReplicaReport{
		Term: log.HardState().Term, LogTerm: last.Term, LogIndex: last.Index, Pending: pending,
		Applied: applied.Configuration.toVoterSet(applied.Index), Uncompared: !record.Compared,
	}
	final := record.FinalReport
	for _, recorded := range []*nodepb.VoterSet{final.GetApplied(), record.AppliedVoters} {
		if recorded.GetIndex() > report.Applied.Index {
			report.Applied = recorded
		}
	}
	if log.LastPosition().IsOlderThan(getReportedPosition(final)) {
		report.Pending = slices.Concat(report.Pending, final.Pending)
	}
	return report, nil
}

// listPendingVoters returns ReplicaReport.Pending for a log that has these incoming voters at appliedIndex.
func listPendingVoters(log *raftlog.Group, appliedIndex uint64, voters []uint64) (pending []*nodepb.VoterSet, err error) {
	indexes := log.FindConfigurationIndexes(appliedIndex)
	if log.FirstIndex() > appliedIndex+1 {
		return nil, errLogChanged
	}
	for _, index := range indexes {
		entries, err := log.ReadEntries(index, index+1, 0)
		if err != nil {
			return nil, err
		}
		if entries[0].GetType() == raftpb.EntryNormal {
			return nil, errLogChanged
		}
		decoded, err := decodeConfigurationChange(entries[0])
		if err != nil {
			return nil, err
		}
		var added, removed []uint64
		for _, single := range decoded.GetChanges() {
			if single.GetType() == raftpb.ConfChangeAddNode {
				added = append(added, single.GetNodeId())
			} else {
				removed = append(removed, single.GetNodeId())
			}
		}
		voters = subtractIDs(sortUnique(slices.Concat(voters, added)), removed)
		pending = append(pending, &nodepb.VoterSet{Index: index, StoreIds: added, IncomingStoreIds: voters})
	}
	return pending, nil
}
