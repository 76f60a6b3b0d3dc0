// Package topology holds a node's newest copy of the cluster membership.
package topology

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tessaly/registry/internal/nodepb"
)

// Cache holds the highest topology version that a node has seen. It is safe for concurrent use, and
// reads take no lock. The messages that it returns are shared and must not be modified.
type Cache struct {
	// path is empty for a cache that is not persisted.
	path string
	// reportWriteFailure is set by TolerateWriteFailures.
	reportWriteFailure func(error)
	// fileMutex is held while the file is written, and guards savedVersion. It is taken before updateMutex.
	fileMutex    sync.Mutex
	savedVersion uint64
	// updateMutex serializes the changes of current.
	updateMutex sync.Mutex
	current     atomic.Pointer[snapshot]

	contradictions contradictionTable
}

// snapshot is one immutable topology version with its look-up tables.
type snapshot struct {
	topology  *nodepb.Topology
	byName    map[string]*nodepb.Node
	byStoreID map[uint64]*nodepb.Node
	replaced  chan struct{}
}

func newSnapshot(topology *nodepb.Topology) *snapshot {
	s := &snapshot{
		topology:  topology,
		byName:    make(map[string]*nodepb.Node),
		byStoreID: make(map[uint64]*nodepb.Node),
		replaced:  make(chan struct{}),
	}
	for _, node := range topology.GetNodes() {
		s.byName[node.Name] = node
		if node.StoreId != 0 {
			s.byStoreID[node.StoreId] = node
		}
	}
	return s
}

// NewCache returns an empty cache that is held in memory only.
func NewCache() *Cache {
	cache := &Cache{}
	cache.current.Store(newSnapshot(nil))
	return cache
}

// OpenCache returns a cache that is persisted at path. It is empty if the file does not exist.
func OpenCache(path string) (*Cache, error) {
	topology, err := readFile[nodepb.Topology](path)
	if err != nil {
		return nil, err
	}
	cache := &Cache{path: path, savedVersion: topology.GetVersion()}
	cache.current.Store(newSnapshot(topology))
	stored, err := readFile[nodepb.ContradictionList](path + contradictionsFileSuffix)
	if err != nil {
		return nil, err
	}
	byObserver := map[string][]*nodepb.Contradiction{}
	for _, listed := range stored.GetContradictions() {
		byObserver[listed.Witness] = append(byObserver[listed.Witness], listed)
	}
	for observer, listed := range byObserver {
		cache.updateContradictions(observer, listed)
	}
	return cache, nil
}

// TolerateWriteFailures makes an update take effect even if its file cannot be written. Only a node without a store may call it,
// before any update: on a store the file is the metadata group's state.
func (c *Cache) TolerateWriteFailures(report func(error)) { c.reportWriteFailure = report }

// Get returns the current topology, or nil if the node has not seen one.
func (c *Cache) Get() *nodepb.Topology { return c.current.Load().topology }

// GetShardEpoch returns the epoch of a shard's latest recovery, or zero.
func (c *Cache) GetShardEpoch(shard uint32) uint64 {
	if shards := c.Get().GetShards(); int(shard) < len(shards) {
		return shards[shard].GetEpoch()
	}
	return 0
}

// Watch returns the current topology, which may be nil, and a channel that is closed when a newer
// version replaces it.
func (c *Cache) Watch() (*nodepb.Topology, <-chan struct{}) {
	current := c.current.Load()
	return current.topology, current.replaced
}

// Wait blocks until the cache holds a topology or ctx ends.
func (c *Cache) Wait(ctx context.Context) (*nodepb.Topology, error) {
	for {
		topology, replaced := c.Watch()
		if topology != nil {
			return topology, nil
		}
		select {
		case <-replaced:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// IsRestricted reports whether the name is that of a member with a gateway certificate.
func (c *Cache) IsRestricted(name string) bool {
	member, _ := c.NodeByName(name)
	return member.GetRestricted()
}

// FindRemoval reports whether an operator has removed the member with this name and a node certificate. isFinal is false after a
// later recovery. That may have continued from an outdated topology, so the node may have been added again, and have the newest log.
func (c *Cache) FindRemoval(name string) (isRemoved, isFinal bool) {
	current := c.current.Load()
	version, isListed := current.topology.GetRemovedNodes()[name]
	isRemoved = isListed && (current.byName[name] == nil || current.byName[name].Restricted)
	return isRemoved, isRemoved && version >= current.topology.GetMetadata().GetEpoch()
}

// NodeByName returns the node with the given name.
func (c *Cache) NodeByName(name string) (*nodepb.Node, bool) {
	node, found := c.current.Load().byName[name]
	return node, found
}

// NodeByStoreID returns the node whose data directory has the given store ID.
func (c *Cache) NodeByStoreID(storeID uint64) (*nodepb.Node, bool) {
	node, found := c.current.Load().byStoreID[storeID]
	return node, found
}

// Update persists and publishes topology if its version exceeds the current one, and otherwise only persists the current one.
// It rejects a topology of another cluster. The cache takes ownership of the message.
func (c *Cache) Update(topology *nodepb.Topology) error {
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	if err := c.saveNewest(topology); err != nil {
		return err
	}
	return c.publish(topology)
}

// Adopt is Update for a topology that another node has published. Unless it is the first one or a step of a recovery, it does not wait
// for the disk, which may be stalled: a crash only makes the node learn it again. The caller must run Save after each change.
func (c *Cache) Adopt(topology *nodepb.Topology) error {
	current := c.Get()
	if topology.GetVersion() <= current.GetVersion() {
		return nil
	}
	hasNoRecovery := func(before, after *nodepb.GroupPlacement) bool {
		return before.GetEpoch() == after.GetEpoch() && before.GetRecovery() == nil
	}
	if current == nil || !hasNoRecovery(current.Metadata, topology.Metadata) || !slices.EqualFunc(current.Shards, topology.Shards, hasNoRecovery) {
		return c.Update(topology)
	}
	return c.publish(topology)
}

// Save persists the current topology, unless the file has it.
func (c *Cache) Save() error { return c.Update(nil) }

// Replace is Update that fails unless the cache holds expectedVersion, which is zero for no topology.
func (c *Cache) Replace(expectedVersion uint64, topology *nodepb.Topology) error {
	return c.ReplaceAfter(expectedVersion, topology, func() error { return nil })
}

// ReplaceAfter is Replace that calls prepare between the comparison and the update, and fails if that does. No other update comes between them.
func (c *Cache) ReplaceAfter(expectedVersion uint64, topology *nodepb.Topology, prepare func() error) error {
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	if version := c.Get().GetVersion(); version != expectedVersion {
		return fmt.Errorf("replace topology: version=%d, expected %d", version, expectedVersion)
	}
	if err := prepare(); err != nil {
		return err
	}
	if err := c.saveNewest(topology); err != nil {
		return err
	}
	return c.publishLocked(topology)
}

// selectNewest returns topology if it succeeds the current one, and otherwise the current one.
func (c *Cache) selectNewest(topology *nodepb.Topology) (*nodepb.Topology, error) {
	current := c.Get()
	if topology.GetVersion() <= current.GetVersion() {
		return current, nil
	}
	if current != nil && (current.ClusterId != topology.ClusterId || current.ShardCount != topology.ShardCount) {
		return nil, fmt.Errorf("update topology: cluster_id=%q shard_count=%d, expected %q and %d",
			topology.ClusterId, topology.ShardCount, current.ClusterId, current.ShardCount)
	}
	return topology, nil
}

// saveNewest requires c.fileMutex.
func (c *Cache) saveNewest(topology *nodepb.Topology) error {
	newest, err := c.selectNewest(topology)
	if err != nil || c.path == "" || newest.GetVersion() <= c.savedVersion {
		return err
	}
	if err := writeFile(c.path, newest); err != nil && c.reportWriteFailure != nil {
		c.reportWriteFailure(err)
	} else if err != nil {
		return err
	}
	c.savedVersion = newest.Version
	return nil
}

func (c *Cache) publish(topology *nodepb.Topology) error {
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	return c.publishLocked(topology)
}

func (c *Cache) publishLocked(topology *nodepb.Topology) error {
	previous := c.current.Load()
	if newest, err := c.selectNewest(topology); err != nil || newest == previous.topology {
		return err
	}
	c.current.Store(newSnapshot(topology))
	close(previous.replaced)
	return nil
}

// ShareZone reports whether both stores are members, and in the same zone.
func (c *Cache) ShareZone(firstID, secondID uint64) bool {
	first, isMember := c.NodeByStoreID(firstID)
	second, _ := c.NodeByStoreID(secondID)
	return isMember && first.GetZone() == second.GetZone()
}
