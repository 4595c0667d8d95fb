package memory

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// groupFiles are the names that one version of control groups uses. The last three are rows of memory.stat.
type groupFiles struct{ limit, usage, inherited, activeCache, inactiveCache string }

var (
	groupsV1 = groupFiles{"memory.limit_in_bytes", "memory.usage_in_bytes", "hierarchical_memory_limit", "total_active_file", "total_inactive_file"}
	groupsV2 = groupFiles{"memory.max", "memory.current", "", "active_file", "inactive_file"}
)

// spareInGroups returns the least that is left in the process's control group or in any above it. The process itself holds resident.
func spareInGroups(groups []procfs.Cgroup, mounts []*procfs.MountInfo, resident uint64) uint64 {
	spare := uint64(math.MaxUint64)
	for _, group := range groups {
		for _, mount := range mounts {
			files := groupsV2
			if _, ofMemory := mount.SuperOptions["memory"]; mount.FSType == "cgroup" && ofMemory && slices.Contains(group.Controllers, "memory") {
				files = groupsV1
			} else if mount.FSType != "cgroup2" || group.HierarchyID != 0 {
				continue
			}
			dir, err := filepath.Rel(mount.Root, group.Path)
			for more := err == nil && filepath.IsLocal(dir); more; dir, more = filepath.Dir(dir), dir != "." {
				spare = min(spare, files.spare(filepath.Join(mount.MountPoint, dir), resident))
			}
		}
	}
	return spare
}

// spare counts the page cache as free, since the kernel drops that before it kills.
func (f groupFiles) spare(dir string, resident uint64) uint64 {
	read := func(name string) string {
		text, _ := os.ReadFile(filepath.Join(dir, name)) // a group with no such file limits nothing
		return strings.TrimSpace(string(text))
	}
	stat := map[string]string{}
	for line := range strings.Lines(read("memory.stat")) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		stat[name] = value
	}
	limit := min(number(read(f.limit), math.MaxUint64), number(stat[f.inherited], math.MaxUint64))
	used := less(number(read(f.usage), 0), number(stat[f.activeCache], 0)+number(stat[f.inactiveCache], 0))
	return less(limit, max(used, resident))
}

func number(text string, otherwise uint64) uint64 {
	if n, err := strconv.ParseUint(text, 10, 64); err == nil {
		return n
	}
	return otherwise
}

func less(a, b uint64) uint64 { return a - min(a, b) }
