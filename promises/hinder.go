package main

// Faults that leave a node running: a log that nobody reads, a frozen file system, and no file left to open.

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// collector stands for a service that takes a node's log from a pipe.
type collector struct {
	pipe    *os.File
	reading sync.Mutex
}

// collectLog has the node write to a pipe, whose lines still end up in its log file.
func (n *Node) collectLog() {
	must(syscall.Mkfifo(n.Home+".pipe", 0o600))
	pipe, err := os.OpenFile(n.Home+".pipe", os.O_RDWR, 0)
	must(err)
	log, err := os.OpenFile(n.Home+".log", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	must(err)
	n.collector = &collector{pipe: pipe}
	go func() { _, _ = io.Copy(log, n.collector) }() // it ends with the scenario's process
}

// Read drops the zeros with which blockLog has filled the pipe.
func (c *collector) Read(buffer []byte) (int, error) {
	count, err := c.pipe.Read(buffer)
	c.reading.Lock()
	defer c.reading.Unlock()
	return copy(buffer, bytes.ReplaceAll(buffer[:count], []byte{0}, nil)), err
}

// blockLog stops the collector with its pipe full, so that the node's next line does not fit.
func (n *Node) blockLog() (end func()) {
	n.note("log blocked", "")
	n.collector.reading.Lock()
	fd, err := syscall.Open(n.Home+".pipe", syscall.O_WRONLY|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	must(err)
	fill := func() (wrote bool) {
		for _, size := range []int{4096, 1} {
			for err = nil; err == nil; wrote = wrote || err == nil {
				_, err = syscall.Write(fd, make([]byte, size))
			}
		}
		return wrote
	}
	until(readLimit, func() bool { return !fill() }) // the collector's last read makes room once
	must(syscall.Close(fd))
	return n.collector.reading.Unlock
}

// freezeDisk blocks every write to the node's own file system, as a tool for snapshots does.
func (n *Node) freezeDisk() (end func()) {
	n.note("frozen", "")
	tool("fsfreeze", "--freeze", n.disk())
	return func() {
		tool("fsfreeze", "--unfreeze", n.disk())
		n.note("thawed", "")
	}
}

// useUpFiles lowers the running process's limit to the files that it has open. A restart has the usual limit.
func (n *Node) useUpFiles() (end func()) {
	pid, free := n.pid(), 0
	for ; ; free++ {
		if _, err := os.Lstat(fmt.Sprintf("/proc/%d/fd/%d", pid, free)); err != nil {
			break
		}
	}
	var usual syscall.Rlimit
	must(limitFiles(pid, nil, &usual))
	n.note("no files", "")
	must(limitFiles(pid, &syscall.Rlimit{Cur: uint64(free), Max: usual.Max}, nil))
	return func() {
		if n.pid() == pid {
			if err := limitFiles(pid, &usual, nil); !errors.Is(err, syscall.ESRCH) {
				must(err)
			}
		}
		n.note("files", "")
	}
}

func limitFiles(pid int, set, old *syscall.Rlimit) error {
	if pid == 0 { // which would mean this process
		return errors.New("the node is not running")
	}
	_, _, errno := syscall.RawSyscall6(syscall.SYS_PRLIMIT64, uintptr(pid), syscall.RLIMIT_NOFILE, uintptr(unsafe.Pointer(set)), uintptr(unsafe.Pointer(old)), 0, 0)
	if errno != 0 {
		return errno
	}
	return nil
}
