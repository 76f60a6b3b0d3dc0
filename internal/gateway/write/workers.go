package write

import "sync"

// maxIdleWorkers bounds the goroutines of a workerPool that wait for a task.
const maxIdleWorkers = 1024

// workerPool runs each task on a goroutine of its own. It reuses the one that finished last, whose stack has
// grown and is in the CPU cache. The zero value is ready to use.
type workerPool struct {
	mutex sync.Mutex
	// idle has a channel of capacity one for each waiting goroutine.
	idle     []chan func()
	isClosed bool
}

// start runs task without waiting for it.
func (p *workerPool) start(task func()) {
	p.mutex.Lock()
	last := len(p.idle) - 1
	if last < 0 {
		p.mutex.Unlock()
		go p.runWorker(task)
		return
	}
	tasks := p.idle[last]
	p.idle = p.idle[:last]
	p.mutex.Unlock()
	tasks <- task
}

func (p *workerPool) runWorker(task func()) {
	for tasks := make(chan func(), 1); task != nil; task = <-tasks {
		task()
		if !p.addIdleWorker(tasks) {
			return
		}
	}
}

func (p *workerPool) addIdleWorker(tasks chan func()) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idle) >= maxIdleWorkers {
		return false
	}
	p.idle = append(p.idle, tasks)
	return true
}

// close ends the idle goroutines. Later tasks still run.
func (p *workerPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.idle, p.isClosed = nil, true
}
