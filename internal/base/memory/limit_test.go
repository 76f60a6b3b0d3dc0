package memory

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestLimitIsTheLeastOfItsSources(t *testing.T) {
	root := fstest.MapFS{}
	require.Zero(t, readLimit(root))
	for _, step := range []struct {
		path, content string
		expected      int64
	}{
		{"proc/meminfo", "MemTotal:        8000 kB\nMemFree: 1 kB\n", 8000 << 10},
		{"proc/self/limits", "Max data size  unlimited  unlimited  bytes\nMax address space  7000000  unlimited  bytes\n", 7000000},
		{"proc/self/cgroup", "4:memory:/pod\n3:cpu:/other\n0::/system.slice/tessaly.service\n", 7000000},
		{"sys/fs/cgroup/system.slice/tessaly.service/memory.max", "max\n", 7000000},
		{"sys/fs/cgroup/system.slice/memory.max", "6000000\n", 6000000},
		{"sys/fs/cgroup/memory/pod/memory.limit_in_bytes", "9223372036854771712\n", 6000000},
		{"sys/fs/cgroup/memory/memory.limit_in_bytes", "5000000\n", 5000000},
	} {
		root[step.path] = &fstest.MapFile{Data: []byte(step.content)}
		require.Equal(t, step.expected, readLimit(root), "path=%s", step.path)
	}
}
