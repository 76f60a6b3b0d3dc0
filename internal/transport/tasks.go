package transport

import (
	"time"

	"github.com/tessaly/registry/internal/base/memory"
)

// A frame's consequences, such as applying, releasing and proposing, cost less than waking a thread for each. So the
// link's reader runs them as tasks before it reads on, which makes it the node's event loop for that frame.

const maxScheduledTasks = 32

// task is queued until a runner takes it.
type task struct {
	run      func()
	cork     Cork
	postTime time.Time
}

// Post has run called on another goroutine, or on the caller's once that has finished its frame or task. The links are corked
// from now until run returns. Tasks start in order and may run concurrently. One that blocks delays the others by up to
// maxStallDuration. Post may be called under any lock.
func (m *Multiplexer) Post(run func()) {
	if m == nil {
		go run()
		return
	}
	cork := m.Cork()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.queueTask(task{run: run, cork: cork, postTime: time.Now()})
}

// Schedule is Post that corks nothing. Behind maxScheduledTasks others, run gets a goroutine instead, so that many small
// tasks use all processors and delay no Raft message.
func (m *Multiplexer) Schedule(run func()) {
	if m != nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
	}
	if m == nil || len(m.tasks) >= maxScheduledTasks {
		go run()
	} else {
		m.queueTask(task{run: run, postTime: time.Now()})
	}
}

// queueTask requires m.mutex.
func (m *Multiplexer) queueTask(queued task) {
	m.tasks = append(m.tasks, queued)
	if m.runnerCount == 0 {
		m.startRunner(queued.postTime)
	} else {
		m.updateTimer()
	}
}

// startRunner requires m.mutex. It writes off the present runners, which have stalled if there are any.
func (m *Multiplexer) startRunner(now time.Time) {
	m.runnerGeneration, m.runnerCount, m.runnerStartTime = m.runnerGeneration+1, 1, now
	go func(generation uint64) {
		memory.GrowStack()
		m.runTasks(generation)
	}(m.runnerGeneration)
}

// addRunner obliges the caller to pass the result to runTasks soon.
func (m *Multiplexer) addRunner() (generation uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.runnerCount++
	return m.runnerGeneration
}

func (m *Multiplexer) runTasks(generation uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for generation == m.runnerGeneration {
		if len(m.tasks) == 0 {
			m.runnerCount--
			m.updateTimer()
			return
		}
		next := m.tasks[0]
		if m.tasks[0] = (task{}); len(m.tasks) == 1 {
			m.tasks = m.tasks[:0]
		} else {
			m.tasks = m.tasks[1:]
		}
		m.mutex.Unlock()
		next.run()
		next.cork.Release()
		m.mutex.Lock()
	}
}

// getTaskDeadline returns the time at which the runners count as stalled, or zero. It requires m.mutex.
func (m *Multiplexer) getTaskDeadline() time.Time {
	if len(m.tasks) == 0 {
		return time.Time{}
	}
	if m.runnerStartTime.After(m.tasks[0].postTime) {
		return m.runnerStartTime.Add(maxStallDuration)
	}
	return m.tasks[0].postTime.Add(maxStallDuration)
}

// replaceStalledRunners requires m.mutex.
func (m *Multiplexer) replaceStalledRunners() {
	now := time.Now()
	if deadline := m.getTaskDeadline(); !deadline.IsZero() && !now.Before(deadline) {
		m.startRunner(now)
	}
	if now.After(m.nextStallCheck) {
		m.nextStallCheck = now.Add(maxStallDuration / 2)
		for _, link := range m.inboundLinks {
			link.replaceStalledReader(now)
		}
	}
}
