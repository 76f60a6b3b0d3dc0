//go:build !linux

package grpcserver

import "time"

// setTimeSlice does nothing, because this system has no time slice per thread.
func setTimeSlice(time.Duration) {}
