package store

import (
	"context"
	"sync"
)

// observable is a value whose changes goroutines can wait for. The zero value is ready to use.
type observable[T any] struct {
	mutex sync.Mutex
	value T
	// changed is created on demand, so that set allocates nothing while nobody waits.
	changed chan struct{}
}

func (o *observable[T]) get() T {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.value
}

func (o *observable[T]) set(value T) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.value = value
	if o.changed != nil {
		close(o.changed)
		o.changed = nil
	}
}

// watch returns the value and a channel that the next set closes.
func (o *observable[T]) watch() (T, <-chan struct{}) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.changed == nil {
		o.changed = make(chan struct{})
	}
	return o.value, o.changed
}

// waitUntil blocks until the value satisfies condition or ctx ends.
func (o *observable[T]) waitUntil(ctx context.Context, condition func(T) bool) error {
	for {
		value, changed := o.watch()
		if condition(value) {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
