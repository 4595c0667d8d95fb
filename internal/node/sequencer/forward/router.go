// Package forward gets checked transactions to the leader, wherever it is.
//
// A follower sends each job with the challenges from its signature check, so the
// leader hashes nothing twice. Jobs share one connection and are answered in any
// order, so one that waits for a missing sequence number holds up no other.
//
// While there is no leader, jobs wait. Those that a dying leader took with it
// are sent to the next, which is safe because ordering a transaction twice gives
// the same ticket. So an election usually costs a client time and nothing else.
package forward

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/node/sequencer/peer"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// routerTick is how often the router looks for a new leader.
const routerTick = 10 * time.Millisecond

// Router sends jobs to the current leader. The gate bounds how many it holds.
type Router struct {
	Clock clock.Clock // by which jobs have arrived

	mu      sync.Mutex
	leaders []job.Orderer // oldest first; a session that was deposed as it opened comes after the link to its successor
	waiting []*errand
	serial  uint64
	lost    atomic.Pointer[time.Time] // since when there has been no leader
}

// errand follows one job through its attempts.
type errand struct {
	attempt job.Job
	job     *job.Job
	serial  uint64
}

// NewRouter returns a router with no leader.
func NewRouter() *Router {
	r := new(Router)
	r.lost.Store(new(time.Time))
	return r
}

// Connected reports whether a leader is taking jobs.
func (r *Router) Connected() bool { return r.lost.Load() == nil }

// Hopeless reports whether there has been no leader for too long to keep jobs waiting.
func (r *Router) Hopeless() bool {
	lost := r.lost.Load()
	return lost != nil && time.Since(*lost) > job.RouteWithin
}

// Route has a job ordered, without blocking. The job always ends settled,
// though its answers may be [job.Unknown].
func (r *Router) Route(j *job.Job) {
	e := &errand{job: j}
	e.attempt = job.Job{Txs: j.Txs, Answers: j.Answers, Voucher: j.Voucher, First: true, Done: func(settled bool) {
		if settled {
			e.finish()
			return
		}
		e.attempt.First = false
		r.mu.Lock()
		defer r.mu.Unlock()
		r.waiting = append(r.waiting, e)
	}}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.serial++
	e.serial = r.serial
	if len(r.waiting) > 0 || !r.order(e) {
		r.waiting = append(r.waiting, e)
	}
}

// order gives a job to the newest leader. The caller holds mu.
func (r *Router) order(e *errand) bool {
	return len(r.leaders) > 0 && r.leaders[len(r.leaders)-1].Order(&e.attempt)
}

func (e *errand) finish() {
	for i, answer := range e.job.Answers {
		// A refusal speaks for the last attempt only, and an earlier one may be what used
		// the number. A client that has sent it once must not take that for a rival.
		if !e.attempt.First && (answer.Verdict.Refused() || answer.Verdict == job.Used) && len(e.job.Txs[i].Bytes) > 0 {
			e.job.Answers[i] = job.Answer{Verdict: job.Unknown}
		}
	}
	e.job.LogID = e.attempt.LogID
	e.job.Done(true)
}

// Attach sends jobs to leader, until the result is called. They then go to any earlier one that is still attached.
func (r *Router) Attach(leader job.Orderer) (detach func()) {
	r.mu.Lock()
	r.leaders = append(r.leaders, leader)
	r.lost.Store(nil)
	r.mu.Unlock()
	r.retry()
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.leaders = slices.DeleteFunc(r.leaders, func(l job.Orderer) bool { return l == leader }); len(r.leaders) == 0 {
			r.lost.Store(new(time.Now()))
		}
	}
}

// retry sends on the waiting jobs in their first order, and gives up on the old ones.
func (r *Router) retry() {
	r.mu.Lock()
	defer r.mu.Unlock()
	slices.SortFunc(r.waiting, func(a, b *errand) int { return cmp.Compare(a.serial, b.serial) })
	r.waiting = slices.DeleteFunc(r.waiting, func(e *errand) bool {
		if r.Clock.Now().Sub(e.job.Arrived) > job.RouteWithin {
			e.attempt.Fill(job.NoLeader)
			e.finish()
			return true
		}
		return r.order(e)
	})
}

// Run keeps a link to whichever other node leader names, until ctx ends.
func (r *Router) Run(ctx context.Context, network *peer.Network, protocol peer.Protocol, leader func() string) {
	var links sync.WaitGroup
	defer links.Wait()
	var linked string
	hangUp := func() {}
	for tick := time.Tick(routerTick); ctx.Err() == nil; <-tick {
		r.retry()
		name := leader()
		if name == linked {
			continue
		}
		hangUp()
		linked = name
		if name != "" && name != network.Self() {
			following, cancel := context.WithCancel(ctx)
			hangUp = cancel
			links.Go(func() { r.follow(following, network, protocol, name) })
		}
	}
	hangUp()
}

func (r *Router) follow(ctx context.Context, network *peer.Network, protocol peer.Protocol, leader string) {
	for ; ctx.Err() == nil; time.Sleep(2 * routerTick) {
		if conn, err := network.Dial(ctx, leader, protocol); err == nil {
			detach := func() {}
			runLink(ctx, conn, func(link job.Orderer) { detach = r.Attach(link) })
			detach()
		}
	}
}
