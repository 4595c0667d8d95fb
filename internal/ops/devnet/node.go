package devnet

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

const (
	stopGrace    = 5 * time.Second
	readyPoll    = 50 * time.Millisecond
	logTailBytes = 2000
)

// Node is one of a devnet's processes. It is safe for concurrent use.
type Node struct {
	Name    string
	Role    deploy.Role
	Address string // its client port
	Home    string

	binary  string
	args    []string // in place of its role and home
	command func(*Node, *exec.Cmd)
	crashed func(error)
	http    *http.Client

	mu       sync.Mutex
	process  *os.Process // nil while the node is down
	exited   chan struct{}
	expected bool // the process is meant to exit
	peakRSS  int64
}

// Start starts the node if it is down. It does not wait for it to be ready.
func (n *Node) Start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil {
		return nil
	}
	log, err := os.OpenFile(n.LogFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	args := []string{string(n.Role), "--home", n.Home}
	if n.args != nil {
		args = n.args
	}
	cmd := exec.Command(n.binary, append(args, "--supervised")...)
	cmd.Stdout, cmd.Stderr = log, log
	// In a group of its own, a node does not get the terminal's Ctrl-C, so it is
	// stopped in order. If this process dies, the closed pipe stops it instead.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if _, err := cmd.StdinPipe(); err != nil {
		return err
	}
	if n.command != nil {
		n.command(n, cmd)
	}
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("starting %s: %w", n.Name, err)
	}
	n.process, n.exited, n.expected = cmd.Process, make(chan struct{}), false
	go n.wait(cmd)
	return nil
}

func (n *Node) wait(cmd *exec.Cmd) {
	_ = cmd.Wait() // ProcessState has the result
	n.mu.Lock()
	defer n.mu.Unlock()
	n.peakRSS = max(n.peakRSS, endedPeak(cmd.ProcessState))
	if !n.expected {
		n.crashed(fmt.Errorf("%s stopped by itself (%v); %s ends:\n%s", n.Name, cmd.ProcessState, n.LogFile(), n.LogTail()))
	}
	n.process = nil
	close(n.exited)
}

// ExpectExit says that the running process may stop by itself, as on a full
// disk, without that being a crash. The channel closes when it has.
func (n *Node) ExpectExit() <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		n.exited = make(chan struct{})
		close(n.exited)
	}
	n.expected = true
	return n.exited
}

// Kill ends the process at once, as a crash would, and waits until it is gone.
func (n *Node) Kill() {
	exited := n.ExpectExit()
	n.signal(syscall.SIGKILL)
	<-exited
}

// Stop asks the process to end, and kills it if it does not.
func (n *Node) Stop() {
	exited := n.ExpectExit()
	n.signal(syscall.SIGTERM)
	n.Resume()
	select {
	case <-exited:
	case <-time.After(stopGrace):
		n.Kill()
	}
}

// Pause freezes the process.
func (n *Node) Pause() { n.signal(syscall.SIGSTOP) }

// Resume wakes a paused process.
func (n *Node) Resume() { n.signal(syscall.SIGCONT) }

func (n *Node) signal(s syscall.Signal) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil {
		n.peakRSS = max(n.peakRSS, livePeak(n.process.Pid))
		_ = n.process.Signal(s) // it fails only if the process has just exited
	}
}

// Wipe kills the node and empties its disk.
func (n *Node) Wipe() error {
	n.Kill()
	return os.RemoveAll(n.DataDir())
}

// PID returns the process's id, or 0 while the node is down.
func (n *Node) PID() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return 0
	}
	return n.process.Pid
}

// PeakRSS returns the most bytes of memory that any of the node's processes has held.
func (n *Node) PeakRSS() int64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil {
		return max(n.peakRSS, livePeak(n.process.Pid))
	}
	return n.peakRSS
}

// DataDir returns the folder of all that the node writes.
func (n *Node) DataDir() string { return filepath.Join(n.Home, home.DataDir) }

// LogFile returns the file that collects the node's output over all its starts.
func (n *Node) LogFile() string { return filepath.Join(n.Home, "node.log") }

// LogTail returns the end of the node's log, or the start of its last panic.
func (n *Node) LogTail() string {
	log, err := os.ReadFile(n.LogFile())
	if err != nil {
		return err.Error()
	}
	if at := max(bytes.LastIndex(log, []byte("\npanic: ")), bytes.LastIndex(log, []byte("\nfatal error: "))); at >= 0 {
		return string(log[at:min(len(log), at+logTailBytes)])
	}
	return string(log[max(0, len(log)-logTailBytes):])
}

// WaitReady waits until the node says that it is ready.
func (n *Node) WaitReady(ctx context.Context) error {
	for why := ctx.Err(); ; time.Sleep(readyPoll) {
		err := n.Ready(ctx)
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			return fmt.Errorf("waiting for %s (%v): %w", n.Name, why, context.Cause(ctx)) //nolint:errorlint // the cause is the error
		}
		why = err
	}
}

// Ready returns nil if the node is ready now, and otherwise why not.
func (n *Node) Ready(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, serve.URL(n.Address)+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := n.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reason, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("not ready: %s", bytes.TrimSpace(reason))
	}
	return err
}
