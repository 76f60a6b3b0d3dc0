// Package diskwait repeats the writes that a full disk has refused.
package diskwait

import (
	"errors"
	"syscall"
)

// Func blocks before a refused write is repeated. It returns false if the write must fail instead, as a nil Func does.
type Func func() (shouldRepeat bool)

// IsFull reports whether err ends once the disk or the user's quota has space.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// Repeat calls write until the disk no longer refuses it. write must not be a bare sync, which the kernel reports as failed only once.
func (wait Func) Repeat(write func() error) error {
	for {
		if err := write(); err == nil || wait == nil || !IsFull(err) || !wait() {
			return err
		}
	}
}
