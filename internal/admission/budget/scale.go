package budget

import "sync/atomic"

const (
	// fullScaleBytes is the memory in which all budgets have their full size. They then total 2.4 GiB, and the rest is for garbage.
	fullScaleBytes = 4 << 30
	// minScaleBytes leaves one connection enough of each budget for the largest batch.
	minScaleBytes = fullScaleBytes / 8
)

// missingBytes is what the process lacks of fullScaleBytes. It is global because a memory limit belongs to the process.
var missingBytes atomic.Int64

// SetAvailableBytes shrinks every budget of the process in proportion, so that together they fit into availableBytes.
func SetAvailableBytes(availableBytes int64) {
	missingBytes.Store(fullScaleBytes - min(max(availableBytes, minScaleBytes), fullScaleBytes))
}

// ScaleLimit returns the present size of a budget whose full size is limitBytes.
func ScaleLimit(limitBytes int64) int64 {
	return limitBytes - int64(float64(limitBytes)*float64(missingBytes.Load())/fullScaleBytes)
}
