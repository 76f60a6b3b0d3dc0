//go:build !linux

package raftlog

import "errors"

func openDirectWriter(string) (blockWriter, error) { return nil, errors.ErrUnsupported }
