package poller

// TaskOwner runs the tasks that were posted with it. A task is work for a connection that does not follow from its input.
type TaskOwner interface {
	// RunTask runs on the reader, under the rules of resume, if isReader is true. It returns false if it has passed that role to
	// another goroutine.
	RunTask(task func(), isReader bool) (isStillReader bool)
}

type postedTask struct {
	owner TaskOwner
	task  func()
}

// taskList is first in, first out. It holds a single task without an allocation. The zero value is empty.
type taskList struct {
	first  postedTask
	others []postedTask
}

func (l *taskList) isEmpty() bool { return l.first.owner == nil }

func (l *taskList) add(added postedTask) {
	if l.isEmpty() {
		l.first = added
	} else {
		l.others = append(l.others, added)
	}
}

// take returns the zero value if the list is empty.
func (l *taskList) take() (taken postedTask) {
	if taken, l.first = l.first, (postedTask{}); len(l.others) == 1 {
		// The next add needs no allocation.
		l.first, l.others[0], l.others = l.others[0], postedTask{}, l.others[:0]
	} else if len(l.others) > 1 {
		l.first, l.others[0], l.others = l.others[0], postedTask{}, l.others[1:]
	}
	return taken
}

// Post makes owner run task later, and never blocks. A detached connection's reader runs it, which needs no goroutine.
func (c *Connection) Post(owner TaskOwner, task func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.attached != nil {
		c.startTask(postedTask{owner, task})
		return
	}
	isFirst := c.tasks.isEmpty()
	c.hasTasks.Store(true)
	if c.tasks.add(postedTask{owner, task}); c.isPaused && isFirst {
		c.poller.queueTasks(c.fileDescriptor)
	}
}

func (c *Connection) startTask(posted postedTask) {
	if run := func() { posted.owner.RunTask(posted.task, false) }; c.poller != nil {
		c.poller.start(run)
	} else {
		go run()
	}
}

// RunTasks is called by the reader before each message. It returns false if the caller is no longer the reader.
func (c *Connection) RunTasks() (isStillReader bool) {
	for c.hasTasks.Load() {
		if posted := c.takeTask(); posted.owner != nil && !posted.owner.RunTask(posted.task, true) {
			return false
		}
	}
	return true
}

func (c *Connection) takeTask() postedTask {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	taken := c.tasks.take()
	c.hasTasks.Store(!c.tasks.isEmpty())
	return taken
}
