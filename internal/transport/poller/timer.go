package poller

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

var clockOrigin = time.Now()

// ReadClock returns a positive monotonic time.
func ReadClock() time.Duration { return time.Since(clockOrigin) + 1 }

// Timer runs a function on a runner, between two turns. So it needs no wake-up while the poller is busy, and
// unlike the runtime's timers it is precise to microseconds. It is safe for concurrent use.
type Timer struct {
	poller      *Poller
	function    func()
	isScheduled atomic.Bool
	// dueTime is guarded by the mutex of the poller's timerList.
	dueTime time.Duration
}

// NewTimer returns a timer that is not scheduled. function must not block. If p is nil, it runs on a goroutine of its own.
func (p *Poller) NewTimer(function func()) *Timer { return &Timer{poller: p, function: function} }

// Schedule runs the function once, after delay. It has no effect if an earlier call's run has not started, or after Poller.Close.
func (t *Timer) Schedule(delay time.Duration) {
	if t.isScheduled.Load() || t.isScheduled.Swap(true) {
		return
	}
	p := t.poller
	if p == nil {
		time.AfterFunc(delay, t.run)
		return
	}
	p.timers.add(t, ReadClock()+delay)
	// A runner sets isWaiting before it sets the alarm.
	if p.isWaiting.Load() {
		p.timers.setAlarm(p.events)
	}
}

func (t *Timer) run() {
	t.isScheduled.Store(false)
	t.function()
}

// timerList holds the few scheduled timers of a poller.
type timerList struct {
	// earliestTime is the lowest due time, or zero if the list is empty.
	earliestTime atomic.Int64

	mutex     sync.Mutex
	scheduled []*Timer
	// alarmTime is the due time for which the event set's alarm was last set.
	alarmTime time.Duration
	isClosed  bool
}

func (l *timerList) add(added *Timer, dueTime time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := 0
	for index < len(l.scheduled) && l.scheduled[index].dueTime <= dueTime {
		index++
	}
	added.dueTime, l.scheduled = max(dueTime, 1), slices.Insert(l.scheduled, index, added)
	l.earliestTime.Store(int64(l.scheduled[0].dueTime))
}

func (l *timerList) isDue(now time.Duration) bool {
	earliestTime := time.Duration(l.earliestTime.Load())
	return earliestTime != 0 && earliestTime <= now
}

// runDue runs the earliest timer if it is due.
func (l *timerList) runDue(now time.Duration) {
	if l.isDue(now) {
		if due := l.takeDue(now); due != nil {
			due.run()
		}
	}
}

func (l *timerList) takeDue(now time.Duration) (due *Timer) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.scheduled) == 0 || l.scheduled[0].dueTime > now {
		return nil
	}
	due, l.alarmTime = l.scheduled[0], 0
	if l.scheduled = slices.Delete(l.scheduled, 0, 1); len(l.scheduled) > 0 {
		l.earliestTime.Store(int64(l.scheduled[0].dueTime))
	} else {
		l.earliestTime.Store(0)
	}
	return due
}

// setAlarm makes a wait for events end at the earliest due time.
func (l *timerList) setAlarm(events *eventSet) {
	if l.earliestTime.Load() == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.scheduled) > 0 && l.scheduled[0].dueTime != l.alarmTime && !l.isClosed {
		l.alarmTime = l.scheduled[0].dueTime
		events.wakeAfter(l.alarmTime - ReadClock())
	}
}

// close precedes the closing of the event set.
func (l *timerList) close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
}
