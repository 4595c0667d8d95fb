package memory

import (
	"os"
	"testing"
	"testing/fstest"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestWhatAGroupsOtherMembersHoldIsNotSpare(t *testing.T) {
	for name, c := range map[string]struct {
		group procfs.Cgroup
		mount procfs.MountInfo
		files map[string]string
	}{
		"a parent's limit": {procfs.Cgroup{Path: "/slice/node"}, procfs.MountInfo{Root: "/", FSType: "cgroup2"}, map[string]string{
			"slice/node/memory.max": "max\n", "slice/node/memory.current": "10\n",
			"slice/memory.max": "1000\n", "slice/memory.current": "990\n", "slice/memory.stat": "anon 950\nactive_file 10\ninactive_file 30\n",
		}},
		"a container of the first version": {
			procfs.Cgroup{HierarchyID: 4, Controllers: []string{"memory"}, Path: "/box"},
			procfs.MountInfo{Root: "/box", FSType: "cgroup", SuperOptions: map[string]string{"memory": ""}},
			map[string]string{"memory.limit_in_bytes": "5000\n", "memory.usage_in_bytes": "990\n", "memory.stat": "hierarchical_memory_limit 1000\ntotal_inactive_file 40\n"},
		},
		"no figure of usage": {procfs.Cgroup{Path: "/"}, procfs.MountInfo{Root: "/", FSType: "cgroup2"}, map[string]string{"memory.max": "60\n"}},
	} {
		files := fstest.MapFS{}
		for path, text := range c.files {
			files[path] = &fstest.MapFile{Data: []byte(text)}
		}
		c.mount.MountPoint = t.TempDir()
		require.NoError(t, os.CopyFS(c.mount.MountPoint, files))
		require.EqualValues(t, 50, spareInGroups([]procfs.Cgroup{c.group}, []*procfs.MountInfo{&c.mount}, 10), name)
	}
}
