package main

import (
	"slices"
	"time"
)

const (
	// timedShare of the cores is for jobs that race a clock. They are booked by their averages, so the rest is for their bursts.
	timedShare = 0.6
	// Jobs that only compute fill the machine up to fullShare.
	fullShare = 0.95
	// settling is how long a new job takes to show in the machine's load.
	settling = 3 * time.Second
)

type limits struct{ cores, megabytes float64 }

// A load is what the machine has been doing for the last few seconds.
type load struct {
	cores    float64 // in use by anything, apart from the jobs that only compute
	withheld float64 // the share of the processor time asked for that the host did not give
}

// next returns the index of the waiting job to start now, or -1.
// A job is overtaken only by one that needs the other share of the cores, so a wide one does not wait for ever.
func (l limits) next(waiting, running []*job, machine load, now time.Time) int {
	if len(running) == 0 && len(waiting) > 0 {
		return 0 // however small the machine
	}
	var timedCores, computingCores, unsettled, megabytes float64
	for _, j := range running {
		megabytes += max(j.expected.megabytes, j.used.megabytes)
		if j.class == computes {
			computingCores += j.cores()
			continue
		}
		timedCores += j.cores()
		if now.Sub(j.began) < settling {
			unsettled += j.cores()
		}
	}
	cores := l.cores * (1 - machine.withheld)
	fits := func(j *job) bool {
		if j.class == computes {
			return computingCores == 0 || timedCores+computingCores+j.cores() <= cores*fullShare
		}
		room := cores*timedShare - j.cores()
		// Load that is not the queue's own may slow it to half, and no further.
		return timedCores == 0 || timedCores+j.cores() <= cores*timedShare/2 || max(timedCores, machine.cores+unsettled) <= room
	}
	heads := []int{
		slices.IndexFunc(waiting, func(j *job) bool { return j.class == computes }),
		slices.IndexFunc(waiting, func(j *job) bool { return j.class != computes }),
	}
	slices.Sort(heads)
	for _, at := range heads {
		if at >= 0 && fits(waiting[at]) {
			if megabytes+waiting[at].expected.megabytes > l.megabytes {
				break
			}
			return at
		}
	}
	return -1
}
