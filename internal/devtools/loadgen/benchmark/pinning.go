package benchmark

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/devtools/loadgen"
)

const (
	// minSharedCoreCount cores remain for the generator's writes and handshakes, and for the vault nodes.
	minSharedCoreCount = 3
	// confinementInterval bounds the time for which a new thread keeps the core that it has inherited from a loop's thread.
	confinementInterval = 100 * time.Millisecond
)

// loopPinner gives each of the generator's event loops a core, and keeps all its other threads on sharedCores. The runtime may move
// a loop to another thread at any time, and a coroutine cannot be shared by goroutines that are locked to theirs. So the core follows
// the loop. journal/harness-floor.md has the measurements.
type loopPinner struct {
	mutex       sync.Mutex
	sharedCores []int
	// threadIDs has the thread that is pinned to each loop's core, or zero. It changes under mutex.
	threadIDs []atomic.Int64
}

// pinLoops gives the callers' loops the last of cores. It returns nil if too few would remain.
func pinLoops(callers []loadgen.Caller, cores []int) *loopPinner {
	loops := loadgen.ListLoops(callers)
	sharedCount := len(cores) - len(loops)
	if len(loops) == 0 || sharedCount < minSharedCoreCount {
		return nil
	}
	p := &loopPinner{threadIDs: make([]atomic.Int64, len(loops))}
	p.addSharedCores(cores[:sharedCount])
	for index, loop := range loops {
		loop.StartSpinning(func() {
			if threadID := getThreadID(); int64(threadID) != p.threadIDs[index].Load() {
				p.pinThread(threadID, index, cores[sharedCount+index])
			}
		})
	}
	return p
}

func (p *loopPinner) addSharedCores(cores []int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sharedCores = slices.Compact(slices.Sorted(slices.Values(slices.Concat(p.sharedCores, cores))))
	// The default would follow the affinity of a single thread.
	runtime.GOMAXPROCS(len(p.threadIDs) + len(p.sharedCores))
}

func (p *loopPinner) hasThread(threadID int) bool {
	for index := range p.threadIDs {
		if p.threadIDs[index].Load() == int64(threadID) {
			return true
		}
	}
	return false
}

// pinThread ignores a refusal by the kernel, which shows in the reported lags.
func (p *loopPinner) pinThread(threadID, loopIndex, core int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := range p.threadIDs {
		p.threadIDs[index].CompareAndSwap(int64(threadID), 0)
	}
	if previousID := p.threadIDs[loopIndex].Swap(int64(threadID)); previousID != 0 {
		_ = setThreadAffinity(int(previousID), p.sharedCores)
	}
	_ = setThreadAffinity(threadID, []int{core})
}

// startConfinement confines the other threads until stop has returned.
func (p *loopPinner) startConfinement() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var confiner sync.WaitGroup
	confiner.Go(func() {
		for p.confineOtherThreads(); loadgen.SleepUntil(ctx, time.Now().Add(confinementInterval)) == nil; {
			p.confineOtherThreads()
		}
	})
	return func() {
		cancel()
		confiner.Wait()
	}
}

func (p *loopPinner) confineOtherThreads() {
	for _, threadID := range listOwnThreads() {
		p.mutex.Lock()
		if !p.hasThread(threadID) {
			_ = setThreadAffinity(threadID, p.sharedCores) // The thread may have exited.
		}
		p.mutex.Unlock()
	}
}
