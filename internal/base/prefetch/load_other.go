//go:build !amd64

package prefetch

// Load has no effect on this architecture.
func Load(...Range) {}
