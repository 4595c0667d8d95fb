package forward

import (
	"context"

	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

// maxScreening jobs may wait on a gateway's link. Then no more is read from it.
const maxScreening = 256

// Screen stands between a gateway's link and the leader, and refuses what the gateway should not have passed on.
// Judge is given all the jobs that are waiting, and sets the answer of each transaction that it refuses.
// The result is for [Serve] under the same ctx: it may block, and when ctx ends it drops what it has.
func Screen(ctx context.Context, leader job.Orderer, judge func([]*job.Job)) job.Orderer {
	s := &screen{make(chan *job.Job, maxScreening), ctx.Done()}
	go s.run(leader, judge)
	return s
}

type screen struct {
	waiting chan *job.Job
	ended   <-chan struct{}
}

// Order implements [job.Orderer].
func (s *screen) Order(j *job.Job) bool {
	select {
	case s.waiting <- j:
		return true
	case <-s.ended:
		return false
	}
}

func (s *screen) run(leader job.Orderer, judge func([]*job.Job)) {
	for jobs := []*job.Job(nil); ; clear(jobs) {
		select {
		case j := <-s.waiting:
			jobs = append(jobs[:0], j)
		case <-s.ended:
			return
		}
		for range len(s.waiting) {
			jobs = append(jobs, <-s.waiting)
		}
		judge(jobs)
		for _, j := range jobs {
			rest := unanswered(j)
			if len(rest.Txs) == 0 {
				j.Done(true)
			} else if !leader.Order(rest) {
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
