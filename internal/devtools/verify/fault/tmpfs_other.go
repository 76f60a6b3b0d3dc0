//go:build !linux

package fault

import "errors"

func mountTmpfs(string, uint64) error { return errors.ErrUnsupported }

func resizeTmpfs(string, uint64) error { return errors.ErrUnsupported }

func unmount(string) error { return errors.ErrUnsupported }

func getUsedBytes(string) (uint64, error) { return 0, errors.ErrUnsupported }
