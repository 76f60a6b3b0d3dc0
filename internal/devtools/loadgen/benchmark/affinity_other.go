//go:build !linux

package benchmark

import "errors"

// listAvailableCores returns no core, so no process is confined.
func listAvailableCores() []int { return nil }

func setProcessAffinity(int, []int) error { return errors.ErrUnsupported }

func setThreadAffinity(int, []int) error { return errors.ErrUnsupported }

func getThreadID() int { return 0 }

func listOwnThreads() []int { return nil }
