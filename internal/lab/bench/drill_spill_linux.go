package bench

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// openGate holds up whoever opens a file in one folder.
type openGate struct {
	fd     int
	events *os.File
	tasks  sync.WaitGroup
}

func newOpenGate() (*openGate, error) {
	fd, err := unix.FanotifyInit(unix.FAN_CLASS_PRE_CONTENT|unix.FAN_CLOEXEC|unix.FAN_NONBLOCK, unix.O_RDWR|unix.O_CLOEXEC)
	if err != nil {
		return nil, err
	}
	return &openGate{fd: fd, events: os.NewFile(uintptr(fd), "fanotify")}, nil
}

// guard lets each opening go on once ready has returned. Ready may write the file that it is given.
func (g *openGate) guard(dir string, ready func(path string, file *os.File)) error {
	if err := unix.FanotifyMark(g.fd, unix.FAN_MARK_ADD, unix.FAN_OPEN_PERM|unix.FAN_EVENT_ON_CHILD, unix.AT_FDCWD, dir); err != nil {
		return err
	}
	g.tasks.Go(func() {
		defer g.events.Close() // which lets everyone through
		for {
			var event unix.FanotifyEventMetadata
			if binary.Read(g.events, binary.NativeEndian, &event) != nil {
				return
			}
			g.tasks.Go(func() {
				path, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", event.Fd)) // it is open
				file := os.NewFile(uintptr(event.Fd), path)
				defer file.Close()
				ready(path, file)
				_ = binary.Write(g.events, binary.NativeEndian, unix.FanotifyResponse{Fd: event.Fd, Response: unix.FAN_ALLOW}) // or else the gate is closed
			})
		}
	})
	return nil
}

func (g *openGate) close() {
	_ = g.events.Close()
	g.tasks.Wait()
}

// A buffer of this size begins at a page, as a direct read needs.
var coldBuffers = sync.Pool{New: func() any { return new([1 << 20]byte) }}

// readCold reads about so many bytes of a file from the disk itself, or all of a shorter one.
func readCold(path string, bytes int64) (read int64, _ error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	buffer := coldBuffers.Get().(*[1 << 20]byte)
	defer coldBuffers.Put(buffer)
	for n := len(buffer); n == len(buffer) && read < bytes; read += int64(n) {
		if n, err = file.Read(buffer[:]); err != nil && !errors.Is(err, io.EOF) {
			return read, err
		}
	}
	return read, nil
}

// swap exchanges two names at one stroke.
func swap(a, b string) error {
	return unix.Renameat2(unix.AT_FDCWD, a, unix.AT_FDCWD, b, unix.RENAME_EXCHANGE)
}
