package multiraft

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/raftlog"
)

// An incarnation of a store lasts as long as one high-water mark vouches for its disk. The mark cannot know that the
// store has run with another mark since, as on another host, but the store's peers can: a replica is verified only
// once the other voters have made its incarnation durable, and each incarnation exceeds those that they have seen.
//
// Every message between hosts brings the receiver the incarnations that its sender knew. So whoever has heard of a voter's
// promotion knows the incarnations that were verified before it, and a later verification asks that voter too.

const (
	// incarnationGroup is the group of the log whose record lists the incarnations. It has no replica.
	incarnationGroup = math.MaxUint32
	// maxUnusedIncrement bounds the random step from an incarnation in which no replica was verified.
	maxUnusedIncrement = 1 << 24
)

// newIncarnation returns a higher incarnation than previous. The low half is random, so that two copies of a disk
// choose different ones.
func newIncarnation(previous uint64) uint64 { return (previous>>32+1)<<32 | uint64(rand.Uint32()) }

// advanceUnusedIncarnation takes a small step, so that restarts without a verification do not take an older copy past the
// incarnations that reveal it.
func advanceUnusedIncarnation(previous uint64) uint64 {
	return previous + 1 + rand.Uint64N(maxUnusedIncrement)
}

// KnownIncarnations is immutable. The host replaces it when it learns of a higher incarnation.
type KnownIncarnations struct {
	// ByStoreID has the incarnation of this process, and the highest one of each other store.
	ByStoreID map[uint64]uint64
}

// GetKnownIncarnations does not block. A store counts toward a quorum only if no other member of that quorum knows a
// higher incarnation of it.
func (h *Host) GetKnownIncarnations() *KnownIncarnations { return h.incarnations.known.Load() }

// incarnations holds this store's incarnation and the highest one of each peer. Its mutex may be taken under a
// replica's, and is never held during I/O.
type incarnations struct {
	storeID uint64
	log     *raftlog.Group
	mark    *highWaterMark
	known   atomic.Pointer[KnownIncarnations]
	// inherited is the store's highest incarnation on the disk when this process started.
	inherited uint64
	// first is the incarnation that created the store ID, or zero.
	first uint64
	// wasSuperseded is RaftHeader.WasSuperseded.
	wasSuperseded atomic.Bool

	mutex sync.Mutex
	// stored is the record of incarnationGroup.
	stored *nodepb.ReplicaRecord
	// own is the incarnation of this process. It is fixed once isInUse is set.
	own     uint64
	isInUse bool
}

// openIncarnations continues the mark's incarnation, or starts a new one if the mark is no evidence. That is durable before
// a peer sees it, so a peer knows a later one than the disk only if the disk is an older copy.
func (h *Host) openIncarnations() error {
	log := h.log.Group(incarnationGroup)
	record, err := readRecord(log)
	if err != nil {
		return err
	}
	if record.Incarnations == nil {
		record.Incarnations = map[uint64]uint64{}
	}
	if record.SentWitnessLimits == nil {
		record.SentWitnessLimits = map[uint64]*nodepb.WitnessLimit{}
	}
	if record.ReceivedWitnessLimits == nil {
		record.ReceivedWitnessLimits = map[uint64]*nodepb.WitnessLimit{}
	}
	i := &incarnations{storeID: h.options.StoreID, log: log, mark: h.mark, stored: record, inherited: record.Incarnations[h.options.StoreID]}
	next := newIncarnation(i.inherited)
	if record.IncarnationUnused {
		next = advanceUnusedIncarnation(i.inherited)
	}
	h.mark.isOlderCopy.Store(record.OlderCopy)
	if err := h.mark.open(h.options, h.log.Sequence(), i.inherited, next); err != nil {
		return err
	}
	h.incarnations, i.own, record.OlderCopy = i, h.mark.incarnation.Load(), h.mark.isOlderCopy.Load()
	// A superseded process may have exited with its next incarnation only in the mark.
	i.wasSuperseded.Store(record.OlderCopy || i.own != i.inherited && i.own != next)
	if h.options.IsNewStore {
		record.FirstIncarnation = i.own
	}
	i.first = record.FirstIncarnation
	if i.own == i.inherited {
		i.publishLocked()
		return nil
	}
	record.Incarnations[i.storeID], record.IncarnationUnused = i.own, true
	i.storeLocked()
	return h.log.WaitDurable()
}

func (i *incarnations) publishLocked() {
	known := maps.Clone(i.stored.Incarnations)
	known[i.storeID] = i.own
	i.known.Store(&KnownIncarnations{ByStoreID: known})
}

// storeLocked makes the record durable before any later write of the log.
func (i *incarnations) storeLocked() {
	// The record cannot fail to encode, and a log that refuses a write stops the host.
	metadata, _ := i.stored.MarshalVT()
	_ = i.log.Enqueue(raftlog.Write{Metadata: metadata}, func(error) {})
	i.publishLocked()
}

func (i *incarnations) getOwn() uint64 { return i.getHighest(i.storeID) }

func (i *incarnations) getHighest(storeID uint64) uint64 { return i.known.Load().ByStoreID[storeID] }

// isSuperseded is false for the incarnation zero, which a version without incarnations sends.
func (i *incarnations) isSuperseded(storeID, incarnation uint64) bool {
	return i.known.Load().supersedes(storeID, incarnation)
}

// use reports whether evidence that was collected in incarnation still counts, and if so fixes the incarnation.
func (i *incarnations) use(incarnation uint64) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if incarnation != i.stored.Incarnations[i.storeID] {
		return false
	}
	if i.isInUse = true; i.stored.IncarnationUnused {
		i.stored.IncarnationUnused = false
		i.storeLocked()
	}
	return true
}

// record notes the incarnations of other stores.
func (i *incarnations) record(byStoreID map[uint64]uint64) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	hasChanged := false
	for storeID, incarnation := range byStoreID {
		if storeID != i.storeID && incarnation > i.stored.Incarnations[storeID] {
			i.stored.Incarnations[storeID], hasChanged = incarnation, true
		}
	}
	if hasChanged {
		i.storeLocked()
	}
}

// recordOlderCopy keeps the evidence against the disk for the next process, or discards it. A process that has been
// superseded while its replicas ran discards nothing, because those were verified in its earlier incarnation.
func (i *incarnations) recordOlderCopy(isOlderCopy bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.stored.OlderCopy != isOlderCopy && i.stored.Incarnations[i.storeID] == i.own {
		i.stored.OlderCopy = isOlderCopy
		i.storeLocked()
	}
}

// supersede starts an incarnation above newest, unless this store's is that high. The mark then vouches for no
// replica. If one is running, only the next process continues the new incarnation, and isFatal is set.
func (i *incarnations) supersede(newest uint64) (isOlderCopy, isFatal bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if newest <= i.own {
		return i.inherited < newest && newest < i.own, false
	}
	next := newIncarnation(max(newest, i.stored.Incarnations[i.storeID]))
	i.wasSuperseded.Store(true)
	i.mark.incarnation.Store(next)
	if !i.isInUse {
		i.own = next
	}
	i.stored.Incarnations[i.storeID], i.stored.IncarnationUnused, i.stored.OlderCopy = next, true, true
	i.storeLocked()
	return true, i.isInUse
}

// observeIncarnations records what a peer knows. After an error the caller must not handle the peer's message.
func (h *Host) observeIncarnations(peerID uint64, byStoreID map[uint64]uint64) error {
	h.incarnations.record(byStoreID)
	return h.observeOwnIncarnation(peerID, byStoreID[h.options.StoreID])
}

// observeOwnIncarnation handles a peer's statement of the highest incarnation that it has seen of this store. It returns
// an error if that stops the host, which does not wait for the disk.
func (h *Host) observeOwnIncarnation(peerID, newest uint64) error {
	isOlderCopy, isFatal := h.incarnations.supersede(newest)
	switch {
	case isFatal:
		_ = h.mark.advance(0) // With the earlier mark, the peers refuse the next process as well.
		err := fmt.Errorf("store_id=%016x has seen incarnation=%016x of this store, which is newer than this process: "+
			"make sure that no copy of the data directory is running, and start again", peerID, newest)
		h.fail(err)
		return err
	case isOlderCopy:
		if !h.mark.isOlderCopy.Swap(true) {
			h.incarnations.recordOlderCopy(true)
			h.logger.Warn("the store has run from another copy of its data or runtime directory", "peer", formatStoreID(peerID))
		}
		wakeup.Signal(h.verifierSignal)
	}
	return nil
}
