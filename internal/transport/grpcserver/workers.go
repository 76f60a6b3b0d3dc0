package grpcserver

import "sync/atomic"

// maxIdleWorkers bounds the goroutines that wait for another task.
const maxIdleWorkers = 256

// workerPool reuses goroutines, which saves growing a new stack for each task. It bounds no concurrency.
type workerPool struct {
	// tasks is unbuffered, so only an idle worker can take a task.
	tasks chan func()
	// stopped ends the idle workers when it is closed. The pool still runs tasks afterwards.
	stopped   chan struct{}
	idleCount atomic.Int32
}

// start runs task on another goroutine. It never blocks.
func (p *workerPool) start(task func()) {
	select {
	case p.tasks <- task:
	default:
		go p.runWorker(task)
	}
}

func (p *workerPool) runWorker(task func()) {
	for ; task != nil; task = p.waitForTask() {
		task()
	}
}

// waitForTask returns nil if the worker must exit.
func (p *workerPool) waitForTask() func() {
	defer p.idleCount.Add(-1)
	if p.idleCount.Add(1) > maxIdleWorkers {
		return nil
	}
	select {
	case task := <-p.tasks:
		return task
	case <-p.stopped:
		return nil
	}
}
