package forward

import (
	"context"
	"sync"

	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

// Screen stands between a gateway's link and the leader, and refuses what the gateway should not have passed on.
// Judge is given all the jobs that are waiting, so that it takes that state's lock once, and sets the
// answer of each transaction that it refuses. The result takes jobs until ctx ends.
func Screen(ctx context.Context, leader job.Orderer, judge func([]*job.Job)) job.Orderer {
	s := &screen{wake: make(chan struct{}, 1)}
	go s.run(ctx, leader, judge)
	return s
}

type screen struct {
	wake chan struct{}

	mu      sync.Mutex
	waiting []*job.Job // the gateway's gate bounds them
	ended   bool
}

// Order implements [job.Orderer].
func (s *screen) Order(j *job.Job) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ended || len(s.waiting) == maxJobs {
		return false
	}
	s.waiting = append(s.waiting, j)
	select {
	case s.wake <- struct{}{}:
	default:
	}
	return true
}

func (s *screen) run(ctx context.Context, leader job.Orderer, judge func([]*job.Job)) {
	var jobs []*job.Job
	for ended := false; !ended; clear(jobs) {
		select {
		case <-s.wake:
		case <-ctx.Done():
			ended = true
		}
		s.mu.Lock()
		jobs, s.waiting, s.ended = s.waiting, jobs[:0], ended
		s.mu.Unlock()
		judge(jobs)
		for _, j := range jobs {
			rest := unanswered(j)
			if len(rest.Txs) == 0 {
				j.Done(true)
			} else if ended || !leader.Order(rest) {
				j.Done(false)
			}
		}
	}
}

// unanswered returns the part of a job that has no answers yet. When that is done, so is the job.
func unanswered(j *job.Job) *job.Job {
	answered := 0
	for _, answer := range j.Answers {
		if answer.Verdict != job.NoRefusal {
			answered++
		}
	}
	if answered == 0 {
		return j
	}
	rest := &job.Job{Answers: make([]job.Answer, len(j.Txs)-answered), Arrived: j.Arrived, First: j.First}
	var places []int
	for i, answer := range j.Answers {
		if answer.Verdict == job.NoRefusal {
			rest.Txs, places = append(rest.Txs, j.Txs[i]), append(places, i)
		}
	}
	rest.Done = func(settled bool) {
		for i, place := range places {
			j.Answers[place] = rest.Answers[i]
		}
		j.LogID = rest.LogID
		j.Done(settled)
	}
	return rest
}
