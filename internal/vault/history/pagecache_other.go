//go:build !linux

package history

import "github.com/cockroachdb/pebble/v2/vfs"

func dropCachedPages(vfs.File) {}
