package multiraft

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

// readIndexState holds the claims that wait for Raft's ReadIndex, by request number.
type readIndexState struct {
	nextNumber uint64
	pending    map[uint64]func(isConfirmed bool)
}

// confirmByReadIndex is ConfirmLeadership with one heartbeat round of each group.
func (h *Host) confirmByReadIndex(claims []Claim, report func([]Confirmation)) error {
	for i, claim := range claims {
		finish := func(isConfirmed bool) { report([]Confirmation{{Claim: claim, Index: i, Confirmed: isConfirmed}}) }
		if r := h.Replica(claim.Group); r == nil || !r.startReadIndex(claim.Term, finish) {
			finish(false)
		}
	}
	h.Flush()
	return nil
}

func (r *Replica) startReadIndex(term uint64, finish func(isConfirmed bool)) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.checkLeader() != nil || r.leadership.Term != term {
		return false
	}
	if r.readIndex.pending == nil {
		r.readIndex.pending = map[uint64]func(bool){}
	}
	r.readIndex.nextNumber++
	r.readIndex.pending[r.readIndex.nextNumber] = finish
	r.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, r.readIndex.nextNumber))
	r.stageOutput()
	return true
}

// finishReadIndexes requires r.mutex.
func (r *Replica) finishReadIndexes(states []raft.ReadState) {
	for _, state := range states {
		number := binary.LittleEndian.Uint64(state.RequestCtx)
		if finish := r.readIndex.pending[number]; finish != nil {
			delete(r.readIndex.pending, number)
			finish(true)
		}
	}
}

// ConfirmLeadershipPerGroup is the alternative to ConfirmLeadership that is being measured.
func (h *Host) ConfirmLeadershipPerGroup(claims []Claim, report func([]Confirmation)) error {
	return h.confirmByReadIndex(claims, report)
}
