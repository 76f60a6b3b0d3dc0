//go:build !linux

package loadgen

import (
	"errors"
	"time"
)

// eventSet exists only on Linux.
type eventSet struct{}

type eventBuffer struct{}

func newEventSet() (*eventSet, error)                    { return nil, errors.ErrUnsupported }
func (*eventSet) add(_, _ int) error                     { return errors.ErrUnsupported }
func (*eventSet) wait(*eventBuffer, time.Duration) []int { return nil }
func (*eventSet) close() error                           { return nil }
