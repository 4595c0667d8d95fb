package bench

import (
	"fmt"
	"os"
)

// newFolder returns the one to keep, which must be empty, or else a temporary one.
func newFolder(keep string) (dir string, remove func(), _ error) {
	if keep == "" {
		dir, err := os.MkdirTemp("", "quayside-bench-")
		return dir, func() { _ = os.RemoveAll(dir) }, err
	} else if entries, _ := os.ReadDir(keep); len(entries) > 0 {
		return "", nil, fmt.Errorf("%s is not empty, and a load needs a new chain", keep)
	}
	return keep, func() {}, nil
}
