//go:build !linux

package nonblocking

import "errors"

func newKernelTimer(func()) (Timer, error) { return nil, errors.ErrUnsupported }
