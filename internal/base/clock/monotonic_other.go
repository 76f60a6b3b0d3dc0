//go:build !linux

package clock

import "time"

var origin = time.Now()

func readMonotonic() time.Duration { return time.Since(origin) }
