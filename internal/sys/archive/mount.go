package archive

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// mountFile, in a node's home, names the mount point of its archive, if that is not the home's own.
const mountFile = "archive.mount"

var mountFormat = disk.Format{Name: "archivemount", Version: 1}

// checkMounted refuses a folder whose disk has been unmounted. It would pass for empty, and what was stored there would
// vanish under the next mount. Only a writer takes note of a new disk.
func (f *folder) checkMounted(writing bool) error {
	f.noting.Lock()
	defer f.noting.Unlock()
	dir, mount, err := mountOf(f.dir)
	_, homeMount, homeErr := mountOf(f.home)
	if err := errors.Join(err, homeErr); err != nil {
		return fmt.Errorf("its disk cannot be found: %s", err.Error()) // which must not pass for a missing file
	}
	note := filepath.Join(f.home, mountFile)
	noted, err := mountFormat.ReadBytes(note)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%s; see that the archive's disk is mounted, and delete that file", err.Error()) // nor this for a damaged one
	}
	switch before := string(noted); {
	case len(before) > len(mount) && strings.HasPrefix(dir+"/", before+"/"):
		return fmt.Errorf("its disk is no longer mounted at %s; mount it, or delete %s if the archive has left that disk", before, note)
	case !writing || before == mount || mount == homeMount:
		return nil
	}
	return mountFormat.WriteBytes(note, []byte(mount))
}

// mountOf returns a folder's real path, and the highest folder above it on the same device.
func mountOf(path string) (dir, mount string, err error) {
	if dir, err = filepath.Abs(path); err == nil {
		dir, err = realPath(dir)
	}
	if err != nil {
		return "", "", err
	}
	device, err := deviceOf(dir)
	for mount = dir; err == nil && mount != filepath.Dir(mount); mount = filepath.Dir(mount) {
		var above any
		if above, err = deviceOf(filepath.Dir(mount)); above != device {
			break
		}
	}
	return dir, mount, err
}

// realPath resolves the links in as much of an absolute path as exists. A link that leads nowhere is an error.
func realPath(path string) (string, error) {
	if _, err := os.Lstat(path); !errors.Is(err, os.ErrNotExist) {
		return filepath.EvalSymlinks(path)
	}
	above, err := realPath(filepath.Dir(path))
	return filepath.Join(above, filepath.Base(path)), err
}
