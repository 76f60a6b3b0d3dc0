package multiraft

import (
	"slices"
	"sync"
	"time"
)

// maxApplyWait is how long a replica may wait for a busy worker before the next Flush starts another.
const maxApplyWait = 300 * time.Microsecond

// applyWorkers run the replicas' apply tasks. One worker takes the replicas in turn, because waking a
// thread costs more than most tasks. Further workers start if that one blocks or falls behind. A replica
// is queued or running at most once, which bounds the number of workers.
type applyWorkers struct {
	host *Host

	mutex sync.Mutex
	queue []queuedReplica
	// busyCount counts the workers that will look at the queue again before they end.
	busyCount int
	// startTime is when a worker was last started.
	startTime time.Time
}

type queuedReplica struct {
	replica   *Replica
	queueTime time.Time
}

func (w *applyWorkers) addReplica(r *Replica) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.queue = append(w.queue, queuedReplica{r, time.Now()})
}

// startWork makes sure that the queued replicas will run. Before Host.Run, it does so only on Close.
func (w *applyWorkers) startWork() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queue) == 0 || !w.host.hasStarted() && w.host.ctx.Err() == nil {
		return
	}
	now := time.Now()
	if w.busyCount > 0 && min(now.Sub(w.queue[0].queueTime), now.Sub(w.startTime)) < maxApplyWait {
		return
	}
	w.startTime = now
	if w.busyCount++; w.busyCount == 1 {
		w.host.options.Multiplexer.Post(w.runWorker)
	} else {
		go w.runWorker()
	}
}

// takeReplica returns nil if the calling worker is to end.
func (w *applyWorkers) takeReplica() *Replica {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queue) == 0 {
		w.busyCount--
		return nil
	}
	first := w.queue[0].replica
	w.queue = slices.Delete(w.queue, 0, 1)
	return first
}

// runWorker is not one of the host's tasks: each replica waits for its own apply tasks when it stops.
func (w *applyWorkers) runWorker() {
	for r := w.takeReplica(); r != nil; r = w.takeReplica() {
		if r.applier.runQueuedTasks(); w.host.output.isStaged.Load() {
			w.host.Flush()
		}
	}
}
