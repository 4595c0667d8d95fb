package vitals

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/disk"
)

const (
	checkEvery = time.Second
	// starvedChecks in a row with no file to open stop the node. A burst of connections passes sooner.
	starvedChecks = 3
	// fullBytes is less than a busy node writes for one block.
	fullBytes = 1 << 20
)

var (
	probing     stopwatch
	diskFailure atomic.Pointer[string]
)

// Watch tries the disk that holds dir, which need not exist, until ctx ends. It calls stop if the
// process stays out of files, since it could then take no connection and would not say why.
// It returns at once: on a frozen disk, nothing could wait for its goroutines.
func Watch(ctx context.Context, dir string, stop func(error)) {
	go func() {
		for clock.Sleep(ctx, checkEvery) {
			diskFailure.Store(new(tryDisk(dir)))
		}
	}()
	go func() {
		for starved := 0; clock.Sleep(ctx, checkEvery); {
			_, err := lowestFreeFile()
			if starved++; !outOfFiles(err) {
				starved = 0
			} else if starved == starvedChecks {
				stop(fmt.Errorf("no file could be opened for %v: %w", starvedChecks*checkEvery, err))
			}
		}
	}()
}

// tryDisk changes the folder's date, which waits on a frozen file system, and syncs it, which waits on a hung device.
func tryDisk(dir string) (trouble string) {
	err := probing.time(func() error { return errors.Join(unix.Utimes(dir, nil), disk.SyncDir(dir)) })
	if errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EIO) {
		return fmt.Sprintf("its disk takes no writes: %v", err)
	}
	bytes, err := disk.FreeBytes(dir)
	if files, limited := disk.FreeInodes(dir); err == nil && (bytes < fullBytes || limited && files == 0) {
		return "its disk is full"
	}
	return ""
}

func diskTrouble() string {
	if stalled := probing.stalled("its disk is frozen or hung: a write has waited %v"); stalled != "" {
		return stalled
	}
	if failure := diskFailure.Load(); failure != nil {
		return *failure
	}
	return ""
}

// lowestFreeFile is at most the count of open files, and close to it while that grows. Counting them would take longer.
func lowestFreeFile() (int, error) {
	file, err := unix.Open("/dev/null", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	return file, unix.Close(file)
}

func filesTrouble() string {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return ""
	}
	// Clients get three quarters at most.
	if open, err := lowestFreeFile(); outOfFiles(err) || uint64(open) >= limit.Cur-limit.Cur/10 {
		return fmt.Sprintf("it is running out of open files: over nine tenths of its %d are in use", limit.Cur)
	}
	return ""
}

func outOfFiles(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// Starved reports whether a node has stopped for want of disk or files, and adds what to do about files.
// Its supervisor will then start it again and again, so it should stay a moment to say why.
func Starved(err error) (bool, error) {
	if outOfFiles(err) {
		return true, fmt.Errorf("it is out of open files: %w; nothing is lost, so raise its limit (LimitNOFILE) and start it again", err)
	}
	return disk.Full(err) || errors.Is(err, syscall.EROFS), err
}
