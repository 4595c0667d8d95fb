package main

import (
	"cmp"
	"context"
	"io"
	"slices"
	"time"
)

type queue struct {
	limits
	costs  costs
	gauge  *gauge
	folder string // for the jobs' logs
	out    io.Writer
	began  time.Time

	ended []*job
}

type ending struct {
	job  *job
	used cost
	exit error
}

// run returns when every job has ended. Its error is the queue's own: a job's is in the job.
func (q *queue) run(ctx context.Context, waiting []*job) error {
	for _, j := range waiting {
		j.expected = q.costs.of(j.id)
	}
	slices.SortStableFunc(waiting, func(a, b *job) int { return cmp.Compare(b.expected.wall, a.expected.wall) })

	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var running []*job
	endings := make(chan ending)
	samples, reports := time.Tick(time.Second/2), time.Tick(30*time.Second)
	for {
		for ctx.Err() == nil {
			at := q.next(waiting, running, q.gauge.load(), time.Now())
			if at < 0 {
				break
			}
			j := waiting[at]
			wait, err := j.start(ctx, q.folder)
			if err != nil {
				stop(err)
				break
			}
			waiting, running = slices.Delete(waiting, at, at+1), append(running, j)
			go func() {
				used, exit := wait()
				endings <- ending{j, used, exit}
			}()
		}
		if len(running) == 0 {
			return context.Cause(ctx)
		}
		select {
		case e := <-endings:
			running = slices.DeleteFunc(running, func(j *job) bool { return j == e.job })
			e.job.used = e.job.used.atLeast(e.used)
			e.job.judge(e.exit)
			q.ended = append(q.ended, e.job)
			q.announce(e.job)
		case <-samples:
			if err := q.gauge.sample(running); err != nil {
				stop(err)
			}
		case <-reports:
			q.progress(waiting, running)
		}
	}
}

func (q *queue) failed() []*job {
	return slices.DeleteFunc(slices.Clone(q.ended), func(j *job) bool { return j.err == nil })
}
