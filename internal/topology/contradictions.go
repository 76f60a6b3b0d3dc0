package topology

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tessaly/registry/internal/nodepb"
)

// contradictionsFileSuffix follows the path of the topology's file.
const contradictionsFileSuffix = "-contradictions"

// contradictionTable holds the evidence that a shard's history lacks committed writes. It is kept beside the topology and
// not in it, because the metadata group may have been rolled back too. See journal/bug-later-history-is-ignored.md.
type contradictionTable struct {
	// fileMutex is locked before mutex, and serializes the writes of the file.
	fileMutex sync.Mutex
	// isFileOutdated is set while the file differs from ListReportableContradictions.
	isFileOutdated atomic.Bool

	mutex sync.Mutex
	// final has at most one element for each shard. provisional is keyed by the node that has reported it.
	final       []*nodepb.Contradiction
	provisional map[string][]*nodepb.Contradiction
	// published holds the elements of both, and is nil if there are none.
	published atomic.Pointer[nodepb.ContradictionList]
}

// RecordContradictions takes all the evidence that the node source has. Provisional evidence replaces that source's
// earlier one, and is stored if source is its observer. Any other is stored and lasts until the shard has a new epoch.
// It takes effect even if the write fails.
func (c *Cache) RecordContradictions(source string, reported []*nodepb.Contradiction) error {
	table := &c.contradictions
	if len(reported) == 0 && table.published.Load() == nil && !table.isFileOutdated.Load() {
		return nil
	}
	c.updateContradictions(source, reported)
	// A stalled disk must not block every probe. The next call writes what this one leaves.
	if c.path == "" || !table.isFileOutdated.Load() || !table.fileMutex.TryLock() {
		return nil
	}
	defer table.fileMutex.Unlock()
	table.isFileOutdated.Store(false)
	err := writeFile(c.path+contradictionsFileSuffix, &nodepb.ContradictionList{Contradictions: c.ListReportableContradictions()})
	if err != nil {
		table.isFileOutdated.Store(true)
	}
	return err
}

func (c *Cache) updateContradictions(source string, reported []*nodepb.Contradiction) {
	table := &c.contradictions
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.provisional == nil {
		table.provisional = map[string][]*nodepb.Contradiction{}
	}
	previous := table.listOwnEvidence(source)
	delete(table.provisional, source)
	table.final = slices.DeleteFunc(table.final, func(known *nodepb.Contradiction) bool { return !c.isCurrent(known) })
	for _, added := range reported {
		if !c.isCurrent(added) {
			continue
		}
		// The decoded name may alias its message.
		added = &nodepb.Contradiction{Shard: added.Shard, Epoch: added.Epoch, Witness: strings.Clone(added.Witness), CommitTime: added.CommitTime, Provisional: added.Provisional}
		hasShard := func(known *nodepb.Contradiction) bool { return known.Shard == added.Shard }
		if added.Provisional && !slices.ContainsFunc(table.provisional[source], hasShard) {
			table.provisional[source] = append(table.provisional[source], added)
		} else if !added.Provisional && !slices.ContainsFunc(table.final, hasShard) {
			table.final = append(table.final, added)
			defer table.isFileOutdated.Store(true)
		}
	}
	isSameStop := func(left, right *nodepb.Contradiction) bool {
		return left.Shard == right.Shard && left.Epoch == right.Epoch
	}
	slices.SortFunc(table.provisional[source], func(left, right *nodepb.Contradiction) int { return cmp.Compare(left.Shard, right.Shard) })
	if !slices.EqualFunc(previous, table.listOwnEvidence(source), isSameStop) {
		defer table.isFileOutdated.Store(true)
	}
	var published *nodepb.ContradictionList
	all := slices.Clone(table.final)
	for _, source := range slices.Sorted(maps.Keys(table.provisional)) {
		all = append(all, table.provisional[source]...)
	}
	if len(all) > 0 {
		published = &nodepb.ContradictionList{Contradictions: all}
	}
	table.published.Store(published)
}

func (c *Cache) isCurrent(contradiction *nodepb.Contradiction) bool {
	return contradiction.Shard < c.Get().GetShardCount() && contradiction.Epoch == c.GetShardEpoch(contradiction.Shard)
}

// ListContradictions returns the evidence against a shard's current epoch. It takes no lock.
func (c *Cache) ListContradictions(shard uint32) []*nodepb.Contradiction {
	return c.filterContradictions(func(known *nodepb.Contradiction) bool { return known.Shard == shard })
}

// IsContradicted reports whether the shard must refuse checks and reads.
func (c *Cache) IsContradicted(shard uint32) bool { return len(c.ListContradictions(shard)) > 0 }

// HasFinalContradiction reports whether the shard must refuse writes too.
func (c *Cache) HasFinalContradiction(shard uint32) bool {
	return slices.ContainsFunc(c.ListContradictions(shard), isFinal)
}

// HasContradictions reports whether there may be evidence for any shard. It takes no lock.
func (c *Cache) HasContradictions() bool { return c.contradictions.published.Load() != nil }

// ListFinalContradictions returns the evidence that every node passes on.
func (c *Cache) ListFinalContradictions() []*nodepb.Contradiction {
	return c.filterContradictions(isFinal)
}

// ListReportableContradictions also returns the provisional evidence that its observer has reported to this node. Passing
// on any other would let two nodes keep it after its withdrawal.
func (c *Cache) ListReportableContradictions() []*nodepb.Contradiction {
	table, listed := &c.contradictions, c.ListFinalContradictions()
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for source := range table.provisional {
		listed = append(listed, table.listOwnEvidence(source)...)
	}
	return listed
}

// listOwnEvidence returns the provisional evidence from source, unless source has only passed it on. It requires t.mutex.
func (t *contradictionTable) listOwnEvidence(source string) []*nodepb.Contradiction {
	if reported := t.provisional[source]; len(reported) > 0 && reported[0].Witness == source {
		return reported
	}
	return nil
}

func isFinal(contradiction *nodepb.Contradiction) bool { return !contradiction.Provisional }

func (c *Cache) filterContradictions(matches func(*nodepb.Contradiction) bool) (selected []*nodepb.Contradiction) {
	for _, known := range c.contradictions.published.Load().GetContradictions() {
		if matches(known) && c.isCurrent(known) {
			selected = append(selected, known)
		}
	}
	return selected
}
