package multiraft

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkHost runs three stores with 32 groups in one process, without TLS, a network or a disk.
// Its CPU times cover all three.
func BenchmarkHost(b *testing.B) {
	c := newTestCluster(b, 3, func(o *Options) { o.ElectionTimeout = DefaultElectionTimeout })
	claims := make([]Claim, 32)
	for group := range uint32(len(claims)) {
		c.bootstrap(group, 1, 2, 3)
	}
	for group := range uint32(len(claims)) {
		claims[group] = Claim{Group: group, Term: c.moveLeader(group, 1)}
	}
	measure := func(name string, operation func(b *testing.B)) {
		b.Run(name, func(b *testing.B) {
			initialCPUTime := measureCPUTime(b)
			for b.Loop() {
				operation(b)
			}
			b.ReportMetric(float64(measureCPUTime(b)-initialCPUTime)/float64(b.N), "cpu-ns/op")
		})
	}
	measure("idle-second", func(*testing.B) { time.Sleep(time.Second) })
	measure("confirm-all-groups", func(b *testing.B) { require.NotContains(b, confirmClaims(b, c.stores[1].host, claims...), false) })
}

func measureCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
