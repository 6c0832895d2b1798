package memorylimit_test

import (
	"math"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/util/memorylimit"
)

func TestFindsTheLowestLimit(t *testing.T) {
	root := fstest.MapFS{}
	require.EqualValues(t, math.MaxInt64, memorylimit.FindLimit(root))
	for _, step := range []struct {
		name, content string
		expected      int64
	}{
		{"proc/meminfo", "MemTotal:       8 kB\nMemFree: 1 kB\n", 8192},
		{"proc/self/cgroup", "4:memory:/old\n0::/system.slice/mover.service\n", 8192},
		{"sys/fs/cgroup/system.slice/mover.service/memory.max", "max\n", 8192},
		{"sys/fs/cgroup/system.slice/memory.max", "4096\n", 4096},
		{"sys/fs/cgroup/memory.max", "2048\n", 2048},
		{"sys/fs/cgroup/memory/old/memory.limit_in_bytes", "1024\n", 1024},
	} {
		root[step.name] = &fstest.MapFile{Data: []byte(step.content)}
		require.Equal(t, step.expected, memorylimit.FindLimit(root), step.name)
	}
}
