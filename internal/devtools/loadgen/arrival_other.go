//go:build !linux

package loadgen

import (
	"errors"
	"time"
)

func enableArrivalTimes(int) bool { return false }

func readWithAge(int, []byte) (int, time.Duration, error) { return 0, 0, errors.ErrUnsupported }
