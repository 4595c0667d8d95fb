// Package vitals watches what every node needs from its machine: a log that is
// read, a disk that takes writes, and files to open.
//
// None of the three fails loudly. A write to a stalled pipe or a frozen file
// system never returns, and the node looks healthy from outside. So the log is
// written behind a queue, the disk is tried once a second, and [Troubles] says
// what is wrong without touching either. They belong to the process, and so does this package's state.
package vitals

import (
	"fmt"
	"sync/atomic"
	"time"
)

// stallAfter is how long a write may take before it is reported. A busy disk's syncs take up to a second or two.
const stallAfter = 4 * time.Second

// Report is what is wrong, in an operator's words. Each field is empty while all is well.
type Report struct {
	Log   string `json:"log,omitempty"`
	Disk  string `json:"disk,omitempty"`
	Files string `json:"files,omitempty"`
	// Stopped is why the node has stopped. See [Starved].
	Stopped string `json:"stopped,omitempty"`
}

// Troubles returns the process's report. It never waits.
func Troubles() Report {
	return Report{Log: logTrouble(), Disk: diskTrouble(), Files: filesTrouble()}
}

// stopwatch times the call in progress, for one goroutine at a time.
type stopwatch struct{ began atomic.Pointer[time.Time] }

func (s *stopwatch) time(call func() error) error {
	s.began.Store(new(time.Now()))
	defer s.began.Store(nil)
	return call()
}

// stalled describes the call in progress with format, if it has taken too long.
func (s *stopwatch) stalled(format string) string {
	began := s.began.Load()
	if began == nil || time.Since(*began) < stallAfter {
		return ""
	}
	return fmt.Sprintf(format, time.Since(*began).Round(time.Second))
}
