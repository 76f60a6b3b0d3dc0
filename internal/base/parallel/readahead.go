package parallel

import (
	"context"
	"iter"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Window bounds the inputs of ReadAhead that are being loaded, or whose result the consumer has not finished with.
type Window[Input any] struct {
	// MaxCount is at least 1.
	MaxCount int
	// MaxBytes bounds the sum of GetSize, which may be nil. A larger input is loaded alone.
	MaxBytes int64
	GetSize  func(Input) int64
}

// ReadAhead yields the result of load for each input, in order, while it loads the following ones. An error of load is yielded
// like a result. One of inputs or of ctx ends the sequence. No goroutine outlives the iteration, and a window of one starts none.
func ReadAhead[Input, Output any](ctx context.Context, inputs iter.Seq2[Input, error], window Window[Input],
	load func(context.Context, Input) (Output, error),
) iter.Seq2[Output, error] {
	return func(yield func(Output, error) bool) {
		var err error
		if window.MaxCount > 1 {
			err = loadConcurrently(ctx, inputs, window, load, yield)
		} else {
			for input, inputErr := range inputs {
				if err = inputErr; err != nil || !yield(load(ctx, input)) {
					break
				}
			}
		}
		if err != nil {
			var zero Output
			yield(zero, err)
		}
	}
}

type pendingLoad[Output any] struct {
	size   int64
	done   chan struct{}
	output Output
	err    error
}

// loadConcurrently returns the error that ended inputs, or nil once yield has returned false.
func loadConcurrently[Input, Output any](ctx context.Context, inputs iter.Seq2[Input, error], window Window[Input],
	load func(context.Context, Input) (Output, error), yield func(Output, error) bool,
) error {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Each input weighs at least its share, which bounds their count.
	capacity := max(window.MaxBytes, int64(window.MaxCount))
	minSize := (capacity + int64(window.MaxCount) - 1) / int64(window.MaxCount)
	free, loads := semaphore.NewWeighted(capacity), make(chan *pendingLoad[Output], window.MaxCount)
	var inputErr error
	goroutines.Go(func() {
		defer close(loads)
		for input, err := range inputs {
			if inputErr = err; err != nil {
				return
			}
			pending := &pendingLoad[Output]{size: minSize, done: make(chan struct{})}
			if window.GetSize != nil {
				pending.size = min(max(window.GetSize(input), minSize), capacity)
			}
			if inputErr = free.Acquire(ctx, pending.size); inputErr != nil {
				return
			}
			loads <- pending
			goroutines.Go(func() {
				defer close(pending.done)
				pending.output, pending.err = load(ctx, input)
			})
		}
	})
	for pending := range loads {
		if <-pending.done; !yield(pending.output, pending.err) {
			return nil
		}
		free.Release(pending.size)
	}
	return inputErr
}
