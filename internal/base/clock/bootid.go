package clock

import (
	"os"
	"strings"
	"sync"
)

// GetBootID returns the random ID of the running Linux kernel, or "" on other systems. Processes with the same ID,
// such as containers on one virtual machine, have clocks that stop together.
var GetBootID = sync.OnceValue(func() string {
	content, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(content))
})
