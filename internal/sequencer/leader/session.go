package leader

import (
	"context"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/rules"
	"github.com/tidewell/quayside/internal/sequencer/backlog"
	"github.com/tidewell/quayside/internal/sequencer/job"
	"github.com/tidewell/quayside/internal/sequencer/posted"
	"github.com/tidewell/quayside/internal/sequencer/preview"
)

const (
	// A batch starts at most once a batchInterval, unless batchTxs are waiting.
	// Each ends a frame, so this bounds the frames in a block and their overhead.
	batchInterval = time.Millisecond
	batchTxs      = 1024
	// maxQueued transactions may wait to be ordered. That is more than three gates
	// admit, since they refuse fairly and this limit refuses whoever comes next.
	maxQueued = 1 << 20
	// maxDrafted batches may wait to be run, and maxInFlight entries to commit.
	maxDrafted  = 2
	maxInFlight = 96
)

// session is the leader's state beyond the committed log.
type session struct {
	Options
	logID      uint64
	drafter    drafter
	sequences  *sequences
	parking    parking
	head       *posted.Head // the last that was acted on
	refusal    job.Verdict  // for this batch's new transactions
	lastTicket uint64       // that it may give, which bounds the backlog with the entries in flight
	decided    []*job.Job   // in this turn

	mu      sync.Mutex
	queue   []*job.Job
	queued  int // transactions
	over    bool
	arrived chan struct{}
}

func newSession(options Options) *session {
	log := options.Replica.Log()
	// A frame larger than a chunk would leave much of a small block empty.
	limits := options.Genesis.Limits
	most := min(frame.MaxSignatures, backlog.ChunkSize(limits, chunksPerBlock(limits)).Signatures)
	return &session{Options: options, logID: log.ID, drafter: drafter{tickets: log.Tickets, most: most},
		sequences: newSequences(log), arrived: make(chan struct{}, 1)}
}

// Order implements [job.Orderer].
func (s *session) Order(j *job.Job) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.over {
		return false
	}
	if s.queued >= maxQueued {
		j.Fill(job.Overloaded)
		j.Done(true)
		return true
	}
	s.queue, s.queued = append(s.queue, j), s.queued+len(j.Txs)
	s.nudge()
	return true
}

func (s *session) nudge() {
	select {
	case s.arrived <- struct{}{}:
	default:
	}
}

// take removes a batch from the queue, and reports whether it is a full one.
func (s *session) take() (jobs []*job.Job, full bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	count, txs := 0, 0
	for ; count < len(s.queue) && txs < batchTxs; count++ {
		txs += len(s.queue[count].Txs)
	}
	jobs, s.queue, s.queued = s.queue[:count:count], s.queue[count:], s.queued-txs
	if len(s.queue) > 0 {
		s.nudge()
	}
	return jobs, txs >= batchTxs
}

func (s *session) run(ctx context.Context, end context.CancelCauseFunc, w *writer, pen *preview.Pen) {
	batches, flights := make(chan batch, maxDrafted), make(chan flight, maxInFlight)
	var stages sync.WaitGroup
	stages.Go(func() { newBuilder(s.Genesis, s.Replica, w, pen, flights).run(batches) })
	stages.Go(func() { s.answer(ctx, end, flights) })
	for timer := time.NewTimer(0); ctx.Err() == nil; {
		began, block := time.Now(), s.View.Advanced.Next()
		var next batch
		if !s.follow(&next) {
			end(errForeign)
			break
		}
		full := s.turn(&next, began)
		batches <- next
		select {
		case <-s.arrived:
		case <-block:
		case <-ringAt(timer, s.parking.deadline()):
		case <-ctx.Done():
		}
		if !full {
			time.Sleep(batchInterval - time.Since(began))
		}
	}
	close(batches)
	stages.Wait()

	s.mu.Lock()
	s.over = true
	s.mu.Unlock()
	for _, j := range append(s.queue, s.parking.jobs()...) {
		j.Done(false)
	}
}

// turn decides the jobs that have come and those that have waited long enough.
// It reports whether they were as many as a batch takes.
func (s *session) turn(next *batch, now time.Time) (full bool) {
	jobs, full := s.take()
	if s.sequences.lacks(jobs) {
		s.View.Read(func(keys rules.View) { s.sequences.learn(jobs, keys) })
	}
	s.refusal = s.Closed()
	s.lastTicket = s.Replica.Log().Posted().Ticket + uint64(backlog.MaxBlocks*backlog.BlockSize(s.Genesis.Limits).Signatures)
	for _, j := range jobs {
		s.order(j, now)
	}
	clear(jobs)
	s.expire(now)
	next.drafts, next.jobs, s.decided = s.drafter.take(), s.decided, nil
	return full
}

// follow acts on a new ledger block. It returns false if that holds a stranger's chunk.
func (s *session) follow(next *batch) (own bool) {
	head, log := s.View.Head(), s.Replica.Log()
	if head == s.head {
		return true
	}
	var recorded uint64
	if s.head != nil {
		recorded = s.head.Chunk.Number
	}
	s.head = head
	if len(head.Inbox) > 0 && !head.Pausing {
		next.inbox = head.Inbox[len(head.Inbox)-1].Number
	}
	s.sequences.forget(log.Posted().Ticket)
	next.posted, own = newlyPosted(log, head, recorded)
	return own
}

func (s *session) answer(ctx context.Context, end context.CancelCauseFunc, flights <-chan flight) {
	var err error
	for f := range flights {
		if err == nil {
			if err = await(ctx, f.result); err != nil {
				end(err)
			}
		}
		for _, j := range f.jobs {
			j.LogID = s.logID
			j.Done(err == nil)
		}
	}
}
