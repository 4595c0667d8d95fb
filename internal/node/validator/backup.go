package validator

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"path"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// CheckBackup checks the sum of each file in a tar archive of a node's blocks and checkpoint, and returns how many there are.
// A node checks an old file only when it is read, so it can hold a damaged one for long.
func CheckBackup(archive io.Reader) (files int, _ error) {
	for r := tar.NewReader(archive); ; {
		entry, err := r.Next()
		switch {
		case errors.Is(err, io.EOF) && files == 0:
			return 0, errors.New("it holds no file")
		case errors.Is(err, io.EOF):
			return files, nil
		case err != nil:
			return 0, fmt.Errorf("it is not a whole tar archive: %w", err)
		case entry.Typeflag != tar.TypeReg || path.Ext(entry.Name) == ".tmp": // a write that a crash cut off
			continue
		}
		if err := disk.CheckSum(r, entry.Size); err != nil {
			return 0, fmt.Errorf("%s: %w", entry.Name, err)
		}
		files++
	}
}
