package multiraft

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sync"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/raftlog"
)

// An incarnation of a store lasts as long as one high-water mark vouches for its disk. The mark cannot know that the
// store has run with another mark since, as on another host, but the store's peers can: a replica is verified only
// once the other voters have made its incarnation durable, and each incarnation exceeds those that they have seen.

// incarnationGroup is the group of the log whose record lists the incarnations. It has no replica.
const incarnationGroup = math.MaxUint32

// newIncarnation returns a higher incarnation than previous. The low half is random, so that two copies of a disk
// choose different ones.
func newIncarnation(previous uint64) uint64 { return (previous>>32+1)<<32 | uint64(rand.Uint32()) }

// incarnations holds this store's incarnation and the highest one of each peer. Its mutex may be taken under a
// replica's, and is never held during I/O.
type incarnations struct {
	storeID uint64
	log     *raftlog.Group
	mark    *highWaterMark

	mutex   sync.Mutex
	highest map[uint64]uint64
	// own is the incarnation of this process. It is fixed once isInUse is set.
	own     uint64
	isInUse bool
}

// openIncarnations continues the mark's incarnation, or starts a new one if the mark is no evidence.
func (h *Host) openIncarnations() error {
	log := h.log.Group(incarnationGroup)
	record, err := readRecord(log)
	if err != nil {
		return err
	}
	i := &incarnations{storeID: h.options.StoreID, log: log, mark: h.mark, highest: record.Incarnations}
	if i.highest == nil {
		i.highest = map[uint64]uint64{}
	}
	if err := h.mark.open(h.options, h.log.Sequence(), newIncarnation(i.highest[i.storeID])); err != nil {
		return err
	}
	h.incarnations, i.own = i, h.mark.incarnation.Load()
	return nil
}

func (i *incarnations) getOwn() uint64 {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.own
}

// use reports whether evidence that was collected in incarnation still counts, and if so fixes the incarnation.
func (i *incarnations) use(incarnation uint64) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if incarnation != i.own {
		return false
	}
	i.isInUse = true
	i.recordLocked(i.storeID, incarnation)
	return true
}

// record notes an incarnation of a peer, and returns its highest. That is durable before any later write of the log.
func (i *incarnations) record(storeID, incarnation uint64) uint64 {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.recordLocked(storeID, incarnation)
}

func (i *incarnations) recordLocked(storeID, incarnation uint64) uint64 {
	if incarnation > i.highest[storeID] {
		i.highest[storeID] = incarnation
		// Such a record cannot fail to encode, and a log that refuses a write stops the host.
		metadata, _ := (&nodepb.ReplicaRecord{FormatVersion: formatVersion, Incarnations: i.highest}).MarshalVT()
		_ = i.log.Enqueue(raftlog.Write{Metadata: metadata}, func(error) {})
	}
	return i.highest[storeID]
}

// supersede starts an incarnation above newest, unless this store's is that high. The mark then vouches for no
// replica. If one is running, only the next process continues the new incarnation, and isFatal is set.
func (i *incarnations) supersede(newest uint64) (isSuperseded, isFatal bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if newest <= i.own {
		return false, false
	}
	next := newIncarnation(max(newest, i.highest[i.storeID]))
	i.mark.incarnation.Store(next)
	i.recordLocked(i.storeID, next)
	if !i.isInUse {
		i.own = next
	}
	return true, i.isInUse
}

// observeOwnIncarnation handles a peer's statement of the highest incarnation that it has seen of this store.
func (h *Host) observeOwnIncarnation(peerID, newest uint64) {
	isSuperseded, isFatal := h.incarnations.supersede(newest)
	switch {
	case isFatal:
		_ = h.log.WaitDurable() // The frame rewrites the mark. If it fails, so does the host.
		h.fail(fmt.Errorf("store_id=%016x has seen incarnation=%016x of this store, which is newer than this process: "+
			"make sure that no copy of the data directory is running, and start again", peerID, newest))
	case isSuperseded:
		h.mark.isOlderCopy.Store(true)
		h.logger.Warn("the store has run from another copy of its data or runtime directory", "peer", formatStoreID(peerID))
		wakeup.Signal(h.verifierSignal)
	}
}
