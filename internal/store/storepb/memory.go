// Package storepb defines what a store writes to its Raft log and state database besides rows.
package storepb

import "github.com/tessaly/registry/internal/core/logentry"

// The approximate heap sizes of a decoded entry, and of a mutation with its share of the operation records.
const (
	entryOverheadBytes    = 256
	mutationOverheadBytes = 192
)

// EstimateMemoryBytes returns the memory that an entry retains, which is what the store's queues bound.
func EstimateMemoryBytes(entry *logentry.Entry) int {
	byteCount := entryOverheadBytes
	for _, mutation := range entry.GetMutations() {
		byteCount += len(mutation.GetKey()) + len(mutation.GetValue()) + mutationOverheadBytes
	}
	return byteCount
}
