//go:build !linux

package nonblocking

import (
	"errors"
	"time"
)

// Loop exists only on Linux.
type Loop struct{}

// NewLoop returns nil.
func NewLoop() *Loop { return nil }

// Close does nothing.
func (*Loop) Close() {}

// CheckProgress does nothing.
func (*Loop) CheckProgress(time.Time) {}

// NewTimer is the package's NewTimer.
func (*Loop) NewTimer(expire func()) Timer { return NewTimer(expire) }

// Adopt fails.
func (*Loop) Adopt(*Socket, func()) error { return errors.ErrUnsupported }
