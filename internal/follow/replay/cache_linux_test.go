package replay

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func dropFromCache(b *testing.B, path string) {
	if file, err := os.Open(path); err == nil {
		defer file.Close()
		check(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	}
}
