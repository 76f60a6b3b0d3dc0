package loadgen

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/dataset"
)

// RequestTimeout is the latency above which a request has failed.
const RequestTimeout = 2 * time.Second

// Peak, as a rate, selects a closed loop that keeps a fixed number of requests in flight.
const Peak = -1

// Checker sends checks over one protocol.
type Checker interface {
	// StartCheck sends a check without blocking. It calls check.Complete exactly once, from any
	// goroutine, and gives up after about RequestTimeout.
	StartCheck(check *Check)
}

// WriteFunc returns nil if the operation is committed. It retries under one request ID until the
// outcome is known or ctx ends, so that an outage leaves few keys in an unknown state.
type WriteFunc func(ctx context.Context, operation client.Operation) error

// Caller is one source of traffic. All callers send equal shares. Two callers must not share a Pool.
type Caller struct {
	Checker Checker
	Write   WriteFunc
}

// Workload is the traffic of one load, summed over its callers.
type Workload struct {
	// CheckRate and WriteRate are per second. Each may be zero or Peak.
	CheckRate int
	WriteRate int
	// Concurrency is the number of requests in flight for a rate of Peak.
	Concurrency int
	// DocumentBytes is the mean size of the document of an issue or update. Zero sends none.
	DocumentBytes int
	// RequireScopes makes every check name a scope.
	RequireScopes bool
}

// StandardWorkload returns the traffic that the registry is specified for.
func StandardWorkload() Workload {
	return Workload{CheckRate: 180_000, WriteRate: 6_000, DocumentBytes: 12 << 10}
}

// Validate reports the first field that is out of range.
func (w Workload) Validate() error {
	switch {
	case w.CheckRate < Peak || w.WriteRate < Peak:
		return fmt.Errorf("check_rate=%d write_rate=%d, expected no negative rate", w.CheckRate, w.WriteRate)
	case (w.CheckRate == Peak || w.WriteRate == Peak) && (w.Concurrency < 1 || w.Concurrency > maxInFlightWrites):
		return fmt.Errorf("concurrency=%d, expected 1 to %d", w.Concurrency, maxInFlightWrites)
	case w.DocumentBytes < 0 || w.DocumentBytes > MaxDocumentBytes:
		return fmt.Errorf("document_bytes=%d, expected 0 to %d", w.DocumentBytes, MaxDocumentBytes)
	}
	return nil
}

// Load is a running workload.
type Load struct {
	model      *Model
	workload   Workload
	callers    []Caller
	popularity popularity
	recent     recentWrites
	origin     time.Time

	senders []*checkSender
	writer  *writeSender

	checkStop   stopTime
	writeStop   stopTime
	sendersDone sync.WaitGroup
}

// Start runs a workload in the background until Stop. It sends the first request at startTime, or as
// soon as it can if that has passed.
func Start(model *Model, workload Workload, callers []Caller, startTime time.Time) (*Load, error) {
	if err := workload.Validate(); err != nil {
		return nil, err
	}
	if len(callers) == 0 {
		return nil, errors.New("start load: caller_count=0, expected 1 or more")
	}
	if expiry := model.dataset.Expiry.Time(); time.Until(expiry) < minRemainingLifetime {
		return nil, fmt.Errorf("start load: the dataset's tokens expire at %s; load a new dataset", expiry.Format(time.RFC3339))
	}
	model.positions.clearWriteTimes()
	model.accounts.clearWriteTimes()
	load := &Load{
		model:    model,
		workload: workload,
		callers:  callers,
		// The last serial differs between the loads of one model, so each has its own hot set.
		popularity: newPopularity(model.dataset.TokenCount, dataset.Hash(model.dataset.Seed, model.lastSerial.Add(1))),
	}
	load.writer = newWriteSender(load)
	load.senders = newCheckSenders(load)
	load.origin = time.Now().Add(max(time.Until(startTime), 0))
	for _, sender := range load.senders {
		load.sendersDone.Go(sender.run)
	}
	load.sendersDone.Go(load.writer.run)
	return load, nil
}

// StartTime returns the instant from which every offset and second of the result counts.
func (l *Load) StartTime() time.Time { return l.origin }

// StopWrites schedules no further write. Checks continue.
func (l *Load) StopWrites() { l.writeStop.set(l.getElapsed()) }

// Stop ends the load, waits for the requests in flight and returns the measurements.
func (l *Load) Stop() *Result {
	l.StopWrites()
	l.checkStop.set(l.getElapsed())
	l.sendersDone.Wait()
	return l.CollectResult()
}

// CollectResult returns a copy of the measurements of the requests that have completed.
func (l *Load) CollectResult() *Result {
	result := &Result{SeriesByCaller: make([]Series, len(l.callers))}
	for _, sender := range l.senders {
		sender.recorder.addTo(result, sender.callerIndex)
	}
	for callerIndex := range l.callers {
		l.writer.recorders[callerIndex].addTo(result, callerIndex)
	}
	return result
}

func (l *Load) getElapsed() time.Duration { return time.Since(l.origin) }

// waitForStart returns at the start time, or earlier if the load is stopped.
func (l *Load) waitForStart() {
	for l.getElapsed() < 0 && !l.checkStop.isSet() {
		time.Sleep(min(-l.getElapsed(), maxSleep))
	}
}

func (l *Load) newRandom(stream int) *rand.Rand {
	return rand.New(rand.NewPCG(l.popularity.seed, uint64(stream)))
}
