package main

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func jobsOf(count int, c class, cores, megabytes float64) (jobs []*job) {
	for range count {
		jobs = append(jobs, &job{class: c, expected: cost{100, 100 * cores, megabytes}})
	}
	return jobs
}

// admitted starts jobs at one moment until the next must wait, and counts them.
func admitted(l limits, machine load, running, waiting []*job) (count int) {
	for now := time.Now(); ; count++ {
		at := l.next(waiting, running, machine, now)
		if at < 0 {
			return count
		}
		waiting[at].began = now
		running = append(running, waiting[at])
		waiting = slices.Delete(waiting, at, at+1)
	}
}

func TestJobsAreAdmittedByCoresMemoryAndLoad(t *testing.T) {
	large, small := limits{34, 90_000}, limits{1, 1000}
	grown := &job{class: timed, used: cost{megabytes: 89_500}}
	for name, c := range map[string]struct {
		limits
		machine          load
		running, waiting []*job
		want             int
	}{
		"clusters leave room for bursts":            {large, load{}, nil, jobsOf(99, timed, 1, 1), 20},
		"one that mostly waits still has a share":   {large, load{}, nil, jobsOf(99, timed, 0.01, 1), 40},
		"a test of rates has four cores":            {large, load{}, nil, jobsOf(99, judges, 1, 1), 5},
		"computing takes what is left":              {large, load{}, jobsOf(20, timed, 1, 1), jobsOf(99, computes, 1, 1), 12},
		"computing keeps no cluster waiting":        {large, load{}, jobsOf(32, computes, 1, 1), jobsOf(99, timed, 1, 1), 20},
		"the host withholds a third":                {large, load{withheld: 1.0 / 3}, nil, jobsOf(99, timed, 1, 1), 13},
		"jobs use more than the table says":         {large, load{cores: 18}, jobsOf(12, timed, 1, 1), jobsOf(99, timed, 1, 1), 2},
		"a stranger's load only halves the queue":   {large, load{cores: 34}, nil, jobsOf(99, timed, 1, 1), 10},
		"memory runs out first":                     {large, load{}, nil, jobsOf(99, timed, 1, 25_000), 3},
		"a job has outgrown its row":                {large, load{}, []*job{grown}, jobsOf(99, timed, 1, 1000), 0},
		"a small machine runs large jobs singly":    {small, load{cores: 1}, nil, jobsOf(99, judges, 8, 25_000), 1},
		"a wide job is not overtaken":               {large, load{}, jobsOf(18, timed, 1, 1), append(jobsOf(1, judges, 1, 1), jobsOf(9, timed, 1, 1)...), 0},
		"but for the cores that it could not use":   {large, load{}, jobsOf(18, timed, 1, 1), append(jobsOf(1, judges, 1, 1), jobsOf(9, computes, 1, 1)...), 9},
		"nor is a job that is waiting for memory":   {large, load{}, jobsOf(1, timed, 1, 50_000), append(jobsOf(1, computes, 1, 50_000), jobsOf(9, timed, 1, 1)...), 0},
		"nothing is admitted once nothing is there": {large, load{}, nil, nil, 0},
	} {
		require.Equal(t, c.want, admitted(c.limits, c.machine, c.running, c.waiting), name)
	}
}
