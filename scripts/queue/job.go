package main

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"syscall"
	"time"
)

// The kinds of job.
const (
	plain = "plain"
	race  = "race"
	fuzz  = "fuzz"
	step  = "step"
	build = "build"
)

// whole is the name of a job that runs all of its package or step.
const whole = "-"

// An id names a job in the log and in the table of costs. A test's group is its package.
type id struct{ kind, group, name string }

func (i id) String() string { return i.kind + " " + i.group + " " + i.name }

// A class says how badly a job needs the processor at the moment when it asks.
type class struct {
	niceness   int
	leastCores float64 // are booked for it, though it may use fewer on average
}

var (
	judges   = class{0, 4}   // fails if it is short of cores
	busy     = class{2, 1}   // works in bursts, against the clock
	timed    = class{4, 0.5} // mostly waits, with timeouts
	computes = class{19, 1}  // takes what the others leave
)

type job struct {
	id
	class     class
	command   []string
	dir       string
	env       []string
	racesOnly bool // failed assertions are judged in another job

	expected cost
	began    time.Time
	used     cost // so far, with the processes that it started
	pid      int
	log      string
	output   []byte
	err      error
}

// cores is how many are booked for the job. One that only computes spreads over whatever is idle, and can do with less.
func (j *job) cores() float64 {
	least := j.class.leastCores
	if j.kind == build {
		least = 4 // builds that start together each compile what they share
	}
	return min(max(j.expected.processor/max(j.expected.wall, 1), least), 8)
}

// start starts the job, and returns a function that waits for what it cost.
// Its output goes to a file, since a process that it leaves behind would hold a pipe open.
func (j *job) start(ctx context.Context, folder string) (wait func() (cost, error), err error) {
	log, err := os.CreateTemp(folder, "log")
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.CommandContext(ctx, "nice", append([]string{"-n", strconv.Itoa(j.class.niceness)}, j.command...)...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = j.dir, log, log
	cmd.Env = append(cmd.Environ(), j.env...)
	began := time.Now()
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	j.began, j.pid, j.log = began, cmd.Process.Pid, log.Name()
	return func() (cost, error) {
		err := cmd.Wait()
		if cmd.ProcessState == nil {
			return cost{}, err
		}
		return cost{
			wall:      time.Since(began).Seconds(),
			processor: (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds(),
			megabytes: float64(cmd.ProcessState.SysUsage().(*syscall.Rusage).Maxrss) / 1024,
		}, err
	}, nil
}

var (
	crash = regexp.MustCompile(`(?m)WARNING: DATA RACE|^panic: |^fatal error: `)
	// A test binary that runs to its end prints its verdict alone on a line.
	failedAtItsEnd = regexp.MustCompile(`(?m)^FAIL$`)
)

// judge sets the verdict from how the process ended and what it printed.
func (j *job) judge(exit error) {
	j.output, j.err = os.ReadFile(j.log)
	switch {
	case j.err != nil:
	case j.kind == race && crash.Match(j.output):
		j.err = errors.New("a data race or a panic")
	case !j.excused():
		j.err = exit
	}
}

func (j *job) excused() bool { return j.racesOnly && failedAtItsEnd.Match(j.output) }
