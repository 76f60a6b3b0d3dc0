package multiraft

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/raftlog"
	"github.com/tessaly/registry/internal/transport"
)

// While one voter is silent, a replica promises the other to exchange no message with it until promiseDuration after their
// last contact. Within that time the witness can confirm, after a crash, that nothing was committed without it.

// promiseDuration is scaled to the simulation. It would have to exceed a reboot.
const promiseDuration = 3 * time.Second

type promise struct {
	seal        *nodepb.Seal
	witnessTime int64
	deadline    time.Time
}

func (h *Host) runPromises() {
	promises := map[*Replica]*promise{}
	h.repeatTask(h.options.ElectionTimeout, nil, func() {
		for _, r := range h.Replicas() {
			if view := r.view.Load(); view != nil && len(view.voters) == 3 {
				answering := slices.DeleteFunc(slices.Clone(view.voters), func(storeID uint64) bool { return r.isSelf(storeID) || h.getHealth(storeID) == nil })
				promises[r] = r.updatePromise(promises[r], answering)
			}
		}
	})
}

func (r *Replica) updatePromise(current *promise, answering []uint64) *promise {
	if current == nil {
		if len(answering) != 1 {
			return nil
		}
		current = &promise{seal: &nodepb.Seal{WitnessStoreId: answering[0], Incarnation: r.host.incarnations.getOwn(), Nonce: rand.Uint64() | 1, Timed: true}}
		r.logPromise(current.seal)
	}
	isEnding := slices.ContainsFunc(answering, func(storeID uint64) bool { return storeID != current.seal.WitnessStoreId })
	request := &nodepb.DepositSealRequest{Header: r.host.newHeader(current.seal.WitnessStoreId), Groups: []uint32{r.group}}
	if !isEnding && current.witnessTime != 0 {
		request.Nonce, request.WitnessTime = current.seal.Nonce, current.witnessTime
	}
	ctx, cancel := context.WithTimeout(r.ctx, r.host.options.ElectionTimeout)
	defer cancel()
	var response *nodepb.DepositSealResponse
	if client, err := r.host.dialPeer(current.seal.WitnessStoreId, transport.LaneControl); err == nil {
		response, _ = client.DepositSeal(ctx, request) // The next call repeats it.
	}
	if response != nil && isEnding || response == nil && time.Now().After(current.deadline) {
		r.logPromise(nil)
		return nil
	}
	if response != nil {
		current.witnessTime, current.deadline = response.WitnessTime, time.Now().Add(promiseDuration)
	}
	return current
}

func (r *Replica) logPromise(seal *nodepb.Seal) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.Seal = seal
	metadata, _ := r.record.MarshalVT() // The record cannot fail to encode.
	_ = r.log.Enqueue(raftlog.Write{Metadata: metadata}, func(error) {})
}
