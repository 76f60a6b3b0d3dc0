package topology

import "github.com/tessaly/registry/internal/nodepb"

// ComputeFormatLevel returns the format level that every member has reached, and whose rows the cluster may therefore have.
func ComputeFormatLevel(current *nodepb.Topology) (level uint32) {
	for index, node := range current.GetNodes() {
		if index == 0 || node.GetFormatLevel() < level {
			level = node.GetFormatLevel()
		}
	}
	return level
}

// FindStoreBelowFormatLevel returns nil if every store has reached level.
func FindStoreBelowFormatLevel(current *nodepb.Topology, level uint32) *nodepb.Node {
	for _, node := range current.GetNodes() {
		if node.GetStoreId() != 0 && node.GetFormatLevel() < level {
			return node
		}
	}
	return nil
}
