// Package buildinfo reports which build of Tessaly is running.
package buildinfo

import (
	"runtime/debug"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
)

// GetVersion returns the module version that the Go toolchain stamped into the binary: a tag, or a pseudo-version
// that ends in the commit. It is "(devel)" for a build outside a repository.
var GetVersion = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
})

// NewCollector returns the metric tessaly_build_info.
func NewCollector() prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tessaly_build_info", Help: "Always 1. The label is the version of the binary.", ConstLabels: prometheus.Labels{"version": GetVersion()},
	}, func() float64 { return 1 })
}
