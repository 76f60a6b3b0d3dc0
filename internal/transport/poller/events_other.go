//go:build !linux

package poller

import (
	"errors"
	"time"
)

// eventSet is never created on this system, so every connection stays attached.
type eventSet struct{}

type eventBuffer struct{}

func newEventSet() (*eventSet, error)                { return nil, errors.ErrUnsupported }
func (*eventSet) add(int) error                      { return errors.ErrUnsupported }
func (*eventSet) remove(int)                         {}
func (*eventSet) wakeAfter(time.Duration)            {}
func (*eventSet) wake()                              {}
func (*eventSet) close()                             {}
func (*eventSet) collect(*eventBuffer) []event       { return nil }
func (*eventSet) waitInKernel(*eventBuffer) []event  { return nil }
func (*eventSet) waitInRuntime(*eventBuffer) []event { return nil }

func countUnreadBytes(int) int { return 0 }
