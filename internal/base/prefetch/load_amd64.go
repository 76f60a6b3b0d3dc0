package prefetch

// Load requests the cache lines of ranges.
//
//go:noescape
func Load(ranges ...Range)
