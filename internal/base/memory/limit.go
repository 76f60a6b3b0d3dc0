package memory

import (
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"
)

// ReadLimit returns the memory that the process may use in bytes: the least of the machine's, its control groups'
// and its own limits on address space and data. It returns zero where Linux's files for them are absent.
func ReadLimit() int64 { return readLimit(os.DirFS("/")) }

func readLimit(root fs.FS) (limit int64) {
	readText := func(name string) string {
		content, _ := fs.ReadFile(root, name) // An absent file sets no limit.
		return string(content)
	}
	// lowerLimit takes the number that follows label in text. "max" and "unlimited" are no numbers.
	lowerLimit := func(text, label string, unitBytes int64) {
		_, rest, _ := strings.Cut(text, label)
		if fields := strings.Fields(rest); len(fields) > 0 {
			if count, err := strconv.ParseInt(fields[0], 10, 64); err == nil && count > 0 && (limit == 0 || count < limit/unitBytes) {
				limit = count * unitBytes
			}
		}
	}
	lowerLimit(readText("proc/meminfo"), "MemTotal:", 1<<10)
	lowerLimit(readText("proc/self/limits"), "Max data size", 1)
	lowerLimit(readText("proc/self/limits"), "Max address space", 1)
	for line := range strings.Lines(readText("proc/self/cgroup")) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(rest, ":")
		mount, file := "sys/fs/cgroup", "memory.max"
		if controllers == "memory" {
			mount, file = "sys/fs/cgroup/memory", "memory.limit_in_bytes"
		} else if controllers != "" {
			continue
		}
		// In a container, only the root of the path may be mounted.
		for directory := path.Join(mount, group); strings.HasPrefix(directory, mount); directory = path.Dir(directory) {
			lowerLimit(readText(path.Join(directory, file)), "", 1)
		}
	}
	return limit
}
