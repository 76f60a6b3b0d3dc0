package loadgen

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tessaly/registry/client"
)

const (
	maxInFlightWrites = 65_536
	// drainTimeout is how long unresolved writes are still retried after the last one was scheduled.
	drainTimeout = 5 * time.Second
)

var (
	errTooManyWrites = fmt.Errorf("not sent: in_flight_count=%d", maxInFlightWrites)
	errNoWritableKey = fmt.Errorf("not sent: draw_count=%d found no key without a write in flight", 2*maxDrawCount)
)

// writeSender schedules all writes from one goroutine, and runs each in a goroutine of its own.
type writeSender struct {
	load      *Load
	planner   *writePlanner
	recorders []recorder
	// inFlight has one element per write in flight.
	inFlight   chan struct{}
	writesDone sync.WaitGroup
	sentCount  int
}

func newWriteSender(load *Load) *writeSender {
	inFlightLimit := maxInFlightWrites
	if load.workload.WriteRate == Peak {
		inFlightLimit = load.workload.Concurrency
	}
	return &writeSender{
		load:      load,
		planner:   newWritePlanner(load),
		recorders: make([]recorder, len(load.callers)),
		inFlight:  make(chan struct{}, inFlightLimit),
	}
}

func (s *writeSender) run() {
	load := s.load
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	load.waitForStart()
	switch rate := load.workload.WriteRate; rate {
	case 0:
	case Peak:
		for !load.writeStop.isSet() {
			select {
			case s.inFlight <- struct{}{}:
				s.startWrite(ctx, load.getElapsed())
			case <-time.After(maxSleep):
			}
		}
	default:
		dedicateThread()
		newSchedule(float64(rate), s.planner.random, &load.writeStop).run(load.origin, sleepPrecisely, func(scheduled, now time.Duration) {
			s.sendScheduled(ctx, scheduled, now)
		})
	}
	defer time.AfterFunc(drainTimeout, cancel).Stop()
	s.writesDone.Wait()
}

func (s *writeSender) sendScheduled(ctx context.Context, scheduled, now time.Duration) {
	if now-scheduled > RequestTimeout {
		s.recordWrite(s.chooseCaller(), scheduled, nil, errOverdue)
		return
	}
	select {
	case s.inFlight <- struct{}{}:
		s.startWrite(ctx, scheduled)
	default:
		s.recordWrite(s.chooseCaller(), scheduled, nil, errTooManyWrites)
	}
}

func (s *writeSender) chooseCaller() int {
	s.sentCount++
	return s.sentCount % len(s.load.callers)
}

// startWrite takes over an element of inFlight.
func (s *writeSender) startWrite(ctx context.Context, scheduled time.Duration) {
	callerIndex := s.chooseCaller()
	write, found := s.planner.planWrite(scheduled)
	if !found {
		s.recordWrite(callerIndex, scheduled, nil, errNoWritableKey)
		<-s.inFlight
		return
	}
	s.writesDone.Go(func() {
		err := s.load.callers[callerIndex].Write(ctx, write.operation)
		if err == nil {
			write.acknowledge(s.load.getElapsed())
		}
		s.recordWrite(callerIndex, scheduled, write.operation, err)
		<-s.inFlight
	})
}

func (s *writeSender) recordWrite(callerIndex int, scheduled time.Duration, operation client.Operation, failure error) {
	latency := s.load.getElapsed() - scheduled
	if failure == nil && latency > RequestTimeout {
		failure = errLateAnswer
	}
	recorder := &s.recorders[callerIndex]
	interval := recorder.lockInterval(scheduled)
	defer recorder.mutex.Unlock()
	interval.WriteLatency.record(latency)
	_, isRevocation := operation.(client.RevokeToken)
	if isRevocation {
		interval.RevokeLatency.record(latency)
	}
	if failure == nil {
		return
	}
	interval.FailedWriteCount++
	if isRevocation {
		interval.FailedRevocationCount++
	}
	if latency >= RequestTimeout {
		interval.TimedOutWriteCount++
	}
	recorder.addFailureExample("write", failure)
	// Every write names a record that an acknowledged write created, or creates one that is new.
	if reason := client.ReasonOf(failure); reason == client.ReasonNotFound || reason == client.ReasonAlreadyExists {
		interval.WrongCount++
		recorder.addWrongExample(scheduled, fmt.Errorf("false rejection of %T: %w", operation, failure))
	}
}
