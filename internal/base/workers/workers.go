// Package workers reuses goroutines, which saves growing a new stack for each task.
package workers

import "sync/atomic"

// maxIdleCount bounds the goroutines that wait for another task.
const maxIdleCount = 256

// Pool bounds no concurrency. It is safe for concurrent use.
type Pool struct {
	// tasks is unbuffered, so only an idle worker can take a task.
	tasks     chan func()
	stopped   <-chan struct{}
	idleCount atomic.Int32
}

// NewPool returns a pool whose idle workers end when stopped, which may be nil, is closed. It still runs tasks afterwards.
func NewPool(stopped <-chan struct{}) *Pool { return &Pool{tasks: make(chan func()), stopped: stopped} }

// Start runs task on another goroutine. It never blocks.
func (p *Pool) Start(task func()) {
	select {
	case p.tasks <- task:
	default:
		go p.runWorker(task)
	}
}

func (p *Pool) runWorker(task func()) {
	for ; task != nil; task = p.waitForTask() {
		task()
	}
}

// waitForTask returns nil if the worker must exit.
func (p *Pool) waitForTask() func() {
	defer p.idleCount.Add(-1)
	if p.idleCount.Add(1) > maxIdleCount {
		return nil
	}
	select {
	case task := <-p.tasks:
		return task
	case <-p.stopped:
		return nil
	}
}
